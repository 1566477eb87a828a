package io.gridshed.simulator.deterministic.log;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.gridshed.archive.RecordingStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.Leadership;
import io.gridshed.replication.LeadershipListener;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.RestartRule;
import io.gridshed.replication.proto.ReplicaStatus;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One replica of a {@link LogGroup}: appends, quorum read barriers, the restart rule, applying and snapshots. */
public final class SimulatedLog implements ReplicatedLog {
    private static final long APPEND_TIMEOUT_MICROS = 10 * EventQueue.SECOND;
    private static final long BARRIER_TIMEOUT_MICROS = 2 * EventQueue.SECOND;
    private static final long STATUS_TIMEOUT_MICROS = 700 * EventQueue.MILLISECOND;
    private static final long MAX_SNAPSHOT_WRITE_MICROS = 3 * EventQueue.SECOND;
    private static final byte[] NO_RESULT = {};

    private record BarrierWait(LogPosition entry, CompletableFuture<Long> result) {}

    final SimulatedProcess process;
    final Consensus consensus;

    private final LogGroup group;
    private final ReplicaDisk disk;
    private final StateMachine stateMachine;
    private final String nodeId;
    private final long startMicros;
    private final long replayDelayMicros;
    private final Leadership leadership = new Leadership();
    private final CompletableFuture<Void> readiness = new CompletableFuture<>();
    private final Set<Proposal> proposals = new LinkedHashSet<>();
    private final List<BarrierWait> barrierWaits = new ArrayList<>();
    private LogPosition applied = new LogPosition(0, 0);
    private long capturedIndex;
    private long fenceTerm;
    private ToLongFunction<byte[]> drawProposalDelayMicros = _ -> 0;
    private boolean hasBounds;
    private boolean isApplyScheduled;
    private boolean isLeadershipReported;

    SimulatedLog(LogGroup group, SimulatedProcess process, ReplicaDisk disk, StateMachine stateMachine) {
        this.group = group;
        this.process = process;
        this.disk = disk;
        this.stateMachine = stateMachine;
        nodeId = process.getHost().getId();
        startMicros = process.getTrueMicros();
        replayDelayMicros = process.getRandom().drawLogUniform(EventQueue.MILLISECOND, 200 * EventQueue.MILLISECOND);
        consensus = new Consensus(group, process, disk, this::handleConsensusChange);
    }

    void startReplica() {
        restoreNewerSnapshot(Coverage.SNAPSHOT_RESTORED_AT_START);
        scheduleApply();
        consensus.startTimer();
        process.scheduleTask(0, this::applyRestartRule);
    }

    /** Returns the state machine of the node, without the archiver's wrapper. */
    public StateMachine getStateMachine() {
        return ((RecordingStateMachine) stateMachine).getDelegate();
    }

    /** Delays each entry by the microseconds that {@code drawDelayMicros} returns for it, as a slow proposer would. */
    public void setProposalDelay(ToLongFunction<byte[]> drawDelayMicros) {
        drawProposalDelayMicros = drawDelayMicros;
    }

    @Override
    public CompletableFuture<AppliedEntry> appendEntry(byte[] entry) {
        ReplicatedLog.checkEntrySize(entry);
        if (!readiness.isDone()) {
            return CompletableFuture.failedFuture(createUnavailable());
        }
        long delayMicros = drawProposalDelayMicros.applyAsLong(entry);
        return delayMicros == 0
                ? submitProposal(entry)
                : readiness.thenComposeAsync(
                        _ -> submitProposal(entry), task -> process.scheduleTask(delayMicros, task));
    }

    @Override
    public CompletableFuture<Long> readBarrier() {
        var result = new CompletableFuture<Long>();
        long lateMicros = process.getTrueMicros() + TimeUnit.MICROSECONDS.convert(ControlTiming.SEND_WINDOW);
        var _ = result.whenComplete((_, failure) -> {
            group.observer.countCaseIf(failure != null, Coverage.BARRIER_FAILED);
            group.observer.countCaseIf(failure == null && process.getTrueMicros() > lateMicros, Coverage.BARRIER_LATE);
        });
        readQuorum(result, process.getTrueMicros() + BARRIER_TIMEOUT_MICROS);
        return result;
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return readiness;
    }

    @Override
    public LogStatus getStatus() {
        return new LogStatus(
                nodeId,
                readiness.isDone(),
                leadership.isLeader(),
                consensus.getLeaderId(),
                disk.term,
                applied.index(),
                Lists.transform(
                        group.members.getMembersList(),
                        member -> new LogPeer(
                                member.getNodeId(), member.getHost(), member.getPort(), member.getIsVoter())));
    }

