package io.gridshed.cell.readings;

import io.gridshed.archive.FileArchive;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import java.io.IOException;
import java.util.List;

/**
 * Decides whether a location may get the only copy of readings. A leader marks a location once in the life of its log. Any other one,
 * such as the empty directory of a missing mount, counts only after the operator has copied the marker there.
 */
record ArchiveMarker(ReplicatedLog log, ReadingsStateMachine readings, FileArchive archive) {
    /** The log of an earlier release has no mark, and its location proves itself by the files. */
    void markFirstLocation() throws IOException {
        if (readings.isArchiveMarked()) {
            return;
        }
        log.awaitArchived(ArchiveScope.NEW_WRITE).join();
        List<FileArchive.StoredFile> files = readings.listOldReadings().files();
        if (files.isEmpty() || archive.hasMarker() || archive.containsFile(files.getLast())) {
            archive.createMarker();
            log.appendEntry(ReadingsStateMachine.createEntry()
                            .setMarkArchive(true)
                            .build()
                            .toByteArray())
                    .join();
        }
    }

    void checkLocation() throws IOException {
        if (!archive.hasMarker()) {
            throw new IOException(
                    "The location in settings.archive.url lacks this site's marker. Mount it or, if it is new, run 'gridshed archive adopt'.");
        }
    }
}
