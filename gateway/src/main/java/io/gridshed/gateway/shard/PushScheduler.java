package io.gridshed.gateway.shard;

import io.gridshed.cellstate.ShadowCursor;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.shard.BarrierScheduler.Barrier;
import io.gridshed.gateway.shard.GatewaySettings.PushMode;
import io.gridshed.registry.time.TimerWheel;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Pushes to the devices of one shard whose command is newer than their confirmation.
 *
 * <p>Queues and timers hold slots, never commands. Every transmission reads the shadow table and the observations
 * anew, so a confirmation need not touch this class, and a superseded command cannot be sent.
 */
final class PushScheduler {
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

    /** After this long without a sync, a device's address may belong to someone else. */
    static final int EXPIRED_SESSION_SECONDS = 600;

    private static final int RETRANSMISSION_TICK_MILLIS = 10;
    private static final int TIMER_BUCKET_COUNT = 1024;
    private static final int MAX_TIMER_DELAY_MILLIS = 10_000;

    /** The attempt count of a new command. Each delay of a standby raises it, so a standby waits at most twice. */
    private static final byte NEW_COMMAND = -2;

    /**
     * @param retries retransmissions and delayed standby pushes, which use only what {@code firsts} leave
     * @param offlineRetries those to devices that are probably offline
     */
    private record PushQueues(SlotQueue firsts, SlotQueue retries, SlotQueue offlineRetries) {
        PushQueues() {
            this(new SlotQueue(), new SlotQueue(), new SlotQueue());
        }

        boolean isEmpty() {
            return firsts.isEmpty() && retries.isEmpty() && offlineRetries.isEmpty();
        }
    }

    private final GatewaySettings settings;
    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final IntUnaryOperator otherNodeSilenceMillis;
    private final DeviceSlots slots;
    private final ShadowTable shadows;
    private final DeviceObservations observations;
    private final SessionStates sessions;
    private final ShadowCursor state;
    private final TimerWheel timers;
    private final IntConsumer timeoutHandler = this::enqueueIfUnconfirmed;
    private final PushQueues releases = new PushQueues();
    private final PushQueues curtailments = new PushQueues();
    private final ConfirmationMeter confirmations = new ConfirmationMeter();

    /** Enforces {@code max_pushes_per_s}. */
    private final TokenBucket rateLimit = new TokenBucket();

    private final double maxPushesPerMillisecond;

    /** Per slot: whether a push is due. A queue entry without this is stale. */
    private boolean[] isDue = new boolean[0];

    /** Per slot: the transmissions of the present command, or from {@link #NEW_COMMAND} to 0 before the first. */
    private byte[] attemptCounts = new byte[0];

    private long nowMillis;

    /** The time of {@link #timers}. It lags by the confirmation delay, so that no queued push is sent again. */
    private long timerMillis;

    /** Whether curtailments may be sent until the next {@link #advanceTo}, and their write deadline. */
    private boolean isSendWindowOpen;

    private long sendWindowEndNanos;

    PushScheduler(
            GatewaySettings settings,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            IntUnaryOperator otherNodeSilenceMillis,
            ShadowTable shadows,
            DeviceObservations observations,
            DeviceSlots slots,
            SessionStates sessions) {
        this.settings = settings;
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.otherNodeSilenceMillis = otherNodeSilenceMillis;
        this.shadows = shadows;
        this.observations = observations;
        this.slots = slots;
        this.sessions = sessions;
        nowMillis = clock.getMonotonicMillis();
        state = shadows.createCursor();
        timers = new TimerWheel(RETRANSMISSION_TICK_MILLIS, TIMER_BUCKET_COUNT, nowMillis);
        timerMillis = nowMillis;
        maxPushesPerMillisecond = settings.maxPushesPerS() / 1000.0 / slots.getShardCount();
    }

    ConfirmationMeter getConfirmations() {
        return confirmations;
    }

    /** Queues the retransmissions that are due, and keeps the send window open while curtailments wait. */
    void advanceTo(long newMillis) {
        rateLimit.refillTokens(newMillis - nowMillis, maxPushesPerMillisecond, hasQueuedPushes());
        nowMillis = newMillis;
        timerMillis = Math.max(timerMillis, nowMillis - confirmations.getDelayMillis());
        timers.advanceTo(timerMillis, timeoutHandler);
        isSendWindowOpen = false;
        if (!curtailments.isEmpty()) {
            barriers.requestBarrier();
            Barrier barrier = barriers.getNewestCompleted();
            isSendWindowOpen = barrier.isSendWindowOpen(clock.getMonotonicNanos()) && clock.isRegionTimeValid();
            sendWindowEndNanos = barrier.writeDeadlineNanos();
        }
    }

