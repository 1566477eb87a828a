package io.gridshed.gateway.shard;

import io.gridshed.cellstate.ShadowCursor;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.shard.BarrierScheduler.Barrier;
import io.gridshed.gateway.shard.GatewaySettings.PushMode;
import io.gridshed.gateway.shard.PushQueues.PushState;
import io.gridshed.protocol.session.SlotRecords;

/**
 * Pushes to the devices of one shard whose command is newer than their confirmation.
 *
 * <p>Queues hold slots, never commands. Every transmission reads the shadow table, the observations and the device's opt-out
 * anew, so a superseded command cannot be sent.
 */
final class PushScheduler {
    /** After this long without a sync, a device's address may belong to someone else. */
    static final int EXPIRED_SESSION_SECONDS = 600;

    private static final int UNKNOWN_ROUND_TRIP_MILLIS = 200;
    private static final int MIN_TIMEOUT_MILLIS = 150;

    /** Covers the poll intervals and queues on both sides. */
    private static final int TIMEOUT_MARGIN_MILLIS = 50;

    /** Random loss is far more common than congestion on a home link, so this many attempts have no backoff. */
    private static final int EARLY_ATTEMPT_COUNT = 4;

    /** A loss costs a slow link most, so such a link gets the early attempts before it can have answered. */
    private static final int MAX_EARLY_TIMEOUT_MILLIS = 200;

    /** Over TCP a copy would only queue behind the original, so it replaces just a push that missed its send window. */
    private static final int RELIABLE_TIMEOUT_MILLIS = 600;

    /** After these, the device gets its state from its next sync. */
    private static final int MAX_ATTEMPTS = 8;

    /** A shard is busy once its first pushes have waited this long, or its confirmations are this late. */
    private static final int MIN_BUSY_MILLIS = 100;

    private static final int URGENCY_INTERVAL_MILLIS = 500;

    /** The per-device state of one shard. */
    record Tables(DeviceSlots slots, SessionStates sessions, ShadowTable shadows, DevicePrefetcher prefetcher) {}

    /** The states of releases or of curtailments. Retransmissions use only what first pushes leave. */
    private record CommandKind(
            PushState deferred, PushState first, PushState repeated, PushState offline, StandbyQueue standby) {}

    private final GatewaySettings settings;
    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DigestExchange digests;
    private final DeviceObservations observations;
    private final DatagramBudget budget;
    private final DeviceSlots slots;
    private final SlotRecords records;
    private final ShadowTable shadows;
    private final SessionStates sessions;
    private final DevicePrefetcher prefetcher;
    private final ShadowCursor state;
    private final PushQueues queues;
    private final CommandKind releases;
    private final CommandKind curtailments;

    /** The slots whose present command this shard has seen confirmed. Any other may be confirmed too. */
    private final SlotSet confirmedSlots = new SlotSet();

    private final RetransmissionQueues retransmissions = new RetransmissionQueues(confirmedSlots, this::handleTimeout);
    private final int[] batch = new int[Worker.BATCH_SIZE];

    /** Enforces {@code max_pushes_per_s}. */
    private final TokenBucket rateLimit = new TokenBucket();

    private final double maxPushesPerMillisecond;
    private long nowMillis;
    private long urgencyMillis;
    private long firstsEmptyMillis;

    /** Whether curtailments may be sent until the next {@link #preparePushes}, and their write deadline. */
    private boolean isSendWindowOpen;

    private long sendWindowEndNanos;

