package io.gridshed.center.events;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.registry.device.HomeSizes;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * Keeps previews of large scopes from scanning the directory each time. The sizes give only the ratio of homes to devices,
 * which changes slowly. Thread-safe.
 */
final class HomeSizeCache {
    private static final Duration LIFETIME = Duration.ofMinutes(2);
    private static final int MIN_DEVICE_COUNT = 10_000;
    private static final int MAX_ENTRY_COUNT = 256;

    private record Key(String region, EventScope scope) {}

    private record Entry(HomeSizes sizes, long expiryNanos) {}

    private final Cache<Key, Entry> entries =
            CacheBuilder.newBuilder().maximumSize(MAX_ENTRY_COUNT).build();
    private final LongSupplier monotonicNanos;
    private final BiFunction<String, EventScope, HomeSizes> measureSizes;

    HomeSizeCache(LongSupplier monotonicNanos, BiFunction<String, EventScope, HomeSizes> measureSizes) {
        this.monotonicNanos = monotonicNanos;
        this.measureSizes = measureSizes;
    }

    HomeSizes getSizes(String region, EventScope scope) {
        var key = new Key(region, scope);
        long nowNanos = monotonicNanos.getAsLong();
        Entry entry = entries.getIfPresent(key);
        if (entry != null && nowNanos - entry.expiryNanos() < 0) {
            return entry.sizes();
        }
        HomeSizes sizes = measureSizes.apply(region, scope);
        if (sizes.getDeviceCount() >= MIN_DEVICE_COUNT) {
            entries.put(key, new Entry(sizes, nowNanos + LIFETIME.toNanos()));
        }
        return sizes;
    }
}
