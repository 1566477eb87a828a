package io.gridshed.api.node;

import io.gridshed.api.task.TaskThreads;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import java.util.random.RandomGenerator;

/** The threads, randomness and replicated logs of a node, which the deterministic simulation replaces. */
public interface NodeRuntime extends TaskThreads {
    NodeRuntime SYSTEM = new SystemRuntime();

    /** Returns a thread-safe generator, whose values cannot be predicted outside a simulation. */
    RandomGenerator getRandom();

    /** See {@link RaftLog#startLog}. */
    ReplicatedLog startLog(NodeContext context, LogKind kind, StateMachine stateMachine);
}