    PushScheduler(
            GatewaySettings settings,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            DigestExchange digests,
            DatagramBudget budget,
            Tables tables) {
        this.settings = settings;
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.digests = digests;
        this.budget = budget;
        observations = digests.getObservations();
        slots = tables.slots();
        records = slots.getRecords();
        sessions = tables.sessions();
        shadows = tables.shadows();
        prefetcher = tables.prefetcher();
        state = shadows.createCursor();
        queues = new PushQueues(records);
        releases = createKind(
                PushState.DEFERRED_RELEASE,
                PushState.FIRST_RELEASE,
                PushState.REPEATED_RELEASE,
                PushState.OFFLINE_RELEASE);
        curtailments = createKind(
                PushState.DEFERRED_CURTAILMENT,
                PushState.FIRST_CURTAILMENT,
                PushState.REPEATED_CURTAILMENT,
                PushState.OFFLINE_CURTAILMENT);
        nowMillis = clock.getMonotonicMillis();
        maxPushesPerMillisecond = settings.maxPushesPerS() / 1000.0 / slots.getShardCount();
    }

    /** Call this first in each pass. */
    void setTime(long newMillis) {
        rateLimit.refillTokens(newMillis - nowMillis, maxPushesPerMillisecond, hasQueuedPushes());
        nowMillis = newMillis;
    }

    /** Queues the retransmissions and takeovers that are due, and keeps the send window open while curtailments wait. */
    void preparePushes() {
        // Timeouts lag by the delay of the confirmations, so that no push in a queue of the network is sent again.
        retransmissions.advanceTo(nowMillis - budget.getQueueDelayMillis());
        firstsEmptyMillis = hasFirstPushes() ? firstsEmptyMillis : nowMillis;
        boolean isBusy = Math.max(nowMillis - firstsEmptyMillis, budget.getQueueDelayMillis()) > MIN_BUSY_MILLIS;
        if (isBusy && nowMillis - urgencyMillis >= URGENCY_INTERVAL_MILLIS) {
            // Without frequent digests, this node's standbys would take it for silent.
            urgencyMillis = nowMillis;
            digests.reportCommandChange();
        }
        releases.standby().advanceTo(nowMillis, isBusy, budget.hasRecentDrops());
        curtailments.standby().advanceTo(nowMillis, isBusy, budget.hasRecentDrops());
        isSendWindowOpen = false;
        if (hasQueuedPushes(curtailments)) {
            barriers.requestBarrier();
            Barrier barrier = barriers.getNewestCompleted();
            isSendWindowOpen = barrier.isSendWindowOpen(clock.getMonotonicNanos()) && clock.isRegionTimeValid();
            sendWindowEndNanos = barrier.writeDeadlineNanos();
        }
    }

    /** Starts pushing a command that has just changed. */
    void handleCommandChange(int slot) {
        confirmedSlots.removeSlot(slot);
        if (sessions.getLink(slot) == null) {
            return;
        }
        records.setField(slot, SessionRecord.PUSH_ATTEMPT_COUNT, 0);
        if (!checkUnconfirmed(slot)) {
            return;
        }
        CommandKind kind = getKind(slot);
        boolean isSilent = isSilent(slot);
        boolean isPrimary = sessions.isPrimary(slot) && !isSilent;
        records.setFlag(slot, SessionRecord.IS_PUSH_SAMPLED, isPrimary);
        if (!isPrimary && settings.pushMode() == PushMode.PRIMARY_ONLY) {
            queues.setState(slot, PushState.IDLE);
        } else if (isSilent) {
            queues.setState(slot, kind.offline());
        } else if (isPrimary || settings.pushMode() == PushMode.BOTH) {
            queues.setState(slot, kind.first());
        } else if (queues.getState(slot) != kind.deferred()) {
            queues.setState(slot, kind.deferred());
            kind.standby().addSlot(slot, nowMillis);
        }
    }

    /** Returns false for some confirmed commands too. Any thread may call this, with any slot. */
    boolean isKnownConfirmed(int slot) {
        return confirmedSlots.containsSlot(slot);
    }

    /** Call this for each status of the device that confirms its present command. */
    void handleCommandConfirmed(int slot) {
        if (confirmedSlots.containsSlot(slot)) {
            return;
        }
        if (getAttemptCount(slot) > 0 && records.isSet(slot, SessionRecord.IS_PUSH_SAMPLED)) {
            // The confirmation may answer a retransmission, but only if no first push has been waiting.
            budget.recordConfirmation((char) (nowMillis - records.getInt(slot, SessionRecord.FIRST_PUSH_MILLIS)));
        }
        markConfirmed(slot);
    }

