package io.gridshed.archive;

/** What one replica last found in its log's archive. */
public enum ArchiverState {
    /** The replica has not read the archive yet. */
    STARTING,
    /** The archive is a prefix of the log, and the replica can append to it. */
    CURRENT,
    /** The archive is empty, damaged or too far behind, until the leader has uploaded a snapshot. */
    NEEDS_SNAPSHOT,
    /** The last access has failed. */
    UNAVAILABLE,
    /** The archive has entries that this log has lost, as after a start from old disks. */
    ROLLED_BACK,
    /** Other nodes were restored from the archive. */
    SUPERSEDED;

    /** Returns whether the log is proven not to be the archive's, so that only a restore can continue. */
    public boolean isConflict() {
        return this == ROLLED_BACK || this == SUPERSEDED;
    }
}