    /** Starts pushing a command that has just changed. */
    void handleCommandChange(int slot) {
        if (sessions.getLink(slot) != null) {
            ensureCapacity(slot);
            timers.cancelTimer(slot);
            attemptCounts[slot] = NEW_COMMAND;
            enqueueIfUnconfirmed(slot);
        }
    }

    void handleCommandConfirmed(int slot) {
        if (slot < attemptCounts.length
                && attemptCounts[slot] > 0
                && attemptCounts[slot] <= EARLY_ATTEMPT_COUNT
                && hasDirectLink(slot)) {
            confirmations.recordConfirmation(slot, getRoundTripMillis(slot), nowMillis);
        }
    }

    /** Counts a sync reply with an unconfirmed command as its first transmission, so that a lost one is repeated. */
    void handleReplySent(int slot) {
        if (isUnconfirmed(getDeviceIndex(slot))) {
            ensureCapacity(slot);
            isDue[slot] = false;
            recordAttempt(slot, 1, /* isFirstPush= */ false);
        }
    }

    /**
     * Call this before a sync is recorded. It withdraws a push from the slow queue for offline devices, so that even a
     * heartbeat is answered with the command.
     */
    void handleDeviceContact(int slot) {
        if (slot < isDue.length && isDue[slot] && isSilent(slot)) {
            isDue[slot] = false;
        }
    }

    /** Returns whether a push is queued, or follows within one timeout unless the device confirms first. */
    boolean isPushImminent(int slot) {
        return slot < isDue.length
                && attemptCounts[slot] < EARLY_ATTEMPT_COUNT
                && (isDue[slot] || timers.hasTimer(slot))
                && isUnconfirmed(getDeviceIndex(slot));
    }

    boolean hasQueuedPushes() {
        return !releases.isEmpty() || !curtailments.isEmpty();
    }

    /** Returns whether a push waits for nothing but its turn. A release needs no barrier. */
    boolean canSendPush() {
        return (!releases.isEmpty() || (isSendWindowOpen && !curtailments.isEmpty())) && rateLimit.getTokenCount() > 0;
    }

    /** Each of the three send methods sends at most {@code maxCount} pushes, and returns how many. */
    int sendReleases(int maxCount) {
        return sendPushes(releases.firsts(), releases.retries(), maxCount);
    }

    int sendCurtailments(int maxCount) {
        return isSendWindowOpen ? sendPushes(curtailments.firsts(), curtailments.retries(), maxCount) : 0;
    }

    int sendToOfflineDevices(int maxCount) {
        return isSendWindowOpen
                ? sendPushes(releases.offlineRetries(), curtailments.offlineRetries(), maxCount)
                : sendPushes(releases.offlineRetries(), maxCount);
    }

    private int sendPushes(SlotQueue firstQueue, SlotQueue secondQueue, int maxCount) {
        int sentCount = sendPushes(firstQueue, maxCount);
        return sentCount + sendPushes(secondQueue, maxCount - sentCount);
    }

    private int sendPushes(SlotQueue queue, int maxCount) {
        int allowedCount = Math.min(maxCount, rateLimit.getTokenCount());
        if (queue.isEmpty() || allowedCount == 0) {
            return 0;
        }
        long regionTimeMillis = clock.getRegionTimeMillis();
        long releaseDeadlineNanos = clock.getDefaultWriteDeadlineNanos();
        int sentCount = 0;
        while (sentCount < allowedCount && !queue.isEmpty()) {
            int slot = queue.removeSlot();
            if (isDue[slot] && trySendPush(slot, regionTimeMillis, releaseDeadlineNanos)) {
                sentCount++;
            }
        }
        rateLimit.spendTokens(sentCount);
        return sentCount;
    }

    private boolean trySendPush(int slot, long regionTimeMillis, long releaseDeadlineNanos) {
        isDue[slot] = false;
        int deviceIndex = getDeviceIndex(slot);
        DeviceLink link = sessions.getLink(slot);
        int silentSeconds = sessions.getSecondsSinceContact(slot, nowMillis);
        if (link == null || silentSeconds > EXPIRED_SESSION_SECONDS || !isUnconfirmed(deviceIndex)) {
            return false;
        }
        boolean isSilent = isSilent(slot);
        boolean isStandby = isSilent || !sessions.isPrimary(slot);
        if (isStandby && deferStandbyPush(slot)) {
            return false;
        }
        state.readNextState(deviceIndex, observations.getConfirmedIndex(deviceIndex));
        if (state.isCurtailment()) {
            if (!isSendWindowOpen) {
                enqueueIfUnconfirmed(slot);
                return false;
            }

            // A curtailment that has expired is pushed too, because it ends the longer lease that the device may hold.
            if (sessions.isOptedOut(slot, deviceIndex)) {
                return false;
            }
        }
        link.sendPush(
                deviceIndex,
                state,
                GatewayClock.computeDeliverByMillis(regionTimeMillis),
                state.isCurtailment() ? sendWindowEndNanos : releaseDeadlineNanos);
        int attemptCount = Math.max(attemptCounts[slot], 0) + 1;
        countPush(isStandby, attemptCount);
        recordAttempt(slot, isSilent ? MAX_ATTEMPTS : attemptCount, attemptCounts[slot] == NEW_COMMAND && !isSilent);
        return true;
    }

