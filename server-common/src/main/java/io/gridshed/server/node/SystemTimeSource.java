package io.gridshed.server.node;

import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.SuspendAwareTicker;
import java.time.Instant;
import java.util.function.LongSupplier;

/** The operating system's clocks. Server code reads the wall clock nowhere else. */
public final class SystemTimeSource implements TimeSource {
    public static final SystemTimeSource INSTANCE = new SystemTimeSource();

    /** The simulator's {@code ClockOffsetAgent} replaces this through reflection. */
    @SuppressWarnings({"FieldCanBeFinal", "NonFinalStaticField"})
    private static LongSupplier wallClock = System::currentTimeMillis;

    private SystemTimeSource() {}

    @Override
    public long getEpochMillis() {
        return wallClock.getAsLong();
    }

    public Instant getInstant() {
        return Instant.ofEpochMilli(getEpochMillis());
    }

    @Override
    public long getMonotonicNanos() {
        return SuspendAwareTicker.SYSTEM.read();
    }
}
