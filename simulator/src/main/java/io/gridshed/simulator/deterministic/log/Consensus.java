package io.gridshed.simulator.deterministic.log;

import static java.util.Objects.requireNonNull;

import io.gridshed.replication.consensus.VoteFilter;
import io.gridshed.replication.consensus.VoteRequest;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in Raft: elections with a pre-vote, replication, and a leader that steps down without a majority.
 * It stands in for Apache Ratis, and consults the production {@link VoteFilter} where the real transport does.
 */
final class Consensus {
    private static final long TICK_MICROS = 300 * EventQueue.MILLISECOND;
    static final long ELECTION_TIMEOUT_MICROS = 800 * EventQueue.MILLISECOND;
    private static final int MAX_APPEND_COUNT = 32;

    private record Ballot(long term, boolean isPreVote, long deadlineMicros, Set<String> voterIds) {}

    /** @param snapshot sent if the leader no longer has the entries that precede {@code entries} */
    private record Append(
            long term,
            long previousTerm,
            long previousIndex,
            List<LogEntry> entries,
            long commitIndex,
            ReplicaDisk.@Nullable Snapshot snapshot) {}

    /** What a leader knows of one follower. */
    private static final class Progress {
        long nextIndex;
        long matchIndex;
        long heardMicros;
    }

    final VoteFilter voteFilter = new VoteFilter();

    private final LogGroup group;
    private final SimulatedProcess process;
    private final ReplicaDisk disk;
    private final String nodeId;
    private final Runnable changeListener;
    private final Map<String, Progress> followers = new HashMap<>();
    private @Nullable Consensus leader;
    private @Nullable Ballot ballot;
    private long leaderHeardMicros;
    private long electionMicros;

    /** @param changeListener is called after the leader or the commit index has changed */
    Consensus(LogGroup group, SimulatedProcess process, ReplicaDisk disk, Runnable changeListener) {
        this.group = group;
        this.process = process;
        this.disk = disk;
        this.changeListener = changeListener;
        nodeId = process.getHost().getId();
    }

    void startTimer() {
        resetElectionTimer();
        process.repeatTask(this::handleTimer);
    }

    boolean isLeader() {
        return equals(leader);
    }

    @Nullable
    String getLeaderId() {
        return leader == null ? null : leader.nodeId;
    }

    /** Sends {@code proposal} to the leader, if one is known. That leader accepts it only in the present term. */
    void sendProposal(Proposal proposal) {
        Consensus destination = leader;
        long term = disk.term;
        if (destination != null) {
            proposal.sentTerm = term;
            process.sendMessage(destination.process, () -> {
                if (destination.isLeader() && destination.disk.term == term) {
                    destination.appendEntry(proposal);
                }
            });
        }
    }

    /** Steps down as leader, and lets another replica time out first. */
    void stepDown() {
        if (isLeader()) {
            setLeader(null);
            electionMicros = process.getTrueMicros() + 3 * ELECTION_TIMEOUT_MICROS;
        }
    }

    private long handleTimer() {
        long nowMicros = process.getTrueMicros();
        if (isLeader()) {
            long heardSinceMicros = nowMicros - 3 * ELECTION_TIMEOUT_MICROS;
            if (countsMajority(progress -> progress.heardMicros >= heardSinceMicros)) {
                forEachPeer(this::sendAppend);
            } else {
                stepDown();
            }
        } else if (nowMicros >= electionMicros) {
            setLeader(null);
            requestVotes(true);
        }
        return isLeader() || ballot != null ? TICK_MICROS : electionMicros - nowMicros;
    }