    /**
     * Returns whether a standby leaves the push to a primary that has not been silent for the standby delay. Its waits
     * start at the head of the queue: all nodes work through the same order, so that is when the primary sends.
     */
    private boolean deferStandbyPush(int slot) {
        if (attemptCounts[slot] >= 0 || settings.pushMode() != PushMode.DELAYED_STANDBY) {
            return attemptCounts[slot] < 0 && settings.pushMode() == PushMode.PRIMARY_ONLY;
        }
        int remainingMillis = settings.standbyPushDelayMs() - otherNodeSilenceMillis.applyAsInt(getDeviceIndex(slot));
        if (remainingMillis > 0) {
            attemptCounts[slot]++;
            scheduleTimer(slot, remainingMillis);
        }
        return remainingMillis > 0;
    }

    private int computeTimeoutMillis(int slot) {
        DeviceLink link = sessions.getLink(slot);
        if (link != null && link.isReliable()) {
            return RELIABLE_TIMEOUT_MILLIS << (attemptCounts[slot] - 1);
        }
        int timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, getRoundTripMillis(slot) + TIMEOUT_MARGIN_MILLIS);
        return attemptCounts[slot] < EARLY_ATTEMPT_COUNT
                ? Math.min(timeoutMillis, MAX_EARLY_TIMEOUT_MILLIS)
                : timeoutMillis << (attemptCounts[slot] - EARLY_ATTEMPT_COUNT + 1);
    }

    private void scheduleTimer(int slot, int delayMillis) {
        timers.scheduleTimer(slot, Math.min(delayMillis + (int) (nowMillis - timerMillis), MAX_TIMER_DELAY_MILLIS));
    }

    private int getRoundTripMillis(int slot) {
        int roundTripMillis = sessions.getRoundTripMillis(slot);
        return roundTripMillis == 0 ? UNKNOWN_ROUND_TRIP_MILLIS : roundTripMillis;
    }

    private void recordAttempt(int slot, int attemptCount, boolean isFirstPush) {
        attemptCounts[slot] = (byte) attemptCount;
        if (attemptCount < MAX_ATTEMPTS) {
            if (hasDirectLink(slot)) {
                confirmations.recordPush(slot, isFirstPush, getRoundTripMillis(slot), nowMillis);
            }
            scheduleTimer(slot, computeTimeoutMillis(slot));
        }
    }

    private void countPush(boolean isStandby, int attemptCount) {
        GatewayCounter primaryCounter =
                attemptCount == 1 ? GatewayCounter.PUSHES_FIRST : GatewayCounter.PUSHES_RETRANSMITTED;
        counters.incrementCount(isStandby ? GatewayCounter.PUSHES_STANDBY : primaryCounter);
    }

    private void enqueueIfUnconfirmed(int slot) {
        if (isUnconfirmed(getDeviceIndex(slot))) {
            enqueueSlot(slot);
        }
    }

    private void enqueueSlot(int slot) {
        isDue[slot] = true;
        PushQueues queues = shadows.isCurtailment(getDeviceIndex(slot)) ? curtailments : releases;
        if (attemptCounts[slot] >= EARLY_ATTEMPT_COUNT || isSilent(slot)) {
            queues.offlineRetries().addSlot(slot);
        } else if (attemptCounts[slot] == NEW_COMMAND) {
            queues.firsts().addSlot(slot);
        } else {
            queues.retries().addSlot(slot);
        }
    }

    /** A device may contact its standby half as often as its primary. */
    private boolean isSilent(int slot) {
        return sessions.getSecondsSinceContact(slot, nowMillis)
                > settings.silentSessionS() * (sessions.isPrimary(slot) ? 1 : 2);
    }

    private boolean hasDirectLink(int slot) {
        DeviceLink link = sessions.getLink(slot);
        return link == null || link.isDirect();
    }

    private boolean isUnconfirmed(int deviceIndex) {
        return observations.getConfirmedIndex(deviceIndex) < shadows.getCommandIndex(deviceIndex);
    }

    private int getDeviceIndex(int slot) {
        return slots.getDeviceIndex(slot);
    }

    private void ensureCapacity(int slot) {
        if (slot >= isDue.length) {
            isDue = Arrays.copyOf(isDue, ShardLayout.computeCapacity(slot));
            attemptCounts = Arrays.copyOf(attemptCounts, isDue.length);
        }
    }
}
