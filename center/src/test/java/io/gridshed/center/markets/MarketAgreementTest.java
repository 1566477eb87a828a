package io.gridshed.center.markets;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** On loads without noise, a resource's performance equals the total of the verifier's rows for its members. */
class MarketAgreementTest {
    private static final Instant START = Instant.parse("2026-08-14T16:30:00Z");
    private static final int INTERVAL_SECONDS = 900;
    private static final int WINDOW_INTERVAL_COUNT = 4;
    private static final int PRECOOLING_INTERVAL_COUNT = 8;
    private static final IntervalRange EARLIER_EVENT = new IntervalRange(-14, -10);

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsTheTotalOfTheMembersRows(int seed) {
        var random = new Random(seed);
        Market market = Market.values()[seed % Market.values().length];
        boolean hasPrecooling = random.nextInt(4) == 0;
        // Four hourly rows of the larger size exceed the range of an int.
        int unitWh = random.nextBoolean() ? 100 : 20_000_000;
        VerificationParameters parameters = new VerificationParameters(
                        market.getMethods().getFirst(),
                        START,
                        START.plusSeconds(3600),
                        INTERVAL_SECONDS,
                        ZoneOffset.UTC,
                        List.of(),
                        List.of(),
                        45,
                        1)
                .withEventFacts(
                        hasPrecooling
                                ? new EventFacts(PRECOOLING_INTERVAL_COUNT, 0, 0, List.of(), List.of(), true, null)
                                : EventFacts.NONE);
        List<Participant> members = new ArrayList<>();
        List<DeviceReadings> series = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            boolean hasEarlierEvent = random.nextInt(3) == 0;
            members.add(Participant.createMarketMeter(
                    index, /* isBattery= */ false, hasEarlierEvent ? List.of(EARLIER_EVENT) : List.of(), List.of()));
            series.add(createReadings(random, index, unitWh, hasEarlierEvent, hasPrecooling));
        }
        var readings = new InMemoryReadings(series);

        SummedLoad load = HourlyPerformanceTest.computeLoad(parameters, members, readings, /* floorsExports= */ false);

        long expectedWh = InMemoryResult.computeResult(parameters, members, readings).rows().stream()
                .mapToLong(ResultRow::shedWh)
                .sum();
        var resource =
                new MarketResource("R1", null, market, null, parameters.method(), BigDecimal.ONE, BigDecimal.ONE, null);
        assertThat(expectedWh).isGreaterThan(60L * unitWh);
        assertThat(HourlyPerformance.computeHours(resource, List.of(load)).stream()
                        .mapToLong(MarketSettlement.Hour::performanceWh)
                        .sum())
                .isEqualTo(expectedWh);
    }

    /** The meter is hourly or on the grid, and lacks 0.2% of its rows. It sheds {@code unitWh} in each curtailed interval. */
    private static DeviceReadings createReadings(
            Random random, int deviceIndex, int unitWh, boolean hasEarlierEvent, boolean hasPrecooling) {
        int rowLength = random.nextBoolean() ? 1 : 4;
        int usualWh = unitWh * random.nextInt(6, 12);
        var readings = new DeviceReadings.Builder();
        for (int start = -40 * 96 - 2; start < 24; start += rowLength) {
            int rowWh = 0;
            for (int offset = start; offset < start + rowLength; offset++) {
                boolean isCurtailed = (offset >= 0 && offset < WINDOW_INTERVAL_COUNT)
                        || (hasEarlierEvent && offset >= EARLIER_EVENT.start() && offset < EARLIER_EVENT.end());
                boolean isPrecooling = hasPrecooling && offset >= -PRECOOLING_INTERVAL_COUNT && offset < -2;
                rowWh += usualWh + (isCurtailed ? -unitWh : isPrecooling ? unitWh : 0);
            }
            if (random.nextInt(500) > 0) {
                readings.acceptReading(start, rowWh, ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, rowLength));
            }
        }
        return readings.buildReadings(deviceIndex);
    }
}
