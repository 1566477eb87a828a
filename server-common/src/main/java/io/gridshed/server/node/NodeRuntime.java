package io.gridshed.server.node;

import io.gridshed.archive.ArchiveLimits;
import io.gridshed.archive.ObjectStore;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TaskThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The threads, randomness and replicated logs of a node, which the deterministic simulation replaces. */
public interface NodeRuntime extends TaskThreads {
    NodeRuntime SYSTEM = new SystemRuntime();

    /** Returns a thread-safe generator, whose values cannot be predicted outside a simulation. */
    RandomGenerator getRandom();

    /** See {@link RaftLog#startLog}. */
    ReplicatedLog startLog(NodeContext context, LogKind kind, StateMachine stateMachine);

    /** Opens the store of the cluster's archive, without contacting it. */
    ObjectStore openArchiveStore(NodeContext context) throws IOException;

    ArchiveLimits getArchiveLimits();

    BackgroundWorkers getBackgroundWorkers();

    /** Returns where the node reports its bursts of commands. */
    CommandBursts getCommandBursts();

    /** See {@link RecordStorage#createOnDisk}. */
    RecordStorage createRecordStorage(Path directory);

    /** Stops a node whose state is wrong, or whose log has failed. */
    void haltNode(Throwable cause);

    /** Returns whether tasks that only load and compile classes are useful. */
    boolean shouldWarmUp();

    /** Returns the result of {@code computation}, which may wait for a thread pool but not for the network or a log. */
    <T> T runComputation(Supplier<T> computation);
}
