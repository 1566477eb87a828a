package io.gridshed.cell.readings;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.wire.MalformedMessageException;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Commits uploads to the readings log, with a separate queue for each priority. */
public final class LogReadingSink implements ReadingSink {
    public static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

    private static final long QUEUE_CAPACITY_BYTES = 32L << 20;
    private static final int MAX_CURRENT_IN_FLIGHT_COUNT = 2;

    /** Enough to keep the log's pipeline full, and few enough that a current entry waits behind at most 4 MiB. */
    private static final int MAX_BACKLOG_IN_FLIGHT_COUNT = 4;

    /** Credit covers what the log drains in this time. */
    private static final double CREDIT_SECONDS = 0.5;

    /** Lets the first uploads in, from which the rate is then measured. */
    private static final long MIN_CREDIT_BYTES = 1L << 20;

    private final ReadingValidator validator;
    private final UploadQueue currentQueue;
    private final UploadQueue backlogQueue;
    private final Counter unstorableChunkCount;

    public LogReadingSink(EntryAppender log, ReadingValidator validator, TimeSource timeSource, MeterRegistry metrics) {
        this.validator = validator;
        currentQueue = new UploadQueue(log, timeSource, QUEUE_CAPACITY_BYTES, MAX_CURRENT_IN_FLIGHT_COUNT);
        backlogQueue = new UploadQueue(log, timeSource, QUEUE_CAPACITY_BYTES, MAX_BACKLOG_IN_FLIGHT_COUNT);
        unstorableChunkCount = metrics.counter("gridshed.readings.unstorable.chunks");
        Gauge.builder("gridshed.readings.queue.bytes", currentQueue, UploadQueue::getPendingBytes)
                .tag("priority", "current")
                .register(metrics);
        Gauge.builder("gridshed.readings.queue.bytes", backlogQueue, UploadQueue::getPendingBytes)
                .tag("priority", "backlog")
                .register(metrics);
        metrics.gauge("gridshed.readings.drain.bytes.per.second", backlogQueue, UploadQueue::getDrainBytesPerSecond);
    }

    /** Must be called every {@link #COMMIT_INTERVAL}. */
    public void startCommitInterval() {
        currentQueue.startCommitInterval();
        backlogQueue.startCommitInterval();
    }

    @Override
    public UploadRejection findRejection(ChunkView chunk) {
        UploadRejection rejection = validator.findRejection(
                chunk.getIntervalSeconds(), chunk.getFirstIntervalStartMillis(), chunk.getEndMillis());
        if (rejection != UploadRejection.NONE) {
            unstorableChunkCount.increment();
        }
        return rejection;
    }

    @Override
    public long getMaxEndMillis() {
        return validator.getMaxEndMillis();
    }

    @Override
    public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {
        try {
            return getQueue(priority).submitBatch(batch, validator.findExceededRanges(batch));
        } catch (IllegalArgumentException | MalformedMessageException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Submits a backlog batch without waiting for others to share its entry, for a caller that sends one at a time. */
    CompletableFuture<Void> submitWithoutDelay(ReadingBatch batch) {
        CompletableFuture<Void> commit = submitBatch(batch, Priority.BACKLOG);
        backlogQueue.startCommitInterval();
        return commit;
    }

    @Override
    public boolean isQueueFull(Priority priority) {
        return getQueue(priority).isFull();
    }

    @Override
    public boolean isLogSlow() {
        return currentQueue.isFull()
                || backlogQueue.isFull()
                || backlogQueue.getAdmissionLimitBytes() < MIN_CREDIT_BYTES;
    }

    @Override
    public long getBacklogCreditBytes() {
        if (currentQueue.isFull() || backlogQueue.isFull()) {
            return 0;
        }
        long drainedBytes = (long) (backlogQueue.getDrainBytesPerSecond() * CREDIT_SECONDS);
        // Half of the queue stays free for uploads that were granted and are still on their way.
        long windowBytes = Math.min(
                Math.max(drainedBytes, MIN_CREDIT_BYTES), Math.ceilDiv(backlogQueue.getAdmissionLimitBytes(), 2));
        return Math.max(0, windowBytes - backlogQueue.getPendingBytes());
    }

    private UploadQueue getQueue(Priority priority) {
        return priority == Priority.CURRENT ? currentQueue : backlogQueue;
    }
}
