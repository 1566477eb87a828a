package io.gridshed.center.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventScope;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.HomeSizes;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class HomeSizeCacheTest {
    private long nowNanos;
    private int scanCount;

    @ParameterizedTest
    @CsvSource({"100, 0, 2", "100000, 119, 1", "100000, 121, 2"})
    void reusesOnlyARecentScanOfALargeScope(long deviceCount, int ageSeconds, int expectedScanCount) {
        var cache = new HomeSizeCache(() -> nowNanos, (_, _) -> {
            scanCount++;
            return new HomeSizes(new DeviceTable(), RoaringBitmap.bitmapOfRange(0, deviceCount), 1);
        });

        cache.getSizes("north", EventScope.getDefaultInstance());
        nowNanos = Duration.ofSeconds(ageSeconds).toNanos();
        cache.getSizes("north", EventScope.getDefaultInstance());

        assertThat(scanCount).isEqualTo(expectedScanCount);
    }
}