    /** Counts a sync reply with an unconfirmed command as its first transmission, so that a lost one is repeated. */
    void handleReplySent(int slot) {
        if (isUnconfirmed(slots.getDeviceIndex(slot))) {
            confirmedSlots.removeSlot(slot);
            records.setFlag(slot, SessionRecord.IS_PUSH_SAMPLED, false);
            recordAttempt(slot, 1);
        }
    }

    /**
     * Call this before a sync is recorded. It withdraws a push from the slow queue for offline devices, so that even a
     * heartbeat is answered with the command.
     */
    void handleDeviceContact(int slot) {
        if (queues.getState(slot) != PushState.IDLE && isSilent(slot)) {
            queues.setState(slot, PushState.IDLE);
        }
    }

    /** Returns whether a push is queued, or follows within one timeout unless the device confirms first. */
    boolean isPushImminent(int slot) {
        return queues.getState(slot) != PushState.IDLE
                && getAttemptCount(slot) < EARLY_ATTEMPT_COUNT
                && isUnconfirmed(slots.getDeviceIndex(slot));
    }

    /** Leaves out those to offline devices, and curtailments that could not be sent. */
    int countQueuedPushes() {
        return countQueuedPushes(releases) + (isSendWindowOpen ? countQueuedPushes(curtailments) : 0);
    }

    boolean hasFirstPushes() {
        return hasSlots(releases.first())
                || hasSlots(curtailments.first())
                || releases.standby().hasSilentPrimary()
                || curtailments.standby().hasSilentPrimary();
    }

    boolean hasQueuedPushes() {
        return hasQueuedPushes(releases) || hasQueuedPushes(curtailments);
    }

    /** Returns whether a push waits for nothing but its turn. A release needs no barrier. */
    boolean canSendPush() {
        return (hasQueuedPushes(releases) || (isSendWindowOpen && hasQueuedPushes(curtailments)))
                && rateLimit.getTokenCount() > 0;
    }

    /** Each of the three send methods sends at most {@code maxCount} pushes, and returns how many. */
    int sendReleases(int maxCount) {
        return sendCommands(releases, maxCount);
    }

    int sendCurtailments(int maxCount) {
        return isSendWindowOpen ? sendCommands(curtailments, maxCount) : 0;
    }

    int sendToOfflineDevices(int maxCount) {
        int sentCount = sendPushes(releases.offline(), maxCount);
        return sentCount + (isSendWindowOpen ? sendPushes(curtailments.offline(), maxCount - sentCount) : 0);
    }

    private CommandKind createKind(PushState deferred, PushState first, PushState repeated, PushState offline) {
        var devices = new StandbyQueue.Devices(
                slot -> observations.getServingPeer(slots.getDeviceIndex(slot)),
                slot -> digests.getOtherNodeSilenceMillis(slots.getDeviceIndex(slot)),
                slot -> queues.getState(slot) == deferred && checkUnconfirmed(slot),
                (list, startIndex) ->
                        prefetchSlots(list.elements(), startIndex, Math.min(list.size(), startIndex + batch.length)));
        var standby = new StandbyQueue(settings.standbyPushDelayMs(), devices, (slot, isPrimarySilent) -> {
            // What a working primary has left over is mostly offline, so it says nothing about the link.
            records.setFlag(slot, SessionRecord.IS_PUSH_SAMPLED, isPrimarySilent);
            queues.setState(slot, isPrimarySilent ? first : repeated);
        });
        return new CommandKind(deferred, first, repeated, offline, standby);
    }

