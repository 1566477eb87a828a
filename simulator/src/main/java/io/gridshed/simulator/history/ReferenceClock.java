package io.gridshed.simulator.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The clock of every time in the history: the wall clock at class initialization, advanced by the monotonic clock, so
 * that it never steps. Thread-safe.
 */
public final class ReferenceClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any pair of simultaneous readings serves as the origin.
    private static final long ORIGIN_MICROS = toMicros(Instant.now());

    private static final long ORIGIN_NANOS = System.nanoTime();

    private static volatile long offsetMicros;

    private ReferenceClock() {}

    /** Aligns this clock with that of another machine. Call it before any time is recorded. */
    public static void setOffset(long micros) {
        offsetMicros = micros;
    }

    /** Returns microseconds since the Unix epoch. */
    public static long getMicros() {
        return ORIGIN_MICROS + offsetMicros + (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    public static long toMicros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }
}
