package io.gridshed.gateway.shard;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.ShadowTable;
import io.gridshed.gateway.shard.BarrierScheduler.Barrier;
import io.gridshed.gateway.shard.GatewaySettings.PushMode;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Pushes to the devices of one shard whose command is newer than their confirmation.
 *
 * <p>Queues and timers hold slots, never commands. Every transmission reads the shadow table and the observations
 * anew, so a confirmation need not touch this class, and a superseded command cannot be sent.
 */
final class PushScheduler {
    private static final int UNKNOWN_ROUND_TRIP_MILLIS = 200;
    private static final int MIN_TIMEOUT_MILLIS = 200;

    /** Covers the poll intervals and queues on both sides. */
    private static final int TIMEOUT_MARGIN_MILLIS = 50;

    /** Random loss is far more common than congestion on a home link, so the first timeouts do not double. */
    private static final int ATTEMPTS_BEFORE_BACKOFF = 3;

    /** After these, the device gets its state from its next sync. */
    private static final int MAX_ATTEMPTS = 8;

    /** After this long without a sync, a device's address may belong to someone else. */
    static final int EXPIRED_SESSION_SECONDS = 600;

    /** The most that the pace lets accumulate while the shard has nothing to send. */
    private static final int MAX_BURST_MILLIS = 20;

    /** The same while first pushes are queued, so that a shard that was descheduled catches up. */
    private static final int MAX_CATCH_UP_MILLIS = 250;

    /** Bounds the time of one call that finds nothing to send. */
    private static final int MAX_EXAMINED_COUNT = 2048;

    private static final int RETRANSMISSION_TICK_MILLIS = 10;

    /** A deferred retry is examined again after at most this long, because the queueing delay may have fallen. */
    private static final int MAX_DEFERRAL_MILLIS = 150;

    /** A primary that is alive retransmits by itself, and may merely be busier than its standby. */
    private static final int LIVE_PRIMARY_DELAY_FACTOR = 4;

    private static final int PROBE_TICK_MILLIS = 500;
    private static final byte BEFORE_STANDBY_DELAY = -1;

    /**
     * @param retries retransmissions and delayed standby pushes, which follow {@code firsts} and need retry budget
     * @param offlineRetries those to devices that are probably offline, which come last and have a budget of their own
     */
    private record PushQueues(boolean needsBarrier, SlotQueue firsts, SlotQueue retries, SlotQueue offlineRetries) {
        PushQueues(boolean needsBarrier) {
            this(needsBarrier, new SlotQueue(), new SlotQueue(), new SlotQueue());
        }

        boolean isEmpty() {
            return firsts.isEmpty() && retries.isEmpty() && offlineRetries.isEmpty();
        }
    }

    private final GatewaySettings settings;
    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final PeerLiveness peerLiveness;
    private final DeviceSlots slots;
    private final ShadowTable shadows;
    private final DeviceObservations observations;
    private final SessionStates sessions;
    private final TimingWheel timers;
    private final TimingWheel probeTimers;
    private final BitSet dueProbes = new BitSet();
    private final PushQueues releases = new PushQueues(false);
    private final PushQueues curtailments = new PushQueues(true);
    private final RetryBudget retryBudget;

    /** Earns nothing, so that offline devices cannot use up what the devices of a failed primary need. */
    private final RetryBudget offlineRetryBudget;

    private final QueueingDelayEstimator queueingDelay = new QueueingDelayEstimator();
    private final double pushesPerMillisecond;

    /** Per slot: whether a push is due. A queue entry without this is stale. */
    private boolean[] isDue = new boolean[0];

    /** Per slot: the transmissions of the present command, or {@link #BEFORE_STANDBY_DELAY}. */
    private byte[] attemptCounts = new byte[0];

    private double pushAllowance;
    private long nowMillis;

    PushScheduler(
            GatewaySettings settings,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            PeerLiveness peerLiveness,
            ShadowTable shadows,
            DeviceObservations observations,
            DeviceSlots slots,
            SessionStates sessions) {
        this.settings = settings;
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        this.peerLiveness = peerLiveness;
        this.shadows = shadows;
        this.observations = observations;
        this.slots = slots;
        this.sessions = sessions;
        nowMillis = clock.getMonotonicMillis();
        timers = new TimingWheel(RETRANSMISSION_TICK_MILLIS, nowMillis);
        probeTimers = new TimingWheel(PROBE_TICK_MILLIS, nowMillis);
        pushesPerMillisecond = settings.maxPushesPerS() / 1000.0 / slots.getShardCount();
        retryBudget = new RetryBudget(pushesPerMillisecond);
        offlineRetryBudget = new RetryBudget(pushesPerMillisecond);
    }

