package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ShadowCursor;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.gateway.shard.BarrierScheduler.Barrier;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequestView;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ExpiryEnforcer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.stream.IntStream;

/** Holds a shard's syncs until a read barrier that started after their arrival has completed, then answers them. */
final class SyncResponder {
    /** Outlasts an election, during which no other node could answer either. */
    static final int BARRIER_TIMEOUT_MILLIS = 2000;

    private static final int MAX_PENDING_COUNT = 1 << 16;

    /** Anybody can send replays, so they get only a small part of the queue and of the reply rate. */
    private static final int MAX_PENDING_REPLAY_COUNT = 512;

    record NodeLists(NodeAssigner assigner, Map<String, NodeList> byRegion) {}

    /** The sources of the two permissions in a reply. */
    record Grants(BacklogCreditAllocator credits, DatagramBudget budget) {}

    /** Reused through {@link #pendingSyncPool}. */
    @SuppressWarnings("NullAway.Init")
    private static final class PendingSync {
        int deviceIndex;
        SyncRequestView request;
        int storedCount;
        Responder responder;
        long barrierNumber;
        long deadlineMillis;

        /** The reply may not reach the device, so it grants nothing and replaces no push. */
        boolean isReplay;
    }

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final NodeLists nodeLists;
    private final Grants grants;
    private final DeviceSlots slots;
    private final CellState regionState;
    private final DeviceRegistry registry;
    private final ShadowTable shadows;
    private final SessionStates sessions;
    private final DevicePrefetcher prefetcher;
    private final PushScheduler pushes;

    private final ShadowCursor state;
    private final ByteWriter reply = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final ObjectPool<PendingSync> pendingSyncPool = new ObjectPool<>(PendingSync::new);

    /** Ordered by barrier number. */
    private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();

    private final IntDeque pendingDevices = new IntDeque();

    /** One barrier frees the replies of 150 ms, which sent at once would overflow the network interface's queue. */
    private final TokenBucket replyTokens = new TokenBucket();

    private long refillMillis;
    private long passNanos;
    private long defaultDeadlineNanos;
    private boolean wasBatchFull;
    private int returnedDeviceCount;
    private int pendingReplayCount;

    SyncResponder(
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            CellState regionState,
            NodeLists nodeLists,
            Grants grants,
            PushScheduler.Tables tables,
            PushScheduler pushes) {
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.regionState = regionState;
        registry = regionState.getRegistry();
        shadows = regionState.getShadows();
        this.nodeLists = nodeLists;
        this.grants = grants;
        slots = tables.slots();
        sessions = tables.sessions();
        prefetcher = tables.prefetcher();
        this.pushes = pushes;
        state = shadows.createCursor();
    }

    /** @param storedCount how many of the first readings in {@code request} are durable */
    void addRequest(int deviceIndex, SyncRequestView request, int storedCount, Responder responder, long nowMillis) {
        addSync(deviceIndex, request, storedCount, responder, nowMillis, /* isReplay= */ false);
    }

    /** Like {@link #addRequest}, for a sync that has already arrived from another address. */
    void addReplay(int deviceIndex, SyncRequestView request, int storedCount, Responder responder, long nowMillis) {
        if (pendingReplayCount < MAX_PENDING_REPLAY_COUNT) {
            addSync(deviceIndex, request, storedCount, responder, nowMillis, /* isReplay= */ true);
        } else {
            responder.skipReply();
        }
    }

    private void addSync(
            int deviceIndex,
            SyncRequestView request,
            int storedCount,
            Responder responder,
            long nowMillis,
            boolean isReplay) {
        if (isKeepalive(deviceIndex, request)) {
            if (!request.isHeartbeat()) {
                responder.sendReply(SyncPayloads.KEEPALIVE_ACK, defaultDeadlineNanos);
            } else {
                responder.skipReply();
            }
        } else if (pendingSyncs.size() >= MAX_PENDING_COUNT) {
            sendUnavailable(responder);
        } else {
            PendingSync sync = pendingSyncPool.takeObject();
            sync.deviceIndex = deviceIndex;
            sync.request = request;
            sync.storedCount = storedCount;
            sync.responder = responder;
            sync.deadlineMillis = nowMillis + BARRIER_TIMEOUT_MILLIS;
            sync.isReplay = isReplay;
            awaitNextBarrier(sync);
        }
    }

