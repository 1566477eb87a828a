package io.gridshed.core.dispatch;

import static io.gridshed.core.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.dispatch.proto.RoundMeasurement;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.proto.EventSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the planner on constant loads that obey at once, so that a count of devices is a shed. */
class TargetHoldTest {
    private final PlannerFixture region = new PlannerFixture();

    @Test
    void holdsARunningEventUntilAScheduledEmergencyBeginsAndThenHandsOver() {
        enrollDevices(200);
        region.dispatchEvent(region.createSpec("running", 90, 50));
        runRounds(2, 200);
        long startMillis = region.nowMillis + 125_000;

        region.dispatchEvent(region.createSpec("emergency", 90, 95).setStartMillis(startMillis));

        assertThat(runRounds(12, 200)).containsOnly(90);
        assertThat(getLastMeasurement("emergency").getUsedHoldoutCount()).isZero();
        assertThat(getLastMeasurement("emergency").getShortfallWatts()).isZero();
        region.nowMillis = startMillis;
        runDueRounds();
        assertThat(region.getEvent("emergency").assignedDevices().getCardinality())
                .isEqualTo(90);
    }

    @ParameterizedTest
    @CsvSource({"100, 40, 10", "600, 200, 180", "600, 200, 90", "600, 200, 50", "600, 200, 10", "20000, 8000, 400"})
    void addsNothingAfterADecreaseHasReachedItsTarget(int deviceCount, int firstCount, int lowerCount) {
        enrollDevices(deviceCount);
        EventSpec.Builder spec = region.createSpec("E1", firstCount, 50);
        region.dispatchEvent(spec);
        runRounds(5, deviceCount);

        region.dispatchEvent(spec.setRevision(2).setTargetWatts((long) lowerCount * RATED_WATTS));

        List<Integer> counts = runRounds(30, deviceCount);
        double maximumCount = Math.max(1.1 * lowerCount, lowerCount + 1);
        assertThat(counts.stream().dropWhile(count -> count > maximumCount))
                .hasSizeGreaterThan(20)
                .allMatch(count -> count <= maximumCount && count >= 0.9 * lowerCount);
    }

    private void enrollDevices(int deviceCount) {
        region.enrollDevices(deviceCount, (device, _) -> device.setProgram("summer"));
        region.advanceRound(deviceCount);
    }

    /** Returns the number of curtailed devices after each round interval. */
    private List<Integer> runRounds(int roundCount, int reportingCount) {
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            region.advanceRound(reportingCount);
            runDueRounds();
            counts.add(countCurtailedDevices());
        }
        return counts;
    }

    private void runDueRounds() {
        for (RegionEvent event : region.state.getEvents()) {
            if (RoundSchedule.isRoundDue(event, region.nowMillis, DispatchSettings.DEFAULT)) {
                region.runRound(event.getEventId());
            }
        }
    }

    private int countCurtailedDevices() {
        return (int) IntStream.range(0, region.state.getRegistry().getDeviceCount())
                .filter(region::isCurtailed)
                .count();
    }

    private RoundMeasurement getLastMeasurement(String eventId) {
        return region.getEvent(eventId).rounds().getLast().measurement();
    }
}
