package io.gridshed.replication;

/** What {@link ReplicatedLog#awaitArchived} waits for. */
public enum ArchiveScope {
    /** The applied entries that nobody may learn of before they are archived, such as imports and results. */
    GATED_ENTRIES,
    /** Every entry that this node has applied. */
    APPLIED_ENTRIES,
    /** The same, and a write that starts after the call. This tests the archive before a gated entry is appended. */
    NEW_WRITE
}