    /** Answers one batch of the syncs whose barrier has completed or timed out. Returns whether there was any. Each pass calls it before it adds requests. */
    boolean sendReplies(long nowMillis) {
        replyTokens.refillTokens(nowMillis - refillMillis, grants.budget().getReplyRatePerMillisecond(), wasBatchFull);
        refillMillis = nowMillis;
        passNanos = clock.getMonotonicNanos();
        defaultDeadlineNanos = clock.getDefaultWriteDeadlineNanos();
        if (pendingSyncs.isEmpty()) {
            return false;
        }
        barriers.requestSyncBarrier();
        Barrier barrier = barriers.getNewestCompleted();
        boolean isSendWindowOpen = barrier.isSendWindowOpen(clock.getMonotonicNanos());
        boolean isClockValid = clock.isRegionTimeValid();
        long regionTimeMillis = clock.getRegionTimeMillis();
        int handledCount = 0;
        int allowedCount = Math.min(
                Math.min(Worker.BATCH_SIZE, replyTokens.getTokenCount()),
                grants.budget().computeSocketFreeCount());
        if (pendingSyncs.getFirst().barrierNumber <= barrier.number()) {
            prefetchDevices(allowedCount);
        }
        for (; handledCount < allowedCount && !pendingSyncs.isEmpty(); handledCount++) {
            PendingSync sync = pendingSyncs.getFirst();
            boolean hasBarrier = isClockValid && sync.barrierNumber <= barrier.number();
            boolean isExpired = !isClockValid || nowMillis >= sync.deadlineMillis;
            if (!hasBarrier && !isExpired) {
                break;
            }
            pendingSyncs.removeFirst();
            pendingDevices.removeFirst();
            pendingReplayCount -= sync.isReplay ? 1 : 0;
            if (hasBarrier && trySendReply(sync, barrier, isSendWindowOpen, regionTimeMillis, nowMillis)) {
                pendingSyncPool.returnObject(sync);
            } else if (isExpired) {
                if (!isClockValid && !sync.isReplay) {
                    pushMissingRelease(sync);
                }
                sendUnavailable(sync.responder);
                pendingSyncPool.returnObject(sync);
            } else {
                awaitNextBarrier(sync);
            }
        }
        replyTokens.spendTokens(handledCount);
        wasBatchFull = handledCount == allowedCount && !pendingSyncs.isEmpty();
        return handledCount > 0;
    }

    /** The devices have left the processor's cache while they waited for their barrier. */
    private void prefetchDevices(int maxCount) {
        for (int index = 0; index < Math.min(maxCount, pendingSyncs.size()); index++) {
            prefetcher.addDevice(pendingDevices.getFromEnd(pendingSyncs.size() - 1 - index));
        }
        prefetcher.prefetchDevices();
    }

    /** Returns whether the last {@link #sendReplies} may have left replies that wait only for their rate. */
    boolean isPaced() {
        return wasBatchFull;
    }

    /**
     * Returns whether the node has nothing to tell the sender of a heartbeat or of a standby's sync. A node without a
     * recent barrier may be cut off, so it takes the long path, on which the device learns that it needs another node.
     */
    private boolean isKeepalive(int deviceIndex, SyncRequestView request) {
        if (request.isPrimary()
                && (!request.isHeartbeat()
                        || (request.hasNodeList()
                                && nodeLists.assigner().hasChange(deviceIndex, request.nodeListVersion())))) {
            return false;
        }
        StatusView status = request.status();
        boolean hasRecentBarrier = barriers.getNewestCompleted().isRecentAt(passNanos);
        boolean isCurrent = status.getAppliedIndex() == shadows.getIndex(deviceIndex)
                && status.getAppliedEpoch() == shadows.getEpoch(deviceIndex);
        // A reply would duplicate the push, and the device would confirm it with a further exchange.
        return hasRecentBarrier
                && (isCurrent || (request.isHeartbeat() && pushes.isPushImminent(slots.getSlot(deviceIndex))))
                && registry.isOwned(deviceIndex);
    }

    /**
     * Returns false for a curtailment outside the send window, for one that an uncommitted opt-out will release, and for a
     * departed device during a rebuild, which has yet to bring its release from the lost cell's commands.
     */
    private boolean trySendReply(
            PendingSync sync, Barrier barrier, boolean isSendWindowOpen, long regionTimeMillis, long nowMillis) {
        int deviceIndex = sync.deviceIndex;
        SyncRequestView request = sync.request;
        boolean isOwned = registry.isOwned(deviceIndex);
        if (!isOwned && !regionState.isDispatchEnabled()) {
            return false;
        }
        StatusView status = request.status();
        readNextState(sync);
        if (!isOwned && !needsRelease(deviceIndex, status) && trySendRedirect(sync)) {
            return true;
        }
        int slot = slots.getSlot(deviceIndex);
        if (state.isCurtailment() && (!isSendWindowOpen || sessions.isOptedOut(slot, deviceIndex))) {
            return false;
        }
        boolean mayMove = request.isPrimary() && request.hasNodeList() && !sync.isReplay;
        if (mayMove && isOwned && !status.isBehind(state) && tryRedirectWithinCell(sync, slot, nowMillis)) {
            return true;
        }
        UploadCredit credit = request.isPrimary() && !sync.isReplay
                ? grants.credits().grantCredit(deviceIndex, request.bufferedReadingCount(), nowMillis)
                : UploadCredit.NONE;
        NodeList newNodeList =
                mayMove ? nodeLists.assigner().takeNodeList(deviceIndex, request.nodeListVersion(), nowMillis) : null;
        PayloadWriter.writeCurrentState(
                reply.clearBytes(),
                regionTimeMillis,
                state,
                GatewayClock.computeDeliverByMillis(regionTimeMillis),
                credit,
                newNodeList);
        ChunkView readings = request.readings();
        PayloadWriter.writeCurrentExtensions(
                reply,
                grants.budget().computeRequestIntervalMillis(sessions.getSessionCount()),
                readings == null ? 0 : readings.getFirstIntervalStartMillis(),
                sync.storedCount,
                state.startByMillis());
        sync.responder.sendReply(reply, state.isCurtailment() ? barrier.writeDeadlineNanos() : defaultDeadlineNanos);
        if (!sync.isReplay && status.isBehind(state)) {
            pushes.handleReplySent(slot);
        }
        return true;
    }

