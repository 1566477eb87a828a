package io.gridshed.gateway.shard;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Batches one worker's uploads into the readings log, and acknowledges each once its batch is durable. */
final class UploadBatcher {
    private static final int BATCH_INTERVAL_MILLIS = 50;
    private static final int MAX_PENDING_COUNT = 1 << 16;

    private record PendingUpload(
            int deviceIndex, long firstIntervalStartMillis, int readingCount, Responder<UploadReply> responder) {}

    private record SubmittedBatch(CompletableFuture<Void> commit, ArrayDeque<PendingUpload> uploads) {}

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DeviceRegistry registry;
    private final BacklogCreditAllocator credits;
    private final ReadingSink sink;
    private final ReadingSink.Priority priority;
    private final ArrayDeque<SubmittedBatch> submittedBatches = new ArrayDeque<>();
    private final IntSet pendingBacklogDevices = new IntOpenHashSet();
    private ReadingBatch openBatch = new ReadingBatch();
    private ArrayDeque<PendingUpload> openUploads = new ArrayDeque<>();
    private long openIntervalNumber;
    private int pendingCount;

    UploadBatcher(
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            DeviceRegistry registry,
            BacklogCreditAllocator credits,
            ReadingSink sink,
            ReadingSink.Priority priority) {
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.registry = registry;
        this.credits = credits;
        this.sink = sink;
        this.priority = priority;
    }

    void addUpload(int deviceIndex, ReadingChunk uploaded, Responder<UploadReply> responder, long nowMillis) {
        ReadingChunk chunk = truncateChunk(
                uploaded, Math.min(countPastReadings(uploaded), countReadingsBeforeRelease(deviceIndex, uploaded)));
        var upload =
                new PendingUpload(deviceIndex, chunk.getFirstIntervalStartMillis(), chunk.getReadingCount(), responder);
        // While the log is slow, a retransmission must not add to its load. The original's reply answers it.
        if (priority == ReadingSink.Priority.BACKLOG && pendingBacklogDevices.contains(deviceIndex)) {
            return;
        }
        UploadRejection rejection = sink.findRejection(chunk);
        // A device may delete a rejected chunk, so a node whose time is in doubt only defers it.
        // A node that has not caught up may have authenticated a revoked key.
        if (!barriers.hasCaughtUp() || (rejection != UploadRejection.NONE && !clock.isRegionTimeConfirmed())) {
            sendOutcome(upload, false, nowMillis);
            return;
        }
        if (rejection != UploadRejection.NONE || !isAcceptable(deviceIndex, chunk)) {
            counters.incrementCount(GatewayCounter.UPLOADS_REFUSED);
            // The rest of a backlog may follow a rejected chunk at once. Any other early retry would be refused again.
            boolean mayContinue = rejection != UploadRejection.NONE && priority == ReadingSink.Priority.BACKLOG;
            sendReply(upload, 0, mayContinue ? BacklogCreditAllocator.CONTINUATION : UploadCredit.NONE, rejection);
            return;
        }
        if (pendingCount >= MAX_PENDING_COUNT || !sink.hasCapacityFor(deviceIndex, chunk)) {
            sendOutcome(upload, false, nowMillis);
            return;
        }
        byte[] encoded = chunk.getEncoded();
        if (!openBatch.hasRoomFor(encoded.length)) {
            submitOpenBatch();
        }
        if (openBatch.isEmpty()) {
            openIntervalNumber = nowMillis / BATCH_INTERVAL_MILLIS;
        }
        openBatch.addChunk(deviceIndex, encoded, 0, encoded.length);
        openUploads.addLast(upload);
        pendingCount++;
        if (priority == ReadingSink.Priority.BACKLOG) {
            pendingBacklogDevices.add(deviceIndex);
        }
    }

    /** Submits the open batch at the end of its interval, and sends one batch of replies. Returns whether it sent any. */
    boolean runOnce(long nowMillis) {
        if (!openBatch.isEmpty() && nowMillis / BATCH_INTERVAL_MILLIS != openIntervalNumber) {
            submitOpenBatch();
        }
        SubmittedBatch oldest = submittedBatches.peekFirst();
        if (oldest == null || !oldest.commit().isDone()) {
            return false;
        }
        boolean isDurable = !oldest.commit().isCompletedExceptionally();
        for (int sentCount = 0;
                sentCount < Worker.BATCH_SIZE && !oldest.uploads().isEmpty();
                sentCount++) {
            PendingUpload upload = oldest.uploads().removeFirst();
            pendingBacklogDevices.remove(upload.deviceIndex());
            sendOutcome(upload, isDurable, nowMillis);
            pendingCount--;
        }
        if (oldest.uploads().isEmpty()) {
            submittedBatches.removeFirst();
        }
        return true;
    }

    /** Returns the first {@code readingCount} readings, or all of {@code chunk} if that would leave none. */
    private static ReadingChunk truncateChunk(ReadingChunk chunk, long readingCount) {
        return readingCount <= 0 || readingCount >= chunk.getReadingCount()
                ? chunk
                : ReadingChunk.encodeAll(
                                chunk.getIntervalSeconds(), chunk.toReadings().subList(0, (int) readingCount))
                        .getFirst();
    }

    private long countPastReadings(ReadingChunk chunk) {
        return (sink.getMaxEndMillis() - chunk.getFirstIntervalStartMillis()) / (1000L * chunk.getIntervalSeconds());
    }

    /** A reading belongs to the owner at the start of its interval. The sink forwards those of earlier owners. */
    private long countReadingsBeforeRelease(int deviceIndex, ReadingChunk chunk) {
        return Math.ceilDiv(
                registry.getOwnershipEndMillis(deviceIndex) - chunk.getFirstIntervalStartMillis(),
                1000L * chunk.getIntervalSeconds());
    }

    private boolean isAcceptable(int deviceIndex, ReadingChunk chunk) {
        return (priority == ReadingSink.Priority.BACKLOG
                        || chunk.getReadingCount() <= UploadCredit.MAX_CURRENT_READING_COUNT)
                && countReadingsBeforeRelease(deviceIndex, chunk) > 0;
    }

    private void submitOpenBatch() {
        submittedBatches.addLast(new SubmittedBatch(sink.submitBatch(openBatch, priority), openUploads));
        openBatch = new ReadingBatch();
        openUploads = new ArrayDeque<>();
    }

    private void sendOutcome(PendingUpload upload, boolean isDurable, long nowMillis) {
        UploadCredit credit = UploadCredit.NONE;
        if (priority == ReadingSink.Priority.BACKLOG) {
            credit = isDurable ? BacklogCreditAllocator.CONTINUATION : credits.scheduleRetry(nowMillis);
        }
        if (isDurable) {
            counters.addCount(GatewayCounter.READINGS_ACKNOWLEDGED, upload.readingCount());
        } else {
            counters.incrementCount(GatewayCounter.UPLOADS_DEFERRED);
        }
        sendReply(upload, isDurable ? upload.readingCount() : 0, credit, UploadRejection.NONE);
    }

    private void sendReply(PendingUpload upload, int storedCount, UploadCredit credit, UploadRejection rejection) {
        upload.responder()
                .sendReply(
                        new UploadReply(
                                upload.firstIntervalStartMillis(),
                                storedCount,
                                credit,
                                rejection,
                                rejection == UploadRejection.NONE ? 0 : upload.readingCount()),
                        clock.getDefaultWriteDeadlineNanos());
    }
}
