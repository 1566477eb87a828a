package io.gridshed.replication.raft;

import com.google.common.base.Ticker;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.consensus.AppliedPosition;
import io.gridshed.replication.consensus.Envelope;
import io.gridshed.replication.consensus.ProposalTracker;
import io.gridshed.replication.consensus.SnapshotSchedule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Drives a {@link StateMachine} from Ratis: unwraps entries, completes proposals and takes snapshots. */
final class StateMachineAdapter extends BaseStateMachine {
    private static final byte[] NO_RESULT = {};

    private final StateMachine stateMachine;
    private final LogOptions options;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final ProposalTracker proposals;
    private final Listener listener;
    private final SnapshotSchedule schedule;
    private final boolean isSoleVoter;
    private final AppliedPosition appliedPosition = new AppliedPosition();
    private volatile LifeCycle.State lifeCycleState = LifeCycle.State.RUNNING;
    private volatile CompletableFuture<Void> snapshotWrite = CompletableFuture.completedFuture(null);
    private volatile long startedSnapshotIndex;
    private volatile boolean hasApplyFailed;
    private volatile @Nullable LogEntryProto appliedMembership;

    /** Callbacks on threads of Ratis, which may hold its locks. They must not block. */
    interface Listener {
        void onEntryCommitted();

        void onLeaderChange();

        void onFatalError(Throwable error);
    }

    StateMachineAdapter(
            StateMachine stateMachine,
            LogOptions options,
            ReplicaDirectory directory,
            SnapshotStore snapshots,
            ProposalTracker proposals,
            Listener listener) {
        this.stateMachine = stateMachine;
        this.options = options;
        this.directory = directory;
        this.snapshots = snapshots;
        this.proposals = proposals;
        this.listener = listener;
        isSoleVoter = options.getOtherVoters().isEmpty();
        schedule = new SnapshotSchedule(options.tuning(), Ticker.systemTicker());
    }

    AppliedPosition getAppliedPosition() {
        return appliedPosition;
    }

    /** A snapshot that is due starts with the next entry, unless one is being written or sent. */
    SnapshotSchedule getSnapshotSchedule() {
        return schedule;
    }

    /** Returns the last index of the newest snapshot that is written or being written. */
    long getStartedSnapshotIndex() {
        return Math.max(startedSnapshotIndex, snapshots.getLastEntry().getIndex());
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        snapshots.init(storage);
        directory.syncLayout();
        recordAppliedEntry(restoreSnapshot());
    }

    private TermIndex restoreSnapshot() throws IOException {
        TermIndex lastEntry = snapshots.restoreInto(stateMachine);
        appliedMembership = snapshots.findMembership(lastEntry).orElse(null);
        return lastEntry;
    }

