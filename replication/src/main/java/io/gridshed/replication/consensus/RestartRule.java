package io.gridshed.replication.consensus;

import static java.util.Objects.requireNonNull;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides what a starting replica, whose disk may be old or empty, must assume that it promised before it stopped.
 *
 * <p>Every quorum that this replica was part of contains other voters. Once the replies intersect all such quorums,
 * their highest term and last entry bound whatever this replica voted for or acknowledged.
 *
 * <p>That covers only quorums that are complete. A silent voter may lead, still count a forgotten acknowledgement, and
 * complete its quorum at any later time. So, unless the leader of the highest term has replied, the voters that did
 * reply must first fence that term. {@code model/restart_five_voters.pml} checks this.
 */
public final class RestartRule {
    private RestartRule() {}

    public sealed interface Decision {}

    /** Upper bounds on the term and the entries that the replica may have forgotten. */
    public record Bounds(long minimumTerm, LogPosition minimumEntry) implements Decision {}

    /** The replies will suffice once these voters refuse appends up to {@code term}. */
    public record Fence(long term, List<String> nodeIds) implements Decision {}

    /** The replies do not suffice yet. */
    public record Wait(String reason) implements Decision {}

    /**
     * Evaluates one round of replies.
     *
     * @param statuses by node id, the local replica's included
     * @param haveOldElectionsEnded whether the round began so long after the start that any election in which the
     *     previous process voted has ended
     * @param previousFenceTerm the term of the first {@link Fence} since the start, or 0
     */
    public static Decision evaluateReplies(
            String nodeId, Map<String, ReplicaStatus> statuses, boolean haveOldElectionsEnded, long previousFenceTerm) {
        Collection<ReplicaStatus> replies = statuses.values();
        ReplicaStatus newest = replies.stream()
                .max(Comparator.comparing(LogPosition::getLastEntry).thenComparing(ReplicaStatus::getIsInitialized))
                .orElseThrow();
        if (replies.stream().noneMatch(ReplicaStatus::getIsInitialized)) {
            return new Wait("the directory is empty and no reachable peer has the group; "
                    + "only `cluster init` creates a group");
        }
        long term = replies.stream().mapToLong(ReplicaStatus::getTerm).max().orElseThrow();
        // The previous process took no part in later terms, and fencing them would depose each new leader.
        long fenceTerm = previousFenceTerm > 0 ? previousFenceTerm : term;
        boolean hasLeaderReplied = replies.stream().anyMatch(reply -> isLeader(reply, term));
        for (List<LogPeer> voters : Members.getVoterSets(newest)) {
            int majority = voters.size() / 2 + 1;
            List<String> silentIds = selectIds(voters, id -> !statuses.containsKey(id));
            List<String> emptyIds = selectIds(
                    voters, id -> statuses.containsKey(id) && !statuses.get(id).getIsInitialized());
            if (emptyIds.size() >= majority) {
                return new Wait("a majority of voters " + emptyIds + " lost their directories, "
                        + "so committed entries may be lost");
            }
            if (silentIds.isEmpty()) {
                continue;
            }
            List<String> unprovenIds =
                    selectIds(voters, id -> id.equals(nodeId) || silentIds.contains(id) || emptyIds.contains(id));
            // A leader that only this replica cannot reach is not deposed by a fence.
            boolean isLeaderSilent = replies.stream()
                    .anyMatch(reply -> reply.getTerm() == term && silentIds.contains(reply.getLeaderId()));
            if (unprovenIds.size() >= majority || isLeaderSilent || !haveOldElectionsEnded) {
                return new Wait("voters " + silentIds + " have not answered");
            }
            List<String> unfencedIds = selectIds(
                    voters,
                    id -> !unprovenIds.contains(id)
                            && requireNonNull(statuses.get(id)).getFencedTerm() < fenceTerm);
            if (!hasLeaderReplied && unprovenIds.size() + unfencedIds.size() >= majority) {
                return new Fence(fenceTerm, unfencedIds);
            }
        }
        return new Bounds(term, LogPosition.getLastEntry(newest));
    }

    /** The fields of a status are not read atomically, so the leader's identifier alone may be of an earlier term. */
    private static boolean isLeader(ReplicaStatus status, long term) {
        return status.getLeaderId().equals(status.getNodeId())
                && status.getTerm() == term
                && status.getLastEntryTerm() == term;
    }

    private static List<String> selectIds(List<LogPeer> voters, Predicate<String> condition) {
        return voters.stream().map(LogPeer::nodeId).filter(condition).toList();
    }
}
