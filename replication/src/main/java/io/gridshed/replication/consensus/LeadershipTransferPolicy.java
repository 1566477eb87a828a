package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides when a leader that cannot do its job hands over, and to which voter.
 *
 * <p>The successor must be strictly less impaired, so leadership stays where it is if all voters have the same fault.
 * It must have been so for {@link #TRANSFER_DELAY}, since voters notice the start and end of a common fault at
 * different times. An election on slow disks takes longer than most impairments last, so a majority must be able to
 * store its votes quickly. Not thread-safe.
 */
public final class LeadershipTransferPolicy {
    static final Duration TRANSFER_DELAY = Duration.ofSeconds(3);

    /** A stalled log is worst, and then a replica that has not caught up. */
    private static final Comparator<ReplicaStatus> BY_IMPAIRMENT = Comparator.comparing(ReplicaStatus::getIsStalled)
            .thenComparing(status -> !status.getIsReady())
            .thenComparingInt(ReplicaStatus::getFailedChecksCount);

    private final Ticker ticker;
    private final Runnable noOpAppender;

    /** By node id, since when each voter has been less impaired than the leader. */
    private final Map<String, Long> startNanosByCandidate = new HashMap<>();

    private LogPosition previousLastEntry = new LogPosition(0, -1);

    /** @param noOpAppender makes every voter flush, without waiting for it. An idle log says nothing about its disks. */
    public LeadershipTransferPolicy(Ticker ticker, Runnable noOpAppender) {
        this.ticker = ticker;
        this.noOpAppender = noOpAppender;
    }

    public static boolean isImpaired(ReplicaStatus status) {
        return status.getIsStalled() || !status.getIsReady() || status.getFailedChecksCount() > 0;
    }

    /** Evaluates one round of replies from the other voters. Returns the node id of the successor, if one is due. */
    public Optional<String> selectSuccessor(ReplicaStatus leader, Collection<ReplicaStatus> voters) {
        // The leader refuses proposals until its successor has its whole log.
        LogPosition requiredEntry = previousLastEntry;
        previousLastEntry = LogPosition.getLastEntry(leader);
        List<String> currentVoterIds = voters.stream()
                .filter(voter -> LogPosition.getLastEntry(voter).compareTo(requiredEntry) >= 0)
                .map(ReplicaStatus::getNodeId)
                .toList();
        List<String> promptVoterIds = Stream.concat(Stream.of(leader), voters.stream())
                .filter(voter -> !voter.getIsDiskSlow())
                .map(ReplicaStatus::getNodeId)
                .toList();
        boolean isMajorityPrompt = Members.isMajority(Members.getVoterSets(leader), promptVoterIds);
        List<String> candidateIds = voters.stream()
                .filter(voter -> isMajorityPrompt && !voter.getIsDiskSlow() && BY_IMPAIRMENT.compare(voter, leader) < 0)
                .sorted(BY_IMPAIRMENT.thenComparing(LogPosition::getLastEntry, Comparator.reverseOrder()))
                .map(ReplicaStatus::getNodeId)
                .toList();
        long nowNanos = ticker.read();
        startNanosByCandidate.keySet().retainAll(candidateIds);
        if (startNanosByCandidate.size() < candidateIds.size()) {
            noOpAppender.run();
        }
        candidateIds.forEach(nodeId -> startNanosByCandidate.putIfAbsent(nodeId, nowNanos));
        return candidateIds.stream()
                .filter(currentVoterIds::contains)
                .filter(nodeId ->
                        nowNanos - startNanosByCandidate.getOrDefault(nodeId, nowNanos) >= TRANSFER_DELAY.toNanos())
                .findFirst();
    }

    /** Forgets earlier rounds. Call it while this node is no impaired leader, and after each leadership transfer. */
    public void clearCandidates() {
        startNanosByCandidate.clear();
    }
}
