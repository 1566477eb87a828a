package io.gridshed.center.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.client.operator.TelemetrySample.Figure;
import io.gridshed.client.operator.TelemetrySample.Quality;
import io.gridshed.client.operator.TelemetrySample.RegionSample;
import io.gridshed.proto.observation.TelemetryValue;
import io.gridshed.server.cell.proto.RegionStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TelemetrySamplerTest {
    private static final RegionStatus STATUS = RegionStatus.newBuilder()
            .setEpoch(1)
            .setRegionTimeMillis(500_000)
            .setLoad(TelemetryValue.newBuilder().setWatts(3e6).setTimeMillis(499_000))
            .setAvailable(TelemetryValue.newBuilder()
                    .setWatts(2e6)
                    .setTimeMillis(490_000)
                    .setIsUncertain(true))
            .build();

    @Test
    void addsTheContactsAgeAndKeepsUnknownApartFromZero() {
        assertThat(sampleRegion(STATUS, 2).figures())
                .isEqualTo(new TelemetrySample.Figures(
                        new Figure(3.0, 3000L, Quality.GOOD),
                        new Figure(null, null, Quality.BAD),
                        new Figure(2.0, 12_000L, Quality.UNCERTAIN)));
    }

    @Test
    void hasNoTotalOnceARegionHasBeenSilentForSevenSeconds() {
        assertThat(TelemetrySampler.sumRegions(List.of(sampleRegion(STATUS, 0), sampleRegion(STATUS, 6)))
                        .load())
                .isEqualTo(new Figure(6.0, 7000L, Quality.GOOD));
        assertThat(TelemetrySampler.sumRegions(List.of(sampleRegion(STATUS, 0), sampleRegion(STATUS, 7)))
                        .load())
                .isEqualTo(new Figure(null, 8000L, Quality.BAD));
    }

    @Test
    void hasNoFigureThatIsStaleOrWithoutABasis() {
        assertThat(sampleRegion(STATUS.toBuilder().setRegionTimeMillis(620_000).build(), 0)
                        .figures()
                        .load()
                        .mw())
                .isNull();
        assertThat(sampleRegion(STATUS.toBuilder().setIsRebuilding(true).build(), 0)
                        .figures()
                        .load()
                        .mw())
                .isNull();
        assertThat(sampleRegion(STATUS.toBuilder().clearLoad().build(), 0)
                        .figures()
                        .available()
                        .mw())
                .isNull();
        assertThat(TelemetrySampler.sampleRegion("north", null, 0).isConnected())
                .isFalse();
    }

    private static RegionSample sampleRegion(RegionStatus status, int contactAgeSeconds) {
        return TelemetrySampler.sampleRegion(
                "north", new CellLink.Contact(status, 0, 0, 0), TimeUnit.SECONDS.toNanos(contactAgeSeconds));
    }
}
