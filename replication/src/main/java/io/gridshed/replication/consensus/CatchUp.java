package io.gridshed.replication.consensus;

import com.google.common.base.Stopwatch;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica from its start to the point at which it may answer: the restart rule, then a no-op of its own. */
public final class CatchUp {
    static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration EVALUATION_INTERVAL = Duration.ofMillis(200);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    private final LogOptions options;
    private final ReplicaView replica;
    private final PeerCaller peers;
    private final VoteFilter voteFilter;
    private final Set<LogPeer> knownPeers = ConcurrentHashMap.newKeySet();
    private final Stopwatch sinceStart = Stopwatch.createStarted();
    private final Stopwatch sinceReport = Stopwatch.createStarted();
    private long fenceTerm;

    public CatchUp(LogOptions options, ReplicaView replica, PeerCaller peers, VoteFilter voteFilter) {
        this.options = options;
        this.replica = replica;
        this.peers = peers;
        this.voteFilter = voteFilter;
        knownPeers.addAll(options.peers());
    }

    /** Adds addresses to ask, from any thread. A replica on an empty disk may know only those of retired voters. */
    public void addPeers(List<LogPeer> members) {
        knownPeers.addAll(members);
    }

    /**
     * Blocks until the replica has applied a no-op that it proposed after its start, and with it every entry that was
     * committed before.
     */
    public void runUntilReady(Supplier<CompletableFuture<?>> noOpAppender) throws InterruptedException {
        while (!voteFilter.isOpen()) {
            queryPeers();
            Thread.sleep(voteFilter.isOpen() ? Duration.ZERO : POLL_INTERVAL);
        }
        CompletableFuture<?> noOp = noOpAppender.get();
        var sinceQuery = Stopwatch.createStarted();
        while (!noOp.isDone() || noOp.isCompletedExceptionally()) {
            Thread.sleep(POLL_INTERVAL.dividedBy(5));
            if (noOp.isCompletedExceptionally()) {
                noOp = noOpAppender.get();
            }
            // The entry bound may name an uncommitted entry that no candidate has any more.
            if (replica.findLeader().isEmpty() && sinceQuery.elapsed().compareTo(STATUS_TIMEOUT) > 0) {
                queryPeers();
                sinceQuery.reset().start();
            }
            reportWaiting("no leader has replicated the log to this node yet");
        }
    }

    private void queryPeers() {
        switch (awaitDecision()) {
            case RestartRule.Bounds bounds -> voteFilter.updateBounds(bounds);
            case RestartRule.Fence fence -> requestFence(fence);
            case RestartRule.Wait wait -> reportWaiting(wait.reason());
        }
    }

    /** Runs one round of status requests. The rule holds for any subset of replies, so the round ends once they suffice. */
    private RestartRule.Decision awaitDecision() {
        boolean hadOldElectionsEnded = haveOldElectionsEnded();
        knownPeers.addAll(replica.getMembers());
        ReplicaStatus localStatus = replica.getStatus();
        Map<String, ReplicaStatus> peerReplies = new ConcurrentHashMap<>();
        CompletableFuture<Void> round = peers.requestStatuses(
                knownPeers.stream()
                        .filter(peer -> peer.isVoter() && !peer.nodeId().equals(options.nodeId()))
                        .toList(),
                STATUS_TIMEOUT,
                peerReplies);
        while (true) {
            round.copy()
                    .orTimeout(EVALUATION_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> null)
                    .join();
            boolean isRoundComplete = round.isDone();
            Map<String, ReplicaStatus> replies = new HashMap<>(peerReplies);
            replies.putIfAbsent(options.nodeId(), localStatus);
            // This replica's own membership may be as old as its disk.
            replies.values().stream()
                    .flatMap(status -> Members.getVoterSets(status).stream())
                    .flatMap(List::stream)
                    .forEach(knownPeers::add);
            RestartRule.Decision decision =
                    RestartRule.evaluateReplies(options.nodeId(), replies, hadOldElectionsEnded, fenceTerm);
            if (isRoundComplete || (hadOldElectionsEnded && !(decision instanceof RestartRule.Wait))) {
                return decision;
            }
            if (!hadOldElectionsEnded && haveOldElectionsEnded()) {
                return new RestartRule.Wait("the round began too early to omit the voters that have not answered");
            }
        }
    }

    /** A candidate stops counting votes after the longest election timeout. Twice that leaves a margin. */
    private boolean haveOldElectionsEnded() {
        return sinceStart.elapsed().compareTo(options.tuning().electionTimeout().multipliedBy(4)) > 0;
    }

    /** A failed request needs no handling: the next round of replies shows who has fenced the term. */
    private void requestFence(RestartRule.Fence fence) {
        fenceTerm = fence.term();
        CompletableFuture.allOf(knownPeers.stream()
                        .filter(peer -> fence.nodeIds().contains(peer.nodeId()))
                        .map(peer -> peers.fenceTerm(peer, fence.term(), STATUS_TIMEOUT)
                                .exceptionally(_ -> null))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        reportWaiting("voters " + fence.nodeIds() + " have not fenced term=" + fence.term());
    }

    private void reportWaiting(String reason) {
        if (sinceReport.elapsed().compareTo(REPORT_INTERVAL) > 0) {
            sinceReport.reset().start();
            LOG.warn("Node {} cannot serve log {} yet: {}", options.nodeId(), options.groupName(), reason);
        }
    }
}
