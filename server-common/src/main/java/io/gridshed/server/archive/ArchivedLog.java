package io.gridshed.server.archive;

import com.google.common.base.Ticker;
import io.gridshed.archive.ArchiveLimits;
import io.gridshed.archive.Archiver;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.ObjectStore;
import io.gridshed.archive.Pacing;
import io.gridshed.archive.RecordingStateMachine;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LeadershipListener;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A voter's replica of a log, with its continuous archive. Only {@link #awaitArchived} and paced entries wait for the archive. */
public final class ArchivedLog implements ReplicatedLog {
    private final ReplicatedLog log;
    private final RecordingStateMachine stateMachine;
    private final ArchiveService service;
    private final ObjectStore store;
    private final Rules rules;

    /**
     * What a log's archive must order.
     *
     * @param isGated tests, after an entry is applied, whether it is one of the {@link ArchiveScope#GATED_ENTRIES}
     * @param getPacing classifies an entry before it is appended
     * @param prerequisite the log to whose entries those of this one refer, and which is therefore archived first
     */
    public record Rules(
            Predicate<byte[]> isGated,
            Function<byte[], Pacing> getPacing,
            @Nullable ReplicatedLog prerequisite) {
        public static final Rules NONE = new Rules(_ -> false, _ -> Pacing.NONE, null);

        private long awaitPrerequisite() {
            if (prerequisite == null) {
                return 0;
            }
            prerequisite.readBarrier().join();
            return prerequisite.awaitArchived(ArchiveScope.APPLIED_ENTRIES).join();
        }
    }

    private ArchivedLog(
            ReplicatedLog log,
            RecordingStateMachine stateMachine,
            ArchiveService service,
            ObjectStore store,
            Rules rules) {
        this.rules = rules;
        this.log = log;
        this.stateMachine = stateMachine;
        this.service = service;
        this.store = store;
    }

    /** Starts a replica with {@code startReplica}, and on a voter its archiver. Does not contact the archive. */
    public static ReplicatedLog startLog(
            NodeContext context,
            LogKind kind,
            StateMachine stateMachine,
            Rules rules,
            Function<StateMachine, ReplicatedLog> startReplica)
            throws IOException {
        if (!context.node().isVoter()) {
            return startReplica.apply(stateMachine);
        }
        List<byte[]> secrets =
                context.secrets().readArchiveSecrets(context.node().site());
        ObjectStore store = context.runtime().openArchiveStore(context);
        var archive = new LogArchive(store, secrets, context.node().site(), kind.getLogName());
        Ticker ticker = context.createTicker();
        ArchiveLimits limits = context.runtime().getArchiveLimits();
        var recorder = new RecordingStateMachine(stateMachine, rules.isGated(), limits, ticker);
        ReplicatedLog log = startReplica.apply(recorder);
        var environment = new Archiver.Environment(
                context.node().id(),
                context.dataDirectory().resolve("archive-staging").resolve(kind.getLogName()),
                limits,
                ticker,
                context.timeSource()::getEpochMillis,
                rules::awaitPrerequisite);
        var archiver = new Archiver(archive, log, recorder, environment);
        if (kind != LogKind.CONTROL) {
            // Their leaders deliver and publish only what they have seen in the archive.
            log.addLeaderHealthCheck("archive", archiver::isReachable);
        }
        var service = new ArchiveService(context, archive.getName(), archiver);
        service.startTasks(context, kind);
        return new ArchivedLog(log, recorder, service, store, rules);
    }

    @Override
    public CompletableFuture<Long> awaitArchived(ArchiveScope scope) {
        long index = scope == ArchiveScope.GATED_ENTRIES
                ? stateMachine.getLastGatedIndex()
                : stateMachine.getLastEntryIndex();
        return service.awaitArchived(index, scope == ArchiveScope.NEW_WRITE).thenApply(_ -> index);
    }

    @Override
    public boolean conflictsWithArchive() {
        return service.hasConflict();
    }

    @Override
    public CompletableFuture<AppliedEntry> appendEntry(byte[] entry) {
        return service.appendEntry(entry, rules.getPacing().apply(entry));
    }

    @Override
    public boolean isArchiveBehind() {
        return service.isArchiveBehind();
    }

    @Override
    public CompletableFuture<Long> readBarrier() {
        return log.readBarrier();
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return log.awaitReady();
    }

    @Override
    public LogStatus getStatus() {
        return log.getStatus();
    }

    @Override
    public void addLeadershipListener(LeadershipListener listener) {
        log.addLeadershipListener(listener);
    }

    @Override
    public CompletableFuture<Void> transferLeadership() {
        return log.transferLeadership();
    }

    @Override
    public void addLeaderHealthCheck(String name, BooleanSupplier isHealthy) {
        log.addLeaderHealthCheck(name, isHealthy);
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<LogPeer> members) {
        return log.changeMembers(members);
    }

    @Override
    public CompletableFuture<Long> exportSnapshot(Path directory) {
        return log.exportSnapshot(directory);
    }

    @Override
    public void requestSnapshot() {
        log.requestSnapshot();
    }

    @Override
    public void close() {
        log.close();
        service.close();
        store.close();
    }
}
