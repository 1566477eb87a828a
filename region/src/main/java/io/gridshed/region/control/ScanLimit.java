package io.gridshed.region.control;

import io.grpc.Status;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Runs the scans of one kind of read one at a time. Virtual threads are not preempted, so unlimited scans would occupy
 * every carrier thread, and delay quotes and deliveries. Thread-safe.
 */
final class ScanLimit {
    private final String name;
    private final int maxQueuedCount;
    private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);

    ScanLimit(String name, int maxQueuedCount) {
        this.name = name;
        this.maxQueuedCount = maxQueuedCount;
    }

    /** @throws io.grpc.StatusRuntimeException with RESOURCE_EXHAUSTED if the queue is full */
    <T> T runScan(Supplier<T> scan) {
        if (lock.getQueueLength() >= maxQueuedCount) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("This node has queued its limit of %d %s".formatted(maxQueuedCount, name))
                    .asRuntimeException();
        }
        lock.lock();
        try {
            return scan.get();
        } finally {
            lock.unlock();
        }
    }
}
