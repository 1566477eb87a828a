package io.gridshed.replication.consensus;

import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule for a replica whose disk names it as the only voter, while its configuration lists others. It would
 * elect itself without a vote request that {@link VoteFilter} could refuse, so it asks them before it starts.
 */
public final class SoleVoterCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SoleVoterCheck.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int POLLS_PER_REPORT = 50;

    private SoleVoterCheck() {}

    /** Blocks until another voter has a newer log than {@code lastEntry}, or all have answered that they have none. */
    public static boolean isDiskOutdated(LogOptions options, PeerCaller peers, LogPosition lastEntry)
            throws InterruptedException {
        for (long pollCount = 1; ; pollCount++) {
            Map<String, ReplicaStatus> replies =
                    peers.collectStatuses(options.getOtherVoters(), CatchUp.STATUS_TIMEOUT);
            if (replies.values().stream().anyMatch(reply -> isVoterWithNewerLog(reply, lastEntry))) {
                return true;
            }
            List<String> silentIds = options.getOtherVoters().stream()
                    .map(LogPeer::nodeId)
                    .filter(nodeId -> !replies.containsKey(nodeId))
                    .toList();
            if (silentIds.isEmpty()) {
                return false;
            }
            if (pollCount % POLLS_PER_REPORT == 1) {
                LOG.warn(
                        "Node {} cannot serve log {} yet: its disk names it as the only voter, and voters {} of"
                                + " cluster.yaml have not answered",
                        options.nodeId(),
                        options.groupName(),
                        silentIds);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** A node that was still being added may hold entries that the sole voter sent but never wrote, nor committed. */
    private static boolean isVoterWithNewerLog(ReplicaStatus status, LogPosition lastEntry) {
        return LogPosition.getLastEntry(status).compareTo(lastEntry) > 0
                && Members.getVoterSets(status).stream()
                        .flatMap(List::stream)
                        .anyMatch(voter -> voter.nodeId().equals(status.getNodeId()));
    }
}
