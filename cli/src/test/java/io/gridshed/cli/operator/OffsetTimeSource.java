package io.gridshed.cli.operator;

import io.gridshed.registry.time.TimeSource;

/** The clocks of a host whose wall clock is ahead by {@code offsetMillis}. */
public record OffsetTimeSource(long offsetMillis) implements TimeSource {
    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis() + offsetMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }
}
