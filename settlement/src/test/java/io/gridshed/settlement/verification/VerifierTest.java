package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.BaselineMethod.AVERAGE_10;
import static io.gridshed.settlement.verification.BaselineMethod.CAISO_10_IN_10;
import static io.gridshed.settlement.verification.BaselineMethod.CAISO_5_IN_10;
import static io.gridshed.settlement.verification.BaselineMethod.CONTROL_GROUP;
import static io.gridshed.settlement.verification.BaselineMethod.DIRECT_METERING;
import static io.gridshed.settlement.verification.BaselineMethod.ERCOT_8_OF_10;
import static io.gridshed.settlement.verification.BaselineMethod.NYISO_5_OF_10;
import static io.gridshed.settlement.verification.BaselineMethod.PJM_4_OF_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.HourlyReadings.Load;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The edge cases of each method. The published test vectors run through the command line, in the cli module. */
class VerifierTest {
    /** Every hour of an earlier day reads 1000 + 10 * daysAgo. The event day reads 400 from 16:00 to 19:00, else 1500. */
    private static final Load STANDARD =
            (daysAgo, hour) -> daysAgo > 0 ? 1000 + 10 * daysAgo : hour >= 16 && hour < 19 ? 400 : 1500;

    private final HourlyReadings friday = new HourlyReadings("2026-08-14T16:00", 3);

    @Test
    void skipsHolidaysAndDaysWithGaps() {
        friday.holidaysAgo = List.of(2);
        friday.addTreated(removeReading(STANDARD, 3, 17));

        assertThat(friday.computeRow(AVERAGE_10).selectedDays()).containsExactly(1, 4, 7, 8, 9, 10, 11, 14, 15, 16);
    }

    @Test
    void reportsReboundSeparatelyFromShed() {
        ResultRow row = friday.addTreated(STANDARD).computeRow(AVERAGE_10);

        assertThat(row.shedWh()).isEqualTo(3 * (1069 - 400));
        assertThat(row.reboundWh()).isEqualTo(3 * (1500 - 1069));
    }

    @Test
    void givesZeroShedWithTooFewDays() {
        ResultRow row = friday.addTreated(limitHistory(STANDARD, 6)).computeRow(AVERAGE_10);

        assertThat(row.shedWh()).isZero();
        assertThat(row.flags()).containsExactly(ResultFlag.INSUFFICIENT_HISTORY);
    }

    @Test
    void fillsUpToTheMinimumWithTheHighestEventDays() {
        friday.eventDaysAgo = List.of(1, 2, 3);
        friday.addTreated(limitHistory(STANDARD, 8));

        assertThat(friday.computeRow(CAISO_10_IN_10).selectedDays()).containsExactly(2, 3, 4, 7, 8);
        assertThat(friday.computeRow(PJM_4_OF_5).selectedDays()).containsExactly(3, 4, 7, 8);
        assertThat(friday.computeRow(AVERAGE_10).flags()).contains(ResultFlag.INSUFFICIENT_HISTORY);
    }

    @Test
    void leavesTheProfileUnadjustedIfAnAdjustmentReadingIsMissing() {
        ResultRow row = friday.addTreated(removeReading(STANDARD, 0, 13)).computeRow(CAISO_10_IN_10);

        assertThat(row.shedWh()).isEqualTo(2007);
        assertThat(row.flags()).containsExactly(ResultFlag.UNADJUSTED);
    }

    @Test
    void takesNoAdjustmentFromTheLoadOfPrecooling() {
        friday.addTreated((daysAgo, hour) ->
                daysAgo == 0 && (hour == 14 || hour == 15) ? 9000 : STANDARD.getWattHours(daysAgo, hour));
        friday.eventFacts = new EventFacts(2, 0, 0, List.of(), List.of());
        assertThat(friday.computeRow(CAISO_10_IN_10).shedWh()).isGreaterThan(2007);

        friday.eventFacts =
                new EventFacts(2, 0, 0, List.of(), List.of(), /* hasPrecooling= */ true, /* occurrences= */ null);

        assertThat(friday.computeRow(CAISO_10_IN_10).shedWh()).isEqualTo(2007);
    }

