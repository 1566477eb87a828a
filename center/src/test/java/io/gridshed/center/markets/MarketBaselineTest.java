package io.gridshed.center.markets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement.Hour;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.results.SummedLoad.DispatchedPeriod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The event starts on a Friday at 16:00, and an interval has 15 minutes. */
class MarketBaselineTest {
    private static final Instant START = Instant.parse("2026-08-14T16:00:00Z");
    private static final int INTERVAL_SECONDS = 900;
    private static final int DAY_INTERVAL_COUNT = 96;
    private static final int MISSING_WH = Integer.MIN_VALUE;
    private static final List<IntervalRange> FIRST_HOUR = List.of(new IntervalRange(0, 4));
    private static final List<IntervalRange> TWO_DAYS = List.of(new IntervalRange(0, 4), new IntervalRange(96, 100));

    /** On each day one of 20 chargers charges before the event. The one of the event day lacks a reading of a baseline day. */
    @ParameterizedTest
    @EnumSource(names = {"CAISO", "ERCOT"})
    void takesTheAdjustmentRatioFromAllGroups(Market market) {
        List<DeviceReadings> series = IntStream.range(0, 20)
                .mapToObj(index -> createReadings(
                        index,
                        1,
                        offset -> index == 0 && offset == -2 * DAY_INTERVAL_COUNT
                                ? MISSING_WH
                                : computeChargerWh(index, offset)))
                .toList();

        assertThat(computeHours(market, FIRST_HOUR, createMembers(20, /* isBattery= */ false), series))
                .extracting(Hour::performanceWh)
                .containsExactly(20 * 4 * 750L);
    }

    /** The same chargers, but all except the one that charges on the event day lack a reading of the adjustment period. */
    @Test
    void takesNoUnboundedRatioFromASingleMember() {
        List<DeviceReadings> series = IntStream.range(0, 20)
                .mapToObj(index -> createReadings(
                        index, 1, offset -> index > 0 && offset == -8 ? MISSING_WH : computeChargerWh(index, offset)))
                .toList();

        assertThat(computeHours(Market.ERCOT, FIRST_HOUR, createMembers(20, /* isBattery= */ false), series))
                .extracting(Hour::performanceWh)
                .containsExactly(20 * 4 * 750L);
    }

    /** Nobody sheds. On each weekday another member uses 100 Wh more per interval, and each lacks a reading of another day. */
    @Test
    @ExpectedToFail(value = "Each group selects its own highest days", withExceptions = AssertionError.class)
    void selectsNoHigherDaysForSmallGroups() {
        List<Integer> weekdaysAgo = List.of(1, 2, 3, 4, 7, 8);
        List<DeviceReadings> series = IntStream.range(0, 6)
                .mapToObj(index -> createReadings(index, 1, offset -> {
                    int daysAgo = -Math.floorDiv(offset + 64, DAY_INTERVAL_COUNT);
                    int clockOffset = offset + daysAgo * DAY_INTERVAL_COUNT;
                    if (clockOffset == 0 && daysAgo == weekdaysAgo.get((index + 1) % 6)) {
                        return MISSING_WH;
                    }
                    boolean isHigh = daysAgo == weekdaysAgo.get(index) || (daysAgo == 0 && index == 0);
                    return clockOffset >= 0 && isHigh ? 600 : 500;
                }))
                .toList();

        // The mean of each member's five days alone would give 6 * 4 * 20 - 400 Wh.
        assertThat(computeHours(Market.PJM, FIRST_HOUR, createMembers(6, /* isBattery= */ false), series))
                .singleElement()
                .satisfies(hour -> assertThat(hour.performanceWh()).isBetween(0L, 80L));
    }

    /** The first member's history has no weekend. */
    @ParameterizedTest
    @EnumSource
    void countsAMemberOnlyOnTheDatesWithABaseline(Market market) {
        List<Participant> members = IntStream.range(0, 2)
                .mapToObj(index -> Participant.createMarketMeter(
                        index, /* isBattery= */ false, List.of(new IntervalRange(4, 96)), List.of()))
                .toList();
        DeviceReadings weekdays = createReadings(
                0,
                1,
                offset -> offset < 0 && computeWeeklyLoadWh(offset) == 750 ? MISSING_WH : computeWeeklyLoadWh(offset));

        SummedLoad load = computeLoad(
                market,
                TWO_DAYS,
                members,
                List.of(weekdays, createReadings(1, 1, MarketBaselineTest::computeWeeklyLoadWh)));

        assertThat(load.intervals().shedWh().subList(96, 100)).containsOnly(150L);
        assertThat(load.intervals().deviceCounts().subList(0, 4)).containsOnly(2L);
        assertThat(load.intervals().deviceCounts().subList(96, 100)).containsOnly(1L);
    }

