package io.gridshed.replication;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Deterministic state derived from a log. The log calls these methods one at a time, on its apply thread.
 *
 * <p>An instance starts empty at every process start, also if it keeps files: the log restores the newest snapshot, if
 * there is one, and replays the entries after it. An exception from any method is fatal to the node, so return an
 * expected rejection as a result.
 */
public interface StateMachine {
    /**
     * Applies one committed entry and returns the result for the caller of {@link ReplicatedLog#appendEntry}.
     * Indexes are positive and increase, with gaps. The state machine may keep {@code entry} but must not modify it.
     */
    byte[] applyEntry(long index, byte[] entry);

    /** Captures the current state quickly, without I/O that grows with the state. */
    Snapshot captureSnapshot();

    /**
     * Replaces the whole state with the snapshot in {@code directory}. This also happens while the node runs, when it
     * has fallen behind the leader's compacted log. The directory is read-only and may be deleted afterwards, so
     * hard-link any file that is needed later.
     */
    void restoreSnapshot(Path directory) throws IOException;

    /**
     * Returns whether the log may still be that of an earlier release. Meanwhile the replica is not ready, and proposes
     * only the entry of {@link #prepareCheckpoint}. Any thread may call this.
     */
    default boolean isMigrationPending() {
        return false;
    }

    /**
     * Converts the state so far, or throws, and returns the entry that ends a migration to this release. The log calls this
     * once it has caught up, concurrently with the other methods, also if no migration is pending.
     */
    default byte[] prepareCheckpoint() {
        return new byte[0];
    }

    /** Returns whether the log should take a snapshot without waiting for its schedule. */
    default boolean isSnapshotRequired() {
        return false;
    }

    /** State captured at one index, unaffected by later entries. */
    @FunctionalInterface
    interface Snapshot {
        /**
         * Writes files and subdirectories into the empty {@code directory}. Called once, on a background thread, while
         * later entries are applied. Hard links to immutable files avoid copies, and each kind of those needs a
         * {@link FileVerifier}. The log syncs and checksums the files.
         */
        void writeTo(Path directory) throws IOException;
    }
}
