package io.gridshed.server.node;

import io.gridshed.archive.ArchiveLimits;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.MountedStore;
import io.gridshed.archive.ObjectStore;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TimedWaiter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The runtime of a real node. */
final class SystemRuntime implements NodeRuntime {
    private final SecureRandom random = new SecureRandom();
    private final BackgroundWorkers backgroundWorkers =
            BackgroundWorkers.createPool(WorkPriority.getBackgroundThreadCount());

    /** Platform threads are preempted, so requests that occupy every carrier of virtual threads delay no task. */
    @Override
    public ThreadFactory getThreadFactory() {
        return Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure))
                .factory();
    }

    @Override
    public TimedWaiter getWaiter() {
        return TimedWaiter.SYSTEM;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public ReplicatedLog startLog(NodeContext context, LogKind kind, StateMachine stateMachine) {
        return RaftLog.startLog(
                context.getLogOptions(kind),
                LogMigrations.wrapStateMachine(
                        kind,
                        stateMachine,
                        context.dataDirectory(),
                        context.config().readingIntervalS(),
                        context.config().getInitialClusterVersion()));
    }

    @Override
    public ObjectStore openArchiveStore(NodeContext context) throws IOException {
        ObjectStore store = ArchiveLocations.openStore(context.config(), context.secrets());
        return store instanceof DirectoryStore directoryStore
                ? new MountedStore(
                        directoryStore,
                        context.node().site(),
                        context.dataDirectory().resolve("archive-location"))
                : store;
    }

    @Override
    public RecordStorage createRecordStorage(Path directory) {
        return RecordStorage.createOnDisk(directory, this::haltNode);
    }

    @Override
    public BackgroundWorkers getBackgroundWorkers() {
        return backgroundWorkers;
    }

    @Override
    public CommandBursts getCommandBursts() {
        return CommandBursts.PROCESS;
    }

    @Override
    public ArchiveLimits getArchiveLimits() {
        return ArchiveLimits.DEFAULT;
    }

    @Override
    public void haltNode(Throwable cause) {
        FatalErrors.haltProcess(cause);
    }

    @Override
    public boolean shouldWarmUp() {
        return true;
    }

    @Override
    public <T> T runComputation(Supplier<T> computation) {
        return computation.get();
    }
}