    /** Queues the retransmissions that are due, and adds to the allowance of pushes. */
    void advanceTo(long newMillis) {
        boolean isBehind =
                !releases.firsts().isEmpty() || !curtailments.firsts().isEmpty();
        pushAllowance = Math.min(
                pushAllowance + (newMillis - nowMillis) * pushesPerMillisecond,
                Math.max(1, (isBehind ? MAX_CATCH_UP_MILLIS : MAX_BURST_MILLIS) * pushesPerMillisecond));
        retryBudget.advanceBy(newMillis - nowMillis);
        offlineRetryBudget.advanceBy(newMillis - nowMillis);
        queueingDelay.advanceBy(newMillis - nowMillis);
        nowMillis = newMillis;
        timers.advanceTo(nowMillis, this::enqueueIfUnconfirmed);
        probeTimers.advanceTo(nowMillis, slot -> {
            dueProbes.set(slot);
            enqueueSlot(slot);
        });
    }

    /** Pushes once after {@code delayMillis}, confirmed or not, as a sync asked. A delay of 0 cancels that. */
    void scheduleProbe(int slot, int delayMillis) {
        if (delayMillis > 0) {
            ensureCapacity(slot);
            probeTimers.scheduleTimer(slot, delayMillis + PROBE_TICK_MILLIS);
        } else {
            probeTimers.cancelTimer(slot);
        }
    }

    /** Starts pushing a command that has just changed. */
    void handleCommandChange(int slot) {
        if (sessions.getLink(slot) != null) {
            ensureCapacity(slot);
            timers.cancelTimer(slot);
            attemptCounts[slot] = BEFORE_STANDBY_DELAY;
            enqueueIfUnconfirmed(slot);
        }
    }

    void handleCommandConfirmed(int slot) {
        retryBudget.recordConfirmation();
        if (slot < attemptCounts.length && attemptCounts[slot] > 0 && attemptCounts[slot] < MAX_ATTEMPTS) {
            queueingDelay.recordConfirmation(slot, getRoundTripMillis(slot), nowMillis);
        }
    }

