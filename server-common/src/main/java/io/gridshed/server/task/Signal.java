package io.gridshed.server.task;

import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Wakes one waiting task. Notifications that arrive while it does not wait count as one. Thread-safe. */
public final class Signal {
    private final TimedWaiter waiter;
    private final Lock lock = new ReentrantLock();
    private final Condition notified = lock.newCondition();
    private boolean isNotified;

    public Signal(TimedWaiter waiter) {
        this.waiter = waiter;
    }

    public void notifyWaiter() {
        lock.lock();
        try {
            isNotified = true;
            notified.signal();
        } finally {
            lock.unlock();
        }
    }

    /** Consumes a notification, or returns false if none arrives within {@code timeout}. */
    public boolean awaitNotification(Duration timeout) throws InterruptedException {
        lock.lockInterruptibly();
        try {
            for (long remainingNanos = timeout.toNanos(); !isNotified; ) {
                if (remainingNanos <= 0) {
                    return false;
                }
                remainingNanos = waiter.awaitSignal(lock, notified, remainingNanos);
            }
            isNotified = false;
            return true;
        } finally {
            lock.unlock();
        }
    }
}
