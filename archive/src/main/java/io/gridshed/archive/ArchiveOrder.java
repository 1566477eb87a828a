package io.gridshed.archive;

import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.archive.proto.EntryPosition;
import io.gridshed.archive.proto.RestorePoint;
import io.gridshed.archive.proto.TailSnapshot;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a log's archive relates to a snapshot of that log from elsewhere, such as a backup. */
public enum ArchiveOrder {
    EMPTY,
    /** The archive ended before the snapshot, whose replica did not know it as the log's archive: an old copy, or an abandoned one. */
    OBSOLETE,
    /** The archive is the one that the snapshot's replica wrote to, and lacks the snapshot's last entries. */
    PREFIX,
    EQUAL,
    NEWER,
    /** Each may have entries that the other lacks. */
    DIVERGED;

    /**
     * @param positionFile the content of the snapshot's {@link RecordingStateMachine#POSITION_FILE_NAME}, or null if it has none
     * @param snapshotMillis a time before the snapshot's capture
     */
    public static ArchiveOrder compareArchive(ArchiveHead head, byte @Nullable [] positionFile, long snapshotMillis)
            throws IOException {
        if (head.getSequence() == 0) {
            return EMPTY;
        }
        boolean isLater = head.getTimeMillis() >= snapshotMillis;
        if (positionFile == null) {
            return isLater ? NEWER : OBSOLETE;
        }
        TailSnapshot tail = TailSnapshot.parseFrom(positionFile);
        EntryPosition archived = head.getPosition();
        if (archived.getIndex() >= tail.getLastPosition().getIndex()) {
            if (!descendsFromSnapshot(head, tail)) {
                return DIVERGED;
            }
            if (archived.equals(tail.getLastPosition())) {
                return EQUAL;
            }
            return isLater ? NEWER : DIVERGED;
        }
        if (tail.getKnownPositionsList().contains(archived)) {
            return PREFIX;
        }
        return isLater ? DIVERGED : OBSOLETE;
    }

    /** Returns whether the archive has the snapshot's restores, and every later one has retained the snapshot's last entry. */
    private static boolean descendsFromSnapshot(ArchiveHead head, TailSnapshot tail) {
        List<RestorePoint> archived = head.getRestorePointsList();
        int sharedCount = tail.getRestorePointsCount();
        return archived.size() >= sharedCount
                && archived.subList(0, sharedCount).equals(tail.getRestorePointsList())
                && archived.stream()
                        .skip(sharedCount)
                        .allMatch(point -> point.getRetainedIndex()
                                >= tail.getLastPosition().getIndex());
    }
}
