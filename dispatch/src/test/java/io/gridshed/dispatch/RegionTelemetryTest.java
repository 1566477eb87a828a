package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.protocol.message.Action;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

        assertThat(CellShed.sumEvents(region.state.getEvents(), region.nowMillis, DispatchSettings.DEFAULT)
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

    @Test
    @ExpectedToFail(
            value = "An emergency's target counts the devices that it takes from lower events",
            withExceptions = AssertionError.class)
    void lowersTheLoadByAnEmergencyForTheAvailablePower() {
        region.enrollDevices(80, 1);
        region.advanceRound(80);
        int initialCount = region.dispatchEvent(region.createSpec("E1", 36, 50));
        for (int round = 0; round < 10; round++) {
            region.advanceRound(80);
        }
        int availableCount = (int) (refreshAvailableWatts() / RATED_WATTS);

        region.dispatchEvent(region.createSpec("emergency", availableCount, 95));
        for (int round = 0; round < 30; round++) {
            region.advanceRound(80);
            region.commitConfirmations();
            region.runRound("emergency");
            region.runRound("E1");
        }

        assertThat(IntStream.range(0, 80).filter(region::isCurtailed).count() - initialCount)
                .isGreaterThanOrEqualTo(availableCount * 9 / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"end", "cancel", "gap"})
    void countsADeviceAsAvailableOnlyOnceItHasReturned(String cause) {
        region.enrollDevices(1000, 1);
        region.advanceRound(1000);
        double idleWatts = refreshAvailableWatts();
        long endMillis = region.nowMillis + 60_000;
        long windowMillis = 600_000;
        EventSpec.Builder spec = region.createSpec("E1", 400, 50).setRestoreWindowMillis(windowMillis);
        if (cause.equals("end")) {
            spec.setEndMillis(endMillis);
        } else if (cause.equals("gap")) {
            long resumeMillis = endMillis + 3 * windowMillis;
            spec.setTotalTargetWatts(1)
                    .addSteps(EventSteps.createStep(spec.getStartMillis(), endMillis, 1))
                    .addSteps(EventSteps.createStep(endMillis, resumeMillis, 0))
                    .addSteps(EventSteps.createStep(resumeMillis, spec.getEndMillis(), 1));
        }
        region.dispatchEvent(spec);
        advanceTo(endMillis);
        if (cause.equals("cancel")) {
            region.deliverSpec(spec.setRevision(2).setIsCancelled(true).setCancelRampMillis(windowMillis));
        }

        for (int quarter = 1; quarter <= 4; quarter++) {
            advanceTo(endMillis + quarter * windowMillis / 4);
            assertThat(refreshAvailableWatts())
                    .as("quarter=%d", quarter)
                    .isCloseTo(idleWatts - (4 - quarter) * 100.0 * RATED_WATTS, within(40.0 * RATED_WATTS));
        }
    }

    @Test
    void countsAPrecoolingDeviceAsAvailableUntilItIsCurtailed() {
        region.enrollDevices(1000, 1);
        region.advanceRound(1000);
        double idleWatts = refreshAvailableWatts();
        long startMillis = region.nowMillis + 600_000;
        region.dispatchEvent(
                region.createSpec("E1", 400, 50).setStartMillis(startMillis).setPrecoolMillis(600_000));
        advanceTo(startMillis - 300_000);
        int deviceIndex = region.getEvent("E1").assignedDevices().first();
        assertThat(region.state.getShadows().getDesiredState(deviceIndex).action())
                .isInstanceOf(Action.Precondition.class);

        assertThat(refreshAvailableWatts()).isCloseTo(idleWatts, within(20.0 * RATED_WATTS));
        advanceTo(startMillis + 60_000);
        assertThat(refreshAvailableWatts()).isCloseTo(idleWatts - 400.0 * RATED_WATTS, within(20.0 * RATED_WATTS));
    }

    private void advanceTo(long timeMillis) {
        while (region.nowMillis < timeMillis) {
            region.advanceRound(1000);
        }
    }

    private double refreshAvailableWatts() {
        region.commitPresence();
        var _ = region.planner.refreshSurvey(region.nowMillis);
        return region.planner.getAvailableWatts();
    }
}
