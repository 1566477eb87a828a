package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.readings.MarkerFilter;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Batches one worker's uploads into the readings log, and acknowledges each once its batch is durable.
 *
 * <p>This node's registry may lack a revocation or a move. A batch therefore waits for a read barrier that starts after its
 * last upload arrived, and each upload's key and owner are checked again before the batch is submitted.
 *
 * <p>A repetition is never submitted while its readings are in flight or known to be durable, so the log's load does not
 * grow as its commits slow down (journal/readings-backpressure.md).
 */
final class UploadBatcher {
    private static final int BATCH_INTERVAL_MILLIS = 50;
    /** Below a device's timeout. It would repeat an unanswered upload, and sync with both of its nodes. */
    private static final int MAX_REPLY_DELAY_MILLIS = 1000;

    private static final int MAX_PENDING_COUNT = 1 << 16;

    /** The commit of an upload that was left out of its batch. */
    private static final CompletableFuture<Void> DEFERRED_COMMIT =
            CompletableFuture.failedFuture(new CancellationException());

    /** Reused through {@link #uploadPool}. */
    private static final class PendingUpload {
        int deviceIndex;
        int keyGeneration;
        long lastIntervalStartMillis;
        int readingCount;
        long arrivalMillis;

        /** Of the readings that the commit completes, as the device would repeat them. */
        long fingerprint;

        /** The start of those readings, if there is a responder. */
        long firstIntervalStartMillis;

        @Nullable
        Responder responder;

        @Nullable
        Responder repetitionResponder;

        @Nullable
        CompletableFuture<Void> commit;
    }

    /** @param uploadCount one for each chunk of {@code batch} */
    private record ClosedBatch(ReadingBatch batch, int uploadCount, BarrierWait barrier) {}

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final CellState regionState;
    private final DeviceRegistry registry;
    private final BacklogCreditAllocator credits;
    private final ReadingSink sink;
    private final MarkerFilter markerFilter;
    private final ReadingFingerprints fingerprints;
    private final ReadingSink.Priority priority;
    private final ObjectPool<PendingUpload> uploadPool = new ObjectPool<>(PendingUpload::new);
    private final ArrayDeque<PendingUpload> openUploads = new ArrayDeque<>();
    private final ArrayDeque<ClosedBatch> closedBatches = new ArrayDeque<>();
    private final ArrayDeque<PendingUpload> closedUploads = new ArrayDeque<>();
    private final ArrayDeque<PendingUpload> submittedUploads = new ArrayDeque<>();

    /** The uploads of current readings among those three that are younger than {@link #MAX_REPLY_DELAY_MILLIS}. */
    private final ArrayDeque<PendingUpload> recentUploads = new ArrayDeque<>();

    private final Int2ObjectMap<PendingUpload> newestUploadsByDevice = new Int2ObjectOpenHashMap<>();
    private final ByteWriter reply = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private ReadingBatch openBatch = new ReadingBatch();

    private long openIntervalNumber;

    UploadBatcher(
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            CellState regionState,
            BacklogCreditAllocator credits,
            ReadingSink sink,
            DeviceSlots slots,
            ReadingSink.Priority priority) {
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.regionState = regionState;
        registry = regionState.getRegistry();
        markerFilter = new MarkerFilter(registry);
        this.credits = credits;
        this.sink = sink;
        this.priority = priority;
        fingerprints = priority == ReadingSink.Priority.BACKLOG
                ? new ReadingFingerprints(slots, BacklogWorker.READING_FINGERPRINT, ReadingChunk.MAX_READING_COUNT)
                : new ReadingFingerprints(
                        slots, SessionRecord.READING_FINGERPRINT, UploadCredit.MAX_CURRENT_READING_COUNT);
    }

    ReadingFingerprints getFingerprints() {
        return fingerprints;
    }

