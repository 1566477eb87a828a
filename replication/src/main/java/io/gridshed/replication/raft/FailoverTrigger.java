package io.gridshed.replication.raft;

import com.google.common.collect.Comparators;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.PreVoteOrder;
import io.gridshed.replication.consensus.ReplicaView;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.Timestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election at a fixed time after the leader's last message, if a majority grants a pre-vote.
 *
 * <p>Ratis tests for silence only once per random timeout, so it notices a failure after one to two timeouts, and two
 * followers can split the vote. Here the followers act in the order of their identifiers, and {@link PreVoteOrder} lets one win. Raft permits an election at
 * any time, so no safety property depends on this class, and the timer of Ratis remains as the fallback.
 */
final class FailoverTrigger {
    private static final Logger LOG = LoggerFactory.getLogger(FailoverTrigger.class);

    /** The margin above the election timeout, and the delay between two followers, is the timeout divided by this. */
    private static final int STAGGER_DIVISOR = 10;

    /** Followers have no other traffic on the connections that an election uses, so a pre-vote keeps them open. */
    private static final Duration CONNECTION_REFRESH_INTERVAL = Duration.ofSeconds(20);

    private final LogOptions options;
    private final RaftServer server;
    private final ReplicaView replica;
    private final Supplier<Timestamp> leaderContactTime;
    private final PreVoteOrder preVoteOrder;
    private final Duration electionTimeout;
    private Timestamp refreshDueTime = Timestamp.currentTime();

    FailoverTrigger(
            LogOptions options,
            RaftServer server,
            ReplicaView replica,
            Supplier<Timestamp> leaderContactTime,
            PreVoteOrder preVoteOrder) {
        this.preVoteOrder = preVoteOrder;
        this.options = options;
        this.server = server;
        this.replica = replica;
        this.leaderContactTime = leaderContactTime;
        electionTimeout = options.tuning().electionTimeout();
    }

    /** Runs until the thread is interrupted. Call it once the replica has caught up. */
    void watchLeader() throws InterruptedException {
        while (true) {
            Thread.sleep(checkLeader());
        }
    }

    /** Returns the delay until the next call. */
    Duration checkLeader() throws InterruptedException {
        Optional<LogPeer> leader = replica.findLeader();
        List<LogPeer> voters =
                replica.getMembers().stream().filter(LogPeer::isVoter).toList();
        int rank = voters.stream()
                .filter(voter -> !leader.equals(Optional.of(voter)))
                .map(LogPeer::nodeId)
                .sorted()
                .toList()
                .indexOf(options.nodeId());
        if (leader.isEmpty() || rank < 0) {
            return electionTimeout;
        }
        Duration remaining = electionTimeout
                .plus(electionTimeout.dividedBy(STAGGER_DIVISOR).multipliedBy(rank + 1L))
                .minusMillis(leaderContactTime.get().elapsedTimeMs());
        if (remaining.isPositive()) {
            if (refreshDueTime.elapsedTimeMs() >= 0) {
                refreshDueTime = Timestamp.currentTime().addTimeMs(CONNECTION_REFRESH_INTERVAL.toMillis());
                requestPreVotes(voters);
            }
            return remaining;
        }
        Duration stagger = electionTimeout.dividedBy(STAGGER_DIVISOR);
        if (!preVoteOrder.isDeferring(getSilence())
                && requestPreVotes(voters)
                        .tryAcquire(voters.size() / 2, getPreVoteTimeout().toMillis(), TimeUnit.MILLISECONDS)
                && !preVoteOrder.isDeferring(getSilence())) {
            startElection(leader.get());
            return electionTimeout;
        }
        // The other voters can have heard the leader up to a heartbeat later.
        return preVoteOrder.isOrdered(getSilence()) ? stagger.dividedBy(2) : electionTimeout;
    }

    private Duration getSilence() {
        return Duration.ofMillis(leaderContactTime.get().elapsedTimeMs());
    }

    /** A silent voter never answers, so a refusal shows only by this timeout. It grows with the silence, for slow links. */
    private Duration getPreVoteTimeout() {
        return Comparators.min(getSilence().minus(electionTimeout), electionTimeout.dividedBy(2));
    }

    /** Returns a semaphore that gets one permit per granted pre-vote. A voter with a live leader grants none. */
    private Semaphore requestPreVotes(List<LogPeer> voters) {
        var grants = new Semaphore(0);
        var status = replica.getStatus();
        for (LogPeer voter : voters) {
            if (voter.nodeId().equals(options.nodeId())) {
                continue;
            }
            var request = RequestVoteRequestProto.newBuilder()
                    .setServerRequest(
                            RatisTypes.createRequestHeader(options.groupName(), options.nodeId(), voter.nodeId()))
                    .setPreVote(true)
                    .setCandidateTerm(status.getTerm())
                    .setCandidateLastEntry(RatisTypes.getLastEntry(status).toProto())
                    .build();
            Thread.ofPlatform().name(options.groupName() + "-pre-vote").daemon().start(() -> {
                try {
                    if (server.getServerRpc()
                            .requestVote(request)
                            .getServerReply()
                            .getSuccess()) {
                        grants.release();
                    }
                } catch (IOException | RuntimeException e) {
                    LOG.debug(
                            "No pre-vote from node={} in log={}: {}",
                            voter.nodeId(),
                            options.groupName(),
                            e.toString());
                }
            });
        }
        return grants;
    }

    /** Ratis refuses the request if {@code silentLeader} has been replaced meanwhile. */
    private void startElection(LogPeer silentLeader) {
        LOG.info("stage=electing log={} silent_leader={}", options.groupName(), silentLeader.nodeId());
        try {
            server.startLeaderElection(RatisTypes.createElectionRequest(
                    options.groupName(), silentLeader.nodeId(), replica.getStatus(), options.nodeId()));
        } catch (IOException e) {
            LOG.debug("Cannot start an election in log={}", options.groupName(), e);
        }
    }
}
