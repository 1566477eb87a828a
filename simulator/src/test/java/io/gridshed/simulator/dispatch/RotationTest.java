package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Events whose end is close to their devices' duration limit. */
class RotationTest {
    private static final int DEVICE_COUNT = 2000;
    private static final long LIMIT_MILLIS = 600_000;
    private static final double UNREACHABLE_WATTS = 1e9;

    private final ClosedLoop loop = new ClosedLoop(LoopFleet.STEADY, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);

    @BeforeEach
    void setDurationLimit() {
        loop.putProgram(Program.newBuilder().setMaxEventDurationMillis(LIMIT_MILLIS));
        loop.runUntil(30);
    }

    @Test
    void keepsDevicesThatReturnWithinTheirLimit() {
        loop.submitEvent(loop.createSpec("E1", UNREACHABLE_WATTS, 30, 570));
        loop.runUntil(470);
        int initialCount = countAssignedDevices();
        loop.runUntil(569);

        assertThat(countAssignedDevices()).isPositive().isCloseTo(initialCount, withinPercentage(2));
    }

    @Test
    void previewsAnEventWithinTheLimitAsWithoutALimit() {
        EventSpec spec = loop.createSpec("E1", UNREACHABLE_WATTS, 30, 570).build();
        double limitedWatts = loop.quoteCapacity(spec).get("north").getPlan().getSustainedCapacityWatts();
        var unlimited = new ClosedLoop(LoopFleet.STEADY, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
        unlimited.runUntil(30);

        assertThat(limitedWatts)
                .isPositive()
                .isCloseTo(
                        unlimited.quoteCapacity(spec).get("north").getPlan().getSustainedCapacityWatts(),
                        withinPercentage(1));
    }

    @Test
    void releasesDevicesInTheLastRoundsIfTheEventLastsAsLongAsTheLimit() {
        loop.submitEvent(loop.createSpec("E1", UNREACHABLE_WATTS, 30, 630));
        loop.runUntil(470);
        int initialCount = countAssignedDevices();
        loop.runUntil(520);

        assertThat(countAssignedDevices()).isCloseTo(initialCount, withinPercentage(2));
        assertGradualRelease(520, initialCount);
    }

    @Test
    void spreadsRotationOverTheRemainingTimeAfterALateExtension() {
        loop.submitEvent(loop.createSpec("E1", UNREACHABLE_WATTS, 30, 570));
        loop.runUntil(470);
        int initialCount = countAssignedDevices();
        loop.runUntil(560);
        loop.amendEnd("E1", 1200);

        assertGradualRelease(560, initialCount);
    }

    private void assertGradualRelease(int fromSeconds, int initialCount) {
        int previousCount = initialCount;
        for (int seconds = fromSeconds + 10; seconds <= 640; seconds += 10) {
            loop.runUntil(seconds);
            int assignedCount = countAssignedDevices();
            assertThat(previousCount - assignedCount).as("seconds=%d", seconds).isLessThan(initialCount / 4);
            previousCount = assignedCount;
        }
        assertThat(previousCount).isLessThan(initialCount / 5);
        loop.runUntil(700);
        assertThat(loop.streamDevices()).allMatch(device -> device.curtailedMillis <= LIMIT_MILLIS);
    }

    private int countAssignedDevices() {
        return loop.regions.get("north").getEvent("E1").assignedDevices().getCardinality();
    }
}