    @Test
    void loadsReadingsAsOftenForEightGroupsAsForTwo() {
        assertThat(countReadingLoads(8)).isEqualTo(countReadingLoads(2));
    }

    @ParameterizedTest
    @EnumSource
    void leavesTheBaselineOfABatteryUnadjusted(Market market) {
        DeviceReadings battery = createReadings(
                0, 1, offset -> offset >= 0 && offset < 4 ? -600 : offset >= -16 && offset < -4 ? 750 : 10);

        assertThat(computeHours(market, FIRST_HOUR, createMembers(1, /* isBattery= */ true), List.of(battery)))
                .extracting(Hour::performanceWh)
                .containsExactly(4 * 610L);
    }

    @ParameterizedTest
    @EnumSource
    void selectsAndAdjustsTheBaselineOfEachDate(Market market) {
        List<Participant> members = List.of(createPausedMember(new IntervalRange(4, 96), List.of()));
        List<DeviceReadings> series = List.of(createReadings(0, 1, MarketBaselineTest::computeWeeklyLoadWh));

        assertThat(computeHours(market, TWO_DAYS, members, series))
                .extracting(Hour::baselineWh, Hour::performanceWh)
                .containsExactly(tuple(2000L, 600L), tuple(3300L, 600L));
        assertThat(computeRow(market, members, series).shedWh()).isEqualTo(1200);
    }

    @Test
    void leavesALaterDateUnadjustedIfAnotherEventHasItsAdjustmentPeriod() {
        ResultRow row = computeRow(
                Market.PJM,
                List.of(createPausedMember(new IntervalRange(4, 96), List.of(new IntervalShare(84, 86, 0, 1, 7)))),
                List.of(createReadings(0, 1, MarketBaselineTest::computeWeeklyLoadWh)));

        assertThat(row.flags()).contains(ResultFlag.UNADJUSTED);
        assertThat(row.shedWh()).isEqualTo(600 + 300);
    }

    /** The hourly meter sheds exactly the commitment from 16:00 to 16:30 and from 18:30 to 19:00. */
    @ParameterizedTest
    @EnumSource
    void creditsTheShedOfALongRowToItsDispatchedTime(Market market) {
        DeviceReadings meter = createReadings(0, 4, offset -> offset == 0 || offset == 8 ? 2500 : 3000);

        assertThat(computeHours(
                        market,
                        List.of(new IntervalRange(0, 2), new IntervalRange(10, 12)),
                        List.of(createPausedMember(new IntervalRange(2, 10), List.of())),
                        List.of(meter)))
                .extracting(Hour::performanceWh, Hour::performanceFactor)
                .containsExactly(tuple(500L, new BigDecimal("1.000")), tuple(500L, new BigDecimal("1.000")));
    }

    /** Each member lacks another of the event's 8 readings, so it is a group of its own. */
    private static int countReadingLoads(int memberCount) {
        List<Integer> offsets = List.of(0, 96, 1, 97, 2, 98, 3, 99);
        var readings = new InMemoryReadings(IntStream.range(0, memberCount)
                .mapToObj(index -> createReadings(
                        index, 1, offset -> offset == offsets.get(index) ? MISSING_WH : computeWeeklyLoadWh(offset)))
                .toList());
        List<Participant> members = IntStream.range(0, memberCount)
                .mapToObj(index -> Participant.createMarketMeter(
                        index, /* isBattery= */ false, List.of(new IntervalRange(4, 96)), List.of()))
                .toList();
        var loadCount = new AtomicInteger();

        SummedLoad load = computeLoad(Market.PJM, TWO_DAYS, members, (firstIndex, endIndex, range) -> {
            loadCount.incrementAndGet();
            return readings.loadReadings(firstIndex, endIndex, range);
        });

        assertThat(load.groups()).hasSize(memberCount);
        for (int index = 0; index < offsets.size(); index++) {
            assertThat(load.intervals().deviceCounts().get(offsets.get(index)))
                    .isEqualTo(index < memberCount ? memberCount - 1L : memberCount);
        }
        return loadCount.get();
    }

