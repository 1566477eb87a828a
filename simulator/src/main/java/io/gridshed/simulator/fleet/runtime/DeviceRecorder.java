package io.gridshed.simulator.fleet.runtime;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.ReconnectRow;
import org.jspecify.annotations.Nullable;

/** Writes the history of one device, and leaves out the rows that repeat what it already holds. */
final class DeviceRecorder {
    private final GroupLog log;
    private final EventLoop loop;
    private final String deviceId;
    private @Nullable LoggedState applied;
    private boolean isAppliedConfirmed;
    private long confirmedMicros;
    private @Nullable LoggedCommand confirmed;
    private @Nullable LoggedCommand runningCurtailment;
    private @Nullable Reconnect reconnect;

    /** A reconnect whose row is not complete yet. */
    private static final class Reconnect {
        long stepMicros;
        long linkUpMicros;
        long currentStateMicros;
        long drainedMicros;
        int readingCount;
        int acknowledgedCount;
    }

    DeviceRecorder(GroupLog log, EventLoop loop, String deviceId) {
        this.log = log;
        this.loop = loop;
        this.deviceId = deviceId;
    }

    void logEvent(DeviceLogKind kind) {
        addRow(kind, null, 0);
    }

    /** Returns whether a sync reply with {@code state} may be left out of the history. */
    boolean isRepeatedReply(DesiredState state) {
        if (applied == null) {
            return state.sequenceNumber().equals(SequenceNumber.ZERO) && !state.isCurtailment();
        }
        return isAppliedConfirmed
                && confirmedMicros > log.operatorChangeMicros
                && applied.state().equals(state);
    }

    void logTransmitted(DesiredState state, long requestSentMicros) {
        addRow(DeviceLogKind.TRANSMITTED, internState(state).command(), requestSentMicros);
    }

    /** Returns whether the device did not hold a curtailment of the same event before. */
    boolean logApplied(DesiredState state) {
        boolean isAddition = applied == null
                || !applied.command().isCurtailment()
                || !applied.command().eventId().equals(state.eventId());
        applied = log.states.internState(state);
        isAppliedConfirmed = false;
        addRow(DeviceLogKind.APPLIED, applied.command(), 0);
        log.stateListener.accept(deviceId, state);
        return isAddition;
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
            addRow(DeviceLogKind.CONFIRMED, command, 0);
        }
    }

    /** Logs nothing if only the parameters of the running event's curtailment change. */
    void logCurtailmentStarted(DesiredState state) {
        if (runningCurtailment == null || !runningCurtailment.eventId().equals(state.eventId())) {
            logCurtailmentEnded();
            runningCurtailment = internState(state).command();
            addRow(DeviceLogKind.CURTAILMENT_STARTED, runningCurtailment, 0);
        }
    }

    void logCurtailmentEnded() {
        if (runningCurtailment != null) {
            addRow(DeviceLogKind.CURTAILMENT_ENDED, runningCurtailment, 0);
            runningCurtailment = null;
        }
    }

    void startReconnect(long stepMicros, int readingCount) {
        finishReconnect();
        reconnect = new Reconnect();
        reconnect.stepMicros = stepMicros;
        reconnect.linkUpMicros = loop.getNowMicros();
        reconnect.readingCount = readingCount;
        recordAcknowledgedReadings(0);
    }

    void recordCompletedSync() {
        if (reconnect != null && reconnect.currentStateMicros == 0) {
            reconnect.currentStateMicros = loop.getNowMicros();
            if (reconnect.drainedMicros != 0) {
                finishReconnect();
            }
        }
    }

    void recordAcknowledgedReadings(int readingCount) {
        if (reconnect != null && reconnect.drainedMicros == 0) {
            reconnect.acknowledgedCount += readingCount;
            if (reconnect.acknowledgedCount >= reconnect.readingCount) {
                reconnect.drainedMicros = loop.getNowMicros();
                if (reconnect.currentStateMicros != 0) {
                    finishReconnect();
                }
            }
        }
    }

    /** Writes the row of an open reconnect, complete or not. */
    void finishReconnect() {
        if (reconnect != null) {
            log.reconnects.addRow(new ReconnectRow(
                    deviceId,
                    reconnect.stepMicros,
                    reconnect.linkUpMicros,
                    reconnect.currentStateMicros,
                    reconnect.readingCount,
                    reconnect.drainedMicros));
            reconnect = null;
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

    private LoggedState internState(DesiredState state) {
        return applied != null && applied.state().equals(state) ? applied : log.states.internState(state);
    }

    private void addRow(DeviceLogKind kind, @Nullable LoggedCommand command, long requestSentMicros) {
        log.deviceLog.addRow(
                new DeviceLogRow(loop.getNowMicros(), deviceId, kind, command, requestSentMicros, loop.getLagMicros()));
    }
}
