package io.gridshed.replication.raft;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides what a starting replica, whose disk may be old or empty, must assume that it promised before it stopped.
 *
 * <p>Every quorum that this replica was part of contains other voters. Once the replies intersect all such quorums,
 * their highest term and last entry bound whatever this replica voted for or acknowledged.
 */
public final class RestartRule {
    private RestartRule() {}

    public sealed interface Decision {}

    /** Upper bounds on the term and the entries that the replica may have forgotten. */
    public record Bounds(long minimumTerm, TermIndex minimumEntry) implements Decision {}

    /** The replies do not suffice yet. */
    public record Wait(String reason) implements Decision {}

    /**
     * Evaluates one round of replies.
     *
     * @param statuses by node id, the local replica's included
     * @param haveOldElectionsEnded whether the round began so long after the start that any election in which the
     *     previous process voted has ended
     */
    public static Decision evaluate(String nodeId, Map<String, ReplicaStatus> statuses, boolean haveOldElectionsEnded) {
        Collection<ReplicaStatus> replies = statuses.values();
        ReplicaStatus newest = replies.stream()
                .max(Comparator.comparing(RatisTypes::getLastEntry).thenComparing(ReplicaStatus::getIsInitialized))
                .orElseThrow();
        if (replies.stream().noneMatch(ReplicaStatus::getIsInitialized)) {
            return new Wait("the directory is empty and no reachable peer has the group; "
                    + "only `cluster init` creates a group");
        }
        long term = replies.stream().mapToLong(ReplicaStatus::getTerm).max().orElseThrow();
        for (List<LogPeer> voters : RatisTypes.getVoterSets(newest)) {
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
            // A silent candidate or leader may still be counting this replica's forgotten vote or acknowledgement.
            boolean isLeaderSilent = replies.stream()
                    .anyMatch(reply -> reply.getTerm() == term && silentIds.contains(reply.getLeaderId()));
            if (unprovenIds.size() >= majority || isLeaderSilent || !haveOldElectionsEnded) {
                return new Wait("voters " + silentIds + " have not answered");
            }
        }
        return new Bounds(term, RatisTypes.getLastEntry(newest));
    }

    private static List<String> selectIds(List<LogPeer> voters, Predicate<String> condition) {
        return voters.stream().map(LogPeer::nodeId).filter(condition).toList();
    }
}