    private static int computeChargerWh(int index, int offset) {
        int daysAgo = -Math.floorDiv(offset + 64, DAY_INTERVAL_COUNT);
        int clockOffset = offset + daysAgo * DAY_INTERVAL_COUNT;
        if (clockOffset >= 0 && clockOffset < 4 && daysAgo > 0) {
            return 751;
        }
        return clockOffset >= -12 && clockOffset < -4 && daysAgo == index ? 1800 : 1;
    }

    /** The load is 500 Wh on weekdays and 750 on weekends, and 10% higher on the event's Saturday. The event sheds 150. */
    private static int computeWeeklyLoadWh(int offset) {
        int day = Math.floorDiv(offset + 64, DAY_INTERVAL_COUNT);
        int usualWh = day == 1 ? 825 : Math.floorMod(day + 4, 7) >= 5 ? 750 : 500;
        return usualWh - (offset >= 0 && offset % DAY_INTERVAL_COUNT < 4 ? 150 : 0);
    }

    private static ResultRow computeRow(Market market, List<Participant> members, List<DeviceReadings> series) {
        return InMemoryResult.computeResult(createParameters(market, TWO_DAYS), members, new InMemoryReadings(series))
                .rows()
                .getFirst();
    }

    /** The commitment is 1 kW. */
    private static List<Hour> computeHours(
            Market market, List<IntervalRange> occurrences, List<Participant> members, List<DeviceReadings> series) {
        SummedLoad load = computeLoad(market, occurrences, members, series);
        return HourlyPerformance.computeHours(
                new MarketResource(
                        "R1",
                        null,
                        market,
                        null,
                        load.parameters().method(),
                        BigDecimal.ONE,
                        new BigDecimal("0.001"),
                        null),
                List.of(load));
    }

    private static SummedLoad computeLoad(
            Market market, List<IntervalRange> occurrences, List<Participant> members, List<DeviceReadings> series) {
        return computeLoad(market, occurrences, members, new InMemoryReadings(series));
    }

    private static SummedLoad computeLoad(
            Market market, List<IntervalRange> occurrences, List<Participant> members, ReadingLoader loader) {
        VerificationParameters parameters = createParameters(market, occurrences);
        return SummedLoad.computeLoad(
                parameters,
                occurrences.stream()
                        .map(range -> new DispatchedPeriod(
                                parameters.computeIntervalStart(range.start()),
                                parameters.computeIntervalStart(range.end())))
                        .toList(),
                new HourlyPerformanceTest.SinglePage(members),
                String::valueOf,
                loader,
                /* floorsExports= */ false);
    }

    private static VerificationParameters createParameters(Market market, List<IntervalRange> occurrences) {
        return new VerificationParameters(
                        market.getMethods().getFirst(),
                        START,
                        START.plusSeconds(
                                (long) INTERVAL_SECONDS * occurrences.getLast().end()),
                        INTERVAL_SECONDS,
                        ZoneOffset.UTC,
                        List.of(),
                        List.of(),
                        45,
                        1)
                .withEventFacts(new EventFacts(0, 0, 0, List.of(), List.of(), /* hasPrecooling= */ null, occurrences));
    }

    private static Participant createPausedMember(IntervalRange pause, List<IntervalShare> shares) {
        return Participant.createMarketMeter(0, /* isBattery= */ false, List.of(pause), shares);
    }

    private static List<Participant> createMembers(int count, boolean isBattery) {
        return IntStream.range(0, count)
                .mapToObj(index -> Participant.createMarketMeter(index, isBattery, List.of(), List.of()))
                .toList();
    }

    private static DeviceReadings createReadings(int deviceIndex, int rowLength, IntUnaryOperator computeRowWh) {
        var readings = new DeviceReadings.Builder();
        for (int offset = -46 * DAY_INTERVAL_COUNT; offset < 128; offset += rowLength) {
            int rowWh = computeRowWh.applyAsInt(offset);
            if (rowWh != MISSING_WH) {
                readings.acceptReading(offset, rowWh, ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, rowLength));
            }
        }
        return readings.buildReadings(deviceIndex);
    }
}
