package io.gridshed.simulator.deterministic;

import io.gridshed.replication.StateMachine;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.util.concurrent.CompletableFuture;

/** The production components that one server process runs. */
sealed interface NodeProgram permits CellProgram, CenterProgram {
    SimulatedProcess getProcess();

    /** Completes when all logs of the node have caught up. */
    CompletableFuture<Void> awaitReady();

    /** Returns the state machine of the node's control log or center log. */
    StateMachine getStateMachine();
}
