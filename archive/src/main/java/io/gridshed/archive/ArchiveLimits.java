package io.gridshed.archive;

/**
 * The bounds of an archiver's memory, and of a restore's replay.
 *
 * @param bufferBytes the unarchived entries that a replica keeps. If more accumulate, the archive continues with a snapshot.
 * @param snapshotRecordCount a snapshot is archived after this many records
 * @param snapshotEntryBytes and after this many bytes of entries
 */
public record ArchiveLimits(long bufferBytes, int snapshotRecordCount, long snapshotEntryBytes) {
    public static final ArchiveLimits DEFAULT = new ArchiveLimits(32L << 20, 3000, 256L << 20);
}