    @Test
    void leavesTheProfileUnadjustedIfTheRatioHasNoDenominator() {
        friday.addTreated((daysAgo, hour) -> daysAgo > 0 && hour < 16 ? 0 : STANDARD.getWattHours(daysAgo, hour));

        assertThat(friday.computeRow(ERCOT_8_OF_10).flags()).containsExactly(ResultFlag.UNADJUSTED);
    }

    /** The event starts at 16:00, so the ratio is that of the hours 13 and 14. */
    @ParameterizedTest
    @CsvSource({"900, 900, -200", "-899, 900, 900"})
    void leavesTheProfileUnadjustedIfAnUnboundedRatioWouldIncludeExports(
            int usualWhAt13, int usualWhAt14, int actualWh) {
        friday.addTreated((daysAgo, hour) -> switch (hour) {
            case 13 -> daysAgo > 0 ? usualWhAt13 : actualWh;
            case 14 -> daysAgo > 0 ? usualWhAt14 : actualWh;
            default -> daysAgo > 0 ? 1000 : 400;
        });

        ResultRow row = friday.computeRow(ERCOT_8_OF_10);

        assertThat(row.flags()).containsExactly(ResultFlag.UNADJUSTED);
        assertThat(row.shedWh()).isEqualTo(3 * (1000 - 400));
    }

    @Test
    void keepsANegativeAdjustedBaseline() {
        friday.addTreated((daysAgo, hour) -> daysAgo > 0 ? (hour < 16 ? 3000 : 1000) : 400);

        assertThat(friday.computeRow(PJM_4_OF_5).shedWh()).isEqualTo(3 * (1000 - 2600 - 400));
    }

    @Test
    void breaksTiesInFavorOfRecentDays() {
        friday.addTreated((_, _) -> 1000);

        assertThat(friday.computeRow(CAISO_5_IN_10).selectedDays()).containsExactly(1, 2, 3, 4, 7);
        assertThat(friday.computeRow(ERCOT_8_OF_10).selectedDays()).containsExactly(1, 2, 3, 4, 7, 8, 9, 10);
    }

    @Test
    void pjmReplacesLowDaysWithOlderOnes() {
        friday.addTreated((daysAgo, hour) -> daysAgo == 2 || daysAgo == 8 ? 10 : STANDARD.getWattHours(daysAgo, hour));

        assertThat(friday.computeRow(PJM_4_OF_5).selectedDays()).containsExactly(3, 4, 7, 9);
    }

    @Test
    void nyisoExcludesDaysBeforeEventsAndLowDays() {
        friday.eventDaysAgo = List.of(8);
        friday.addTreated((daysAgo, _) -> daysAgo == 2 ? 100 : 2000 - daysAgo);

        assertThat(friday.computeRow(NYISO_5_OF_10).selectedDays()).containsExactly(3, 4, 7, 10, 11);
    }

    @Test
    void ercotRequiresWholeDays() {
        friday.addTreated(removeReading(STANDARD, 3, 2));

        assertThat(friday.computeRow(ERCOT_8_OF_10).selectedDays()).containsExactly(2, 4, 7, 8, 9, 10, 11, 14);
    }

    @Test
    void weightsWeekendDaysFromTheMostRecent() {
        var saturday = new HourlyReadings("2026-08-15T16:00", 3).addTreated(removeReading(STANDARD, 0, 13));

        ResultRow row = saturday.computeRow(CAISO_5_IN_10);

        assertThat(row.selectedDays()).containsExactly(13, 14, 20);
        assertThat(row.shedWh()).isEqualTo(3 * (1130 * 5 + 1140 * 3 + 1200 * 2) / 10 - 3 * 400);
        assertThat(saturday.computeRow(PJM_4_OF_5).selectedDays()).containsExactly(14, 21);
    }

