package io.gridshed.center.payments;

import static io.gridshed.center.payments.ModelRegion.EVENT_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.gridshed.center.markets.MarketTotals;
import io.gridshed.center.payments.LedgerFixture.RegionalRows;
import io.gridshed.center.payments.RandomEventHistory.Payee;
import io.gridshed.client.markets.Market;
import io.gridshed.client.payments.PaymentRunRequest;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.ResultRow;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Runs each {@link RandomEventHistory} through the regions' rosters and verifiers and the center's ledger, and restates it four times
 * in 400 days. {@code -Dgridshed.seedCount} sets the number of histories.
 */
class PaymentModelTest {
    private static final int SEED_COUNT = Integer.getInteger("gridshed.seedCount", 12);
    private static final int EVENT_CENTS = 100_000;
    private static final int SEASON_CENTS = 1_000_000;

    @Test
    void paysWhatTheModelOwesAndExportsWhatTheViewShows() throws IOException {
        long movedShedCount = 0;
        long marketWh = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new Random(seed);
            var center = new LedgerFixture();
            // One Wh earns one cent.
            RandomEventHistory.PROGRAMS.forEach(program -> center.setRate(
                    program, 0, "10", String.valueOf(EVENT_CENTS / 100), String.valueOf(SEASON_CENTS / 100)));
            center.createEvent(EVENT_ID, 0);
            var history = new RandomEventHistory(random, center);
            history.runEvent();
            Map<String, RegionalRows> published = new TreeMap<>();
            Map<String, Long> billedCents = new TreeMap<>();
            for (int day = 0; day <= 400; day += 100) {
                String description = "seed=%d day=%d".formatted(seed, day);
                publishVersion(center, history, published);
                billRun(center, day, billedCents);

                assertThat(billedCents).as(description).isEqualTo(computeOwedCents(history));
                if (day % 400 == 0) {
                    marketWh += compareMarketWithView(history, random, description);
                }
                history.advanceAfterEvent(Duration.ofDays(100));
            }
            movedShedCount += history.movedShedCount;
        }
        assertThat(movedShedCount).isGreaterThan(SEED_COUNT);
        assertThat(marketWh).isGreaterThan(10L * RandomEventHistory.MINUTE_WH * SEED_COUNT);
    }

    private static void publishVersion(
            LedgerFixture center, RandomEventHistory history, Map<String, RegionalRows> published) {
        for (ModelRegion region : history.regions) {
            published.compute(
                    region.name,
                    (_, previous) -> new RegionalRows(
                            region.createParameters(BaselineMethod.CONTROL_GROUP),
                            region.computeRows(
                                    BaselineMethod.CONTROL_GROUP,
                                    history.createReadings(region),
                                    previous == null ? List.of() : previous.rows())));
        }
        center.publishRows(EVENT_ID, published);
    }

    private static void billRun(LedgerFixture center, int day, Map<String, Long> billedCents) throws IOException {
        long runNumber = center.payments
                .startRun(LedgerFixture.createCaller(), new PaymentRunRequest(LedgerFixture.getDay(day + 1), null))
                .run();
        center.processRuns();
        for (String row : center.readBilling(center.payments.approveRun(LedgerFixture.createCaller(), runNumber))) {
            int separatorIndex = row.lastIndexOf(',');
            billedCents.merge(
                    row.substring(0, separatorIndex), Long.parseLong(row.substring(separatorIndex + 1)), Long::sum);
        }
        billedCents.values().removeIf(cents -> cents == 0);
    }

    private static Map<String, Long> computeOwedCents(RandomEventHistory history) {
        Map<Payee, Long> shedWh = history.sumShedWh();
        Map<String, Long> cents = new TreeMap<>();
        for (Payee payee : Sets.union(history.eligiblePayees, shedWh.keySet())) {
            cents.put(
                    String.join(",", history.findAccountId(payee.homeId()), payee.homeId(), payee.program()),
                    shedWh.getOrDefault(payee, 0L) + EVENT_CENTS + SEASON_CENTS);
        }
        return cents;
    }

    /** Returns the performance of a resource with a random half of the homes. */
    private static long compareMarketWithView(RandomEventHistory history, Random random, String description) {
        Market market = Market.values()[random.nextInt(Market.values().length)];
        BaselineMethod method = market.getMethods().getFirst();
        List<String> homeIds = RandomEventHistory.HOME_IDS.stream()
                .filter(_ -> random.nextBoolean())
                .toList();
        List<SummedLoad> loads = new ArrayList<>();
        long viewWh = 0;
        for (ModelRegion region : history.regions) {
            InMemoryReadings readings = history.createReadings(region);
            loads.add(region.computeSummedLoad(method, readings, homeIds));
            for (ResultRow row : region.computeRows(method, readings, List.of())) {
                viewWh += homeIds.contains(row.participant().homeId()) ? row.computeOwnShedWh() : 0;
                viewWh += row.participant().resolveOtherHomes().stream()
                        .filter(other -> homeIds.contains(other.homeId()))
                        .mapToLong(OtherHome::shedWh)
                        .sum();
            }
        }

        assertThat(MarketTotals.sumPerformanceWh(market, loads))
                .as("%s market=%s", description, market)
                .isEqualTo(viewWh);
        return viewWh;
    }
}
