package io.gridshed.replication;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One node's handle on a replicated log that drives a {@link StateMachine}.
 *
 * <p>All methods are thread-safe, work on any node of the group, and do not block. Every future completes within a
 * bounded time. Futures may complete on the apply thread, so a dependent stage must not block; use an {@code Async}
 * stage for anything slow.
 */
public interface ReplicatedLog extends AutoCloseable {
    /** The largest entry that {@link #appendEntry} accepts. */
    int MAX_ENTRY_BYTES = 3 << 20;

    /**
     * Appends {@code entry}, through the leader if this node is not the leader, and through a leader change if one
     * happens. One call applies the entry at most once. Concurrent calls may be applied in any order. The caller must
     * not modify {@code entry} afterwards. A log with an archive delays bulk data while that is behind.
     *
     * @return a future that completes once the entry is durable on a majority and applied <em>on this node</em>. It
     *     fails with {@link LogUnavailableException} if the entry will never be applied, and with
     *     {@link OutcomeUnknownException} if it may have been or may yet be.
     * @throws IllegalArgumentException if {@code entry} is longer than {@link #MAX_ENTRY_BYTES}
     */
    CompletableFuture<AppliedEntry> appendEntry(byte[] entry);

    /**
     * Waits until this node has applied every entry that was committed before this call. Concurrent calls share one
     * round trip. The proof is gathered after the call, so a monotonic time taken just before it is a safe start time.
     *
     * @return a future of the index up to which this node has applied the log. It fails with
     *     {@link LogUnavailableException} if freshness could not be proven in time.
     */
    CompletableFuture<Long> readBarrier();

    /** Returns a future that completes when this node has first caught up after its start. It has no timeout. */
    CompletableFuture<Void> awaitReady();

    /** Returns this node's current view of the group. */
    LogStatus getStatus();

    /** Registers {@code listener}, and calls it at once if this node is the leader now. */
    void addLeadershipListener(LeadershipListener listener);

    /** Hands leadership to another voter. Completes at once if this node is not the leader. */
    CompletableFuture<Void> transferLeadership();

    /**
     * Declares something that the leader must be able to do besides replication. A leader whose log has stalled, or whose
     * health checks fail, transfers leadership to a voter that is less impaired. A log that cannot compare its voters ignores the call.
     *
     * @param isHealthy whether this node passes the check now, as leader or not. It must not block.
     */
    default void addLeaderHealthCheck(String name, BooleanSupplier isHealthy) {}

    /** Replaces the group's members, one voter at a time. New members must already be running, started on an empty directory. */
    CompletableFuture<Void> changeMembers(List<LogPeer> members);

    /**
     * Hard-links a snapshot with every entry committed before this call into the new {@code directory}, which must be on
     * the replica's file system.
     *
     * @return a future of the snapshot's last index. It fails if the log keeps no snapshots.
     */
    default CompletableFuture<Long> exportSnapshot(Path directory) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("This log keeps no snapshots"));
    }

    /**
     * Waits until the entries of {@code scope} would survive the loss of the whole site. Unlike the other methods, this one
     * blocks while an entry is being applied, so the caller must not hold a lock of the state machine.
     *
     * @return a future of the last index in {@code scope}. It fails with {@link LogUnavailableException} if the archive does
     *     not confirm in time. A log without an archive returns 0 at once.
     */
    default CompletableFuture<Long> awaitArchived(ArchiveScope scope) {
        return CompletableFuture.completedFuture(0L);
    }

    /** Returns whether the archive works, but so slowly that a producer of many entries should wait. */
    default boolean isArchiveBehind() {
        return false;
    }

    /** Returns whether the archive proves that this log was rolled back, or was replaced by a restored one. */
    default boolean conflictsWithArchive() {
        return false;
    }

    /** Stops this node's replica and fails its pending futures. */
    @Override
    void close();

    /** Throws {@link IllegalArgumentException} if {@code entry} is longer than {@link #MAX_ENTRY_BYTES}. */
    static void checkEntrySize(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "entry.length=" + entry.length + " exceeds MAX_ENTRY_BYTES=" + MAX_ENTRY_BYTES);
        }
    }

    /** Has this replica write a snapshot soon, which frees the files that only the previous one holds. Does not wait for it. */
    default void requestSnapshot() {}
}
