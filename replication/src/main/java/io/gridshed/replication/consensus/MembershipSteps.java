package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Splits a membership change into steps of one voter, whose old and new majorities always intersect. Joint consensus
 * does not suffice in Ratis: a new leader skips to the new voters even if the joint entry is uncommitted.
 * {@code model/membership.pml} checks this.
 */
public final class MembershipSteps {
    private MembershipSteps() {}

    /**
     * Returns the members after the next step from {@code current} to {@code target}. Voters are added before any is
     * removed, and the last step returns {@code target}.
     *
     * @param removalOrder the first is removed first
     */
    public static List<LogPeer> planNextStep(
            List<LogPeer> current, List<LogPeer> target, Comparator<LogPeer> removalOrder) {
        List<LogPeer> added = selectVoters(target, voter -> !isVoterIn(current, voter));
        List<LogPeer> removed = selectVoters(current, voter -> !isVoterIn(target, voter));
        if (added.size() + removed.size() <= 1) {
            return target;
        }
        List<LogPeer> members = new ArrayList<>(current);
        Optional<LogPeer> addition = added.stream().findFirst();
        LogPeer changed = addition.or(() -> removed.stream().min(removalOrder)).orElseThrow();
        members.removeIf(member -> member.nodeId().equals(changed.nodeId()));
        addition.ifPresent(members::add);
        return members;
    }

    private static List<LogPeer> selectVoters(List<LogPeer> members, Predicate<LogPeer> condition) {
        return members.stream().filter(LogPeer::isVoter).filter(condition).toList();
    }

    private static boolean isVoterIn(List<LogPeer> members, LogPeer peer) {
        return members.stream()
                .anyMatch(member -> member.isVoter() && member.nodeId().equals(peer.nodeId()));
    }
}