    private int sendCommands(CommandKind kind, int maxCount) {
        int sentCount = sendPushes(kind.first(), maxCount);
        kind.standby()
                .takeOverSlots(Math.min(maxCount - sentCount, rateLimit.getTokenCount()), /* includesSlow= */ false);
        sentCount += sendPushes(kind.first(), maxCount - sentCount);
        sentCount += sendPushes(kind.repeated(), maxCount - sentCount);
        kind.standby()
                .takeOverSlots(Math.min(maxCount - sentCount, rateLimit.getTokenCount()), /* includesSlow= */ true);
        return sentCount + sendPushes(kind.repeated(), maxCount - sentCount);
    }

    private int sendPushes(PushState queuedState, int maxCount) {
        SlotSet queue = queues.getSlots(queuedState);
        int allowedCount = Math.min(maxCount, rateLimit.getTokenCount());
        if (queue.isEmpty() || allowedCount == 0) {
            return 0;
        }
        long deliverByMillis = GatewayClock.computeDeliverByMillis(clock.getRegionTimeMillis());
        long releaseDeadlineNanos = clock.getDefaultWriteDeadlineNanos();
        int sentCount = 0;
        while (sentCount < allowedCount && !queue.isEmpty()) {
            int slotCount = queue.copyNextSlots(batch, Math.min(batch.length, allowedCount - sentCount));
            prefetchSlots(batch, 0, slotCount);
            for (int index = 0; index < slotCount; index++) {
                sentCount += trySendPush(batch[index], deliverByMillis, releaseDeadlineNanos) ? 1 : 0;
            }
        }
        rateLimit.spendTokens(sentCount);
        return sentCount;
    }

