package io.gridshed.center.markets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.results.SummedLoad.DispatchedPeriod;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HourlyPerformanceTest {
    private static final Instant START = Instant.parse("2026-08-14T17:00:00Z");
    private static final int DAY_INTERVAL_COUNT = 288;

    /**
     * Two devices alternate between 900 and 100 Wh by day, so their sum is always 1,000, but each one's own highest days are not. The
     * sum is 400 in the first nine intervals of the event, and 1,200 in the last three. The commitment is 500 Wh per interval.
     */
    @ParameterizedTest
    @CsvSource({
        "PJM, PJM_4_OF_5, 5280, 0.880",
        "CAISO, CAISO_10_IN_10, 5940, 0.750",
        "CAISO, CAISO_5_IN_10, 5940, 0.750",
        "ERCOT, ERCOT_8_OF_10, 5280, 0.750"
    })
    void measuresTheSummedLoadUnderTheMarketsRules(
            Market market, BaselineMethod method, long expectedPerformanceWh, BigDecimal expectedFactor) {
        var parameters = new VerificationParameters(
                method, START, START.plusSeconds(3600), 300, ZoneOffset.UTC, List.of(), List.of(), 45, 1);
        var readings = new InMemoryReadings(List.of(createReadings(0), createReadings(1), createReadings(5000)));
        var resource = new MarketResource(
                "R1", null, market, null, method, new BigDecimal("1.1"), new BigDecimal("0.006"), null);

        SummedLoad load = computeLoad(parameters, createMembers(0, 1, 5000), readings, /* floorsExports= */ false);

        assertThat(load.measuredDeviceCount()).isEqualTo(2);
        assertThat(HourlyPerformance.computeHours(resource, List.of(load)))
                .containsExactly(new MarketSettlement.Hour(
                        START, 3600, 12_000, 7200, expectedPerformanceWh, 6000, expectedFactor));
        assertThat(HourlyPerformance.computeHours(
                        resource,
                        List.of(computeLoad(parameters, createMembers(), readings, /* floorsExports= */ false))))
                .containsExactly(new MarketSettlement.Hour(START, 3600, 0, 0, 0, 6000, new BigDecimal("0.000")));
    }

    @ParameterizedTest
    @CsvSource({"false, -100", "true, 200"})
    void floorsEachHomesExport(boolean floorsExports, long expectedLoadWh) {
        var parameters = new VerificationParameters(
                BaselineMethod.CAISO_10_IN_10,
                START,
                START.plusSeconds(300),
                300,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                45,
                1);
        DeviceReadings exporter = createReadings(1);
        exporter.energyWh()[30 * DAY_INTERVAL_COUNT] = -300;

        SummedLoad load = computeLoad(
                parameters,
                createMembers(0, 1),
                new InMemoryReadings(List.of(createReadings(0), exporter)),
                floorsExports);

        assertThat(load.intervals().loadWh().getFirst()).isEqualTo(expectedLoadWh);
    }

    @Test
    void commitsOnlyTheDispatchedTime() {
        var parameters = new VerificationParameters(
                BaselineMethod.PJM_4_OF_5,
                START,
                START.plusSeconds(3 * 3600),
                300,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                45,
                1);
        var resource = new MarketResource(
                "R1", null, Market.PJM, null, parameters.method(), BigDecimal.ONE, new BigDecimal("0.0036"), null);

        SummedLoad load = SummedLoad.computeLoad(
                parameters,
                List.of(
                        new DispatchedPeriod(START.plusSeconds(100), START.plusSeconds(2700)),
                        new DispatchedPeriod(START.plusSeconds(7200), START.plusSeconds(10_700))),
                new SinglePage(List.of(Participant.createMarketMeter(
                        0, /* isBattery= */ false, List.of(new IntervalRange(9, 24)), List.of()))),
                String::valueOf,
                new InMemoryReadings(List.of(createReadings(0))),
                /* floorsExports= */ false);

        assertThat(HourlyPerformance.computeHours(resource, List.of(load)))
                .extracting(
                        MarketSettlement.Hour::start,
                        MarketSettlement.Hour::eventSeconds,
                        MarketSettlement.Hour::committedWh,
                        MarketSettlement.Hour::loadWh)
                .containsExactly(
                        tuple(START, 2600L, 2600L, 1800L), tuple(START.plusSeconds(7200), 3500L, 3500L, 6000L));
    }

    @Test
    void countsNoReadingOfAFaultyMeter() {
        var parameters = new VerificationParameters(
                BaselineMethod.PJM_4_OF_5,
                START,
                START.plusSeconds(3600),
                300,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                45,
                1);
        DeviceReadings faulty = createReadings(1);
        faulty.flags()[30 * DAY_INTERVAL_COUNT] |= ReadingFlags.IMPOSSIBLE;
        faulty.flags()[30 * DAY_INTERVAL_COUNT + 1] |= ReadingFlags.IMPOSSIBLE;

        SummedLoad load = computeLoad(
                parameters,
                createMembers(0, 1),
                new InMemoryReadings(List.of(createReadings(0), faulty)),
                /* floorsExports= */ false);

        assertThat(load.measuredDeviceCount()).isEqualTo(1);
        assertThat(load.intervals().loadWh().get(2)).isEqualTo(200);
    }

    /** Measures an event that was in force for its whole window. */
    static SummedLoad computeLoad(
            VerificationParameters parameters,
            List<Participant> members,
            InMemoryReadings readings,
            boolean floorsExports) {
        return SummedLoad.computeLoad(
                parameters,
                List.of(new DispatchedPeriod(parameters.windowStart(), parameters.windowEnd())),
                new SinglePage(members),
                String::valueOf,
                readings,
                floorsExports);
    }

    private static List<Participant> createMembers(int... deviceIndexes) {
        return IntStream.of(deviceIndexes)
                .mapToObj(index -> Participant.createMarketMeter(index, /* isBattery= */ false, List.of(), List.of()))
                .toList();
    }

    record SinglePage(List<Participant> members) implements ParticipantPages {
        @Override
        public int countPages() {
            return 1;
        }

        @Override
        public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
            return members;
        }
    }

    /** Device 5000 lacks the window's readings. */
    private static DeviceReadings createReadings(int deviceIndex) {
        var readings = new DeviceReadings.Builder();
        for (int offset = -30 * DAY_INTERVAL_COUNT; offset < 60; offset++) {
            int day = Math.floorDiv(offset, DAY_INTERVAL_COUNT);
            int wattHours = 500;
            if (offset >= 0 && offset < 12) {
                wattHours = offset < 9 ? 200 : 600;
            } else if (Math.floorMod(offset, DAY_INTERVAL_COUNT) < 12) {
                wattHours = (day + deviceIndex) % 2 == 0 ? 900 : 100;
            }
            if (deviceIndex != 5000 || offset < 0 || offset >= 12) {
                readings.acceptReading(offset, wattHours, ReadingFlags.PRESENT);
            }
        }
        return readings.buildReadings(deviceIndex);
    }
}
