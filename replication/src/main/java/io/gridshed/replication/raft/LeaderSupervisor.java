package io.gridshed.replication.raft;

import com.google.common.base.Ticker;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.LeadershipTransferPolicy;
import io.gridshed.replication.consensus.Members;
import io.gridshed.replication.consensus.PeerCaller;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader that cannot do its job give up the leadership. Not thread-safe. */
final class LeaderSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderSupervisor.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private final LogOptions options;
    private final LocalReplica replica;
    private final PeerCaller peers;
    private final GuardedTransport transport;
    private final LeadershipTransferPolicy transferPolicy;
    private Set<FollowerAppender> stoppedAppenders = Set.of();
    private boolean wasMajoritySilent;

    LeaderSupervisor(
            LogOptions options,
            LocalReplica replica,
            PeerCaller peers,
            GuardedTransport transport,
            Runnable noOpAppender) {
        transferPolicy = new LeadershipTransferPolicy(Ticker.systemTicker(), noOpAppender);
        this.options = options;
        this.replica = replica;
        this.peers = peers;
        this.transport = transport;
    }

    /** Call this regularly on every replica. It may block for seconds. */
    void superviseLeader() {
        stepDownWithoutMajority();
        restartStoppedAppenders();
        markMembersCaughtUp();
        transferLeadershipIfImpaired();
    }

    /** Ratis checks its majority only when it has no other work, so never while requests arrive. */
    private void stepDownWithoutMajority() {
        // The second observation rules out that only this process was paused.
        boolean isMajoritySilent = replica.getInfo().isLeaderReady() && !hasResponsiveMajority();
        if (isMajoritySilent && wasMajoritySilent) {
            LOG.warn("Node {} stops leading log {}: no majority answers", options.nodeId(), options.groupName());
            var _ = replica.stepDown();
        }
        wasMajoritySilent = isMajoritySilent;
    }

    private boolean hasResponsiveMajority() {
        Duration timeout = options.tuning().electionTimeout().multipliedBy(4);
        Set<String> nodeIds = new HashSet<>(Set.of(options.nodeId()));
        transport.getAppenders().stream()
                .filter(appender -> appender.getSilence().compareTo(timeout) < 0)
                .forEach(appender -> nodeIds.add(appender.getFollowerId().toString()));
        return Members.isMajority(replica.getVoterSets(), nodeIds);
    }

    /** After a failed membership change, Ratis also stops the senders to members that joined or recovered in this term. */
    private void restartStoppedAppenders() {
        Set<FollowerAppender> stopped = replica.getInfo().isLeaderReady()
                ? replica.getMembers().stream()
                        .flatMap(member -> transport.findStoppedAppender(member.nodeId()).stream())
                        .collect(Collectors.toSet())
                : Set.of();
        // Ratis itself replaces a sender that has just failed.
        stopped.stream()
                .filter(stoppedAppenders::contains)
                .forEach(appender -> appender.getLeaderState().restart(appender));
        stoppedAppenders = stopped;
    }

    private void markMembersCaughtUp() {
        List<String> memberIds =
                replica.getMembers().stream().map(LogPeer::nodeId).toList();
        transport.getAppenders().stream()
                .filter(appender -> memberIds.contains(appender.getFollowerId().toString()))
                .forEach(FollowerAppender::markCaughtUp);
    }

    private void transferLeadershipIfImpaired() {
        ReplicaStatus status = replica.getStatus();
        if (!replica.getInfo().isLeader() || !LeadershipTransferPolicy.isImpaired(status)) {
            transferPolicy.clearCandidates();
            return;
        }
        List<LogPeer> otherVoters = replica.getMembers().stream()
                .filter(member -> member.isVoter() && !member.nodeId().equals(options.nodeId()))
                .toList();
        transferPolicy
                .selectSuccessor(
                        status,
                        peers.collectStatuses(otherVoters, STATUS_TIMEOUT).values())
                .ifPresent(successorId -> {
                    LOG.warn(
                            "Node {} transfers the leadership of log {} to node {}: is_stalled={} is_ready={} failed_checks={}",
                            options.nodeId(),
                            options.groupName(),
                            successorId,
                            status.getIsStalled(),
                            status.getIsReady(),
                            status.getFailedChecksList());
                    transferPolicy.clearCandidates();
                    replica.transferLeadership(successorId);
                });
    }
}
