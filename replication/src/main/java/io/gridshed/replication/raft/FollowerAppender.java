package io.gridshed.replication.raft;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.replication.LogPeer;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/** A leader's sender to one follower, which also announces commits at once and notices a follower's lost entries. */
final class FollowerAppender extends GrpcLogAppender {
    /**
     * Longer than {@link #reconnectIfSilent} waits for the largest append. After its own timeout, Ratis sends the entries again
     * on the same stream, behind the copy that is still on its way.
     */
    static final Duration RATIS_APPEND_TIMEOUT = Duration.ofMinutes(3);

    /** The slowest link over which an append of any size completes. */
    private static final int MIN_BYTES_PER_MILLISECOND = 32;

    private static final long NO_INDEX = -1;

    private static final Duration TRANSFER_HEARTBEAT_INTERVAL = Duration.ofMillis(100);

    private final AwaitForSignal wakeUp = new LatchedSignal();
    private final SnapshotStore snapshots;
    private final PeerClient peers;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile long announcedCommitIndex = NO_INDEX;

    /** The furthest that a transfer has come since the follower last took entries. */
    private long maxReceivedBytes;

    private volatile long conflictStep = 1;
    private volatile long probedNextIndex = NO_INDEX;
    private volatile Timestamp lastReconnectTime = Timestamp.currentTime();

