package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.markets.ResourceChange;
import io.gridshed.proto.markets.ResourceTerms;
import io.gridshed.proto.payments.Rate;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.MemoryRecordStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DatedFieldsTest {
    private final StateVersion version = new StateVersion(CenterState.FORMAT);

    @Test
    void keepsEachRateUntilItsOwnNextChange() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            var table = new RateTable(new MemoryRecordStore(), version);
            NavigableMap<Long, Long> prices = new TreeMap<>(Map.of(-1L, 0L));
            NavigableMap<Long, Long> credits = new TreeMap<>(Map.of(-1L, 0L));
            for (int step = 0; step < 10; step++) {
                Rate change = createRandomRate(random);
                table.putRate(change);
                (change.hasEventCents() ? credits : prices)
                        .put(change.getStartMillis(), change.getEventCents() + change.getMicroUsdPerKwh());
            }
            for (Rate rate : table.listRates()) {
                assertThat(List.of(rate.getMicroUsdPerKwh(), rate.getEventCents()))
                        .as("seed=%d", seed)
                        .containsExactly(
                                prices.floorEntry(rate.getStartMillis()).getValue(),
                                credits.floorEntry(rate.getStartMillis()).getValue());
            }
        }
    }

    @Test
    void keepsTheRatesOfVersion5AndLetsACorrectionPassAnUnrelatedChange() {
        version.restoreVersion(5);
        var table = new RateTable(new MemoryRecordStore(), version);
        table.putRate(createRate(6).setMicroUsdPerKwh(1).build());
        table.putRate(createRate(7).setEventCents(3).build());
        table.putRate(createRate(6).setSeasonCents(25).build());
        version.advanceVersion(CenterState.FORMAT.currentVersion(), table::convertVersion5, () -> {});

        table.putRate(createRate(6).setMicroUsdPerKwh(2).build());

        assertThat(table.listRates())
                .map(rate -> List.of(rate.getMicroUsdPerKwh(), rate.getEventCents(), rate.getSeasonCents()))
                .containsExactly(List.of(2L, 0L, 25L), List.of(2L, 3L, 0L));
    }

    @Test
    void keepsTheTermsOfVersion5AndLetsACorrectionPassAnUnrelatedChange() {
        version.restoreVersion(5);
        var table = new ResourceTable(new MemoryRecordStore(), version);
        changeTerms(table, 6, ResourceTerms.newBuilder().setMarket("caiso").setMethod("first"));
        changeTerms(table, 7, ResourceTerms.newBuilder().setMarket("caiso").setMethod("second"));
        changeTerms(table, 6, ResourceTerms.newBuilder().setLossFactorMillionths(1_060_000));
        version.advanceVersion(CenterState.FORMAT.currentVersion(), table::convertVersion5, () -> {});

        changeTerms(table, 8, ResourceTerms.newBuilder().setCommitmentWatts(2));
        changeTerms(
                table,
                6,
                ResourceTerms.newBuilder().setZone("z").setMarket("pjm").setMethod("third"));

        assertThat(table.listTerms())
                .map(terms -> String.join(" ", terms.getMarket(), terms.getMethod(), terms.getZone()) + " "
                        + terms.getLossFactorMillionths())
                .containsExactly("pjm third z 1060000", "caiso second z 1000000", "caiso second z 1000000");
    }

    private static void changeTerms(ResourceTable table, long startMillis, ResourceTerms.Builder terms) {
        var _ = table.applyChange(ResourceChange.newBuilder()
                .setTerms(terms.setResource("r").setStartMillis(startMillis))
                .build());
    }

    private static Rate createRandomRate(Random random) {
        Rate.Builder rate = createRate(random.nextInt(5));
        return (random.nextBoolean()
                        ? rate.setEventCents(random.nextInt(3))
                        : rate.setMicroUsdPerKwh(random.nextInt(3)))
                .build();
    }

    private static Rate.Builder createRate(long startMillis) {
        return Rate.newBuilder().setProgram("p").setStartMillis(startMillis);
    }
}
