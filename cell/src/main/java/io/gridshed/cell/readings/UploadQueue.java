package io.gridshed.cell.readings;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.proto.readings.EnergyRange;
import io.gridshed.proto.readings.UploadEntry;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.settlement.readings.ReadingBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for one priority. An entry costs every replica several messages and an fsync, whatever its size, so
 * small batches wait for up to {@link LogReadingSink#COMMIT_INTERVAL} and share one. Large ones go at once. Thread-safe.
 */
final class UploadQueue {
    private static final int IMMEDIATE_COMMIT_BYTES = 512 << 10;
    private static final int TARGET_ENTRY_BYTES = 1 << 20;
    private static final int MAX_BYTES_PER_RANGE = 22;
    private static final int COMPRESSION_LEVEL = 1;

    private final EntryAppender log;
    private final TimeSource timeSource;
    private final long capacityBytes;
    private final int maxInFlightCount;
    private final Queue<Upload> waiting = new ArrayDeque<>();
    private final DrainRateEstimator drainRate = new DrainRateEstimator();
    private final AdmissionLimit admissionLimit;
    private long pendingBytes;
    private long waitingBytes;
    private boolean isCommitDue = true;
    private volatile boolean isFull;

    private record Upload(
            ReadingBatch batch, Map<Integer, EnergyRange> plausibleRanges, CompletableFuture<Void> commit) {
        int getSizeBytes() {
            return batch.getSizeBytes() + plausibleRanges.size() * MAX_BYTES_PER_RANGE;
        }
    }

    UploadQueue(EntryAppender log, TimeSource timeSource, long capacityBytes, int maxInFlightCount) {
        this.log = log;
        this.timeSource = timeSource;
        this.capacityBytes = capacityBytes;
        this.maxInFlightCount = maxInFlightCount;
        admissionLimit = new AdmissionLimit(capacityBytes);
    }

    /** Returns a future of the commit, which fails at once above {@code capacityBytes}. */
    CompletableFuture<Void> submitBatch(ReadingBatch batch, Map<Integer, EnergyRange> plausibleRanges) {
        var upload = new Upload(batch, plausibleRanges, new CompletableFuture<>());
        synchronized (this) {
            if (pendingBytes + upload.getSizeBytes() > capacityBytes) {
                return CompletableFuture.failedFuture(
                        new LogUnavailableException("The upload queue is full: pendingBytes=" + pendingBytes));
            }
            pendingBytes += upload.getSizeBytes();
            waitingBytes += upload.getSizeBytes();
            waiting.add(upload);
        }
        appendNextEntry();
        return upload.commit();
    }

    /** Lets the waiting batches, or else the next one, go however small they are. Call this once per interval. */
    void startCommitInterval() {
        synchronized (this) {
            isCommitDue = true;
            if (pendingBytes == 0) {
                admissionLimit.recordIdleInterval();
            }
        }
        appendNextEntry();
    }

    /** Returns the bytes that wait or are in flight. */
    synchronized long getPendingBytes() {
        return pendingBytes;
    }

    /** Returns whether the queue has reached its {@link AdmissionLimit}. It takes no lock, since shards ask for every chunk. */
    boolean isFull() {
        return isFull;
    }

    synchronized long getAdmissionLimitBytes() {
        return admissionLimit.getLimitBytes();
    }

    synchronized double getDrainBytesPerSecond() {
        return drainRate.getBytesPerSecond(timeSource.getMonotonicNanos());
    }

    private void appendNextEntry() {
        long startNanos = timeSource.getMonotonicNanos();
        List<Upload> uploads = takeUploads(startNanos);
        if (uploads.isEmpty()) {
            return;
        }
        ByteBuffer packed = ByteBuffer.allocate(uploads.stream()
                .mapToInt(upload -> upload.batch().getSizeBytes())
                .sum());
        var entry = UploadEntry.newBuilder();
        for (Upload upload : uploads) {
            upload.batch().writeTo(packed);
            entry.putAllPlausibleRanges(upload.plausibleRanges());
        }
        entry.setCompressedChunks(UnsafeByteOperations.unsafeWrap(Zstd.compress(packed.array(), COMPRESSION_LEVEL)));
        var _ = log.appendEntry(ReadingsStateMachine.createEntry()
                        .setUpload(entry)
                        .build()
                        .toByteArray())
                .whenComplete((_, error) -> finishEntry(uploads, startNanos, error));
    }

    private synchronized List<Upload> takeUploads(long nowNanos) {
        isFull = admissionLimit.isReached(pendingBytes, nowNanos);
        if (admissionLimit.getInFlightCount() == maxInFlightCount
                || waiting.isEmpty()
                || (!isCommitDue && waitingBytes < IMMEDIATE_COMMIT_BYTES)) {
            return List.of();
        }
        List<Upload> uploads = new ArrayList<>();
        int sizeBytes = 0;
        do {
            uploads.add(waiting.remove());
            sizeBytes += uploads.getLast().getSizeBytes();
        } while (!waiting.isEmpty() && sizeBytes + waiting.element().getSizeBytes() <= TARGET_ENTRY_BYTES);
        waitingBytes -= sizeBytes;
        isCommitDue = false;
        admissionLimit.recordStart(nowNanos);
        drainRate.recordStart(nowNanos);
        return uploads;
    }

    private void finishEntry(List<Upload> uploads, long startNanos, @Nullable Throwable error) {
        long sizeBytes = uploads.stream().mapToLong(Upload::getSizeBytes).sum();
        synchronized (this) {
            admissionLimit.recordEnd(
                    startNanos, error == null, sizeBytes, pendingBytes, timeSource.getMonotonicNanos());
            pendingBytes -= sizeBytes;
            drainRate.recordEnd(timeSource.getMonotonicNanos(), error == null ? sizeBytes : 0);
        }
        for (Upload upload : uploads) {
            if (error == null) {
                upload.commit().complete(null);
            } else {
                upload.commit().completeExceptionally(error);
            }
        }
        appendNextEntry();
    }
}