    /** @param keyGeneration that of the key which authenticated the upload */
    void addUpload(int deviceIndex, int keyGeneration, ChunkView uploaded, Responder responder, long nowMillis) {
        int storedCount = fingerprints.countStoredReadings(deviceIndex, uploaded);
        PendingUpload original = findOriginal(deviceIndex, keyGeneration, uploaded);
        if (storedCount > 0) {
            sendOutcome(responder, uploaded.getFirstIntervalStartMillis(), storedCount, nowMillis);
        } else if (original == null) {
            ChunkView accepted = truncateChunk(deviceIndex, uploaded);
            long fingerprint = fingerprints.computeFingerprint(accepted, accepted.getReadingCount());
            addChunk(deviceIndex, keyGeneration, accepted, fingerprint, responder, nowMillis);
        } else if (priority == ReadingSink.Priority.CURRENT
                && (sink.isLogSlow() || nowMillis - original.arrivalMillis >= MAX_REPLY_DELAY_MILLIS)) {
            // Without an answer, the device would keep repeating a sync and the upload.
            // A deferred backlog chunk would lose its credit and the original's acknowledgement.
            deferChunk(uploaded, responder, nowMillis);
        } else {
            if (original.repetitionResponder != null) {
                original.repetitionResponder.skipReply();
            }
            original.repetitionResponder = responder;
            original.firstIntervalStartMillis = uploaded.getFirstIntervalStartMillis();
        }
    }

    /** Returns whether {@code chunk} starts with readings that await their commit. */
    boolean isInFlight(int deviceIndex, int keyGeneration, ChunkView chunk) {
        return findOriginal(deviceIndex, keyGeneration, chunk) != null;
    }

    private @Nullable PendingUpload findOriginal(int deviceIndex, int keyGeneration, ChunkView chunk) {
        PendingUpload upload = newestUploadsByDevice.get(deviceIndex);
        return upload != null
                        && upload.keyGeneration == keyGeneration
                        && fingerprints.isPrefix(upload.fingerprint, chunk)
                ? upload
                : null;
    }

    /**
     * Records {@code fingerprint} if and when all of {@code chunk} is durable.
     *
     * @param chunk a result of {@link #truncateChunk}
     */
    void addChunk(
            int deviceIndex,
            int keyGeneration,
            ChunkView chunk,
            long fingerprint,
            @Nullable Responder responder,
            long nowMillis) {
        UploadRejection rejection = sink.findRejection(chunk);
        // A device may delete a rejected chunk, so a node whose time is in doubt only defers it.
        // The registry of a node that has not caught up may be arbitrarily old.
        if (!barriers.hasCaughtUp() || (rejection != UploadRejection.NONE && !clock.isRegionTimeConfirmed())) {
            deferChunk(chunk, responder, nowMillis);
            return;
        }
        if (rejection != UploadRejection.NONE || !isAcceptable(deviceIndex, chunk)) {
            counters.incrementCount(GatewayCounter.UPLOADS_REFUSED);
            // The rest of a backlog may follow a rejected chunk at once. Any other early retry would be refused again.
            boolean mayContinue = rejection != UploadRejection.NONE && priority == ReadingSink.Priority.BACKLOG;
            if (responder != null) {
                UploadCredit credit = mayContinue ? BacklogCreditAllocator.CONTINUATION : UploadCredit.NONE;
                sendReply(
                        responder, chunk.getFirstIntervalStartMillis(), 0, credit, rejection, chunk.getReadingCount());
            }
            return;
        }
        if (openUploads.size() + closedUploads.size() + submittedUploads.size() >= MAX_PENDING_COUNT
                || sink.isQueueFull(priority)
                || !sink.hasCapacityFor(deviceIndex, chunk)) {
            deferChunk(chunk, responder, nowMillis);
            return;
        }
        ChunkView stored = markerFilter.removeMarkers(deviceIndex, chunk);
        if (!openBatch.hasRoomFor(stored.getLength())) {
            closeOpenBatch();
        }
        if (openBatch.isEmpty()) {
            openIntervalNumber = nowMillis / BATCH_INTERVAL_MILLIS;
        }
        openBatch.addChunk(deviceIndex, stored.getArray(), stored.getOffset(), stored.getLength());
        PendingUpload upload = uploadPool.takeObject();
        upload.deviceIndex = deviceIndex;
        upload.keyGeneration = keyGeneration;
        upload.firstIntervalStartMillis = chunk.getFirstIntervalStartMillis();
        upload.lastIntervalStartMillis = chunk.getEndMillis() - 1000L * chunk.getIntervalSeconds();
        upload.readingCount = chunk.getReadingCount();
        upload.fingerprint = fingerprint;
        upload.responder = responder;
        upload.arrivalMillis = nowMillis;
        openUploads.addLast(upload);
        if (priority == ReadingSink.Priority.CURRENT) {
            recentUploads.addLast(upload);
        }
        newestUploadsByDevice.put(deviceIndex, upload);
    }

