package io.gridshed.server.task;

import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/** Every wait with a timeout in a node's requests and background tasks, so that a simulation can supply the time. */
public interface TimedWaiter {
    TimedWaiter SYSTEM = new TimedWaiter() {
        @Override
        public void sleepFor(Duration duration) throws InterruptedException {
            Thread.sleep(duration);
        }

        @Override
        @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
        public long awaitSignal(Lock lock, Condition condition, long timeoutNanos) throws InterruptedException {
            return condition.awaitNanos(timeoutNanos);
        }
    };

    void sleepFor(Duration duration) throws InterruptedException;

    /** Does what {@link Condition#awaitNanos} does. The caller holds {@code lock}, to which {@code condition} belongs. */
    long awaitSignal(Lock lock, Condition condition, long timeoutNanos) throws InterruptedException;
}
