package io.gridshed.cell.control;

import io.grpc.Context;
import io.grpc.Status;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the scans of one kind of read. Virtual threads are not preempted, so unlimited scans would occupy
 * every carrier thread, and delay quotes and deliveries. Thread-safe.
 */
final class ScanLimit {
    private final String name;
    private final int maxQueuedCount;
    private final Semaphore permits;

    ScanLimit(String name, int maxRunningCount, int maxQueuedCount) {
        permits = new Semaphore(maxRunningCount, /* fair= */ true);
        this.name = name;
        this.maxQueuedCount = maxQueuedCount;
    }

    /** @throws io.grpc.StatusRuntimeException with RESOURCE_EXHAUSTED if the queue is full */
    <T> T runScan(Supplier<T> scan) {
        if (permits.getQueueLength() >= maxQueuedCount) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("This node has queued its limit of %d %s".formatted(maxQueuedCount, name))
                    .asRuntimeException();
        }
        permits.acquireUninterruptibly();
        try {
            // A hedged call that another node has answered meanwhile needs no scan.
            if (Context.current().isCancelled()) {
                throw Status.CANCELLED.asRuntimeException();
            }
            return scan.get();
        } finally {
            permits.release();
        }
    }
}
