package io.gridshed.server.node;

import io.gridshed.core.time.TimeSource;
import java.time.Instant;

/** The operating system's clocks. Server code reads the wall clock nowhere else. */
public final class SystemTimeSource implements TimeSource {
    public static final SystemTimeSource INSTANCE = new SystemTimeSource();

    private SystemTimeSource() {}

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    public Instant getInstant() {
        return Instant.ofEpochMilli(getEpochMillis());
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }
}
