package io.gridshed.gateway;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** A reading store in memory that can be made to fail its commits or to grant no credit. */
final class MemoryReadingSink implements ReadingSink {
    volatile boolean isFailing;
    volatile boolean isQueueFull;
    volatile boolean isLogSlow;
    volatile long retentionStartMillis;
    volatile long maxEndMillis = Long.MAX_VALUE;
    volatile long backlogCreditBytes = 1 << 20;

    /** Commits wait for this. */
    volatile CompletableFuture<?> commitGate = CompletableFuture.completedFuture(null);

    final AtomicInteger submittedChunkCount = new AtomicInteger();

    /** In the order of their commits, with repetitions. */
    final Queue<Reading> committedReadings = new ConcurrentLinkedQueue<>();

    private record ReadingKey(int deviceIndex, long intervalStartMillis) {}

    private final Map<ReadingKey, Priority> readings = new ConcurrentHashMap<>();
    private final Executor commitExecutor;

    MemoryReadingSink(Executor commitExecutor) {
        this.commitExecutor = commitExecutor;
    }

    @Override
    public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {
        batch.forEachChunk((_, _, _, _) -> submittedChunkCount.incrementAndGet());
        return commitGate.thenRunAsync(() -> commitBatch(batch, priority), commitExecutor);
    }

    @Override
    public UploadRejection findRejection(ChunkView chunk) {
        if (chunk.getFirstIntervalStartMillis() % (1000L * TestDevice.INTERVAL_SECONDS) != 0) {
            return UploadRejection.OFF_GRID;
        }
        if (chunk.getEndMillis() > maxEndMillis) {
            return UploadRejection.FUTURE;
        }
        return chunk.getEndMillis() <= retentionStartMillis ? UploadRejection.EXPIRED : UploadRejection.NONE;
    }

    @Override
    public long getMaxEndMillis() {
        return maxEndMillis;
    }

    @Override
    public boolean isQueueFull(Priority priority) {
        return isQueueFull;
    }

    @Override
    public boolean isLogSlow() {
        return isLogSlow;
    }

    @Override
    public long getBacklogCreditBytes() {
        return backlogCreditBytes;
    }

    boolean hasReading(int deviceIndex, long intervalStartMillis) {
        return readings.containsKey(new ReadingKey(deviceIndex, intervalStartMillis));
    }

    long countReadings(Priority priority) {
        return readings.values().stream().filter(priority::equals).count();
    }

    private void commitBatch(ReadingBatch batch, Priority priority) {
        if (isFailing) {
            throw new IllegalStateException("The readings log is unavailable");
        }
        batch.forEachChunk((deviceIndex, bytes, offset, length) -> ReadingChunk.parseChunk(bytes, offset, length)
                .toReadings()
                .forEach(reading -> {
                    committedReadings.add(reading);
                    readings.putIfAbsent(new ReadingKey(deviceIndex, reading.intervalStartMillis()), priority);
                }));
    }
}
