package io.gridshed.simulator.runner;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition of another process, which offers no notification. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private Polling() {}

    /** Returns true as soon as {@code condition} holds, or false after {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
        }
        return true;
    }
}
