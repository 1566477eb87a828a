package io.gridshed.server.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.EventState;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.server.cell.proto.RegionEventStatus;
import org.junit.jupiter.api.Test;

class RegionViewsTest {
    @Test
    void reportsNoMoreAsEstimatedThanTheWholeShed() {
        var status = RegionEventStatus.newBuilder()
                .setCurrentMeasurement(
                        RoundMeasurement.newBuilder().setShedWatts(2_040_000).setEstimatedWatts(2_095_000));

        assertThat(RegionViews.describeEvent("north", status.build()).estimatedMw())
                .isEqualTo(2.04);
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
