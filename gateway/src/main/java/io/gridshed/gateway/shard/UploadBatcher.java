package io.gridshed.gateway.shard;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.MarkerFilter;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.core.region.RegionState;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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
 */
final class UploadBatcher {
    private static final int BATCH_INTERVAL_MILLIS = 50;
    private static final int MAX_PENDING_COUNT = 1 << 16;

    /** The commit of an upload that was left out of its batch. */
    private static final CompletableFuture<Void> DEFERRED_COMMIT =
            CompletableFuture.failedFuture(new CancellationException());

    /** Learns that readings which need no reply are durable. */
    @FunctionalInterface
    interface CommitListener {
        void handleCommit(int deviceIndex, long tag);
    }

    /** Has a responder or a listener. Reused through {@link #uploadPool}. */
    private static final class PendingUpload {
        int deviceIndex;
        int keyGeneration;
        long firstIntervalStartMillis;
        long lastIntervalStartMillis;
        int readingCount;

        @Nullable
        Responder responder;

        @Nullable
        CommitListener listener;

        long tag;

        @Nullable
        CompletableFuture<Void> commit;
    }

    /** @param uploadCount one for each chunk of {@code batch} */
    private record ClosedBatch(ReadingBatch batch, int uploadCount, BarrierWait barrier) {}

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final RegionState regionState;
    private final DeviceRegistry registry;
    private final BacklogCreditAllocator credits;
    private final ReadingSink sink;
    private final MarkerFilter markerFilter;
    private final ReadingSink.Priority priority;
    private final ObjectPool<PendingUpload> uploadPool = new ObjectPool<>(PendingUpload::new);
    private final ArrayDeque<PendingUpload> openUploads = new ArrayDeque<>();
    private final ArrayDeque<ClosedBatch> closedBatches = new ArrayDeque<>();
    private final ArrayDeque<PendingUpload> closedUploads = new ArrayDeque<>();
    private final ArrayDeque<PendingUpload> submittedUploads = new ArrayDeque<>();
    private final IntSet pendingBacklogDevices = new IntOpenHashSet();
    private final ByteWriter reply = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private ReadingBatch openBatch = new ReadingBatch();

    private long openIntervalNumber;

    UploadBatcher(
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            RegionState regionState,
            BacklogCreditAllocator credits,
            ReadingSink sink,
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
    }

    /** @param keyGeneration that of the key which authenticated the upload */
    void addUpload(int deviceIndex, int keyGeneration, ChunkView uploaded, Responder responder, long nowMillis) {
        // While the log is slow, a retransmission must not add to its load. The original's reply answers it.
        if (priority == ReadingSink.Priority.BACKLOG && pendingBacklogDevices.contains(deviceIndex)) {
            responder.skipReply();
            return;
        }
        PendingUpload upload = uploadPool.takeObject();
        upload.keyGeneration = keyGeneration;
        upload.responder = responder;
        addChunk(deviceIndex, truncateChunk(deviceIndex, uploaded), upload, nowMillis);
    }

    /**
     * Passes {@code tag} to {@code listener} if and when all of {@code chunk} is durable.
     *
     * @param chunk a result of {@link #truncateChunk}
     */
    void addWithoutReply(
            int deviceIndex, int keyGeneration, ChunkView chunk, CommitListener listener, long tag, long nowMillis) {
        PendingUpload upload = uploadPool.takeObject();
        upload.keyGeneration = keyGeneration;
        upload.listener = listener;
        upload.tag = tag;
        addChunk(deviceIndex, chunk, upload, nowMillis);
    }

    private void addChunk(int deviceIndex, ChunkView chunk, PendingUpload upload, long nowMillis) {
        upload.deviceIndex = deviceIndex;
        upload.firstIntervalStartMillis = chunk.getFirstIntervalStartMillis();
        upload.lastIntervalStartMillis = chunk.getEndMillis() - 1000L * chunk.getIntervalSeconds();
        upload.readingCount = chunk.getReadingCount();
        UploadRejection rejection = sink.findRejection(chunk);
        // A device may delete a rejected chunk, so a node whose time is in doubt only defers it.
        // The registry of a node that has not caught up may be arbitrarily old.
        if (!barriers.hasCaughtUp() || (rejection != UploadRejection.NONE && !clock.isRegionTimeConfirmed())) {
            sendOutcome(upload, false, nowMillis);
            return;
        }
        if (rejection != UploadRejection.NONE || !isAcceptable(deviceIndex, chunk)) {
            counters.incrementCount(GatewayCounter.UPLOADS_REFUSED);
            // The rest of a backlog may follow a rejected chunk at once. Any other early retry would be refused again.
            boolean mayContinue = rejection != UploadRejection.NONE && priority == ReadingSink.Priority.BACKLOG;
            finishUpload(upload, 0, mayContinue ? BacklogCreditAllocator.CONTINUATION : UploadCredit.NONE, rejection);
            return;
        }
        if (openUploads.size() + closedUploads.size() + submittedUploads.size() >= MAX_PENDING_COUNT
                || !sink.hasCapacityFor(deviceIndex, chunk)) {
            sendOutcome(upload, false, nowMillis);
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
        openUploads.addLast(upload);
        if (priority == ReadingSink.Priority.BACKLOG) {
            pendingBacklogDevices.add(deviceIndex);
        }
    }

    /** Advances each batch that is due, and sends one batch of replies. Returns whether it sent any. */
    boolean runOnce(long nowMillis) {
        if (!openBatch.isEmpty() && nowMillis / BATCH_INTERVAL_MILLIS != openIntervalNumber) {
            closeOpenBatch();
        }
        submitClosedBatches();
        int finishedCount = 0;
        for (; finishedCount < Worker.BATCH_SIZE && !submittedUploads.isEmpty(); finishedCount++) {
            CompletableFuture<Void> commit = getOldestCommit();
            if (!commit.isDone()) {
                break;
            }
            PendingUpload upload = submittedUploads.removeFirst();
            pendingBacklogDevices.remove(upload.deviceIndex);
            sendOutcome(upload, !commit.isCompletedExceptionally(), nowMillis);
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

    private void sendOutcome(PendingUpload upload, boolean isDurable, long nowMillis) {
        UploadCredit credit = UploadCredit.NONE;
        if (priority == ReadingSink.Priority.BACKLOG) {
            credit = isDurable ? BacklogCreditAllocator.CONTINUATION : credits.scheduleRetry(nowMillis);
        }
        if (isDurable) {
            counters.addCount(GatewayCounter.READINGS_ACKNOWLEDGED, upload.readingCount);
        } else {
            counters.incrementCount(GatewayCounter.UPLOADS_DEFERRED);
        }
        finishUpload(upload, isDurable ? upload.readingCount : 0, credit, UploadRejection.NONE);
    }

    private void finishUpload(PendingUpload upload, int storedCount, UploadCredit credit, UploadRejection rejection) {
        if (upload.responder != null) {
            PayloadWriter.writeUploadReply(
                    reply.clearBytes(),
                    upload.firstIntervalStartMillis,
                    storedCount,
                    credit,
                    rejection,
                    upload.readingCount);
            upload.responder.sendReply(reply, clock.getDefaultWriteDeadlineNanos());
        } else if (storedCount > 0) {
            Objects.requireNonNull(upload.listener).handleCommit(upload.deviceIndex, upload.tag);
        }
        upload.responder = null;
        upload.listener = null;
        uploadPool.returnObject(upload);
    }
}