    /** Ratis also calls this after an installation, with a membership that need not be the snapshot's. */
    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        if (lifeCycleState == LifeCycle.State.RUNNING
                && index > getLastAppliedTermIndex().getIndex()) {
            appliedMembership = LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setConfigurationEntry(configuration)
                    .build();
        }
    }

    /**
     * Applies nothing after a failure, and never throws: after an exception during a close, the updater thread of
     * Ratis 3.3.1 spins forever and the close does not return.
     */
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        if (hasApplyFailed) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("An entry before index=" + entry.getIndex() + " has failed"));
        }
        try {
            if (isSoleVoter) {
                // One write covers all entries that were committed together.
                directory.getAppliedIndexFile().recordIndex(entry.getIndex(), this::getCommitIndex);
            }
            long startNanos = System.nanoTime();
            ByteBuffer data = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
            Envelope envelope = Envelope.decodeEnvelope(data);
            boolean isValid = envelope.term() == entry.getTerm();
            byte[] result = NO_RESULT;
            if (isValid && envelope.hasPayload()) {
                byte[] payload = new byte[data.remaining()];
                data.get(payload);
                // Followers then apply the entry at the same time as the leader, instead of after it.
                listener.onEntryCommitted();
                result = stateMachine.applyEntry(entry.getIndex(), payload);
                schedule.recordEntry(payload.length);
            }
            recordAppliedEntry(TermIndex.valueOf(entry));
            if (isValid) {
                proposals.completeProposal(envelope, new AppliedEntry(entry.getIndex(), result));
            }
            schedule.recordApplyDuration(System.nanoTime() - startNanos);
            startSnapshotIfDue();
            return CompletableFuture.completedFuture(Message.EMPTY);
        } catch (IOException | RuntimeException | Error e) {
            hasApplyFailed = true;
            listener.onFatalError(e);
            return CompletableFuture.failedFuture(e);
        }
    }

    private long getCommitIndex() throws IOException {
        return getServer().join().getDivision(getGroupId()).getRaftLog().getLastCommittedIndex();
    }

    /** Ratis calls this for its own entries, such as the one that begins each term. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        if (!hasApplyFailed) {
            recordAppliedEntry(TermIndex.valueOf(term, index));
        }
    }

    private void recordAppliedEntry(TermIndex entry) {
        setLastAppliedTermIndex(entry);
        listener.onEntryCommitted();
        if (proposals.advanceAppliedTerm(entry.getTerm())) {
            listener.onLeaderChange();
        }
        appliedPosition.advancePosition(RatisTypes.toPosition(entry));
    }

    private void startSnapshotIfDue() {
        boolean isDue = schedule.isDue() || stateMachine.isSnapshotRequired();
        if (!isDue || !snapshotWrite.isDone() || snapshots.isTransferActive()) {
            return;
        }
        TermIndex lastEntry = getLastAppliedTermIndex();
        startedSnapshotIndex = lastEntry.getIndex();
        long purgeIndex = schedule.startSnapshot(snapshots.getLastEntry().getIndex(), lastEntry.getIndex());
        StateMachine.Snapshot snapshot = stateMachine.captureSnapshot();
        LogEntryProto membership = appliedMembership;
        snapshotWrite = CompletableFuture.runAsync(
                () -> writeSnapshot(lastEntry, membership, snapshot, purgeIndex),
                Thread.ofPlatform().name(options.groupName() + "-snapshot").daemon()::start);
    }

    private void writeSnapshot(
            TermIndex lastEntry, @Nullable LogEntryProto membership, StateMachine.Snapshot snapshot, long purgeIndex) {
        try {
            snapshots.writeSnapshot(lastEntry, membership, snapshot);
            var _ = getServer().join().getDivision(getGroupId()).getRaftLog().purge(purgeIndex);
        } catch (IOException | RuntimeException | Error e) {
            listener.onFatalError(e);
        }
    }

    /** Ratis calls this when a snapshot has arrived completely, before it discards the log. */
    @Override
    public void pause() {
        try {
            snapshots.assembleReceivedSnapshot();
        } catch (IOException e) {
            listener.onFatalError(e);
            throw new UncheckedIOException(e);
        }
        lifeCycleState = LifeCycle.State.PAUSED;
    }

    @Override
    public void reinitialize() throws IOException {
        try {
            snapshotWrite.join();
            snapshots.adoptReceivedSnapshot();
            TermIndex lastEntry = restoreSnapshot();
            proposals.failInFlight();
            schedule.resetInterval();
            recordAppliedEntry(lastEntry);
            lifeCycleState = LifeCycle.State.RUNNING;
        } catch (IOException | RuntimeException e) {
            listener.onFatalError(e);
            throw e;
        }
    }

    /** The log writer calls this before each fsync of entries, and waits for the result. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            directory.syncSegmentNames();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            listener.onFatalError(e);
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long index) {
        directory.invalidateSegmentNames();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        listener.onFatalError(cause);
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId newLeaderId) {
        listener.onLeaderChange();
    }

    @Override
    public void notifyLeaderReady() {
        listener.onLeaderChange();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return lifeCycleState;
    }

    @Override
    public void close() throws IOException {
        snapshotWrite.join();
        directory.getAppliedIndexFile().close();
    }
}