    @Override
    public void addLeadershipListener(LeadershipListener listener) {
        leadership.addListener(listener);
    }

    @Override
    public CompletableFuture<Void> transferLeadership() {
        consensus.stepDown();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<LogPeer> members) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("A simulated log has fixed members"));
    }

    @Override
    public void close() {
        process.killProcess();
    }

    /** Asks the peers for their status until the rule yields bounds, and again while there is no leader to follow. */
    private void applyRestartRule() {
        if (readiness.isDone()) {
            return;
        }
        if (hasBounds && consensus.getLeaderId() != null) {
            process.scheduleTask(STATUS_TIMEOUT_MICROS, this::applyRestartRule);
            return;
        }
        boolean haveOldElectionsEnded = process.getTrueMicros() - startMicros > 4 * Consensus.ELECTION_TIMEOUT_MICROS;
        Map<String, ReplicaStatus> statuses = new TreeMap<>(Map.of(nodeId, describeReplica()));
        queryPeers(SimulatedLog::describeReplica, status -> statuses.put(status.getNodeId(), status));
        process.scheduleTask(STATUS_TIMEOUT_MICROS, () -> {
            RestartRule.Decision decision =
                    RestartRule.evaluateReplies(nodeId, statuses, haveOldElectionsEnded, fenceTerm);
            if (decision instanceof RestartRule.Fence fence) {
                requestFence(fence);
            } else if (decision instanceof RestartRule.Bounds bounds) {

                consensus.voteFilter.updateBounds(bounds);
                if (!hasBounds) {
                    hasBounds = true;
                    catchUp();
                }
            }
            applyRestartRule();
        });
    }

    private void requestFence(RestartRule.Fence fence) {
        fenceTerm = fence.term();
        for (SimulatedLog peer : group.getReplicas()) {
            if (fence.nodeIds().contains(peer.nodeId)) {
                process.sendMessage(
                        peer.process, () -> peer.disk.fencedTerm = Math.max(peer.disk.fencedTerm, fence.term()));
            }
        }
    }

    private void catchUp() {
        var _ = submitProposal(null).whenComplete((_, failure) -> {
            if (failure == null) {
                group.observer.writeTrace(() -> nodeId + " has caught up with log=" + group.name);
                disk.isInitialized = true;
                readiness.complete(null);
                reportLeadership();
            } else {
                catchUp();
            }
        });
    }

    private LogUnavailableException createUnavailable() {
        return new LogUnavailableException("node=" + nodeId + " has not caught up or has no majority");
    }

    private ReplicaStatus describeReplica() {
        return ReplicaStatus.newBuilder()
                .setNodeId(nodeId)
                .setTerm(disk.term)
                .setLastEntryTerm(disk.getLastEntry().term())
                .setLastEntryIndex(disk.getLastIndex())
                .setIsInitialized(disk.isInitialized)
                .setFencedTerm(disk.fencedTerm)
                .setIsReady(readiness.isDone())
                .setLeaderId(Strings.nullToEmpty(consensus.getLeaderId()))
                .addVoterSets(group.members)
                .build();
    }

    /** A peer for which {@code question} returns null does not answer. */
    private <T> void queryPeers(Function<SimulatedLog, @Nullable T> question, Consumer<T> answerConsumer) {
        for (SimulatedLog peer : group.getReplicas()) {
            if (!peer.nodeId.equals(nodeId)) {
                process.sendMessage(peer.process, () -> {
                    T answer = question.apply(peer);
                    if (answer != null) {
                        peer.process.sendMessage(process, () -> answerConsumer.accept(answer));
                    }
                });
            }
        }
    }

    private void readQuorum(CompletableFuture<Long> result, long deadlineMicros) {
        long remainingMicros = deadlineMicros - process.getTrueMicros();
        if (result.isDone()) {
            return;
        }
        if (remainingMicros <= 0) {
            result.completeExceptionally(createUnavailable());
            return;
        }
        process.scheduleTask(
                Math.min(remainingMicros, STATUS_TIMEOUT_MICROS), () -> readQuorum(result, deadlineMicros));
        if (readiness.isDone()) {
            List<LogPosition> lastEntries = new ArrayList<>(List.of(disk.getLastEntry()));
            this.<LogPosition>queryPeers(peer -> peer.readiness.isDone() ? peer.disk.getLastEntry() : null, entry -> {
                lastEntries.add(entry);
                if (!result.isDone() && group.isMajority(lastEntries.size())) {
                    barrierWaits.add(new BarrierWait(Collections.max(lastEntries), result));
                    completeBarriers();
                }
            });
        }
    }

    private void completeBarriers() {
        for (BarrierWait wait : List.copyOf(barrierWaits)) {
            if (wait.entry().compareTo(applied) <= 0) {
                wait.result().complete(applied.index());
            }
        }
        barrierWaits.removeIf(wait -> wait.result().isDone());
    }

    private CompletableFuture<AppliedEntry> submitProposal(byte @Nullable [] content) {
        var proposal = new Proposal(content);
        proposals.add(proposal);
        consensus.sendProposal(proposal);
        process.scheduleTask(APPEND_TIMEOUT_MICROS, () -> failProposal(proposal));
        return proposal.result;
    }

    private void failProposal(Proposal proposal) {
        if (proposals.remove(proposal)) {
            proposal.result.completeExceptionally(
                    proposal.sentTerm == Proposal.NOT_SENT
                            ? createUnavailable()
                            : new OutcomeUnknownException("The leader did not answer"));
        }
    }

    private void handleConsensusChange() {
        scheduleApply();
        sendWaitingProposals();
        reportLeadership();
    }

    /** Once an entry of a later term is applied, a proposal of an earlier one can never be, and may be sent again. */
    private void sendWaitingProposals() {
        for (Proposal proposal : proposals) {
            if (proposal.sentTerm == Proposal.NOT_SENT || proposal.sentTerm < applied.term()) {
                proposal.sentTerm = Proposal.NOT_SENT;
                consensus.sendProposal(proposal);
            }
        }
    }

    /** Listeners run on a simulated thread, so that the threads that they start are simulated too. */
    private void reportLeadership() {
        boolean isLeader = consensus.isLeader() && readiness.isDone() && applied.term() == disk.term;
        if (isLeader != isLeadershipReported) {
            isLeadershipReported = isLeader;
            process.startThread(() -> leadership.setLeader(isLeadershipReported));
        }
    }

    private void scheduleApply() {
        if (!isApplyScheduled && applied.index() < disk.commitIndex) {
            isApplyScheduled = true;
            long maxDelayMicros = readiness.isDone() ? EventQueue.MILLISECOND : replayDelayMicros;
            process.scheduleTask(
                    process.getRandom().nextLong(maxDelayMicros)
                            + process.getHost().drawSlownessMicros(),
                    () -> {
                        isApplyScheduled = false;
                        restoreNewerSnapshot(Coverage.SNAPSHOT_INSTALLED_BY_LEADER);
                        if (applied.index() < disk.commitIndex) {
                            applyEntry(applied.index() + 1);
                        }
                        completeBarriers();
                        handleConsensusChange();
                    });
        }
    }

    private void applyEntry(long index) {
        LogEntry entry = disk.getEntry(index);
        Proposal proposal = entry.proposal();
        byte[] content = proposal == null ? null : proposal.content;
        byte[] result = content == null ? NO_RESULT : stateMachine.applyEntry(index, content);
        applied = new LogPosition(entry.term(), index);
        if (group.recordAppliedEntry(index, entry) && content != null) {
            group.reportCommit(content, new AppliedEntry(index, result), process.getTrueMicros());
        }
        if (index - capturedIndex >= group.snapshotIntervalCount) {
            takeSnapshot();
        }
        if (proposal != null && proposals.remove(proposal)) {
            proposal.result.complete(new AppliedEntry(index, result));
        }
    }

    /** The snapshot is written some time after its capture, while later entries are applied. */
    private void takeSnapshot() {
        LogPosition position = applied;
        capturedIndex = position.index();
        StateMachine.Snapshot snapshot = stateMachine.captureSnapshot();
        process.scheduleTask(
                process.getRandom().nextLong(MAX_SNAPSHOT_WRITE_MICROS),
                () -> disk.storeSnapshot(
                        new ReplicaDisk.Snapshot(position.term(), position.index(), group.writeSnapshot(snapshot))));
    }

    private void restoreNewerSnapshot(Coverage situation) {
        ReplicaDisk.Snapshot snapshot = disk.getSnapshot();
        if (snapshot.index() <= applied.index()) {
            return;
        }
        group.observer.countCase(situation);
        try {
            stateMachine.restoreSnapshot(requireNonNull(snapshot.directory()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        applied = new LogPosition(snapshot.term(), snapshot.index());
        capturedIndex = snapshot.index();
        // The snapshot may hold any proposal that was sent.
        List.copyOf(proposals).forEach(this::failProposal);
    }
}
