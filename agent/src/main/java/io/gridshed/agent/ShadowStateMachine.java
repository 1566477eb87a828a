package io.gridshed.agent;

import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.DurableState;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for any transport, which commands the device applies and when the appliance curtails. Every safety rule of
 * the device is here: sequence numbers, the lease, {@code deliver_by}, {@code start_by} and the local opt-out.
 */
final class ShadowStateMachine {
    /** What became of a command. */
    enum Outcome {
        /** A new state, which the node should learn of at once. */
        APPLIED,
        /** The held curtailment with a new lease, or resumed after a reboot. The next keepalive confirms it. */
        RENEWED,
        /** Not newer than the applied state, or a curtailment while opted out. */
        IGNORED,
        /** A curtailment that may be past its {@code deliver_by}. The device must pull its state. */
        DISCARDED_AS_LATE
    }

    private DevicePlatform platform;
    private final RegionClock clock = new RegionClock();
    private DurableState durable;

    /** The curtailment that is running or waits for its start. It is not durable, so a reboot ends it. */
    private @Nullable DesiredState heldCurtailment;

    /** The region time at which the held curtailment ends: its expiry, or an earlier {@code release_at}. */
    private long endMillis;

    private boolean isCurtailing;
    private boolean hasUnconfirmedToken;

    /** Whether the last reboot may have interrupted a curtailment, which has neither resumed nor been released since. */
    private boolean isInterrupted;

    /** The event whose command the device has declined since that reboot. Its renewals have no {@code start_by}. */
    private @Nullable String declinedEventId;

    ShadowStateMachine(DevicePlatform platform) {
        this.platform = platform;
        this.durable = platform.loadState();
        isInterrupted = !durable.hasEnded() && durable.sequenceNumber().epoch() > 0;
    }

    DurableState getDurableState() {
        return durable;
    }

    boolean isCurtailing() {
        return isCurtailing;
    }

    /** Returns whether a curtailment is running or waits for its start. */
    boolean holdsCurtailment() {
        return heldCurtailment != null;
    }

    /** Returns whether the stored sequence number came from a token, and no node has answered a sync since. */
    boolean hasUnconfirmedToken() {
        return hasUnconfirmedToken;
    }

    /** Notes that a node has answered a sync. */
    void markTokenConfirmed() {
        hasUnconfirmedToken = false;
    }

    void synchronizeClock(long regionTimeMillis, long requestSentMillis, long nowMillis) {
        clock.synchronizeClock(regionTimeMillis, requestSentMillis, nowMillis);
    }

    Outcome applyCommand(Command command, long nowMillis) {
        DesiredState state = command.state();
        int order = state.sequenceNumber().compareTo(durable.sequenceNumber());
        boolean isResumption = order == 0 && state.isCurtailment() && heldCurtailment == null && !durable.hasEnded();
        if (order >= 0
                && state.action() instanceof Action.Release release
                && clock.mayHaveReached(release.releaseAtMillis(), nowMillis)) {
            isInterrupted = false;
        }
        // A token has no event, so the command that repeats its number is the first to show whose release it was.
        if (order == 0 && isReleaseOfOtherEvent(state)) {
            dropCurtailment(nowMillis);
        }
        if ((order <= 0 && !isResumption) || (state.isCurtailment() && durable.isOptedOut())) {
            return Outcome.IGNORED;
        }
        if (state.isCurtailment() && clock.mayHaveReached(command.deliverByMillis(), nowMillis)) {
            return Outcome.DISCARDED_AS_LATE;
        }
        if (isResumption) {
            isInterrupted = false;
        } else {
            storeState(state.sequenceNumber(), false);
            platform.onStateApplied(nowMillis, state);
        }
        if (state.action() instanceof Action.Release release) {
            holdRelease(isReleaseOfOtherEvent(state) ? new Action.Release(0) : release, nowMillis);
            return Outcome.APPLIED;
        }
        boolean isRenewal = holdCurtailment(state, nowMillis);
        return isRenewal || isResumption ? Outcome.RENEWED : Outcome.APPLIED;
    }

    /** Returns whether {@code token} is newer than the stored state, so that the device must confirm it. */
    boolean applyToken(ReleaseToken token, long nowMillis) {
        if (!token.sequenceNumber().isNewerThan(durable.sequenceNumber())) {
            return false;
        }
        storeState(token.sequenceNumber(), false);
        platform.onTokenApplied(nowMillis, token);
        holdRelease(new Action.Release(token.releaseAtMillis()), nowMillis);
        hasUnconfirmedToken = true;
        return true;
    }