    /** Each hour has its own load, so a baseline that is an hour off gives a shed other than zero. */
    @ParameterizedTest
    @CsvSource({
        "2026-03-10T16:00, 3, 1 4 5 6 7 8 11 12 13 14",
        "2026-11-03T16:00, 3, 1 4 5 6 7 8 11 12 13 14",
        "2026-03-14T16:00, 3, 7 13 14 20",
        "2026-03-08T01:00, 3, 1 7 8 14",
        "2026-11-01T00:00, 4, 1 7 8 14",
        "2026-11-07T23:00, 5, 7 13 14 20"
    })
    void matchesLocalClockTimeAcrossDaylightSavingChanges(String start, int hourCount, String expectedDays) {
        ResultRow row = new HourlyReadings(start, hourCount)
                .addTreated((_, hour) -> 100 * hour * hour)
                .computeRow(AVERAGE_10);

        assertThat(row.shedWh()).isZero();
        assertThat(row.flags()).isEmpty();
        assertThat(row.selectedDays()).map(String::valueOf).containsExactly(expectedDays.split(" ", -1));
    }

    @Test
    void metersABatteryWithoutControlsDirectly() {
        friday.addDevice(Participant.BATTERY_TYPE, true, (daysAgo, _) -> daysAgo > 0 ? -500 : -3000);

        ResultRow row = friday.computeRow(CONTROL_GROUP);

        assertThat(row.method()).isEqualTo(DIRECT_METERING);
        assertThat(row.shedWh()).isEqualTo(3 * 2500);
        assertThat(row.grossDischargeWh()).isEqualTo(3 * 3000);
    }

    @Test
    void comparesABatteryWithoutHistoryWithItsControls() {
        friday.addDevice(Participant.BATTERY_TYPE, true, limitHistory((_, _) -> -3000, 0));
        friday.addDevice(Participant.BATTERY_TYPE, false, limitHistory((_, _) -> -200, 0));

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isEqualTo(3 * 2800);
    }

    @Test
    void keepsAControlGroupThatIsBelowTheMinimum() {
        friday.minimumControlCount = 3;
        friday.addTreated(STANDARD).addControl(STANDARD).addControl(STANDARD);

        ResultRow row = friday.computeRow(CONTROL_GROUP);

        assertThat(row.method()).isEqualTo(CONTROL_GROUP);
        assertThat(row.shedWh()).isZero();
        assertThat(row.flags()).containsExactly(ResultFlag.SMALL_CONTROL_GROUP);
    }

    @Test
    void usesTheDifferenceWhenTheControlsHaveAZeroProfile() {
        friday.addTreated(STANDARD).addControl((daysAgo, _) -> daysAgo > 0 ? 0 : 500);

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isEqualTo(3 * (1069 + 500 - 400));
    }

    @Test
    void usesTheMeanOfASmallControlGroupWithoutHistory() {
        friday.minimumControlCount = 150;
        friday.addTreated(limitHistory(STANDARD, 0))
                .addControl(limitHistory((_, _) -> 1000, 0))
                .addControl(limitHistory((_, _) -> 2000, 0));

        ResultRow row = friday.computeRow(CONTROL_GROUP);

        assertThat(row.shedWh()).isEqualTo(3 * (1500 - 400));
        assertThat(row.flags()).containsExactly(ResultFlag.NO_PROFILE, ResultFlag.SMALL_CONTROL_GROUP);
    }

    @Test
    void neverTreatsAMissingControlReadingAsZero() {
        friday.addTreated(limitHistory(STANDARD, 0))
                .addControl(limitHistory((_, _) -> 1000, 0))
                .addControl(limitHistory(removeReading((_, _) -> 1000, 0, 17), 0));

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isEqualTo(3 * (1000 - 400));
    }

    @Test
    void centersTheIntervalOnTheUnroundedRowsAcrossRegions() {
        for (int index = 0; index < 100; index++) {
            int controlWattHours = index < 10 ? 1001 : 1000;
            friday.addTreated(createFlatHistory(400)).addControl(createFlatHistory(controlWattHours));
        }
        ResultTotals region = friday.computeTotals(CONTROL_GROUP);

        ResultTotals totals = ResultTotals.sumTotals(Collections.nCopies(4, region));

        // Each of the 400 rows is 1800.3 Wh before rounding.
        assertThat(totals.shedWh()).isEqualTo(720_000);
        assertThat(totals.roundingErrorWh()).isEqualTo(-120);
        assertThat(totals.shedLowWh()).isEqualTo(720_000);
        assertThat(totals.shedHighWh()).isEqualTo(720_120 + Math.round(1.966 * totals.standardErrorWh()));
    }

