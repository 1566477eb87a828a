package io.gridshed.simulator.report;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Percentiles of durations in seconds, which may be infinite. Each is rounded up to a millisecond. */
final class Samples {
    private static final long INFINITE_MILLIS = Long.MAX_VALUE;

    private final Long2IntOpenHashMap countsByMillis = new Long2IntOpenHashMap();
    private int count;

    void addValue(double seconds) {
        countsByMillis.addTo(
                Double.isInfinite(seconds) ? INFINITE_MILLIS : Math.ceilDiv(Math.round(seconds * 1e6), 1000), 1);
        count++;
    }

    Samples addSamples(Samples other) {
        other.countsByMillis
                .long2IntEntrySet()
                .fastForEach(entry -> countsByMillis.addTo(entry.getLongKey(), entry.getIntValue()));
        count += other.count;
        return this;
    }

    int getCount() {
        return count;
    }

    /** Returns the smallest value that at least {@code percent} of the values do not exceed, or null. */
    @Nullable
    Double getPercentile(int percent) {
        long remainingCount = Math.ceilDiv((long) percent * count, 100);
        for (long millis : countsByMillis.keySet().longStream().sorted().toArray()) {
            remainingCount -= countsByMillis.get(millis);
            if (remainingCount <= 0) {
                return millis == INFINITE_MILLIS ? Double.POSITIVE_INFINITY : millis / 1e3;
            }
        }
        return null;
    }
}
