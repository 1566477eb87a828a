package io.gridshed.server.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.EventState;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.server.region.proto.RegionEventStatus;
import org.junit.jupiter.api.Test;

class RegionViewsTest {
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
