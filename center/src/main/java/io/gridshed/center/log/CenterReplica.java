package io.gridshed.center.log;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.centerstate.CenterState;
import io.gridshed.client.config.CellMap;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DecisionCopy;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.log.LargeRequestGate;
import io.gridshed.server.node.Futures;
import io.gridshed.server.task.TimedWaiter;
import io.gridshed.server.upgrade.UpgradeProblems;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * This node's handle on the center's log and state. Thread-safe. Appends and barriers block, and throw
 * {@link LogUnavailableException} or {@link OutcomeUnknownException}.
 */
public final class CenterReplica {
    private final CenterStateMachine stateMachine;
    private final ReplicatedLog log;
    private final TimeSource timeSource;
    private final LargeRequestGate largeRequests = new LargeRequestGate();
    private volatile CellMap cellMap;
    private volatile boolean isLeader;
    private volatile BiFunction<DecisionCopy, Predicate<String>, CompletableFuture<Boolean>> decisionProtector =
            (_, _) -> CompletableFuture.completedFuture(true);

    private CenterReplica(
            CenterStateMachine stateMachine, ReplicatedLog log, TimeSource timeSource, List<String> regions) {
        this.stateMachine = stateMachine;
        this.log = log;
        this.timeSource = timeSource;
        cellMap = CellMap.ofSingleCells(regions);
    }

    /** @param log the log that drives {@code stateMachine} */
    public static CenterReplica createReplica(
            CenterStateMachine stateMachine, ReplicatedLog log, TimeSource timeSource, List<String> regions) {
        var replica = new CenterReplica(stateMachine, log, timeSource, regions);
        log.addLeadershipListener(isLeader -> {
            replica.isLeader = isLeader;
            // A listener must not block, and the state's lock may be held.
            Thread.startVirtualThread(replica::signalChange);
        });
        return replica;
    }

    public CellMap getCellMap() {
        return cellMap;
    }

    public void setCellMap(CellMap newCellMap) {
        cellMap = newCellMap;
    }

    /** Leadership only decides which node delivers. Two nodes that deliver at once do no harm. */
    public boolean isLeader() {
        return isLeader;
    }

    /** See {@link ReplicatedLog#addLeaderHealthCheck}. */
    public void addLeaderHealthCheck(String name, BooleanSupplier isHealthy) {
        log.addLeaderHealthCheck(name, isHealthy);
    }

    public LogStatus getLogStatus() {
        return log.getStatus();
    }

    public TimedWaiter getWaiter() {
        return stateMachine.getWaiter();
    }

    public TimeSource getTimeSource() {
        return timeSource;
    }

    public long getEpochMillis() {
        return timeSource.getEpochMillis();
    }

    /** Returns a time that has passed, even if this node's clock is ahead and no region can tell it so. */
    public long getEarliestEpochMillis() {
        return timeSource.isUnchecked()
                ? readState(state -> state.limitToCheckedTime(getEpochMillis()))
                : getEpochMillis();
    }

    /** Reads this node's state, which may be out of date. {@code reader} runs under a lock and must not block. */
    public <T> T readState(Function<CenterState, T> reader) {
        return stateMachine.readState(reader);
    }

    /** Reads a state that includes every entry committed before this call. */
    public <T> T readCurrentState(Function<CenterState, T> reader) {
        awaitBarrier();
        return readState(reader);
    }

    /** See {@link ReplicatedLog#awaitArchived}. Must not be called under the state's lock. */
    public CompletableFuture<Long> awaitArchivedAsync(ArchiveScope scope) {
        return log.awaitArchived(scope);
    }

    public void awaitArchived(ArchiveScope scope) {
        Futures.awaitResult(log.awaitArchived(scope));
    }

    public boolean conflictsWithArchive() {
        return log.conflictsWithArchive();
    }

    /** Starts making {@code decision} survive the loss of the center, and returns whether that has succeeded within a short timeout. */
    public CompletableFuture<Boolean> protectDecision(Decision decision) {
        return protectDecision(decision, _ -> true);
    }

    /** @param regionFilter selects the regions that may get a copy */
    public CompletableFuture<Boolean> protectDecision(Decision decision, Predicate<String> regionFilter) {
        return decisionProtector.apply(
                DecisionCopy.newBuilder().setDecision(decision).build(), regionFilter);
    }

    /** As {@link #protectDecision(Decision)}, with the documents in {@code copy}. */
    public CompletableFuture<?> protectDocuments(DecisionCopy copy) {
        return decisionProtector.apply(copy, _ -> true);
    }

    public void setDecisionProtector(
            BiFunction<DecisionCopy, Predicate<String>, CompletableFuture<Boolean>> protector) {
        decisionProtector = protector;
    }

    public void awaitBarrier() {
        Futures.awaitResult(log.readBarrier());
    }

    /**
     * Waits until {@code condition} holds, and returns false after {@code timeout}. The condition is tested under the
     * state's lock after every entry, leadership change and {@link #signalChange}.
     */
    public boolean awaitCondition(Duration timeout, Predicate<CenterState> condition) {
        try {
            return stateMachine.awaitCondition(timeout, condition);
        } catch (InterruptedException e) {
            throw reportStop();
        }
    }

    /** As {@link #awaitCondition}, but tests {@code condition} only when an outbox item of {@code requestId} is confirmed. */
    public boolean awaitOutboxCondition(String requestId, Duration timeout, Predicate<CenterState> condition) {
        try {
            return stateMachine.awaitOutboxCondition(requestId, timeout, condition);
        } catch (InterruptedException e) {
            throw reportStop();
        }
    }

    private static OutcomeUnknownException reportStop() {
        Thread.currentThread().interrupt();
        return new OutcomeUnknownException("The node is stopping");
    }

    public void signalChange() {
        stateMachine.signalChange();
    }

    /** Returns the version of this node's state, which may be out of date. Does not block. */
    public int getClusterVersion() {
        return stateMachine.getClusterVersion();
    }

    /** See {@link CenterState#isAtLeastVersion7}. False may be out of date. Does not block. */
    public boolean isAtLeastVersion7() {
        return getClusterVersion() > ClusterVersion.PREVIOUS;
    }

    /** See {@link UpgradeProblems#requireVersion7}. Must not be called under the state's lock. */
    public void requireVersion7(String feature) {
        UpgradeProblems.requireVersion7(
                isAtLeastVersion7() || readCurrentState(CenterState::isAtLeastVersion7), feature);
    }

    /** Commits the entry that raises the log to {@code version}, unless it has that. Every member must support it. */
    public void raiseClusterVersion(int version) {
        if (getClusterVersion() < version) {
            Futures.awaitResult(log.appendEntry(ClusterVersion.createEntry(version)));
        }
    }

    /** Commits {@code content}, and returns the state machine's result. */
    public byte[] appendEntry(CenterEntry.Builder content) {
        int requestBytes = content.getRequest().getSerializedSize();
        return Futures.awaitResult(largeRequests.submitRequest(requestBytes, () -> appendEntryAsync(content)))
                .result();
    }

    public CompletableFuture<AppliedEntry> appendEntryAsync(CenterEntry.Builder content) {
        return log.appendEntry(content.setFormatVersion(getClusterVersion())
                .setIsTimeUnchecked(timeSource.isUnchecked())
                .setTimeMillis(getEpochMillis())
                .addAllRegions(cellMap.listCells())
                .build()
                .toByteArray());
    }

    /** Parses the result of a request or an import. */
    public static Decision parseDecision(byte[] result) {
        return parseMessage(Decision.parser(), result, "The decision");
    }
}
