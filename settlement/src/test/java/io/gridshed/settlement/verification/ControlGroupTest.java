package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.BaselineMethod.CONTROL_GROUP;
import static io.gridshed.settlement.verification.HourlyReadings.IMPOSSIBLE_WH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.IntervalSeries;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.HourlyReadings.Load;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Homes that export, small and absent control groups, and what a total says about its own precision. */
class ControlGroupTest {
    private final HourlyReadings friday = new HourlyReadings("2026-08-14T16:00", 3);

    @ParameterizedTest
    @EnumSource
    void creditsNothingToAHomeThatExportsAsUsual(BaselineMethod method) {
        friday.addTreated((_, _) -> -2000).addControl((_, _) -> -2000).addControl((_, _) -> -2000);

        assertThat(friday.computeRow(method).shedWh()).isZero();
    }

    /** The controls' profiles sum to 10 Wh and their readings to 610 Wh, so a ratio would multiply by 61. */
    @Test
    void addsTheDifferenceWhereExportsCancelTheLoad() {
        friday.addTreated(createLoad(800, 1100))
                .addControl(createLoad(1010, 1310))
                .addControl(createLoad(-1000, -700));

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isZero();
    }

    @Test
    void comparesASelfConsumingBatteryWithItsControls() {
        for (int index = 0; index < 3; index++) {
            friday.addDevice(Participant.BATTERY_TYPE, index == 0, createLoad(-1000, -1600));
        }

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isZero();
    }

    @Test
    void keepsTheControlGroupWhenOneOfItsMinimumIsSilent() {
        friday.minimumControlCount = 4;
        Load hotEvening = (daysAgo, hour) -> daysAgo == 0 && hour >= 16 ? 1500 : 1000;
        friday.addTreated(hotEvening).addControl((daysAgo, _) -> daysAgo > 0 ? 1000 : null);
        friday.addControl(hotEvening).addControl(hotEvening).addControl(hotEvening);

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isZero();
    }

    @Test
    void widensTheIntervalForMissingControlsByTheirNoiseAndNotByTheShed() {
        for (int index = 0; index < 50; index++) {
            int noiseWh = index % 2 == 0 ? 1 : -1;
            friday.addTreated(createLoad(1000, 400));
            friday.addControl(
                    index % 5 == 0 ? (daysAgo, _) -> daysAgo > 0 ? 1000 : null : createLoad(1000, 1000 + noiseWh));
        }

        ResultTotals totals = friday.computeTotals(CONTROL_GROUP);

        assertThat(totals.shedWh()).isEqualTo(50 * 3 * 600);
        assertThat(totals.computeMarginWh()).isPositive().isLessThan(totals.shedWh() / 100);
    }

    /** The residuals are -300 and 300 Wh, so the variance is 180,000 times (1/2 + 1). */
    @Test
    void widensTheIntervalOfTwoControlsByStudentsT() {
        friday.addTreated(createLoad(1000, 400))
                .addControl(createLoad(1000, 900))
                .addControl(createLoad(1000, 1100));

        ResultTotals totals = friday.computeTotals(CONTROL_GROUP);

        assertThat(totals.degreesOfFreedom()).isEqualTo(1);
        assertThat(totals.computeMarginWh()).isEqualTo(Math.round(12.706 * 1.25 * Math.sqrt(270_000)));
    }

    @Test
    void namesTheShareThatTheIntervalLeavesOut() {
        friday.addTreated(createLoad(1000, 400))
                .addControl(createLoad(1000, 1100))
                .addControl(createLoad(1000, 1300));
        friday.stratum = 1;
        friday.addTreated(createLoad(2000, 400));
        friday.stratum = 2;
        friday.addDevice("water_heater", true, (daysAgo, hour) -> daysAgo == 0 && hour >= 16 ? 0 : 500);

        List<ResultRow> rows = friday.computeResult(CONTROL_GROUP).rows();

        assertThat(rows.get(3).flags()).contains(ResultFlag.POOLED_CONTROLS);
        assertThat(rows.get(3).shedWh()).isEqualTo(3 * (2000 + 200 - 400));
        assertThat(rows.get(4).flags()).containsExactly(ResultFlag.FALLBACK);
        assertThat(friday.computeTotals(CONTROL_GROUP).coverage())
                .isEqualTo(new Coverage(9, 9, 0, 0, 5400 + 1500, 2, null, null));
    }

    @Test
    void extendsTheIntervalToTheShedOfMissingReadings() {
        friday.addTreated((daysAgo, hour) -> daysAgo > 0 ? Integer.valueOf(1000) : hour == 16 ? 400 : null);
        friday.addControl((_, _) -> 1000).addControl((_, _) -> 1000);

        ResultTotals totals = friday.computeTotals(CONTROL_GROUP);

        // 1,800 Wh for all three intervals, with 1.96 times the 600 Wh of each of the two missing ones.
        assertThat(List.of(totals.shedLowWh(), totals.shedWh(), totals.shedHighWh()))
                .containsExactly(1800L - 2352, 600L, 1800L + 2352);
        assertThat(totals.coverage().computeMeasuredPercent()).hasToString("33.3");
        assertThat(ResultTotals.sumTotals(List.of(totals, totals)).shedHighWh()).isEqualTo(2 * (1800 + 2352));
    }

