package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.MeterSource;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs an event of six steps, one of them a gap, in the closed loop, and verifies it. */
class StepScheduleTest {
    private static final int STEP_SECONDS = 1200;
    private static final double[] CAPACITY_FRACTIONS = {0.05, 0.12, 0.08, 0, 0.15, 0.1};

    @Test
    void holdsEachStepAndCreditsNothingInTheGap() {
        var run = new VerifiedLoop(LoopFleet.STEADY, 6000, 1);
        double capacityWatts = submitSchedule(run.loop);

        run.loop.runUntil(8 * STEP_SECONDS);

        for (int index = 0; index < CAPACITY_FRACTIONS.length; index++) {
            int startSeconds = (index + 1) * STEP_SECONDS;
            assertThat(run.loop.getTrueShedWatts(startSeconds + STEP_SECONDS - 120, startSeconds + STEP_SECONDS - 60)
                            / capacityWatts)
                    .as("step=%d", index)
                    .isCloseTo(CAPACITY_FRACTIONS[index], within(0.005));
        }
        double trueWh = (3 * run.loop.getTrueShedWatts(STEP_SECONDS, 4 * STEP_SECONDS)
                        + 2 * run.loop.getTrueShedWatts(5 * STEP_SECONDS, 7 * STEP_SECONDS))
                * STEP_SECONDS
                / 3600;
        ResultTotals totals = run.verifyEvents(300, MeterSource.DEVICES, readings -> readings)
                .getFirst()
                .totals();
        assertThat((double) totals.shedWh()).isCloseTo(trueWh, within(0.025 * trueWh));
        assertThat(totals.coverage().expectedIntervalCount())
                .isLessThanOrEqualTo(totals.treatedCount() * 5L * STEP_SECONDS / 300);
    }

    @Test
    @ExpectedToFail(
            value = "The occurrences share one control group, which shrinks with each",
            withExceptions = AssertionError.class)
    void holdsALateStepOnAppliancesThatRebound() {
        var loop = new ClosedLoop(LoopFleet.PHYSICAL, ClosedLoop.ONE_REGION, 20_000, 1);
        double targetWatts = 0.1 * submitSchedule(loop);

        loop.runUntil(7 * STEP_SECONDS);

        for (int seconds = 6 * STEP_SECONDS + 300; seconds < 7 * STEP_SECONDS; seconds += 60) {
            assertThat(loop.getTrueShedWatts(seconds, seconds + 60) / targetWatts)
                    .isBetween(0.9, 1.1);
        }
    }

    /** Returns the capacity. */
    private static double submitSchedule(ClosedLoop loop) {
        EventSpec.Builder spec =
                loop.createSpec("E1", 1, STEP_SECONDS, 7 * STEP_SECONDS).setRestoreWindowMillis(240_000);
        loop.runUntil(STEP_SECONDS - 600);
        double capacityWatts = loop.quoteCapacity(spec.build()).get("north").getCapacityWatts();
        for (int index = 0; index < CAPACITY_FRACTIONS.length; index++) {
            long startMillis = spec.getStartMillis() + 1000L * index * STEP_SECONDS;
            spec.addSteps(EventSteps.createStep(
                    startMillis,
                    startMillis + STEP_SECONDS * 1000L,
                    Math.round(CAPACITY_FRACTIONS[index] * capacityWatts)));
        }
        long peakWatts = spec.getSteps(4).getWatts();
        loop.submitEvent(spec.setTargetWatts(peakWatts).setTotalTargetWatts(peakWatts));
        return capacityWatts;
    }
}