    /** Returns whether the setting changed. */
    boolean setOptedOut(boolean isOptedOut, long nowMillis) {
        if (isOptedOut == durable.isOptedOut()) {
            return false;
        }
        dropCurtailment(nowMillis);
        storeState(new DurableState(durable.sequenceNumber(), true, isOptedOut, durable.optOutCounter() + 1));
        return true;
    }

    /** Starts or ends the held curtailment if its time has come. */
    void advanceTime(long nowMillis) {
        DesiredState held = heldCurtailment;
        if (held == null) {
            return;
        }
        boolean isDeclined = !isCurtailing && isTooLateToStart(held, nowMillis);
        if (isDeclined && isInterrupted) {
            declinedEventId = held.eventId();
        }
        if (isDeclined || clock.mayHaveReached(endMillis, nowMillis)) {
            // Ending comes first: a storage failure must not prolong a curtailment.
            dropCurtailment(nowMillis);
            storeState(durable.sequenceNumber(), true);
        } else if (!isCurtailing && hasStartPassed(held, nowMillis)) {
            isCurtailing = true;
            isInterrupted = false;
            platform.startCurtailment(nowMillis, held);
        }
    }

    long getNextDeadlineMillis() {
        if (heldCurtailment == null) {
            return Long.MAX_VALUE;
        }
        long endDeadlineMillis = clock.getEarliestArrivalMillis(endMillis);
        return isCurtailing
                ? endDeadlineMillis
                : Math.min(endDeadlineMillis, clock.getLatestArrivalMillis(heldCurtailment.notBeforeMillis()));
    }

    /** The device missed the end of the held curtailment and the start of the other event, whose ramp is not its own. */
    private boolean isReleaseOfOtherEvent(DesiredState state) {
        return !state.isCurtailment()
                && heldCurtailment != null
                && !heldCurtailment.eventId().equals(state.eventId());
    }

    private void holdRelease(Action.Release release, long nowMillis) {
        endMillis = Math.min(endMillis, release.releaseAtMillis());
        if (!isCurtailing || clock.mayHaveReached(endMillis, nowMillis)) {
            dropCurtailment(nowMillis);
        }
    }

    /** Returns whether {@code state} differs from the held curtailment in its lease alone. */
    private boolean holdCurtailment(DesiredState state, long nowMillis) {
        DesiredState previous = heldCurtailment;
        boolean hasSameEffect = previous != null
                && previous.eventId().equals(state.eventId())
                && previous.action().equals(state.action())
                && previous.comfortLimit().equals(state.comfortLimit());
        // A later sync may lower the lower bound, which must not interrupt a curtailment whose start has passed.
        boolean hasStarted = (isCurtailing && previous != null && state.notBeforeMillis() <= previous.notBeforeMillis())
                || hasStartPassed(state, nowMillis);
        if (!hasStarted) {
            dropCurtailment(nowMillis);
        }
        heldCurtailment = state;
        endMillis = state.expiresAtMillis();
        if (isCurtailing && !hasSameEffect && !clock.mayHaveReached(endMillis, nowMillis)) {
            platform.startCurtailment(nowMillis, state);
        }
        advanceTime(nowMillis);
        return previous != null
                && hasSameEffect
                && previous.eventRevision() == state.eventRevision()
                && previous.notBeforeMillis() == state.notBeforeMillis();
    }

    private boolean isTooLateToStart(DesiredState state, long nowMillis) {
        return state.startByMillis() == 0
                ? isInterrupted && state.eventId().equals(declinedEventId)
                : isInterrupted || clock.mayHaveReached(state.startByMillis(), nowMillis);
    }

    private boolean hasStartPassed(DesiredState state, long nowMillis) {
        return nowMillis >= clock.getLatestArrivalMillis(state.notBeforeMillis());
    }

    private void dropCurtailment(long nowMillis) {
        heldCurtailment = null;
        if (isCurtailing) {
            isCurtailing = false;
            platform.endCurtailment(nowMillis);
        }
    }

    private void storeState(SequenceNumber sequenceNumber, boolean hasEnded) {
        storeState(new DurableState(sequenceNumber, hasEnded, durable.isOptedOut(), durable.optOutCounter()));
    }

    private void storeState(DurableState state) {
        platform.storeState(state);
        durable = state;
    }

    void attachDevice(AgentTable.Device device) {
        platform = device;
        durable = device.loadState();
    }

    void transferState(AgentRecords records) {
        clock.transferState(records);
        heldCurtailment = records.transferState(heldCurtailment);
        endMillis = records.transferLong(endMillis);
        isCurtailing = records.transferBoolean(isCurtailing);
        hasUnconfirmedToken = records.transferBoolean(hasUnconfirmedToken);
        isInterrupted = records.transferBoolean(isInterrupted);
        declinedEventId = records.transferEventId(declinedEventId);
    }
}
