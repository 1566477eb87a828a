package io.gridshed.server.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.EventState;
import io.gridshed.core.dispatch.proto.RoundMeasurement;
import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.server.region.proto.RegionEventStatus;
import io.gridshed.server.region.proto.RoundStatus;
import org.junit.jupiter.api.Test;

class RegionViewsTest {
    @Test
    void withholdsMeasurementOnceMostDevicesHaveLeftSinceItsRound() {
        var status = io.gridshed.server.region.proto.RegionEventStatus.newBuilder()
                .setPhase(EventPhase.EVENT_PHASE_RUNNING)
                .setLastRound(RoundStatus.newBuilder()
                        .setAssignedCount(1000)
                        .setMeasurement(RoundMeasurement.newBuilder().setShedWatts(550_000)));

        assertThat(RegionViews.describeEvent(
                                "north", status.setAssignedCount(900).build())
                        .measuredMw())
                .isEqualTo(0.55);
        assertThat(RegionViews.describeEvent("north", status.setAssignedCount(0).build())
                        .measuredMw())
                .isNull();
    }

    @Test
    void keepsAnEventEndedIfItsCancelArrivedAfterItHadFinished() {
        var status = RegionEventStatus.newBuilder()
                .setSpec(EventSpec.newBuilder().setEndMillis(60_000).setIsCancelled(true))
                .setRegionTimeMillis(90_000);

        assertThat(RegionViews.describeEvent("north", status.build()).state()).isEqualTo(EventState.ENDED);
        assertThat(RegionViews.describeEvent(
                                "north", status.setCancelMillis(30_000).build())
                        .state())
                .isEqualTo(EventState.CANCELLED);
    }
}