    @Test
    void keepsTheErrorOfMissingReadingsInASumWithACompleteRegion() {
        friday.addTreated((daysAgo, hour) -> daysAgo == 0 && hour >= 16 ? 400 : 1000);
        friday.addControl((_, _) -> 1000).addControl((_, _) -> 1000);
        ResultTotals complete = friday.computeTotals(CONTROL_GROUP);
        friday.addTreated((daysAgo, hour) -> daysAgo > 0 ? Integer.valueOf(1000) : hour == 16 ? 400 : null);
        ResultTotals incomplete = friday.computeTotals(CONTROL_GROUP);

        assertThat(complete.shedHighWh()).isEqualTo(1800);
        assertThat(incomplete.shedHighWh()).isEqualTo(3600 + 2352);
        assertThat(ResultTotals.sumTotals(List.of(complete, incomplete)).shedHighWh())
                .isCloseTo(5400L + 2352, within(1L));
    }

    /** A meter that multiplies by 1,000 looks plausible only while its appliance is off. */
    @Test
    void dropsThePlausibleReadingsOfAFaultyMeterInBothArms() {
        Load faulty = (daysAgo, hour) -> daysAgo > 0 ? 1000 : hour == 16 ? 0 : IMPOSSIBLE_WH;
        friday.addTreated(faulty)
                .addControl(faulty)
                .addTreated(createLoad(1000, 400))
                .addControl((_, _) -> 1000);

        assertThat(friday.computeRow(CONTROL_GROUP).flags()).contains(ResultFlag.FAULTY_METER);
        assertThat(friday.computeTotals(CONTROL_GROUP).shedWh()).isEqualTo(1800);
    }

    @Test
    void reportsTheRampsBesideTheWindowAndListsEveryInterval() {
        friday.eventFacts = new EventFacts(1, 1, 0, List.of(), List.of());
        List<Integer> fromThreeOClock = List.of(700, 400, 400, 400, 900, 1200, 1100);
        friday.addTreated((daysAgo, hour) ->
                daysAgo > 0 || hour < 15 ? Integer.valueOf(1000) : hour < 22 ? fromThreeOClock.get(hour - 15) : null);
        friday.addControl((_, _) -> 1000);

        ResultTotals totals = friday.computeTotals(CONTROL_GROUP);
        IntervalSeries series = friday.computeResult(CONTROL_GROUP).summary().summarizeIntervals();

        assertThat(totals.shedWh()).isEqualTo(1800);
        assertThat(totals.ramps()).isEqualTo(new RampShed(300, 100));
        assertThat(totals.reboundWh()).isEqualTo(300);
        assertThat(series.start()).isEqualTo(Instant.parse("2026-08-14T20:00:00Z"));
        assertThat(series.baselineWh()).containsOnly(1000L);
        assertThat(series.loadWh()).map(Long::intValue).isEqualTo(fromThreeOClock);
        assertThat(series.shedWh()).containsExactly(300L, 600L, 600L, 600L, 100L, -200L, -100L);
    }

    /** With 40 treated devices, the variance is proportional to 40 * 40 / 4 + 40 for 4 controls, and to 120 for 20. */
    @Test
    void statesThePrecisionThatTheFullHoldoutWouldHaveGiven() {
        friday.eventFacts = new EventFacts(0, 0, 0, List.of(0), List.of(16));
        for (int index = 0; index < 44; index++) {
            friday.addDevice("thermostat", index >= 4, createLoad(1000, 900 + 200 * (index % 2)));
        }

        ResultTotals totals = ResultTotals.sumTotals(List.of(friday.computeTotals(CONTROL_GROUP)));

        assertThat(totals.reducedHoldout().commandedCount()).isEqualTo(16);
        assertThat((double) totals.reducedHoldout().fullHoldoutStandardErrorWh())
                .isCloseTo((double) totals.standardErrorWh() * Math.sqrt(120.0 / 440), withinPercentage(0.1));
    }

    @Test
    void sharesTheUsedHoldoutBetweenThePartsOfADividedStratum() {
        friday.eventFacts = new EventFacts(0, 0, 0, List.of(0), List.of(32));
        for (int index = 0; index < 88; index++) {
            friday.stratum = index / 44;
            friday.addDevice("thermostat", index % 44 >= 4, createLoad(1000, 900 + 200 * (index % 2)));
        }

        ResultTotals totals = friday.computeTotals(CONTROL_GROUP);

        assertThat((double) totals.reducedHoldout().fullHoldoutStandardErrorWh())
                .isCloseTo((double) totals.standardErrorWh() * Math.sqrt(120.0 / 440), withinPercentage(0.1));
    }

    private static Load createLoad(int earlierDayWh, int eventDayWh) {
        return (daysAgo, _) -> daysAgo > 0 ? earlierDayWh : eventDayWh;
    }
}