    /** Advances each batch that is due, and sends one batch of replies. Returns whether it sent any. */
    boolean runOnce(long nowMillis) {
        if (!openBatch.isEmpty() && nowMillis / BATCH_INTERVAL_MILLIS != openIntervalNumber) {
            closeOpenBatch();
        }
        submitClosedBatches();
        deferLateReplies(nowMillis);
        int finishedCount = 0;
        for (; finishedCount < Worker.BATCH_SIZE && !submittedUploads.isEmpty(); finishedCount++) {
            CompletableFuture<Void> commit = getOldestCommit();
            if (!commit.isDone()) {
                break;
            }
            PendingUpload upload = submittedUploads.removeFirst();
            newestUploadsByDevice.remove(upload.deviceIndex, upload);
            if (upload.equals(recentUploads.peekFirst())) {
                recentUploads.removeFirst();
            }
            finishUpload(upload, !commit.isCompletedExceptionally(), nowMillis);
        }
        return finishedCount > 0;
    }

    /** Returns the first readings that this region can store now, or all of {@code chunk} if that would leave none. */
    ChunkView truncateChunk(int deviceIndex, ChunkView chunk) {
        long readingCount = Math.min(countPastReadings(chunk), countReadingsBeforeRelease(deviceIndex, chunk));
        return readingCount <= 0 || readingCount >= chunk.getReadingCount()
                ? chunk
                : ReadingChunk.encodeAll(
                                chunk.getIntervalSeconds(), chunk.toReadings().subList(0, (int) readingCount))
                        .getFirst();
    }

    private long countPastReadings(ChunkView chunk) {
        return (sink.getMaxEndMillis() - chunk.getFirstIntervalStartMillis()) / (1000L * chunk.getIntervalSeconds());
    }

    /** A reading belongs to the owner at the start of its interval. The sink forwards those of earlier owners. */
    private long countReadingsBeforeRelease(int deviceIndex, ChunkView chunk) {
        return Math.ceilDiv(
                registry.getOwnershipEndMillis(deviceIndex) - chunk.getFirstIntervalStartMillis(),
                1000L * chunk.getIntervalSeconds());
    }

    private boolean isAcceptable(int deviceIndex, ChunkView chunk) {
        return (priority == ReadingSink.Priority.BACKLOG
                        || chunk.getReadingCount() <= UploadCredit.MAX_CURRENT_READING_COUNT)
                && countReadingsBeforeRelease(deviceIndex, chunk) > 0;
    }

    /** The commit goes on, and the answer to the device's next sync or upload acknowledges it. */
    private void deferLateReplies(long nowMillis) {
        while (!recentUploads.isEmpty()
                && nowMillis - recentUploads.getFirst().arrivalMillis >= MAX_REPLY_DELAY_MILLIS) {
            PendingUpload upload = recentUploads.removeFirst();
            sendOutcome(upload.responder, upload.firstIntervalStartMillis, /* storedCount= */ 0, nowMillis);
            sendOutcome(upload.repetitionResponder, upload.firstIntervalStartMillis, /* storedCount= */ 0, nowMillis);
            upload.responder = null;
            upload.repetitionResponder = null;
        }
    }

    private CompletableFuture<Void> getOldestCommit() {
        return Objects.requireNonNull(submittedUploads.getFirst().commit);
    }

