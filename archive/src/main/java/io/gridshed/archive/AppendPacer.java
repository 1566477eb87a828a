package io.gridshed.archive;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delays one replica's large appends until the archiver's buffer has room for them, so that their producers slow to the archive's rate.
 * See journal/archive-backpressure.md. Thread-safe; no method blocks.
 */
public final class AppendPacer {
    /** An archive that confirms no entry for this long has failed, and is no longer waited for. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

    /** Bulk entries fill the buffer with what the archive writes in this time. A gated entry waits behind them for as long. */
    private static final double BULK_LAG_SECONDS = 2;

    private record WaitingEntry(byte[] content, Pacing pacing, CompletableFuture<AppliedEntry> result) {}

    private final ReplicatedLog log;
    private final LogTail tail;
    private final long bufferBytes;

    // Guarded by this.
    private final Deque<WaitingEntry> waitingUploads = new ArrayDeque<>();
    private final Deque<WaitingEntry> waitingBulkEntries = new ArrayDeque<>();
    private long inFlightUploadBytes;
    private long inFlightBulkBytes;
    private long lastBulkIndex;
    private boolean isClosed;

    AppendPacer(ReplicatedLog log, LogTail tail, long bufferBytes) {
        this.log = log;
        this.tail = tail;
        this.bufferBytes = bufferBytes;
    }

    /** As {@link ReplicatedLog#appendEntry}. While an entry waits, the caller must call {@link #admitEntries} regularly. */
    public CompletableFuture<AppliedEntry> appendEntry(byte[] content, Pacing pacing) {
        if (pacing == Pacing.NONE) {
            return log.appendEntry(content);
        }
        ReplicatedLog.checkEntrySize(content);
        var entry = new WaitingEntry(content, pacing, new CompletableFuture<>());
        synchronized (this) {
            (pacing == Pacing.UPLOAD ? waitingUploads : waitingBulkEntries).addLast(entry);
        }
        admitEntries();
        return entry.result;
    }

    public synchronized boolean hasWaitingEntries() {
        return !waitingUploads.isEmpty() || !waitingBulkEntries.isEmpty();
    }

    /** Returns whether the producers of unpaced entries should wait, if they can. */
    public boolean isArchiveBehind() {
        return tail.getBufferBytes() >= bufferBytes / 4 && !isStalled();
    }

    /** Appends the waiting entries that have room, and fails the bulk entries that wait for a stalled archive. */
    public void admitEntries() {
        long voterCount = Math.max(
                1, log.getStatus().members().stream().filter(LogPeer::isVoter).count());
        List<WaitingEntry> admitted = new ArrayList<>();
        List<WaitingEntry> failed = new ArrayList<>();
        synchronized (this) {
            boolean isStalled = isClosed || isStalled();
            while (!waitingUploads.isEmpty() && (isStalled || hasRoomForUpload(voterCount))) {
                admitted.add(waitingUploads.removeFirst());
                inFlightUploadBytes += admitted.getLast().content.length;
            }
            while (!waitingBulkEntries.isEmpty() && hasRoomForBulkEntry()) {
                admitted.add(waitingBulkEntries.removeFirst());
                inFlightBulkBytes += admitted.getLast().content.length;
            }
            if (isStalled) {
                failed.addAll(waitingBulkEntries);
                waitingBulkEntries.clear();
            }
        }
        admitted.forEach(this::startAppend);
        failed.forEach(entry -> entry.result.completeExceptionally(
                new LogUnavailableException("The archive has confirmed no entry for stall_s="
                        + tail.measureStall().toSeconds())));
    }

    /** Ends all waiting. Call it after the log has closed. */
    public void releaseEntries() {
        synchronized (this) {
            isClosed = true;
        }
        admitEntries();
    }

    private boolean isStalled() {
        return tail.measureStall().compareTo(STALL_TIMEOUT) >= 0;
    }

    /** Every voter appends uploads, and sees those of the others only once they are applied. */
    private boolean hasRoomForUpload(long voterCount) {
        return tail.getBufferBytes() + voterCount * inFlightUploadBytes < bufferBytes / 2;
    }

    /** One entry at a time may exceed the window, so that uploads which always fill it do not starve a result. */
    private boolean hasRoomForBulkEntry() {
        long windowBytes = Math.clamp(
                (long) (tail.getArchivedBytesPerSecond() * BULK_LAG_SECONDS), bufferBytes / 32, bufferBytes / 4);
        long backlogBytes = tail.getBufferBytes();
        return backlogBytes + inFlightBulkBytes < windowBytes
                || (inFlightBulkBytes == 0
                        && lastBulkIndex <= tail.getArchivedIndex()
                        && backlogBytes < bufferBytes * 3 / 4);
    }

    private void startAppend(WaitingEntry entry) {
        var _ = log.appendEntry(entry.content).whenComplete((applied, failure) -> {
            synchronized (this) {
                if (entry.pacing == Pacing.UPLOAD) {
                    inFlightUploadBytes -= entry.content.length;
                } else {
                    inFlightBulkBytes -= entry.content.length;
                    lastBulkIndex = failure == null ? Math.max(lastBulkIndex, applied.index()) : lastBulkIndex;
                }
            }
            admitEntries();
            if (failure == null) {
                entry.result.complete(applied);
            } else {
                entry.result.completeExceptionally(failure);
            }
        });
    }
}
