package io.gridshed.center.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.centerstate.CenterState;
import io.gridshed.files.readings.MeterValueSink.MeterKey;
import io.gridshed.proto.premises.MeterBatch;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.premises.ValueStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConcurrentMetersTest {
    private static final long EXCHANGE_MILLIS = 900_000;

    @Test
    void sendsARegionTheUnreadSecondMeterOfAHome() {
        var state = new CenterState(new ResultVersionChains());
        state.getMeters()
                .applyBatch(
                        MeterBatch.newBuilder()
                                .addPeriods(createPeriod("replaced", 0, EXCHANGE_MILLIS))
                                .addPeriods(createPeriod("read", EXCHANGE_MILLIS, Long.MAX_VALUE))
                                .addPeriods(createPeriod("unread", EXCHANGE_MILLIS, Long.MAX_VALUE))
                                .build(),
                        0);
        var encoder = new MeterEncoder(
                "file",
                PremisesGrid.createGrid(300),
                state.getMeters(),
                new HomeRegions(state.getDirectory(), state.getHomeHistory(), List.of("north")));
        var series = new HeldSeries(0);
        var _ = series.addValue(2, 1800, 900, 100_000, ValueStatus.ACTUAL, 0, List.of());

        encoder.encodeKey(new MeterKey("meter_id", "read"), List.of(series));

        assertThat(encoder.routedMeters)
                .extracting(
                        meter -> meter.readings().getMeterId(),
                        meter -> meter.readings().getChunksCount())
                .containsExactly(tuple("read", 1), tuple("unread", 0));
    }

    private static MeterPeriod.Builder createPeriod(String meterId, long startMillis, long endMillis) {
        return MeterPeriod.newBuilder()
                .setMeterId(meterId)
                .setHomeId("home")
                .setStartMillis(startMillis)
                .setEndMillis(endMillis);
    }
}
