package io.gridshed.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.gridshed.replication.consensus.ElectionDeadline;
import io.gridshed.replication.consensus.PreVoteOrder;
import io.gridshed.replication.consensus.VoteFilter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.Timestamp;

/** The gRPC transport of Ratis, with a guard in each direction between it and the Raft server. */
final class GuardedTransport implements ServerFactory {
    private final GrpcFactory grpcFactory;
    private final VoteFilter voteFilter;
    private final PreVoteOrder preVoteOrder;
    private final ElectionDeadline electionDeadline;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final Supplier<PeerClient> peers;
    private final Consumer<Throwable> fatalErrorHandler;
    private final AppendSerializer serializer = new AppendSerializer();
    private final AtomicReference<Timestamp> leaderContactTime = new AtomicReference<>(Timestamp.currentTime());
    private final Map<RaftPeerId, FollowerAppender> appenders = new ConcurrentHashMap<>();

    GuardedTransport(
            GrpcFactory grpcFactory,
            VoteFilter voteFilter,
            PreVoteOrder preVoteOrder,
            ElectionDeadline electionDeadline,
            ReplicaDirectory directory,
            SnapshotStore snapshots,
            Supplier<PeerClient> peers,
            Consumer<Throwable> fatalErrorHandler) {
        this.grpcFactory = grpcFactory;
        this.voteFilter = voteFilter;
        this.preVoteOrder = preVoteOrder;
        this.electionDeadline = electionDeadline;
        this.directory = directory;
        this.snapshots = snapshots;
        this.peers = peers;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public RpcType getRpcType() {
        return grpcFactory.getRpcType();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
        // Votes and leadership transfers have already read this setting, and keep its default.
        RaftServerConfigKeys.Rpc.setRequestTimeout(
                division.getRaftServer().getProperties(),
                RatisSettings.toTimeDuration(FollowerAppender.RATIS_APPEND_TIMEOUT));
        var appender = new FollowerAppender(division, leaderState, follower, snapshots, peers.get(), fatalErrorHandler);
        appenders.put(follower.getId(), appender);
        return appender;
    }

    /** Makes this replica refuse appends up to {@code term}, for good. Appends in progress end first. */
    CompletableFuture<?> fenceTerm(long term) {
        return serializer.submitWrite(() -> {
            directory.fenceTerm(term);
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Returns when the last append request, heartbeat or snapshot chunk arrived. */
    Timestamp getLeaderContactTime() {
        return requireNonNull(leaderContactTime.get());
    }

    PreVoteOrder getPreVoteOrder() {
        return preVoteOrder;
    }

    /** Returns one appender per follower while this replica leads. */
    List<FollowerAppender> getAppenders() {
        return appenders.values().stream().filter(LogAppender::isRunning).toList();
    }

    Optional<FollowerAppender> findStoppedAppender(String nodeId) {
        return Optional.ofNullable(appenders.get(RaftPeerId.valueOf(nodeId))).filter(appender -> !appender.isRunning());
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        var inbound =
                new InboundGuard(server, voteFilter, serializer, directory, snapshots, leaderContactTime, preVoteOrder);
        return new OutboundGuard(
                grpcFactory.newRaftServerRpc(inbound), voteFilter, electionDeadline, directory, Ticker.systemTicker());
    }
}
