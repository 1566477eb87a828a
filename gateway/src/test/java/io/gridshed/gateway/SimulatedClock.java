package io.gridshed.gateway;

import io.gridshed.registry.time.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A clock that a test advances, with tasks scheduled on it. */
final class SimulatedClock implements TimeSource {
    private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

    /** The monotonic origin is arbitrary. This one overflows 20 s into a test. */
    private static final long START_NANOS = Long.MAX_VALUE - 20_000_000_000L;

    private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
    private long elapsedMillis;

    @Override
    public long getEpochMillis() {
        return START_EPOCH_MILLIS + elapsedMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return START_NANOS + elapsedMillis * 1_000_000;
    }

    long getElapsedMillis() {
        return elapsedMillis;
    }

    void scheduleTask(long delayMillis, Runnable task) {
        tasks.computeIfAbsent(elapsedMillis + delayMillis, _ -> new ArrayList<>())
                .add(task);
    }

    void advanceBy(long durationMillis) {
        long endMillis = elapsedMillis + durationMillis;
        while (!tasks.isEmpty() && tasks.firstKey() <= endMillis) {
            Map.Entry<Long, List<Runnable>> due = tasks.pollFirstEntry();
            elapsedMillis = due.getKey();
            due.getValue().forEach(Runnable::run);
        }
        elapsedMillis = endMillis;
    }
}
