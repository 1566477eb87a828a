package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node through its crashes and pauses. The history shows it as stopped whenever it is powered off, paused, slow or
 * catching up, so that the checkers demand progress only of a site that has a working majority.
 */
final class SimulatedServer<P extends NodeProgram> {
    final Host host;
    /** The control log or the center's log, and then any other. */
    final List<LogGroup> logs;

    private final SimulationContext context;
    private final ProgramStarter<P> programStarter;
    private @Nullable P program;
    private boolean isFaulty;
    private boolean isRetired;
    private boolean isAwaitingRebuild;
    private boolean isRecordedAsServing = true;

    @FunctionalInterface
    interface ProgramStarter<P> {
        P startProgram(SimulatedProcess process) throws IOException;
    }

    SimulatedServer(SimulationContext context, Host host, List<LogGroup> logs, ProgramStarter<P> programStarter) {
        this.context = context;
        this.host = host;
        this.logs = logs;
        this.programStarter = programStarter;
    }

    /** Returns the newest program, running or not. */
    P getProgram() {
        return requireNonNull(program);
    }

    /** Returns whether the node is powered off, paused or slow. It has one of these faults at a time. */
    boolean isFaulty() {
        return isFaulty || isRetired;
    }

    ServerFaultRecord.Server describeServer() {
        return new ServerFaultRecord.Server(host.getId(), host.getSite());
    }

    void startProcess() {
        startProgramIfStopped();
        setFaulty(false);
    }

    /** Stops the node, because its site is lost. It counts as stopped until {@link #finishRebuild}. */
    void retireNode() {
        getProgram().getProcess().killProcess();
        isRetired = true;
        isAwaitingRebuild = true;
        recordAvailability();
    }

    void startReplacement() {
        isRetired = false;
        startProgramIfStopped();
    }

    void finishRebuild() {
        isAwaitingRebuild = false;
        recordAvailability();
    }

    void cutPower() {
        context.observer().writeTrace(() -> host.getId() + " loses power");
        getProgram().getProcess().killProcess();
        setFaulty(true);
    }

    void pauseProcess() {
        getProgram().getProcess().pauseProcess();
        setFaulty(true);
    }

    void resumeProcess() {
        getProgram().getProcess().resumeProcess();
        setFaulty(false);
    }

    void setSlownessMicros(long micros) {
        context.observer().writeTrace(() -> host.getId() + " has slowness_us=" + micros);
        host.setSlownessMicros(micros);
        setFaulty(micros > 0);
    }

    void recordFault(String action, @Nullable String detail) {
        long nowMicros = context.getNowMicros();
        context.history()
                .appendRecord(
                        HistoryFile.SERVER_FAULTS,
                        new ServerFaultRecord(
                                nowMicros, nowMicros, action, List.of(describeServer()), List.of(), detail));
    }

    private void setFaulty(boolean newValue) {
        isFaulty = newValue;
        recordAvailability();
    }

    private void recordAvailability() {
        boolean isServing =
                !isFaulty && !isAwaitingRebuild && getProgram().awaitReady().isDone();
        if (isServing != isRecordedAsServing) {
            isRecordedAsServing = isServing;
            recordFault(isServing ? ServerStep.RESUME : ServerStep.PAUSE, null);
        }
    }

    private void startProgramIfStopped() {
        if (isRetired || (program != null && !program.getProcess().isKilled())) {
            return;
        }
        context.observer().writeTrace(() -> host.getId() + " starts");
        try {
            program = programStarter.startProgram(new SimulatedProcess(host));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var _ = program.awaitReady().thenRun(this::recordAvailability);
    }
}
