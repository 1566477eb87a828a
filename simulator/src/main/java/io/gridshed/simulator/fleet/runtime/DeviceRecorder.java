package io.gridshed.simulator.fleet.runtime;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.history.DeviceIds;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.PartitionWriter;
import org.jspecify.annotations.Nullable;

/** Writes the history of one device, and leaves out the rows that repeat what it already holds. */
final class DeviceRecorder {
    private final GroupLog log;
    private final EventLoop loop;
    private final PartitionWriter rows;
    private final int deviceNumber;
    private @Nullable LoggedState applied;
    private boolean isAppliedConfirmed;
    private boolean requiresNewSession;
    private long confirmedMicros;
    private @Nullable LoggedCommand confirmed;
    private @Nullable LoggedCommand runningCurtailment;
    private @Nullable LinkReturn stepReturn;
    private @Nullable LinkReturn outageReturn;

    DeviceRecorder(GroupLog log, EventLoop loop, PartitionWriter rows, int deviceNumber) {
        this.log = log;
        this.loop = loop;
        this.rows = rows;
        this.deviceNumber = deviceNumber;
    }

    /** Reads what {@link #logConfirmed} compares with. */
    long prefetchConfirmation() {
        return confirmedMicros + (outageReturn == null ? 0 : 1);
    }

    /** Reads the logged commands; see {@link DevicePrefetcher}. */
    long prefetchCommands() {
        return applied == null ? 0 : applied.command().index();
    }

    void logEvent(DeviceLogKind kind) {
        addRow(kind, null);
    }

    /** Returns whether a sync reply with {@code state} may be left out of the history. */
    boolean isRepeatedReply(DesiredState state) {
        if (applied == null) {
            return state.sequenceNumber().equals(SequenceNumber.ZERO) && !state.isCurtailment();
        }
        return isAppliedConfirmed
                && confirmedMicros > log.operatorChangeMicros
                && applied.state()
                        .equals(
                                applied.command().isToken()
                                        ? ReleaseToken.fromState(state).toState()
                                        : state);
    }

    /** @param inputLagMicros how long the message may have waited for another thread before it reached the event loop */
    void logTransmitted(DesiredState state, long requestSentMicros, long inputLagMicros) {
        rows.addLogRow(
                loop.getNowMicros(),
                deviceNumber,
                DeviceLogKind.TRANSMITTED,
                internState(state).command(),
                requestSentMicros,
                Math.max(loop.getLagMicros(), inputLagMicros));
    }

    /** Returns whether the device did not hold a curtailment of the same event before. */
    boolean logApplied(DesiredState state) {
        boolean isAddition = applied == null
                || !applied.command().isCurtailment()
                || !applied.command().eventId().equals(state.eventId());
        recordApplied(log.states.internState(state));
        return isAddition;
    }

    /** Leaves out a token that is not newer than the applied state, which every device gets from a restarted node. */
    void logTokenTransmitted(ReleaseToken token) {
        if (token.sequenceNumber()
                .isNewerThan(
                        applied == null ? SequenceNumber.ZERO : applied.state().sequenceNumber())) {
            addRow(DeviceLogKind.TRANSMITTED, log.states.createTokenState(token).command());
        }
    }

    void logTokenApplied(ReleaseToken token) {
        recordApplied(log.states.createTokenState(token));
    }

    /**
     * Returns whether a sync confirms the applied state only if it opens a session. After a token, the device's older
     * sessions may have ended with their nodes, which then cannot read a sync.
     */
    boolean requiresNewSession() {
        return requiresNewSession;
    }

    /** Returns what a message sent now confirms, or null if that needs no row. */
    @Nullable
    LoggedCommand getCommandToConfirm() {
        return applied != null && (!isAppliedConfirmed || needsRepeatedConfirmation(applied.command()))
                ? applied.command()
                : null;
    }

    /** Logs that a message with a result of {@link #getCommandToConfirm} has left the link. */
    void logConfirmed(LoggedCommand command) {
        int order = confirmed == null ? 1 : command.compareSequence(confirmed.epoch(), confirmed.index());
        if (order > 0 || (order == 0 && needsRepeatedConfirmation(command))) {
            confirmed = command;
            confirmedMicros = loop.getNowMicros();
            isAppliedConfirmed = applied != null && applied.command().equals(command);
            addRow(DeviceLogKind.CONFIRMED, command);
        }
    }