    private void prefetchSlots(int[] slotArray, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            prefetcher.addDevice(slots.getDeviceIndex(slotArray[index]));
        }
        prefetcher.prefetchDevices();
    }

    private boolean trySendPush(int slot, long deliverByMillis, long releaseDeadlineNanos) {
        queues.setState(slot, PushState.IDLE);
        int deviceIndex = slots.getDeviceIndex(slot);
        DeviceLink link = sessions.getLink(slot);
        if (link == null
                || sessions.getSecondsSinceContact(slot, nowMillis) > EXPIRED_SESSION_SECONDS
                || !checkUnconfirmed(slot)) {
            return false;
        }
        state.readNextState(deviceIndex, observations.getConfirmedIndex(deviceIndex));
        if (state.isCurtailment()) {
            if (!isSendWindowOpen) {
                queues.setState(slot, curtailments.repeated());
                return false;
            }
            // A curtailment that has expired is pushed too, because it ends the longer lease that the device may hold.
            if (sessions.isOptedOut(slot, deviceIndex)) {
                return false;
            }
        }
        link.sendPush(
                deviceIndex, state, deliverByMillis, state.isCurtailment() ? sendWindowEndNanos : releaseDeadlineNanos);
        boolean isSilent = isSilent(slot);
        int attemptCount = getAttemptCount(slot) + 1;
        if (attemptCount == 1) {
            recordFirstPush(slot, !isSilent && link.isDirect());
        }
        countPush(isSilent || !sessions.isPrimary(slot), attemptCount);
        recordAttempt(slot, isSilent ? MAX_ATTEMPTS : attemptCount);
        return true;
    }

    private void recordFirstPush(int slot, boolean mayBeSampled) {
        if (mayBeSampled && records.isSet(slot, SessionRecord.IS_PUSH_SAMPLED)) {
            records.setField(slot, SessionRecord.FIRST_PUSH_MILLIS, nowMillis);
            budget.recordSample();
        } else {
            records.setFlag(slot, SessionRecord.IS_PUSH_SAMPLED, false);
        }
    }

    private void recordAttempt(int slot, int attemptCount) {
        records.setField(slot, SessionRecord.PUSH_ATTEMPT_COUNT, attemptCount);
        records.setField(slot, SessionRecord.LAST_PUSH_MILLIS, nowMillis);
        queues.setState(slot, attemptCount < MAX_ATTEMPTS ? PushState.SENT : PushState.IDLE);
        if (attemptCount < MAX_ATTEMPTS) {
            retransmissions.addPush(slot, nowMillis, computeTimeoutMillis(slot, attemptCount));
        }
    }

    private int computeTimeoutMillis(int slot, int attemptCount) {
        DeviceLink link = sessions.getLink(slot);
        if (link != null && link.isReliable()) {
            return RELIABLE_TIMEOUT_MILLIS << (attemptCount - 1);
        }
        int roundTripMillis = sessions.getRoundTripMillis(slot);
        int timeoutMillis = Math.max(
                MIN_TIMEOUT_MILLIS,
                (roundTripMillis == 0 ? UNKNOWN_ROUND_TRIP_MILLIS : roundTripMillis) + TIMEOUT_MARGIN_MILLIS);
        return attemptCount < EARLY_ATTEMPT_COUNT
                ? Math.min(timeoutMillis, MAX_EARLY_TIMEOUT_MILLIS)
                : timeoutMillis << (attemptCount - EARLY_ATTEMPT_COUNT + 1);
    }

    private void handleTimeout(int slot, int sentMillis) {
        if (queues.getState(slot) == PushState.SENT
                && records.getInt(slot, SessionRecord.LAST_PUSH_MILLIS) == (char) sentMillis
                && checkUnconfirmed(slot)) {
            CommandKind kind = getKind(slot);
            boolean isOffline = getAttemptCount(slot) >= EARLY_ATTEMPT_COUNT || isSilent(slot);
            queues.setState(slot, isOffline ? kind.offline() : kind.repeated());
        }
    }

    private void countPush(boolean isStandby, int attemptCount) {
        GatewayCounter primaryCounter =
                attemptCount == 1 ? GatewayCounter.PUSHES_FIRST : GatewayCounter.PUSHES_RETRANSMITTED;
        counters.incrementCount(isStandby ? GatewayCounter.PUSHES_STANDBY : primaryCounter);
    }

    /** Returns whether the command is unconfirmed. Otherwise it ends the pushes: another node may have heard the confirmation. */
    private boolean checkUnconfirmed(int slot) {
        boolean isUnconfirmed = isUnconfirmed(slots.getDeviceIndex(slot));
        if (!isUnconfirmed) {
            markConfirmed(slot);
        }
        return isUnconfirmed;
    }

    private void markConfirmed(int slot) {
        confirmedSlots.addSlot(slot);
        queues.setState(slot, PushState.IDLE);
        records.setFlag(slot, SessionRecord.IS_PUSH_SAMPLED, false);
    }

    private boolean hasQueuedPushes(CommandKind kind) {
        return hasSlots(kind.first())
                || hasSlots(kind.repeated())
                || hasSlots(kind.offline())
                || kind.standby().hasTakeovers();
    }

    private int countQueuedPushes(CommandKind kind) {
        return queues.getSlots(kind.first()).getSlotCount()
                + queues.getSlots(kind.repeated()).getSlotCount();
    }

    private boolean hasSlots(PushState queuedState) {
        return !queues.getSlots(queuedState).isEmpty();
    }

    private CommandKind getKind(int slot) {
        return shadows.isCurtailment(slots.getDeviceIndex(slot)) ? curtailments : releases;
    }

    private int getAttemptCount(int slot) {
        return records.getInt(slot, SessionRecord.PUSH_ATTEMPT_COUNT);
    }

    /** A device may contact its standby half as often as its primary. */
    private boolean isSilent(int slot) {
        return sessions.getSecondsSinceContact(slot, nowMillis)
                > settings.silentSessionS() * (sessions.isPrimary(slot) ? 1 : 2);
    }

    private boolean isUnconfirmed(int deviceIndex) {
        return observations.getConfirmedIndex(deviceIndex) < shadows.getCommandIndex(deviceIndex);
    }
}
