package io.gridshed.core.dispatch;

import static io.gridshed.core.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.core.region.proto.EventScope;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.ReleaseDevices;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionTelemetryTest {
    private final PlannerFixture region = new PlannerFixture();

    @Test
    void measuresTheShedAfterTheFeederOfOneEventHasMovedAway() {
        region.enrollDevices(800, (device, deviceIndex) -> device.setFeeder("f" + deviceIndex / 400));
        region.advanceRound(800);
        for (String feeder : new String[] {"f0", "f1"}) {
            region.dispatchEvent(region.createSpec(feeder, 100, 50)
                    .setScope(EventScope.newBuilder().addFeeders(feeder)));
        }
        region.advanceRound(800);

        region.applyChange(RegistryChange.newBuilder()
                .setReleaseDevices(ReleaseDevices.newBuilder()
                        .addAllDeviceIds(IntStream.range(400, 800)
                                .mapToObj(index -> "d" + index)
                                .toList())
                        .setDestinationRegion("south")));
        for (int round = 0; round < 20; round++) {
            region.advanceRound(400);
            region.runRound("f0");
            region.runRound("f1");
        }

        assertThat(RegionShed.sumEvents(region.state.getEvents(), region.nowMillis, DispatchSettings.DEFAULT)
                        .getWatts())
                .isCloseTo(100.0 * RATED_WATTS, within(1.0 * RATED_WATTS));
    }

    @Test
    void countsNoCurtailedDeviceAsAvailable() {
        region.enrollDevices(1000, 1);
        region.advanceRound(1000);
        double idleWatts = refreshAvailableWatts();
        region.dispatchEvent(region.createSpec("E1", 400, 50));
        for (int round = 0; round < 10; round++) {
            region.advanceRound(1000);
        }

        assertThat(refreshAvailableWatts()).isCloseTo(idleWatts - 400.0 * RATED_WATTS, within(20.0 * RATED_WATTS));
    }

    private double refreshAvailableWatts() {
        region.commitPresence();
        var _ = region.planner.refreshSurvey(region.nowMillis);
        return region.planner.getAvailableWatts();
    }
}
