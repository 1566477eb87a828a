package io.gridshed.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A single-node log without durability, for tests and simulation. It applies each entry on the calling thread before
 * {@link #appendEntry} returns, and starts as the leader.
 */
public final class InMemoryLog implements ReplicatedLog {
    private static final String NODE_ID = "in-memory";

    private final StateMachine stateMachine;
    private final Leadership leadership = new Leadership();
    private long appliedIndex;
    private boolean isAvailable = true;
    private volatile boolean isArchiveAvailable = true;

    public InMemoryLog(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
        leadership.setLeader(true);
    }

    @Override
    public synchronized CompletableFuture<AppliedEntry> appendEntry(byte[] entry) {
        ReplicatedLog.checkEntrySize(entry);
        if (!isAvailable) {
            return failAsUnavailable();
        }
        long index = ++appliedIndex;
        return CompletableFuture.completedFuture(new AppliedEntry(index, stateMachine.applyEntry(index, entry)));
    }

    @Override
    public synchronized CompletableFuture<Long> readBarrier() {
        return isAvailable ? CompletableFuture.completedFuture(appliedIndex) : failAsUnavailable();
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized LogStatus getStatus() {
        boolean isLeader = leadership.isLeader();
        return new LogStatus(NODE_ID, true, isLeader, isLeader ? NODE_ID : null, 1, appliedIndex, List.of());
    }

    @Override
    public void addLeadershipListener(LeadershipListener listener) {
        leadership.addListener(listener);
    }

    @Override
    public CompletableFuture<Void> transferLeadership() {
        setLeader(false);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<LogPeer> members) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("An in-memory log has one member"));
    }

    @Override
    public void close() {
        setAvailable(false);
    }

    /** Sets whether appends and barriers succeed, as if the majority were reachable or not. */
    public synchronized void setAvailable(boolean isAvailable) {
        this.isAvailable = isAvailable;
    }

    @Override
    public CompletableFuture<Long> awaitArchived(ArchiveScope scope) {
        return isArchiveAvailable || scope == ArchiveScope.GATED_ENTRIES
                ? CompletableFuture.completedFuture(0L)
                : failAsUnavailable();
    }

    /** Sets whether the log acts as if it could archive new entries. */
    public void setArchiveAvailable(boolean isArchiveAvailable) {
        this.isArchiveAvailable = isArchiveAvailable;
    }

    /** Gains or loses leadership, and notifies the listeners. */
    public void setLeader(boolean isLeader) {
        leadership.setLeader(isLeader);
    }

    /** Returns a log whose {@code replica} was restored from a snapshot written to the empty {@code directory}. */
    public synchronized InMemoryLog restoreInto(StateMachine replica, Path directory) throws IOException {
        stateMachine.captureSnapshot().writeTo(directory);
        replica.restoreSnapshot(directory);
        var log = new InMemoryLog(replica);
        log.appliedIndex = appliedIndex;
        return log;
    }

    private static <T> CompletableFuture<T> failAsUnavailable() {
        return CompletableFuture.failedFuture(new LogUnavailableException("The in-memory log is unavailable"));
    }
}
