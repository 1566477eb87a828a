package io.gridshed.registry.time;

/** A wall clock and a monotonic clock. Runtime code reads time only through this, so that tests can simulate it. */
public interface TimeSource {
    /** Returns milliseconds since the Unix epoch. */
    long getEpochMillis();

    /** Returns nanoseconds since an arbitrary origin. The value never decreases. */
    long getMonotonicNanos();

    /** Returns true while a source that checks its time against other machines cannot do so. */
    default boolean isUnchecked() {
        return false;
    }
}
