package io.gridshed.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;

/** A semaphore that serves its newest waiter first, whose client is the least likely to have timed out. */
final class LifoSemaphore {
    private final SequencedSet<CountDownLatch> waiters = new LinkedHashSet<>();
    private int permitCount;

    LifoSemaphore(int permitCount) {
        this.permitCount = permitCount;
    }

    /** Returns false if no permit became free for this caller within {@code timeout}. */
    boolean tryAcquirePermit(Duration timeout) {
        var waiter = new CountDownLatch(1);
        synchronized (this) {
            if (permitCount > 0) {
                permitCount--;
                return true;
            }
            waiters.add(waiter);
        }
        var _ = Uninterruptibles.awaitUninterruptibly(waiter, timeout);
        synchronized (this) {
            return !waiters.remove(waiter);
        }
    }

    synchronized void releasePermit() {
        if (waiters.isEmpty()) {
            permitCount++;
        } else {
            waiters.removeLast().countDown();
        }
    }
}