    /** A reply needs region time, which a cell with disagreeing clocks lacks for as long as that lasts. A pushed release needs none. */
    private void pushMissingRelease(PendingSync sync) {
        int slot = slots.getSlot(sync.deviceIndex);
        readNextState(sync);
        if (!state.isCurtailment()
                && needsRelease(sync.deviceIndex, sync.request.status())
                && !pushes.isPushImminent(slot)) {
            pushes.handleCommandChange(slot);
        }
    }

    private void readNextState(PendingSync sync) {
        StatusView status = sync.request.status();
        state.readNextState(
                sync.deviceIndex,
                status.getAppliedEpoch() == shadows.getEpoch(sync.deviceIndex) ? status.getAppliedIndex() : 0);
    }

    private boolean tryRedirectWithinCell(PendingSync sync, int slot, long nowMillis) {
        DeviceLink link = sessions.getLink(slot);
        NodeList nodeList =
                nodeLists.assigner().takeRedirect(sync.deviceIndex, link == null || !link.isReliable(), nowMillis);
        if (nodeList != null) {
            sendRedirect(sync, nodeList);
        }
        return nodeList != null;
    }

    /** A redirect carries no state, and the destination may not have adopted the device, so the release precedes it. */
    private boolean needsRelease(int deviceIndex, StatusView status) {
        // A connector does not know what equipment has accepted on an earlier connection.
        boolean mayHoldState = status.getAppliedEpoch() != 0
                || status.getAppliedIndex() != 0
                || registry.getExpiryEnforcer(deviceIndex) != ExpiryEnforcer.DEVICE;
        return mayHoldState && status.isBehind(state);
    }

    /** Returns false for a removed device, which has no destination and keeps receiving its last release. */
    private boolean trySendRedirect(PendingSync sync) {
        NodeList destination = nodeLists.byRegion().get(registry.getDestinationRegion(sync.deviceIndex));
        if (destination != null) {
            sendRedirect(sync, selectRedirectNodes(sync, destination));
        }
        return destination != null;
    }

    private void sendRedirect(PendingSync sync, NodeList nodeList) {
        counters.incrementCount(GatewayCounter.SYNCS_REDIRECTED);
        sync.responder.sendReply(
                SyncPayloads.encodeReply(new SyncReply.Redirect(nodeList)), clock.getDefaultWriteDeadlineNanos());
    }

    /**
     * A device that another region has served, but that lacks the destination's list, has returned to its bootstrap nodes.
     * It may do so again at its first failure there, so its redirects omit a varying minority of the nodes that it ranks first.
     */
    private NodeList selectRedirectNodes(PendingSync sync, NodeList destination) {
        if (sync.request.status().getAppliedEpoch() <= shadows.getEpoch(sync.deviceIndex)
                || sync.request.nodeListVersion() == destination.getVersion()) {
            return destination;
        }
        int nodeCount = destination.getNodes().size();
        String deviceId = registry.getDeviceId(sync.deviceIndex);
        return new NodeList(IntStream.range(Math.floorMod(returnedDeviceCount++, (nodeCount + 1) / 2), nodeCount)
                .mapToObj(rank -> destination.getRankedNode(deviceId, rank))
                .toList());
    }

    private void awaitNextBarrier(PendingSync sync) {
        sync.barrierNumber = barriers.getNextNumber();
        pendingSyncs.addLast(sync);
        pendingDevices.addLast(sync.deviceIndex);
        pendingReplayCount += sync.isReplay ? 1 : 0;
    }

    private void sendUnavailable(Responder responder) {
        counters.incrementCount(GatewayCounter.SYNCS_UNAVAILABLE);
        responder.sendReply(SyncPayloads.UNAVAILABLE, clock.getDefaultWriteDeadlineNanos());
    }
}