    /** Each row is 1800.3 Wh. By sha256sum, "1786741200 d0" has a dither of +0.35, and "1786741200 d2" of -0.14. */
    @Test
    void dithersRowsThatShareABaseline() {
        for (int index = 0; index < 100; index++) {
            int controlWattHours = index < 10 ? 1001 : 1000;
            friday.addTreated(limitHistory(STANDARD, 0)).addControl(limitHistory((_, _) -> controlWattHours, 0));
        }

        List<ResultRow> rows = friday.computeResult(CONTROL_GROUP).rows();

        assertThat(rows.get(0).shedWh()).isEqualTo(1801);
        assertThat(rows.get(2).shedWh()).isEqualTo(1800);
        assertThat(rows.stream().mapToLong(ResultRow::shedWh).sum()).isEqualTo(180_030);
    }

    /** The baselines are 1/6 + 1/6 + 1/6 above a whole number, which a double cannot represent. */
    @ParameterizedTest
    @CsvSource({"1000, 1800", "1001, 1804"})
    void roundsAnExactTieToEven(int controlWattHours, long expectedShedWh) {
        friday.addTreated(createFlatHistory(400)).addControl(createFlatHistory(controlWattHours + 1));
        for (int count = 0; count < 5; count++) {
            friday.addControl(createFlatHistory(controlWattHours));
        }

        assertThat(friday.computeRow(CONTROL_GROUP).shedWh()).isEqualTo(expectedShedWh);
    }

    /** Every hour of an earlier day reads 1000. */
    private static Load createFlatHistory(int eventDayWattHours) {
        return (daysAgo, _) -> daysAgo > 0 ? 1000 : eventDayWattHours;
    }

    private static Load limitHistory(Load load, int dayCount) {
        return (daysAgo, hour) -> daysAgo > dayCount ? null : load.getWattHours(daysAgo, hour);
    }

    private static Load removeReading(Load load, int missingDaysAgo, int missingHour) {
        return (daysAgo, hour) ->
                daysAgo == missingDaysAgo && hour == missingHour ? null : load.getWattHours(daysAgo, hour);
    }

    @Test
    void takesNoBaselineFromTheEventsOwnFirstDay() {
        var longEvent = new HourlyReadings("2026-08-13T16:00", 26);
        longEvent.lastOffset = 30;
        longEvent.addTreated((daysAgo, hour) -> daysAgo < 0 || (daysAgo == 0 && hour >= 16) ? 0 : 1000);

        assertThat(longEvent.computeRow(AVERAGE_10).shedWh()).isEqualTo(26 * 1000);
    }

    @Test
    void skipsADayWhoseWindowReachesAnEventDayAfterMidnight() {
        var overnight = new HourlyReadings("2026-08-13T23:00", 3);
        overnight.eventDaysAgo = List.of(1);
        overnight.addTreated((_, _) -> 1000);

        assertThat(overnight.computeRow(AVERAGE_10).selectedDays()).startsWith(3);
    }

    /** One device has no history, so that every baseline day is loaded. */
    @Test
    void loadsABoundedNumberOfReadingsForAnEventOfSevenDays() {
        Instant start = Instant.parse("2026-08-13T00:00:00Z");
        var parameters = new VerificationParameters(
                CONTROL_GROUP, start, start.plus(Duration.ofDays(7)), 60, ZoneOffset.UTC, List.of(), List.of(), 45, 1);
        List<Participant> page = IntStream.of(0, 1, 2047)
                .mapToObj(index -> Participant.createUnregistered("d" + index, index, "thermostat", 0, index > 0))
                .toList();
        Map<Integer, Long> readingCountsBySlice = new HashMap<>();

        new Verifier(parameters).sumControls(page, (firstIndex, endIndex, intervals) -> {
            readingCountsBySlice.merge(
                    firstIndex, (long) (endIndex - firstIndex) * intervals.countIntervals(), Long::sum);
            return null;
        });

        assertThat(readingCountsBySlice.values()).isNotEmpty().allMatch(count -> count <= 16_000_000);
    }
}
