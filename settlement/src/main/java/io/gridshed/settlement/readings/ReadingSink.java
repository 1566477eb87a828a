package io.gridshed.settlement.readings;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.UploadRejection;
import java.util.concurrent.CompletableFuture;

/** Where a gateway stores uploaded readings. Thread-safe, and no method blocks. */
public interface ReadingSink {
    /** Current readings have their own queue and are committed ahead of backlog. */
    enum Priority {
        CURRENT,
        BACKLOG
    }

    /**
     * Returns why the store cannot hold {@code chunk}, if it is off the interval grid or outside the period that the store
     * covers. A caller must neither submit nor acknowledge such a chunk. The answer needs a valid region clock.
     */
    default UploadRejection findRejection(ChunkView chunk) {
        return UploadRejection.NONE;
    }

    /** Returns the time after which no submitted reading may end. */
    default long getMaxEndMillis() {
        return Long.MAX_VALUE;
    }

    /** Returns false if {@code chunk} needs a queue that is full for its device only. The device must then retry. */
    default boolean hasCapacityFor(int deviceIndex, ChunkView chunk) {
        return true;
    }

    /** Returns whether the log has not caught up with what this node has submitted. Devices' uploads must then be deferred. */
    default boolean isQueueFull(Priority priority) {
        return false;
    }

    /** Returns whether commits are overdue or have recently been, so that a device gains nothing by asking again soon. */
    default boolean isLogSlow() {
        return false;
    }

    /**
     * Submits {@code batch}, which the caller must not use afterwards. The sink merges small batches into one commit,
     * so a caller need not wait to fill one. Submitting the same readings again is harmless.
     *
     * @return a future that completes once the batch is durable on a majority; only then may a device be acknowledged.
     *     It fails if the queue of {@code priority} is full or the log is unavailable. It completes on a thread of the
     *     log, so dependent stages must not block.
     */
    CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority);

    /**
     * Returns how many more bytes of backlog this node can take now: what the log drains in a short time at its
     * measured rate, less what is already queued. Never negative.
     */
    long getBacklogCreditBytes();
}
