package io.gridshed.region.gateway.shard;

import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadReply;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Serves the devices of one shard, in strict order of priority: releases, confirmations and curtailments, syncs,
 * current readings. Only during a reconnect storm do syncs share the thread with commands. Backlog, the fifth priority, has {@link BacklogWorker}s.
 *
 * <p>A transport submits a task to one of the queues from any thread. The task runs inside {@link #runOnce},
 * authenticates its message and calls a {@code handle} method. All other methods belong to the shard's thread.
 */
public final class GatewayShard implements Worker {
    private static final int QUEUE_CAPACITY = 1 << 16;

    /** During a reconnect storm, syncs get one pass in this many. journal/reconnect-storm-commands.md has the gain. */
    private static final int STORM_SYNC_PASS_INTERVAL = 2;

    private final GatewayCore core;
    private final int shardIndex;
    private final TaskQueue confirmationQueue;
    private final TaskQueue requestQueue;
    private final SessionStates sessions = new SessionStates();
    private final DeviceRateLimiter rateLimiter;

    /** Apart from the requests, so that a device which syncs too often can still confirm a release. */
    private final DeviceRateLimiter confirmationRateLimiter;

    private final ObservationRecorder recorder;
    private final PushScheduler pushes;
    private final SyncResponder syncs;
    private final UploadBatcher uploads;
    private final AtomicReference<@Nullable RoaringBitmap> changedDevices = new AtomicReference<>();
    private final StormDetector storms = new StormDetector();
    private int stormPassCount;
    private long nowMillis;

    GatewayShard(GatewayCore core, int shardIndex) {
        this.core = core;
        this.shardIndex = shardIndex;
        confirmationQueue = new TaskQueue(QUEUE_CAPACITY, core.getCounters());
        requestQueue = new TaskQueue(QUEUE_CAPACITY, core.getCounters());
        rateLimiter = new DeviceRateLimiter(core.getSettings(), core.getCounters());
        confirmationRateLimiter = new DeviceRateLimiter(core.getSettings(), core.getCounters());
        pushes = new PushScheduler(core, shardIndex, sessions);
        recorder = new ObservationRecorder(core, pushes);
        syncs = new SyncResponder(core, sessions, pushes);
        uploads = new UploadBatcher(core, ReadingSink.Priority.CURRENT);
    }

    public TaskQueue getConfirmationQueue() {
        return confirmationQueue;
    }

    /** Returns the queue for handshakes, syncs and current readings. */
    public TaskQueue getRequestQueue() {
        return requestQueue;
    }

    @Override
    public boolean runOnce() {
        nowMillis = core.getMonotonicMillis();
        pushes.advanceTo(nowMillis);
        applyShadowChanges();
        recorder.publishDigestIfDue(nowMillis);
        // A returning device may be waiting for its release, and pulls it. Unanswered, it also retries and changes
        // nodes.
        if (storms.isStorm(nowMillis) && ++stormPassCount % STORM_SYNC_PASS_INTERVAL == 0) {
            boolean hadReplies = syncs.sendReplies(nowMillis);
            if (requestQueue.runTasks() || hadReplies) {
                return true;
            }
        }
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
        boolean hadSyncWork = syncs.sendReplies(nowMillis) || requestQueue.runTasks();
        return uploads.runOnce(nowMillis) || hadSyncWork;
    }

    /**
     * Records a sync and answers it, unless the device has exceeded its rate limit.
     *
     * @param link where to push from now on, or null if a later sync has overtaken this one
     */
    public void handleSync(
            int deviceIndex, SyncRequest request, @Nullable DeviceLink link, Responder<SyncReply> responder) {
        // An opt-out is honored whatever the device's request rate.
        recordOptOutState(deviceIndex, request.status());
        if (!tryAdmitRequest(deviceIndex)) {
            return;
        }
        core.getCounters().incrementCount(GatewayCounter.SYNCS);
        if (link != null) {
            int slot = core.getLayout().getSlot(deviceIndex);
            sessions.recordSync(slot, request, link, nowMillis);
            pushes.scheduleProbe(slot, request.probeDelayMillis());
        }
        storms.recordSync(request, nowMillis);
        recorder.recordStatus(deviceIndex, request.status());
        syncs.addRequest(deviceIndex, request, responder, nowMillis);
    }

    /** Records a confirmation, unless the device has exceeded its rate limit. An opt-out is honored in any case. */
    public void handleConfirmation(int deviceIndex, Confirmation confirmation) {
        recordOptOutState(deviceIndex, confirmation.status());
        if (confirmationRateLimiter.tryAcquire(core.getLayout().getSlot(deviceIndex), nowMillis)) {
            core.getCounters().incrementCount(GatewayCounter.CONFIRMATIONS);
            recorder.recordStatus(deviceIndex, confirmation.status());
        }
    }

    /** Takes current readings. The reply follows their commit. */
    public void handleUpload(int deviceIndex, ReadingChunk chunk, Responder<UploadReply> responder) {
        if (tryAdmitRequest(deviceIndex)) {
            sessions.recordContact(core.getLayout().getSlot(deviceIndex), nowMillis);
            uploads.addUpload(deviceIndex, chunk, responder, nowMillis);
        }
    }

    /** Charges one authenticated request to the device's rate limit, and returns whether it may proceed. */
    private boolean tryAdmitRequest(int deviceIndex) {
        return rateLimiter.tryAcquire(core.getLayout().getSlot(deviceIndex), nowMillis);
    }

    /** Called by the apply thread. The changes that the shard has not taken yet merge into one bitmap. */
    void reportShadowChange(RoaringBitmap deviceIndexes) {
        changedDevices.updateAndGet(
                pending -> pending == null ? deviceIndexes : RoaringBitmap.or(pending, deviceIndexes));
    }

    private void recordOptOutState(int deviceIndex, DeviceStatus status) {
        if (status.optOutCounter() > 0) {
            sessions.recordOptOutState(core.getLayout().getSlot(deviceIndex), status);
            if (status.optOutCounter() > core.getRegistry().getOptOutCounter(deviceIndex)) {
                core.getControl().submitLocalOptOut(deviceIndex, status.optOutCounter(), status.isOptedOut());
            }
        }
    }

    private void applyShadowChanges() {
        RoaringBitmap deviceIndexes = changedDevices.getAndSet(null);
        if (deviceIndexes != null) {
            ShardLayout layout = core.getLayout();
            deviceIndexes.forEach((int deviceIndex) -> {
                if (layout.getShardIndex(deviceIndex) == shardIndex) {
                    pushes.handleCommandChange(layout.getSlot(deviceIndex));
                }
            });
        }
    }
}