    /** Counts a sync reply with an unconfirmed command as its first transmission, so that a lost one is repeated. */
    void handleReplySent(int slot) {
        if (isUnconfirmed(getDeviceIndex(slot))) {
            ensureCapacity(slot);
            isDue[slot] = false;
            recordAttempt(slot, 1);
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
                && attemptCounts[slot] < ATTEMPTS_BEFORE_BACKOFF
                && (isDue[slot] || timers.hasTimer(slot))
                && isUnconfirmed(getDeviceIndex(slot));
    }

    /** Sends one batch of releases, which need no barrier. Returns whether it did any work. */
    boolean sendReleases() {
        return sendPushes(releases, clock.getDefaultWriteDeadlineNanos());
    }

    /** Sends one batch of curtailments if the send window is open. Returns whether it did any work. */
    boolean sendCurtailments() {
        if (curtailments.isEmpty()) {
            return false;
        }
        barriers.requestBarrier();
        Barrier barrier = barriers.getNewestCompleted();
        return barrier.isSendWindowOpen(clock.getMonotonicNanos())
                && clock.isRegionTimeValid()
                && sendPushes(curtailments, barrier.writeDeadlineNanos());
    }

    private boolean sendPushes(PushQueues queues, long writeDeadlineNanos) {
        if (!queues.firsts().isEmpty()) {
            return sendBatch(queues.firsts(), null, queues.needsBarrier(), writeDeadlineNanos);
        }
        return queues.retries().isEmpty()
                ? sendBatch(queues.offlineRetries(), offlineRetryBudget, queues.needsBarrier(), writeDeadlineNanos)
                : sendBatch(queues.retries(), retryBudget, queues.needsBarrier(), writeDeadlineNanos);
    }

    private boolean sendBatch(
            SlotQueue queue, @Nullable RetryBudget budget, boolean hasBarrier, long writeDeadlineNanos) {
        int allowedCount = (int) Math.min(pushAllowance, Worker.BATCH_SIZE);
        if (budget != null) {
            allowedCount = Math.min(allowedCount, budget.getTokenCount());
        }
        if (queue.isEmpty() || allowedCount < 1) {
            return false;
        }
        long regionTimeMillis = clock.getRegionTimeMillis();
        int sentCount = 0;
        for (int examinedCount = 0;
                examinedCount < MAX_EXAMINED_COUNT && sentCount < allowedCount && !queue.isEmpty();
                examinedCount++) {
            int slot = queue.removeSlot();
            if (isDue[slot] && trySendPush(slot, hasBarrier, regionTimeMillis, writeDeadlineNanos)) {
                sentCount++;
            }
        }
        pushAllowance -= sentCount;
        if (budget != null) {
            budget.spendTokens(sentCount);
        }
        return true;
    }

    private boolean trySendPush(int slot, boolean hasBarrier, long regionTimeMillis, long writeDeadlineNanos) {
        isDue[slot] = false;
        int deviceIndex = getDeviceIndex(slot);
        DeviceLink link = sessions.getLink(slot);
        int silentSeconds = sessions.getSecondsSinceContact(slot, nowMillis);
        boolean isProbe = dueProbes.get(slot);
        if (isProbe) {
            dueProbes.clear(slot);
        }
        if (link == null || silentSeconds > EXPIRED_SESSION_SECONDS || !(isProbe || isUnconfirmed(deviceIndex))) {
            return false;
        }
        boolean isSilent = isSilent(slot);
        boolean isStandby = isSilent || !sessions.isPrimary(slot);
        if (isStandby && !isProbe && deferStandbyPush(slot)) {
            return false;
        }
        if (!isProbe && deferRetry(slot)) {
            return false;
        }
        DesiredState state = shadows.getDesiredState(deviceIndex);
        if (state.isCurtailment()) {
            if (!hasBarrier) {
                enqueueIfUnconfirmed(slot);
                return false;
            }

            if (state.expiresAtMillis() <= regionTimeMillis || sessions.isOptedOut(slot, deviceIndex)) {
                return false;
            }
        }
        link.sendPush(
                deviceIndex,
                new Command(state, GatewayClock.computeDeliverByMillis(regionTimeMillis)),
                writeDeadlineNanos);
        if (isProbe && !isUnconfirmed(deviceIndex)) {
            counters.incrementCount(GatewayCounter.PUSHES_PROBE);
            return true;
        }
        int attemptCount = Math.max(attemptCounts[slot], 0) + 1;
        countPush(isStandby, attemptCount);
        recordAttempt(slot, isSilent ? MAX_ATTEMPTS : attemptCount);
        return true;
    }

    /**
     * Returns whether a standby must not push now. Its delay starts when the slot reaches the head of the queue, not at
     * the commit: all nodes work through the same order at about the same rate, so that is when the primary sends.
     */
    private boolean deferStandbyPush(int slot) {
        if (attemptCounts[slot] != BEFORE_STANDBY_DELAY || settings.pushMode() == PushMode.BOTH) {
            return false;
        }
        if (settings.pushMode() == PushMode.DELAYED_STANDBY) {
            attemptCounts[slot] = 0;
            queueingDelay.recordTimeoutStart(slot, nowMillis);
            timers.scheduleTimer(slot, settings.standbyPushDelayMs());
        }
        return true;
    }

    /** Returns whether the previous push, or the primary's, is probably still queued, and then restarts the timer. */
    private boolean deferRetry(int slot) {
        if (attemptCounts[slot] == BEFORE_STANDBY_DELAY || attemptCounts[slot] >= MAX_ATTEMPTS) {
            return false;
        }
        int remainingMillis = queueingDelay.getRemainingMillis(slot, computeTimeoutMillis(slot), nowMillis);
        if (remainingMillis <= RETRANSMISSION_TICK_MILLIS) {
            return false;
        }
        timers.scheduleTimer(slot, Math.min(remainingMillis, MAX_DEFERRAL_MILLIS));
        return true;
    }

    private int computeTimeoutMillis(int slot) {
        if (attemptCounts[slot] == 0) {
            return settings.standbyPushDelayMs()
                    * (peerLiveness.areAllPeersAlive(nowMillis) ? LIVE_PRIMARY_DELAY_FACTOR : 1);
        }
        int timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, 2 * getRoundTripMillis(slot) + TIMEOUT_MARGIN_MILLIS);
        return timeoutMillis << Math.max(0, attemptCounts[slot] - ATTEMPTS_BEFORE_BACKOFF);
    }

    private int getRoundTripMillis(int slot) {
        int roundTripMillis = sessions.getRoundTripMillis(slot);
        return roundTripMillis == 0 ? UNKNOWN_ROUND_TRIP_MILLIS : roundTripMillis;
    }

    private void recordAttempt(int slot, int attemptCount) {
        attemptCounts[slot] = (byte) attemptCount;
        if (attemptCount < MAX_ATTEMPTS) {
            queueingDelay.recordTimeoutStart(slot, nowMillis);
            timers.scheduleTimer(slot, computeTimeoutMillis(slot));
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
        boolean isFirst = attemptCounts[slot] == BEFORE_STANDBY_DELAY || dueProbes.get(slot);
        if (isFirst) {
            queues.firsts().addSlot(slot);
        } else if (attemptCounts[slot] > ATTEMPTS_BEFORE_BACKOFF || isSilent(slot)) {
            queues.offlineRetries().addSlot(slot);
        } else {
            queues.retries().addSlot(slot);
        }
    }

    private boolean isSilent(int slot) {
        return sessions.getSecondsSinceContact(slot, nowMillis) > settings.silentSessionS();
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