    /** When the slowest link has carried the last append. */
    private volatile Timestamp transferEndTime = Timestamp.currentTime();

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leaderState,
            FollowerInfo follower,
            SnapshotStore snapshots,
            PeerClient peers,
            Consumer<Throwable> fatalErrorHandler) {
        super(division, leaderState, follower);
        this.snapshots = snapshots;
        this.peers = peers;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ((OutboundGuard) getServer().getRaftServer().getServerRpc()).getUnguarded();
    }

    /** Makes a heartbeat due when no append would carry a new commit index to the follower. */
    @Override
    public long getHeartbeatWaitTimeMs() {
        boolean isCommitUnannounced = getRaftLog().getLastCommittedIndex() > announcedCommitIndex
                && !hasPendingDataRequests()
                && !hasAppendEntries();
        return isCommitUnannounced ? 0 : super.getHeartbeatWaitTimeMs();
    }

    /** The superclass loses a wake-up that comes just before its wait, which delays an entry until the next heartbeat. */
    @Override
    public AwaitForSignal getEventAwaitForSignal() {
        return wakeUp;
    }

    /** The superclass does not wait at all while a follower is unreachable, which occupies a core. */
    @Override
    public long getWaitTimeMs() {
        return hasAppendEntries() ? super.getWaitTimeMs() : getHeartbeatWaitTimeMs();
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        AppendEntriesRequestProto request;
        try {
            request = super.newAppendEntriesRequest(callId, heartbeat);
        } catch (RaftLogIOException e) {
            if (isCorruptSegment(e)) {
                // Ratis would restart this sender without a delay, and read the segment again.
                fatalErrorHandler.accept(new IOException(
                        "Cannot read the log segment with index="
                                + getFollower().getNextIndex(),
                        e));
            }
            throw e;
        }
        if (request != null) {
            if (request.getEntriesCount() > 0) {
                maxReceivedBytes = 0;
                transferEndTime =
                        Timestamp.currentTime().addTimeMs(request.getSerializedSize() / MIN_BYTES_PER_MILLISECOND);
            }
            announcedCommitIndex = Math.max(announcedCommitIndex, request.getLeaderCommit());
        }
        return request;
    }

    /** A read also fails without damage if a purge, or a truncation after the end of the term, has removed the entry. */
    private boolean isCorruptSegment(RaftLogIOException error) {
        return error.getCause() != null
                && isRunning()
                && getFollower().getNextIndex() >= getRaftLog().getStartIndex()
                && Throwables.getCausalChain(error).stream()
                        .noneMatch(cause ->
                                cause instanceof NoSuchFileException || cause instanceof FileNotFoundException);
    }

    /**
     * Ratis never lowers a follower's match index, so it would keep counting, and not resend, the entries that a
     * follower lost with its disk.
     */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        FollowerInfo follower = getFollower();
        if (replyNextIndex <= follower.getMatchIndex()) {
            // The only setter that can lower the match index. It also resets the next index.
            follower.setSnapshotIndex(NO_INDEX);
            follower.setNextIndex(replyNextIndex);
        }
        long nextIndex = super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
        if (follower.getMatchIndex() == NO_INDEX && replyNextIndex == probedNextIndex - 1) {
            // The follower has a conflicting entry. Ratis goes back by one entry per reply, and waits after each.
            conflictStep = Math.min(2 * conflictStep, Integer.MAX_VALUE);
            long minimumIndex = getRaftLog().getStartIndex() + 1;
            nextIndex = Math.min(nextIndex, Math.max(minimumIndex, nextIndex - conflictStep));
        }
        probedNextIndex = nextIndex;
        return nextIndex;
    }

    /** An erased follower copies the leader's state. A replay from index 0 could repeat what made the replicas differ. */
    @Override
    public boolean shouldInstallSnapshot(boolean hasSnapshot) {
        return super.shouldInstallSnapshot(hasSnapshot)
                || (hasSnapshot && getFollower().getNextIndex() == 0);
    }

    /**
     * Ratis would keep each chunk on the heap until its timeout, and start over after an interruption. So it sends only
     * the manifest, once a {@link SnapshotSender} has copied the files. Until then, empty chunks serve as heartbeats.
     */
    @Override
    public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(String requestId, SnapshotInfo snapshot) {
        SnapshotStore.Published source = runTransferStep(() -> snapshots.prepareTransfer(snapshot));
        List<InstallSnapshotRequestProto> manifestChunks =
                ImmutableList.copyOf(super.newInstallSnapshotRequests(requestId, snapshot));
        var heartbeat = manifestChunks.getFirst().toBuilder();
        heartbeat.getSnapshotChunkBuilder().clearFileChunks().setDone(false);
        LogPeer peer = RatisTypes.toLogPeers(List.of(getFollower().getPeer()), /* areVoters= */ true)
                .getFirst();
        var sender = new SnapshotSender(requestId, source, request -> peers.sendTransferRequest(peer, request));
        Stream<InstallSnapshotRequestProto> heartbeats =
                Stream.generate(heartbeat::build).takeWhile(_ -> !runTransferStep(() -> continueTransfer(sender)));
        var requestCount = new AtomicInteger();
        return () -> Iterators.transform(Iterators.concat(heartbeats.iterator(), manifestChunks.iterator()), chunk -> {
            var request = chunk.toBuilder();
            request.getSnapshotChunkBuilder().setRequestIndex(requestCount.getAndIncrement());
            // Ratis sends the leader's current membership, which may be later than the snapshot, or uncommitted.
            Optional.ofNullable(source.membership()).ifPresent(request::setLastRaftConfigurationLogEntryProto);
            return request.build();
        });
    }

    /** Only a transfer that gets further holds back new snapshots, so a follower that is down or failing does not. */
    private boolean continueTransfer(SnapshotSender sender) throws IOException, InterruptedException {
        boolean isComplete = sender.continueTransfer(TRANSFER_HEARTBEAT_INTERVAL);
        if (sender.getReceivedBytes() > maxReceivedBytes) {
            maxReceivedBytes = sender.getReceivedBytes();
            snapshots.recordTransferProgress();
        }
        return isComplete;
    }

    /** A corrupt snapshot stops its sender, instead of every replica that receives it. */
    private <T> T runTransferStep(Callable<T> step) {
        try {
            return step.call();
        } catch (Exception e) {
            switch (e) {
                case CorruptedFileException _ -> fatalErrorHandler.accept(e);
                case InterruptedException _ -> Thread.currentThread().interrupt();
                // Ratis repeats the transfer at once while the follower answers heartbeats.
                default -> Uninterruptibles.sleepUninterruptibly(TRANSFER_HEARTBEAT_INTERVAL);
            }
            throw new IllegalStateException("The transfer to node=" + getFollowerId() + " failed", e);
        }
    }

    /**
     * Call this for a member of the log. Ratis never marks a non-voter that it has added, nor a member whose sender it
     * has restarted. It ignores the term of such a follower, and fails every membership change while that one is down.
     */
    void markCaughtUp() {
        if (getLeaderState().isFollowerBootstrapping(getFollower())) {
            try {
                Method catchUp = getFollower().getClass().getDeclaredMethod("catchUp");
                catchUp.setAccessible(true);
                catchUp.invoke(getFollower());
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("This release of Ratis marks a follower as caught up in another way", e);
            }
        }
    }

    /** Returns how long ago the follower last answered. */
    Duration getSilence() {
        return Duration.ofMillis(getFollower().getLastRpcResponseTime().elapsedTimeMs());
    }

    /**
     * Replaces the connections if the follower has been silent, or an append overdue, for {@code timeout}. After a
     * partition, TCP's own retransmission backoff would otherwise keep them stalled for up to two minutes. Heartbeats have a
     * connection of their own, and say nothing about that of appends. May block for seconds.
     */
    void reconnectIfSilent(Duration timeout) {
        boolean isAppendOverdue = hasPendingDataRequests() && transferEndTime.elapsedTimeMs() > timeout.toMillis();
        if ((isAppendOverdue || getSilence().compareTo(timeout) > 0)
                && lastReconnectTime.elapsedTimeMs() > timeout.toMillis()) {
            getServerRpc().handleException(getFollowerId(), new IOException("No reply within " + timeout), true);
            lastReconnectTime = Timestamp.currentTime();
        }
    }
}