    private void requestVotes(boolean isPreVote) {
        resetElectionTimer();
        ballot = null;
        long term = disk.term + 1;
        VoteRequest request = new VoteRequest(term, disk.getLastEntry(), isPreVote);
        // Ratis raises its term before the filter sees the request, which is how it passes the filter's term bound.
        if (!isPreVote) {
            disk.term = term;
            disk.votedFor = nodeId;
        }
        if (!passesVoteFilter(request)) {
            return;
        }
        var started = new Ballot(
                term, isPreVote, process.getTrueMicros() + 2 * ELECTION_TIMEOUT_MICROS, new HashSet<>(List.of(nodeId)));
        ballot = started;
        forEachPeer(peer -> process.sendMessage(peer.process, () -> {
            boolean isGranted = peer.decideVote(nodeId, request);
            long peerTerm = peer.disk.term;
            peer.process.sendMessage(process, () -> countVote(started, peer.nodeId, isGranted, peerTerm));
        }));
    }

    private boolean decideVote(String candidateId, VoteRequest request) {
        boolean hasLeader =
                isLeader() || (leader != null && process.getTrueMicros() - leaderHeardMicros < ELECTION_TIMEOUT_MICROS);
        if (hasLeader || request.candidateTerm() < disk.term || !passesVoteFilter(request)) {
            return false;
        }
        boolean isUpToDate = request.candidateLastEntry().compareTo(disk.getLastEntry()) >= 0;
        if (request.isPreVote()) {
            return isUpToDate;
        }
        observeTerm(request.candidateTerm());
        if (isUpToDate && disk.votedFor == null) {
            disk.votedFor = candidateId;
            resetElectionTimer();
        }
        return candidateId.equals(disk.votedFor);
    }

    @SuppressWarnings("ReferenceEquality") // Two ballots of one term are different attempts.
    private void countVote(Ballot answered, String voterId, boolean isGranted, long voterTerm) {
        observeTerm(voterTerm);
        if (answered != ballot || !isGranted || process.getTrueMicros() > answered.deadlineMicros()) {
            return;
        }
        answered.voterIds().add(voterId);
        if (group.isMajority(answered.voterIds().size())) {
            if (answered.isPreVote()) {
                requestVotes(false);
            } else {
                becomeLeader();
            }
        }
    }

    private void becomeLeader() {
        group.observer.writeTrace(() -> nodeId + " leads log=" + group.name + " in term=" + disk.term);
        group.observer.countCase(Coverage.LEADER_ELECTED);
        group.observer.countCaseIf(!group.findLeaders().isEmpty(), Coverage.TWO_NODES_BELIEVE_THEY_LEAD);
        forEachPeer(peer -> {
            var progress = new Progress();
            progress.nextIndex = disk.getLastIndex() + 1;
            progress.heardMicros = process.getTrueMicros();
            followers.put(peer.nodeId, progress);
        });
        setLeader(this);
        appendEntry(null);
    }

    private void appendEntry(@Nullable Proposal proposal) {
        disk.appendEntry(new LogEntry(disk.term, proposal));
        forEachPeer(this::sendAppend);
    }

    private void sendAppend(Consensus peer) {
        Progress progress = requireNonNull(followers.get(peer.nodeId));
        ReplicaDisk.Snapshot snapshot = disk.getSnapshot();
        long previousIndex = Math.max(progress.nextIndex - 1, snapshot.index());
        var append = new Append(
                disk.term,
                disk.getTerm(previousIndex),
                previousIndex,
                disk.copyEntries(previousIndex + 1, MAX_APPEND_COUNT),
                disk.commitIndex,
                progress.nextIndex <= snapshot.index() ? snapshot : null);
        process.sendMessage(peer.process, () -> peer.receiveAppend(this, append));
    }

    private void receiveAppend(Consensus sender, Append append) {
        if (!voteFilter.isOpen()) {
            return;
        }
        long minimumTerm = getMinimumLeaderTerm();
        if (append.term() < minimumTerm) {
            process.sendMessage(sender.process, () -> sender.observeTerm(minimumTerm));
            return;
        }
        observeTerm(append.term());
        boolean isStored = append.term() == disk.term && storeAppend(sender, append);
        long term = disk.term;
        // After a refusal, the commit index is a position at which the two logs are known to agree.
        long matchIndex = isStored ? append.previousIndex() + append.entries().size() : disk.commitIndex;
        process.sendMessage(sender.process, () -> sender.receiveAppendReply(this, append, term, isStored, matchIndex));
    }

