package io.gridshed.archive;

import io.gridshed.archive.proto.ArchiveRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Deletes the records and chunks that no retained snapshot needs. */
record GarbageCollector(LogArchive archive) {
    /** Outlasts {@link Archiver#HEAD_VALIDITY}, so that no writer takes the sequence of a deleted record for the next one. */
    static final Duration MIN_RETENTION = Duration.ofMinutes(15);

    /** Retains {@code newest}, and its predecessors back to the first one that is older than {@link #MIN_RETENTION}. */
    void deleteObsoleteObjects(ArchiveRecord newest) throws IOException {
        Set<String> retainedChunks =
                new HashSet<>(ChunkNames.streamNames(newest.getSnapshot()).toList());
        ArchiveRecord oldest = newest;
        while (newest.getHead().getTimeMillis() - oldest.getHead().getTimeMillis() < MIN_RETENTION.toMillis()) {
            if (oldest.getSnapshot().getPreviousSequence() == 0) {
                return;
            }
            oldest = archive.readRecord(oldest.getSnapshot().getPreviousSequence());
            ChunkNames.streamNames(oldest.getSnapshot()).forEach(retainedChunks::add);
        }
        for (long sequence : archive.listSequences(0)) {
            if (newest.getHead().getOriginSequence() <= sequence
                    && sequence < oldest.getSnapshot().getReplaySequence()) {
                archive.deleteRecord(sequence);
            }
        }
        for (String name : archive.listChunkNames()) {
            if (!retainedChunks.contains(name)
                    && newest.getHead().getOriginSequence() <= ChunkNames.getSnapshotSequence(name)
                    && ChunkNames.getSnapshotSequence(name) < newest.getHead().getSequence()) {
                archive.deleteChunk(name);
            }
        }
    }
}
