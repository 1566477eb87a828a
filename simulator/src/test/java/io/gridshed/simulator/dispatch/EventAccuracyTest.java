package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.simulator.dispatch.EventAccuracyStudy.Timeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class EventAccuracyTest {
    /**
     * Steady loads have a sampling error of about 1%, so a wrong window, owner or counterfactual is far outside it.
     */
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {
                "FEEDER_BESIDE",
                "MISSING_PEAKS",
                "MISSING_PEAKS_IN_BOTH_ARMS",
                "MISSING_AT_RANDOM",
                "HOURLY_ROWS",
                "MIXED_ROWS"
            })
    void verifiesTheTrueShedOfTheWindowAndTheRamps(Timeline timeline) {

        var outcomes = new EventAccuracyStudy(timeline, LoopFleet.STEADY, 1500, 300).runTrials(2);
        for (var outcome : outcomes) {
            for (VerifiedLoop.Comparison trial : outcome.trials()) {
                ResultTotals totals = trial.totals();
                var rampTolerance = within(0.03 * trial.trueShedWh());

                assertThat((double) totals.shedWh())
                        .isCloseTo(trial.trueShedWh(), within(3.5 * (double) totals.standardErrorWh()));
                assertThat((double) totals.shedWh()).isCloseTo(trial.trueShedWh(), withinPercentage(5));
                assertThat(totals.coverage().lacksIntervals()).isFalse();
                assertThat((double) totals.ramps().rampInShedWh()).isCloseTo(trial.trueRampInWh(), rampTolerance);
                assertThat((double) totals.ramps().rampOutShedWh()).isCloseTo(trial.trueRampOutWh(), rampTolerance);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"LATE_DEVICES,DEVICES", "DISPLACING,DEVICES", "LATE_DEVICES,PREMISES", "DISPLACING,PREMISES"})
    void verifiesDevicesThatShareHomes(Timeline timeline, MeterSource source) {
        for (var outcome :
                new EventAccuracyStudy(timeline, LoopFleet.STEADY.withHomes(), 9000, 300, source).runTrials(1)) {
            VerifiedLoop.Comparison trial = outcome.trials().getFirst();
            assertThat((double) trial.totals().shedWh())
                    .isCloseTo(
                            trial.trueShedWh(),
                            within(3.5 * (double) trial.totals().standardErrorWh()));
            assertThat((double) trial.totals().standardErrorWh()).isLessThan(0.1 * trial.trueShedWh());
        }
    }

    @Test
    void verifiesAnEventBesideOneForAFeederOfLargerHomes() {
        var study = new EventAccuracyStudy(Timeline.FEEDER_BESIDE, LoopFleet.STEADY, 3000, 300);

        assertThat(study.runTrials(2).getFirst().computeRelativeErrors().mean()).isCloseTo(0, within(0.02));
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING_PEAKS", "MISSING_PEAKS_IN_BOTH_ARMS", "MISSING_AT_RANDOM"})
    void coversTheTruthIfReadingsAreMissing(Timeline timeline) {
        var study = new EventAccuracyStudy(timeline, LoopFleet.PHYSICAL, 2000, 300);

        assertThat(study.runTrials(3).getFirst().countCovered()).isEqualTo(3);
    }

    /** The rows contain most of the rebound, so the total is far below the window's shed. */
    @ParameterizedTest
    @EnumSource(names = {"HOURLY_ROWS", "MIXED_ROWS"})
    void coversTheTruthIfLongRowsExtendBeyondTheWindow(Timeline timeline) {
        assertThat(new EventAccuracyStudy(timeline, LoopFleet.PHYSICAL, 1500, 300)
                        .runTrials(2)
                        .getFirst()
                        .countCovered())
                .isEqualTo(2);
    }

    /** Shares by time alone leave the second event 6% low. */
    @ParameterizedTest
    @EnumSource(names = {"BACK_TO_BACK", "AFTER_EARLY_AMEND", "AFTER_RESTORE"})
    void verifiesTwoEventsThatShareDevicesWithinTwoPercent(Timeline timeline) {
        assertThat(new EventAccuracyStudy(timeline, LoopFleet.STEADY, 3000, 300).runTrials(2))
                .hasSize(2)
                .allSatisfy(outcome ->
                        assertThat(outcome.computeRelativeErrors().mean()).isCloseTo(0, within(0.02)));
    }

    @Test
    void dividesADisplacementWithinOnePercentUnderADayMatchingMethod() {
        assertDayMatchingErrors(Timeline.SHORT_DISPLACING, 0.01);
    }

    @Test
    @ExpectedToFail(
            value = "A baseline from earlier days lacks the first event's rebound",
            withExceptions = AssertionError.class)
    void verifiesConsecutiveEventsWithinFivePercentUnderADayMatchingMethod() {
        assertDayMatchingErrors(Timeline.BACK_TO_BACK, 0.05);
    }

    private static void assertDayMatchingErrors(Timeline timeline, double tolerance) {
        var method = new SettlementMethod(MeterSource.DEVICES, BaselineMethod.AVERAGE_10);
        assertThat(new EventAccuracyStudy(timeline, LoopFleet.STEADY, 1500, 300, method).runTrials(1))
                .hasSize(2)
                .allSatisfy(outcome ->
                        assertThat(outcome.computeRelativeErrors().mean()).isCloseTo(0, within(tolerance)));
    }

    /** The mean of 1,000 trials has a standard error of 1.4%. */
    @Test
    void verifiesASmallFleetWithinThreePercentOnAverage() {
        var study = new EventAccuracyStudy(Timeline.SINGLE, LoopFleet.PHYSICAL, 100, 300);

        assertThat(study.runTrials(1000).getFirst().computeRelativeErrors().mean())
                .isCloseTo(0, within(0.03));
    }
}