    private boolean storeAppend(Consensus sender, Append append) {
        leaderHeardMicros = process.getTrueMicros();
        resetElectionTimer();
        setLeader(sender);
        long oldCommitIndex = disk.commitIndex;
        if (append.snapshot() != null) {
            disk.storeSnapshot(append.snapshot());
        }
        long index = append.previousIndex();
        long snapshotIndex = disk.getSnapshot().index();
        if (index > disk.getLastIndex() || (index > snapshotIndex && disk.getTerm(index) != append.previousTerm())) {
            return false;
        }
        for (LogEntry entry : append.entries()) {
            index++;
            if (index > snapshotIndex && index <= disk.getLastIndex() && disk.getTerm(index) != entry.term()) {
                group.observer.countCase(Coverage.UNCOMMITTED_ENTRY_OVERWRITTEN);
                disk.truncateFrom(index);
                disk.commitIndex = Math.min(disk.commitIndex, index - 1);
            }
            if (index > disk.getLastIndex()) {
                disk.appendEntry(entry);
            }
        }
        disk.commitIndex = Math.max(disk.commitIndex, Math.min(append.commitIndex(), index));
        if (disk.commitIndex != oldCommitIndex) {
            changeListener.run();
        }
        return true;
    }

    private void receiveAppendReply(Consensus peer, Append append, long term, boolean isStored, long matchIndex) {
        observeTerm(term);
        if (!isLeader() || append.term() != disk.term) {
            return;
        }
        Progress progress = requireNonNull(followers.get(peer.nodeId));
        progress.heardMicros = process.getTrueMicros();
        if (!isStored) {
            // A follower whose disk was rolled back no longer has what it acknowledged.
            progress.matchIndex = Math.min(progress.matchIndex, matchIndex);
            progress.nextIndex = Math.min(matchIndex, disk.getLastIndex()) + 1;
        } else if (matchIndex > progress.matchIndex || matchIndex >= progress.nextIndex) {
            progress.matchIndex = Math.max(progress.matchIndex, matchIndex);
            progress.nextIndex = progress.matchIndex + 1;
            if (matchIndex > disk.commitIndex
                    && disk.getTerm(matchIndex) == disk.term
                    && countsMajority(other -> other.matchIndex >= matchIndex)) {
                disk.commitIndex = matchIndex;
                changeListener.run();
                forEachPeer(this::sendAppend);
            } else if (progress.nextIndex <= disk.getLastIndex()) {
                sendAppend(peer);
            }
        }
    }

    private boolean countsMajority(Predicate<Progress> condition) {
        int memberCount = 1;
        for (Progress progress : followers.values()) {
            memberCount += condition.test(progress) ? 1 : 0;
        }
        return group.isMajority(memberCount);
    }

    private boolean passesVoteFilter(VoteRequest request) {
        if (!voteFilter.isOpen()) {
            return false;
        }
        try {
            voteFilter.checkVote(request);
            return true;
        } catch (IOException e) {
            group.observer.countCase(Coverage.VOTE_REFUSED_BY_RESTART_RULE);
            return false;
        }
    }

    private long getMinimumLeaderTerm() {
        try {
            return voteFilter.getMinimumLeaderTerm(disk.fencedTerm);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void observeTerm(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = null;
            ballot = null;
            setLeader(null);
        }
    }

    private void setLeader(@Nullable Consensus newLeader) {
        if (newLeader != null) {
            ballot = null;
        }
        if (!Objects.equals(leader, newLeader)) {
            leader = newLeader;
            resetElectionTimer();
            changeListener.run();
        }
    }

    private void resetElectionTimer() {
        electionMicros = process.getTrueMicros()
                + process.getRandom().nextLong(ELECTION_TIMEOUT_MICROS, 2 * ELECTION_TIMEOUT_MICROS);
    }

    private void forEachPeer(Consumer<Consensus> action) {
        for (SimulatedLog replica : group.getReplicas()) {
            if (!replica.consensus.nodeId.equals(nodeId)) {
                action.accept(replica.consensus);
            }
        }
    }
}