    private void closeOpenBatch() {
        closedBatches.addLast(new ClosedBatch(openBatch, openUploads.size(), barriers.startWait()));
        openBatch = new ReadingBatch();
        while (!openUploads.isEmpty()) {
            closedUploads.addLast(openUploads.removeFirst());
        }
    }

    private void submitClosedBatches() {
        while (!closedBatches.isEmpty()) {
            BarrierWait.State state = closedBatches.getFirst().barrier().pollState();
            if (state == BarrierWait.State.PENDING) {
                return;
            }
            // A cell that is being rebuilt gets its devices before their moves.
            submitValidUploads(
                    closedBatches.removeFirst(),
                    state == BarrierWait.State.COMPLETED && regionState.isDispatchEnabled());
        }
    }

    /** Defers the other uploads. Their devices repeat them, and are then refused or redirected. */
    private void submitValidUploads(ClosedBatch closed, boolean isRegistryCurrent) {
        var deferredPositions = new BitSet();
        Iterator<PendingUpload> uploads = closedUploads.iterator();
        for (int position = 0; position < closed.uploadCount(); position++) {
            deferredPositions.set(position, !isRegistryCurrent || !isAuthorized(uploads.next()));
        }
        ReadingBatch batch = closed.batch().omitChunks(deferredPositions);
        CompletableFuture<Void> commit = batch.isEmpty() ? DEFERRED_COMMIT : sink.submitBatch(batch, priority);
        for (int position = 0; position < closed.uploadCount(); position++) {
            submittedUploads.addLast(closedUploads.removeFirst());
            submittedUploads.getLast().commit = deferredPositions.get(position) ? DEFERRED_COMMIT : commit;
        }
    }

    private boolean isAuthorized(PendingUpload upload) {
        return upload.keyGeneration == registry.getKeyGeneration(upload.deviceIndex)
                && upload.lastIntervalStartMillis < registry.getOwnershipEndMillis(upload.deviceIndex);
    }

    private void deferChunk(ChunkView chunk, @Nullable Responder responder, long nowMillis) {
        counters.incrementCount(GatewayCounter.UPLOADS_DEFERRED);
        sendOutcome(responder, chunk.getFirstIntervalStartMillis(), /* storedCount= */ 0, nowMillis);
    }

    private void finishUpload(PendingUpload upload, boolean isDurable, long nowMillis) {
        if (isDurable) {
            counters.addCount(GatewayCounter.READINGS_ACKNOWLEDGED, upload.readingCount);
            fingerprints.recordCommit(upload.deviceIndex, upload.fingerprint);
        } else {
            counters.incrementCount(GatewayCounter.UPLOADS_DEFERRED);
        }
        int storedCount = isDurable ? fingerprints.getReadingCount(upload.fingerprint) : 0;
        sendOutcome(upload.responder, upload.firstIntervalStartMillis, storedCount, nowMillis);
        sendOutcome(upload.repetitionResponder, upload.firstIntervalStartMillis, storedCount, nowMillis);
        upload.responder = null;
        upload.repetitionResponder = null;
        uploadPool.returnObject(upload);
    }

    private void sendOutcome(@Nullable Responder responder, long startMillis, int storedCount, long nowMillis) {
        if (responder != null) {
            UploadCredit credit = UploadCredit.NONE;
            if (priority == ReadingSink.Priority.BACKLOG) {
                credit = storedCount > 0 ? BacklogCreditAllocator.CONTINUATION : credits.scheduleRetry(nowMillis);
            }
            sendReply(responder, startMillis, storedCount, credit, UploadRejection.NONE, /* rejectedCount= */ 0);
        }
    }

    private void sendReply(
            Responder responder,
            long startMillis,
            int storedCount,
            UploadCredit credit,
            UploadRejection rejection,
            int rejectedCount) {
        PayloadWriter.writeUploadReply(reply.clearBytes(), startMillis, storedCount, credit, rejection, rejectedCount);
        responder.sendReply(reply, clock.getDefaultWriteDeadlineNanos());
    }
}
