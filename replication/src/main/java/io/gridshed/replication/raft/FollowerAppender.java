package io.gridshed.replication.raft;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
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
    private static final long NO_INDEX = -1;

    private final AwaitForSignal wakeUp = new LatchedSignal();
    private final SnapshotStore snapshots;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile long announcedCommitIndex = NO_INDEX;
    private volatile Timestamp lastReconnectTime = Timestamp.currentTime();

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leaderState,
            FollowerInfo follower,
            SnapshotStore snapshots,
            Consumer<Throwable> fatalErrorHandler) {
        super(division, leaderState, follower);
        this.snapshots = snapshots;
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
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
        if (request != null) {
            announcedCommitIndex = Math.max(announcedCommitIndex, request.getLeaderCommit());
        }
        return request;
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
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    @Override
    public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(String requestId, SnapshotInfo snapshot) {
        // This thread also sends the heartbeats, so only the last chunk waits for the verification.
        var verification = CompletableFuture.runAsync(this::verifySnapshot, Thread::startVirtualThread);
        return Iterables.transform(super.newInstallSnapshotRequests(requestId, snapshot), request -> {
            snapshots.recordTransferProgress();
            if (request.getSnapshotChunk().getDone()) {
                verification.join();
            }
            return request;
        });
    }

    private void verifySnapshot() {
        try {
            snapshots.prepareTransfer();
        } catch (IOException e) {
            fatalErrorHandler.accept(e);
            throw new UncheckedIOException(e);
        }
    }

    /** Returns how long ago the follower last answered. */
    Duration getSilence() {
        return Duration.ofMillis(getFollower().getLastRpcResponseTime().elapsedTimeMs());
    }

    /**
     * Replaces the connections if the follower has been silent for {@code timeout}. After a partition, TCP's own
     * retransmission backoff would otherwise keep them stalled for up to two minutes. May block for seconds.
     */
    void reconnectIfSilent(Duration timeout) {
        if (getSilence().compareTo(timeout) > 0 && lastReconnectTime.elapsedTimeMs() > timeout.toMillis()) {
            getServerRpc().handleException(getFollowerId(), new IOException("No reply within " + timeout), true);
            lastReconnectTime = Timestamp.currentTime();
        }
    }
}