    /** Logs nothing if only the parameters of the running event's curtailment change. */
    void logCurtailmentStarted(DesiredState state) {
        if (runningCurtailment == null || !runningCurtailment.eventId().equals(state.eventId())) {
            logCurtailmentEnded();
            runningCurtailment = internState(state).command();
            addRow(DeviceLogKind.CURTAILMENT_STARTED, runningCurtailment);
        }
    }

    void logCurtailmentEnded() {
        if (runningCurtailment != null) {
            addRow(DeviceLogKind.CURTAILMENT_ENDED, runningCurtailment);
            runningCurtailment = null;
        }
    }

    /** For firmware without a {@link DeviceReadings} buffer. */
    void logAcknowledgedReadings(
            long firstIntervalStartSeconds, int intervalSeconds, int readingCount, long energyWattHours) {
        rows.addAcknowledgedReadings(
                loop.getNowMicros(),
                deviceNumber,
                firstIntervalStartSeconds,
                intervalSeconds,
                readingCount,
                energyWattHours);
    }

    void startReconnect(long stepMicros, int readingCount) {
        LinkReturn.writeRow(stepReturn);
        stepReturn = new LinkReturn(rows, deviceNumber, stepMicros, loop.getNowMicros(), readingCount);
    }

    void startOutageReturn(int readingCount) {
        LinkReturn.writeRow(outageReturn);
        outageReturn = new LinkReturn(rows, deviceNumber, 0, loop.getNowMicros(), readingCount);
    }

    /** Records that a datagram from which a node learns the device's address and state has left the link. */
    void recordContact() {
        if (stepReturn != null) {
            stepReturn.recordContact(loop.getNowMicros());
        }
        if (outageReturn != null) {
            outageReturn.recordContact(loop.getNowMicros());
        }
    }

    void recordCompletedSync() {
        requiresNewSession = false;
        recordProgress(true, 0);
    }

    void recordAcknowledgedReadings(int readingCount) {
        recordProgress(false, readingCount);
    }

    /** Writes the rows of the link returns that are still open at the end of the run. */
    void finishLinkReturns() {
        LinkReturn.writeRow(stepReturn);
        LinkReturn.writeRow(outageReturn);
    }

    private void recordProgress(boolean hasCompletedSync, int acknowledgedCount) {
        if (stepReturn != null) {
            stepReturn = stepReturn.recordProgress(hasCompletedSync, acknowledgedCount, loop.getNowMicros());
        }
        if (outageReturn != null) {
            outageReturn = outageReturn.recordProgress(hasCompletedSync, acknowledgedCount, loop.getNowMicros());
        }
    }

    /**
     * After an operator's change, every reply that repeats an earlier confirmed state needs a row. Logging a release's
     * next confirmation ends that. A curtailment gets no such row, since its repetitions are what the checks look for.
     */
    private boolean needsRepeatedConfirmation(LoggedCommand command) {
        return confirmedMicros <= log.operatorChangeMicros
                && loop.getNowMicros() > log.operatorChangeMicros
                && !command.isCurtailment();
    }

    private void recordApplied(LoggedState state) {
        applied = state;
        isAppliedConfirmed = false;
        requiresNewSession = state.command().isToken();
        addRow(DeviceLogKind.APPLIED, state.command());
        if (log.stateListener != null) {
            log.stateListener.accept(DeviceIds.formatId(deviceNumber), state.state());
        }
    }

    private LoggedState internState(DesiredState state) {
        return applied != null
                        && !applied.command().isToken()
                        && applied.state().equals(state)
                ? applied
                : log.states.internState(state);
    }

    private void addRow(DeviceLogKind kind, @Nullable LoggedCommand command) {
        rows.addLogRow(
                loop.getNowMicros(), deviceNumber, kind, command, /* requestSentMicros= */ 0, loop.getLagMicros());
    }
}
