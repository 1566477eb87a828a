package io.gridshed.gateway.shard;

import io.gridshed.gateway.shard.WeightedRoundRobin.TrafficClass;
import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.protocol.message.SyncRequestView;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Serves the devices of one shard. It completes begun exchanges first, with their confirmations and replies, and shares
 * one budget among the classes of new ones by weight. Backlog has {@link BacklogWorker}s.
 *
 * <p>A transport submits a task to one of the queues from any thread. The task runs inside {@link #runOnce},
 * authenticates its message and calls a {@code handle} method. All other methods belong to the shard's thread.
 */
public final class GatewayShard implements Worker {
    private static final int CONFIRMATION_QUEUE_CAPACITY = 1 << 16;

    /** A shard that is behind catches up with its confirmations, before their timeouts add to its work. */
    private static final int MAX_CONFIRMATIONS_PER_PASS = 4 * BATCH_SIZE;

    private static final int MIN_BACKLOG_COUNT = 1000;
    private static final int RELEASE_WEIGHT = 128;
    private static final int CURTAILMENT_WEIGHT = 64;
    private static final int HANDSHAKE_WEIGHT = 64;
    private static final int OVERDUE_RELEASE_WEIGHT = 64;
    private static final int REQUEST_WEIGHT = 2;
    private static final int OFFLINE_PUSH_WEIGHT = 2;

    private static final int MIN_READ_AHEAD_HANDSHAKE_COUNT = BATCH_SIZE / 16;

    /** Twice the interval at which a curtailed device repeats a request. */
    private static final int PRIORITY_READ_AHEAD_MILLIS = 10_000;

    /** The parts that do the work which a shard schedules. */
    record Handlers(
            PushScheduler pushes,
            SyncResponder syncs,
            ObservationRecorder recorder,
            OptOutRecorder optOuts,
            UploadBatcher uploads,
            UnconfirmedCommands unconfirmedCommands,
            DevicePrefetcher prefetcher) {}

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DeviceSlots slots;
    private final SessionStates sessions;
    private final TaskQueue confirmationQueue;
    private final RequestQueue requestQueue;

    private final RequestQueue priorityQueue;
    private final RequestQueue overdueQueue;
    private final BatchRunner confirmations;
    private final UnconfirmedCommands unconfirmedCommands;
    private final RequestQueue handshakeQueue;
    private final DatagramBudget budget;
    private final WeightedRoundRobin trafficClasses;
    private final DeviceRateLimiter rateLimiter;

    /** Apart from the requests, so that a device which syncs too often can still confirm a release. */
    private final DeviceRateLimiter confirmationRateLimiter;

    private final ObservationRecorder recorder;
    private final OptOutRecorder optOuts;
    private final PushScheduler pushes;
    private final SyncResponder syncs;
    private final UploadBatcher uploads;
    private final SyncReadings syncReadings;
    private final ProbeResponder probes;
    private final DeferredRequests deferredRequests;
    private final CommandChanges changes;
    private boolean isSaturated;
    private volatile boolean hasBacklog;
    private long readAheadEndMillis = Long.MIN_VALUE;
    private long overdueReadAheadEndMillis = Long.MIN_VALUE;
    private long nowMillis;

    GatewayShard(
            GatewaySettings settings,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            DeviceSlots slots,
            SessionStates sessions,
            DatagramBudget budget,
            Handlers handlers) {
        this.budget = budget;
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.slots = slots;
        this.sessions = sessions;
        confirmationQueue = new TaskQueue(CONFIRMATION_QUEUE_CAPACITY, counters);
        confirmations = new BatchRunner(confirmationQueue::pollBatch, handlers.prefetcher());
        requestQueue = new RequestQueue(counters, handlers.prefetcher());
        priorityQueue = new RequestQueue(counters, handlers.prefetcher());
        overdueQueue = new RequestQueue(counters, handlers.prefetcher());
        unconfirmedCommands = handlers.unconfirmedCommands();
        handshakeQueue = new RequestQueue(counters, handlers.prefetcher());
        rateLimiter =
                new DeviceRateLimiter(settings, counters, slots.getRecords(), SessionRecord.REQUEST_REFILL_MILLIS);
        confirmationRateLimiter =
                new DeviceRateLimiter(settings, counters, slots.getRecords(), SessionRecord.CONFIRMATION_REFILL_MILLIS);
        pushes = handlers.pushes();
        changes = new CommandChanges(slots, handlers.prefetcher(), pushes);
        recorder = handlers.recorder();
        optOuts = handlers.optOuts();
        syncs = handlers.syncs();
        uploads = handlers.uploads();
        syncReadings = new SyncReadings(uploads);
        probes = new ProbeResponder(clock, counters);
        deferredRequests = new DeferredRequests(barriers, counters);
        trafficClasses = new WeightedRoundRobin(
                new TrafficClass(RELEASE_WEIGHT, pushes::sendReleases),
                new TrafficClass(CURTAILMENT_WEIGHT, pushes::sendCurtailments),
                new TrafficClass(HANDSHAKE_WEIGHT, handshakeQueue::runTasks),
                new TrafficClass(OVERDUE_RELEASE_WEIGHT, overdueQueue::runTasks),
                new TrafficClass(REQUEST_WEIGHT, this::runRequests),
                new TrafficClass(OFFLINE_PUSH_WEIGHT, pushes::sendToOfflineDevices));
    }

    public DeviceSlots getSlots() {
        return slots;
    }

    public SendQueueLimit getSendQueueLimit() {
        return budget.getSendQueueLimit();
    }

    public DeferredRequests getDeferredRequests() {
        return deferredRequests;
    }

    /** Any thread may call this and the next two methods. */
    public TaskQueue getQueue(MessageClass messageClass) {
        return switch (messageClass) {
            case CONFIRMATION -> confirmationQueue;
            case HANDSHAKE -> handshakeQueue.getArrivals();
            case OVERDUE_RELEASE -> overdueQueue.getArrivals();
            case PENDING_RELEASE -> priorityQueue.getArrivals();
            case ROUTINE -> requestQueue.getArrivals();
        };
    }

    public TaskQueue selectRequestQueue(int deviceIndex, boolean isUrgentHandshake) {
        return getQueue(classifyRequest(deviceIndex, isUrgentHandshake));
    }

    /**
     * Classifies a device's handshake, sync or current readings. For most, that is one test of a bitmap.
     *
     * @param deviceIndex negative for an unknown device
     * @param isUrgentHandshake whether this is the hello of a curtailed device, or completes any handshake
     */
    public MessageClass classifyRequest(int deviceIndex, boolean isUrgentHandshake) {
        if (deviceIndex < 0) {
            return MessageClass.ROUTINE;
        }
        if (isUrgentHandshake) {
            return MessageClass.HANDSHAKE;
        }
        if (pushes.isKnownConfirmed(slots.findSlot(deviceIndex))
                || !unconfirmedCommands.mayHoldReplacedLease(deviceIndex)) {
            return MessageClass.ROUTINE;
        }
        return unconfirmedCommands.isReleaseOverdue(deviceIndex)
                ? MessageClass.OVERDUE_RELEASE
                : MessageClass.PENDING_RELEASE;
    }

    @Override
    public boolean runOnce() {
        nowMillis = clock.getMonotonicMillis();
        budget.advanceTo(nowMillis, pushes.canSendPush() || requestQueue.getTaskCount() > 0, pushes.hasFirstPushes());
        pushes.setTime(nowMillis);
        boolean hadWork = changes.applyChanges();
        pushes.preparePushes();
        probes.advanceTo(nowMillis);
        requestQueue.advanceTo(nowMillis);
        priorityQueue.advanceTo(nowMillis);
        overdueQueue.advanceTo(nowMillis);
        handshakeQueue.advanceTo(nowMillis);
        updateSaturation();
        hasBacklog = isSaturated || pushes.countQueuedPushes() * slots.getShardCount() > MIN_BACKLOG_COUNT;
        recorder.advanceTime();
        recorder.publishDigestIfDue(nowMillis);
        if (!barriers.hasCaughtUp()) {
            barriers.requestSyncBarrier();
        }
        deferredRequests.runDueHandlers();
        hadWork |= confirmations.runMessages(MAX_CONFIRMATIONS_PER_PASS) > 0;
        hadWork |= syncs.sendReplies(nowMillis);
        hadWork |= uploads.runOnce(nowMillis);
        hadWork |= startExchanges() > 0;
        budget.reportPass();
        return hadWork;
    }

    /**
     * A full socket drops requests of every class, so it is emptied while even a few devices may await a release. While pushes wait,
     * they deliver releases for less, except those that are overdue.
     */
    @Override
    public boolean isSaturated() {
        return isSaturated && nowMillis >= (pushes.hasQueuedPushes() ? overdueReadAheadEndMillis : readAheadEndMillis);
    }

    @Override
    public boolean isPaced() {
        return pushes.canSendPush() || syncs.isPaced() || requestQueue.getTaskCount() > 0;
    }

    /** Saturation lasts while the socket delivers full batches, unless reading ahead finds more urgent messages. */
    private void updateSaturation() {
        int priorityTaskCount = priorityQueue.getTaskCount() + overdueQueue.getTaskCount();
        boolean hasPushes = pushes.hasQueuedPushes();
        int urgentTaskCount = handshakeQueue.getTaskCount() + (hasPushes ? 0 : priorityTaskCount);
        isSaturated = (requestQueue.isOverloaded() || (isSaturated && requestQueue.getTaskCount() > BATCH_SIZE / 2))
                && urgentTaskCount < MIN_READ_AHEAD_HANDSHAKE_COUNT;
        if (priorityTaskCount > 0) {
            readAheadEndMillis = nowMillis + PRIORITY_READ_AHEAD_MILLIS;
        }
        if (overdueQueue.getTaskCount() > 0) {
            overdueReadAheadEndMillis = nowMillis + PRIORITY_READ_AHEAD_MILLIS;
        }
        if ((isSaturated && !hasPushes) || requestQueue.hasDroppedTask()) {
            budget.recordOverload();
        }
        if (isSaturated && !hasPushes) {
            // A reply that waits less for its barrier is overtaken by fewer repetitions of its request.
            barriers.requestBarrier();
        }
    }

    /** Returns whether many commands wait for their turn, or requests for the processor. Any thread may call this. */
    public boolean hasBacklog() {
        return hasBacklog;
    }

    private int runRequests(int maxCount) {
        int count = priorityQueue.runTasks(maxCount);
        count += probes.sendReplies(maxCount - count);
        return count + requestQueue.runTasks(maxCount - count);
    }

    /** Requests alone are paced only on a slow link, which the answers to a queue of them would overflow. */
    private int startExchanges() {
        if (!pushes.hasQueuedPushes() && !budget.hasSlowLink()) {
            return trafficClasses.runBatch(BATCH_SIZE);
        }
        int count = trafficClasses.runBatch(Math.min(BATCH_SIZE, budget.computeAllowedCount()));
        budget.spendTokens(count, pushes.canSendPush());
        return count;
    }

    /**
     * Records a sync and answers it, unless the device has exceeded its rate limit.
     *
     * @param keyGeneration that of the key which authenticated the request
     * @param link where to push from now on, or null if a later sync has overtaken this one
     */
    public void handleSync(
            int deviceIndex,
            int keyGeneration,
            SyncRequestView request,
            @Nullable DeviceLink link,
            Responder responder) {
        // An opt-out is honored whatever the device's request rate.
        optOuts.recordOptOutState(deviceIndex, keyGeneration, request.status(), /* isLatestSync= */ link != null);
        if (!tryAdmitRequest(deviceIndex)) {
            responder.skipReply();
            return;
        }
        counters.incrementCount(GatewayCounter.SYNCS);
        int slot = slots.getSlot(deviceIndex);
        if (link != null) {
            pushes.handleDeviceContact(slot);
            sessions.recordSync(slot, request, link, nowMillis);
        } else {
            sessions.recordContact(slot, nowMillis);
        }
        recorder.recordStatus(deviceIndex, keyGeneration, request.status());
        ChunkView readings = request.readings();
        int storedCount = readings == null
                ? 0
                : syncReadings.addReadings(deviceIndex, keyGeneration, readings, request.isHeartbeat(), nowMillis);
        syncs.addRequest(deviceIndex, request, storedCount, responder, nowMillis);
    }

    /** Answers an authentic sync again. Anybody can send one, so it records nothing and leaves the device's rate limit alone. */
    public void handleReplayedSync(int deviceIndex, SyncRequestView request, Responder responder) {
        ChunkView readings = request.readings();
        int storedCount = readings == null ? 0 : uploads.getFingerprints().countStoredReadings(deviceIndex, readings);
        syncs.addReplay(deviceIndex, request, storedCount, responder, nowMillis);
    }

    /** Returns whether a sync of the device at {@code slot} has told this shard where to push. */
    public boolean hasLink(int slot) {
        return sessions.getLink(slot) != null;
    }

    /** Returns the link of the device's last sync, or null if it has none. */
    public @Nullable DeviceLink findLink(int deviceIndex) {
        return sessions.getLink(slots.getSlot(deviceIndex));
    }

    /** Answers after {@code delayMillis}, unless the device has sent another probe by then. */
    public void handleProbe(int deviceIndex, int delayMillis, Responder responder) {
        if (tryAdmitRequest(deviceIndex)) {
            probes.addProbe(slots.getSlot(deviceIndex), delayMillis, responder);
        }
    }

    /** Records a confirmation, unless the device has exceeded its rate limit. An opt-out is honored in any case. */
    public void handleConfirmation(int deviceIndex, int keyGeneration, StatusView status) {
        optOuts.recordOptOutState(deviceIndex, keyGeneration, status, /* isLatestSync= */ false);
        if (confirmationRateLimiter.tryAcquire(slots.getSlot(deviceIndex), nowMillis)) {
            counters.incrementCount(GatewayCounter.CONFIRMATIONS);
            recorder.recordStatus(deviceIndex, keyGeneration, status);
        }
    }

    /** Takes current readings. The reply follows their commit. */
    public void handleUpload(int deviceIndex, int keyGeneration, ChunkView chunk, Responder responder) {
        if (tryAdmitRequest(deviceIndex)) {
            sessions.recordContact(slots.getSlot(deviceIndex), nowMillis);
            uploads.addUpload(deviceIndex, keyGeneration, chunk, responder, nowMillis);
        } else {
            responder.skipReply();
        }
    }

    /** Charges one authenticated request to the device's rate limit, and returns whether it may proceed. */
    private boolean tryAdmitRequest(int deviceIndex) {
        return rateLimiter.tryAcquire(slots.getSlot(deviceIndex), nowMillis);
    }

    /** Called by the apply thread. */
    void reportShadowChange(RoaringBitmap deviceIndexes) {
        changes.reportChange(deviceIndexes);
    }
}
