package io.gridshed.gateway.shard;

import io.gridshed.core.observation.DenseSlots;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadReply;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Serves the devices of one shard, in strict order of priority: releases, confirmations and curtailments, syncs,
 * current readings. Only the requests of devices that may be missing a command share the thread with commands. Backlog, the fifth
 * priority, has {@link BacklogWorker}s.
 *
 * <p>A transport submits a task to one of the queues from any thread. The task runs inside {@link #runOnce},
 * authenticates its message and calls a {@code handle} method. All other methods belong to the shard's thread.
 */
public final class GatewayShard implements Worker {
    private static final int CONFIRMATION_QUEUE_CAPACITY = 1 << 16;

    /** A change of this many commands in one shard is a burst. */
    private static final int MIN_BURST_DEVICE_COUNT = 2000;

    /**
     * How long a burst postpones routine requests, which is less than their timeout. The shard itself may have time for
     * them, but their replies would compete with the commands for links and processors (journal/burst-on-one-machine.md).
     */
    private static final int BURST_HOLD_MILLIS = 2000;

    /** The parts that do the work which a shard schedules. */
    record Handlers(
            PushScheduler pushes,
            SyncResponder syncs,
            ObservationRecorder recorder,
            OptOutRecorder optOuts,
            UploadBatcher uploads) {}

    private final GatewaySettings settings;
    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DeviceSlots slots;
    private final SessionStates sessions;
    private final TaskQueue confirmationQueue;
    private final RequestQueue requestQueue;

    /** The requests of devices that have been away or lost their sessions. They may be missing a command, which no push can reach. */
    private final RequestQueue urgentQueue;

    private final DeviceRateLimiter rateLimiter;

    /** Apart from the requests, so that a device which syncs too often can still confirm a release. */
    private final DeviceRateLimiter confirmationRateLimiter;

    private final ObservationRecorder recorder;
    private final OptOutRecorder optOuts;
    private final PushScheduler pushes;
    private final SyncResponder syncs;
    private final UploadBatcher uploads;
    private final DeferredRequests deferredRequests;
    private final AtomicReference<@Nullable RoaringBitmap> changedDevices = new AtomicReference<>();
    private long holdEndMillis = Long.MIN_VALUE;
    private long nowMillis;

    GatewayShard(
            GatewaySettings settings,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            DeviceSlots slots,
            SessionStates sessions,
            Handlers handlers) {
        this.settings = settings;
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.slots = slots;
        this.sessions = sessions;
        confirmationQueue = new TaskQueue(CONFIRMATION_QUEUE_CAPACITY, counters);
        requestQueue = new RequestQueue(counters);
        urgentQueue = new RequestQueue(counters);
        rateLimiter = new DeviceRateLimiter(settings, counters);
        confirmationRateLimiter = new DeviceRateLimiter(settings, counters);
        pushes = handlers.pushes();
        recorder = handlers.recorder();
        optOuts = handlers.optOuts();
        syncs = handlers.syncs();
        uploads = handlers.uploads();
        deferredRequests = new DeferredRequests(barriers, counters);
    }

    public DeviceSlots getSlots() {
        return slots;
    }

    public DeferredRequests getDeferredRequests() {
        return deferredRequests;
    }

    public TaskQueue getConfirmationQueue() {
        return confirmationQueue;
    }

    /**
     * Returns the queue for a device's handshakes, syncs and current readings. Any thread may call this.
     *
     * @param deviceIndex negative for an unknown device
     * @param isUrgent whether the transport knows that the device may be missing a command
     */
    public TaskQueue selectRequestQueue(int deviceIndex, boolean isUrgent) {
        return (deviceIndex >= 0 && (isUrgent || isReturning(deviceIndex)) ? urgentQueue : requestQueue).getArrivals();
    }

    /** Such a device has short timeouts, and would give up its session if it had to wait for a burst. */
    private boolean isReturning(int deviceIndex) {
        int slot = slots.findSlot(deviceIndex);
        return slot != DenseSlots.NOT_FOUND
                && sessions.isReturning(slot, settings.silentSessionS() / 2, clock.getMonotonicMillis());
    }

    @Override
    public boolean runOnce() {
        nowMillis = clock.getMonotonicMillis();
        pushes.advanceTo(nowMillis);
        requestQueue.advanceTo(nowMillis);
        urgentQueue.advanceTo(nowMillis);
        applyShadowChanges();
        recorder.publishDigestIfDue(nowMillis);
        if (!barriers.hasCaughtUp()) {
            barriers.requestSyncBarrier();
        }
        deferredRequests.runDueHandlers();
        boolean hadReplies = syncs.sendReplies(nowMillis);
        boolean hadUrgentRequests = urgentQueue.runTasks();
        return runNextBatch(hadUrgentRequests) || hadReplies || hadUrgentRequests;
    }

    private boolean runNextBatch(boolean hadUrgentRequests) {
        if (pushes.sendReleases()) {
            // Unread confirmations of releases would cause retransmissions.
            confirmationQueue.runTasks();
            return true;
        }
        boolean hadConfirmations = confirmationQueue.runTasks();
        if (pushes.sendCurtailments() || hadConfirmations) {
            return true;
        }
        // Uploads get a turn even while requests wait. Left unanswered, they would come back as more requests.
        boolean hadRequests = !hadUrgentRequests && nowMillis >= holdEndMillis && requestQueue.runTasks();
        return uploads.runOnce(nowMillis) || hadRequests;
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
            SyncRequest request,
            @Nullable DeviceLink link,
            Responder<SyncReply> responder) {
        // An opt-out is honored whatever the device's request rate.
        optOuts.recordOptOutState(deviceIndex, keyGeneration, request.status());
        if (!tryAdmitRequest(deviceIndex)) {
            return;
        }
        counters.incrementCount(GatewayCounter.SYNCS);
        if (link != null) {
            int slot = slots.getSlot(deviceIndex);
            pushes.handleDeviceContact(slot);
            sessions.recordSync(slot, request, link, nowMillis);
            pushes.scheduleProbe(slot, request.probeDelayMillis());
        }
        recorder.recordStatus(deviceIndex, request.status());
        syncs.addRequest(deviceIndex, request, responder, nowMillis);
    }

    /** Records a confirmation, unless the device has exceeded its rate limit. An opt-out is honored in any case. */
    public void handleConfirmation(int deviceIndex, int keyGeneration, Confirmation confirmation) {
        optOuts.recordOptOutState(deviceIndex, keyGeneration, confirmation.status());
        if (confirmationRateLimiter.tryAcquire(slots.getSlot(deviceIndex), nowMillis)) {
            counters.incrementCount(GatewayCounter.CONFIRMATIONS);
            recorder.recordStatus(deviceIndex, confirmation.status());
        }
    }

    /** Takes current readings. The reply follows their commit. */
    public void handleUpload(int deviceIndex, ReadingChunk chunk, Responder<UploadReply> responder) {
        if (tryAdmitRequest(deviceIndex)) {
            sessions.recordContact(slots.getSlot(deviceIndex), nowMillis);
            uploads.addUpload(deviceIndex, chunk, responder, nowMillis);
        }
    }

    /** Charges one authenticated request to the device's rate limit, and returns whether it may proceed. */
    private boolean tryAdmitRequest(int deviceIndex) {
        return rateLimiter.tryAcquire(slots.getSlot(deviceIndex), nowMillis);
    }

    /** Called by the apply thread. The changes that the shard has not taken yet merge into one bitmap. */
    void reportShadowChange(RoaringBitmap deviceIndexes) {
        changedDevices.updateAndGet(
                pending -> pending == null ? deviceIndexes : RoaringBitmap.or(pending, deviceIndexes));
    }

    private void applyShadowChanges() {
        RoaringBitmap deviceIndexes = changedDevices.getAndSet(null);
        if (deviceIndexes != null) {
            // A hold is never extended, so that a series of rounds cannot starve the requests.
            if (deviceIndexes.getCardinality() / slots.getShardCount() >= MIN_BURST_DEVICE_COUNT
                    && nowMillis >= holdEndMillis + 2 * BURST_HOLD_MILLIS) {
                holdEndMillis = nowMillis + BURST_HOLD_MILLIS;
            }
            deviceIndexes.forEach((int deviceIndex) -> {
                int slot = slots.findSlot(deviceIndex);
                if (slot != DenseSlots.NOT_FOUND) {
                    pushes.handleCommandChange(slot);
                }
            });
        }
    }
}
