package io.gridshed.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.archive.proto.ArchiveRecord;
import io.gridshed.archive.proto.ArchivedChunk;
import io.gridshed.archive.proto.ArchivedEntry;
import io.gridshed.archive.proto.ArchivedFile;
import io.gridshed.archive.proto.ArchivedSnapshot;
import io.gridshed.archive.proto.RestorePoint;
import io.gridshed.archive.proto.RetainedPrefix;
import io.gridshed.archive.proto.TailSnapshot;
import io.gridshed.replication.CorruptFileException;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.StoredFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays one log's archive, and starts its next generation. Not thread-safe. */
public final class LogRestorer {
    /** The writer of a generation's first record. No node can have this identifier. */
    private static final String WRITER = "(restore)";

    /** Takes the place of {@link #WRITER} if the generation starts from a backup. */
    private static final String BACKUP_WRITER = "(backup restore)";

    private static final Logger LOG = LoggerFactory.getLogger(LogRestorer.class);

    private final LogArchive archive;
    private final LogArchive.End end;
    /** Before {@link #end} if interrupted restores wrote the last records. */
    private final LogArchive.End committedEnd;
    /** The chunks that this restore has authenticated. A generation shares no others with its predecessors. */
    private final Set<String> intactChunkNames = new HashSet<>();

    /** Before {@link #committedEnd} if records were discarded. */
    private LogArchive.End replayEnd;

    /** Those of the history that the new generation continues. */
    private List<RestorePoint> sourceRestorePoints;

    private final RestorePoint.Builder restorePoint = RestorePoint.newBuilder();
    private boolean hasReplayed;
    private String writer = WRITER;
    private int prerequisiteGeneration;
    private long prerequisiteIndex;
    private @Nullable LogRestorer dependent;

    /** The arguments with which every replica of a restored log is created. */
    public record RestoredLog(long term, long lastIndex, Path snapshotDirectory) {}

    private LogRestorer(LogArchive archive, LogArchive.End end, LogArchive.End committedEnd) {
        this.archive = archive;
        this.end = end;
        this.committedEnd = committedEnd;
        replayEnd = committedEnd;
        sourceRestorePoints = committedEnd.head().getRestorePointsList();
    }

    /** Reads the archive's end, to which all other methods refer. */
    public static LogRestorer openArchive(LogArchive archive) throws IOException {
        LogArchive.End end = archive.findEnd(ArchiveHead.getDefaultInstance());
        return new LogRestorer(archive, end, end);
    }

    /** Opens a log that refers to {@code prerequisite}, without the last records of restores that stopped before they replaced that log. */
    public static LogRestorer openArchive(LogArchive archive, LogArchive prerequisite) throws IOException {
        LogArchive.End end = archive.findEnd(ArchiveHead.getDefaultInstance());
        LogArchive.End committedEnd = end;
        while (committedEnd.head().getWriter().equals(WRITER)
                && archive.readRecord(committedEnd.head().getSequence()).getPrerequisiteGeneration()
                        > prerequisite
                                .findEnd(ArchiveHead.getDefaultInstance())
                                .head()
                                .getGeneration()) {
            long sequence = committedEnd.head().getSequence();
            committedEnd = new LogArchive.End(archive.findHeadBefore(sequence), sequence - 1);
        }
        return new LogRestorer(archive, end, committedEnd);
    }

    /** Returns the head of the last record that a replay uses. */
    public ArchiveHead getHead() {
        return replayEnd.head();
    }

    /** Returns whether a node has appended since {@link #openArchive}. */
    public boolean hasLaterRecords() throws IOException {
        return !archive.listSequences(end.lastSequence()).isEmpty();
    }

    public boolean hasDiscardedRecords() {
        return !replayEnd.equals(committedEnd);
    }

    /** Makes a replay end before the first damaged object that it would need. It deletes nothing. */
    public void discardDamagedRecords() throws IOException {
        while (!isEmpty()) {
            try {
                verifyArchive();
                return;
            } catch (DamagedArchiveException e) {
                long sequence = replayEnd.head().getSnapshotSequence();
                while (sequence <= replayEnd.lastSequence() && isReadable(sequence)) {
                    sequence++;
                }
                // Without a damaged record, the damage is in the snapshot's files.
                discardRecordsFrom(
                        sequence <= replayEnd.lastSequence()
                                ? sequence
                                : replayEnd.head().getSnapshotSequence());
                if (isEmpty()) {
                    throw e;
                }
            }
        }
    }

    /** As {@link #discardDamagedRecords}, and also before the first record that refers to an entry that {@code prerequisite} lacks. */
    public void discardUnusableRecords(ArchiveHead prerequisite) throws IOException {
        do {
            while (refersToMissingEntries(replayEnd.head(), prerequisite)) {
                discardRecordsFrom(replayEnd.head().getSequence());
            }
            discardDamagedRecords();
        } while (refersToMissingEntries(replayEnd.head(), prerequisite));
    }

    public boolean isEmpty() {
        return replayEnd.lastSequence() == 0;
    }

    /** Returns whether the last record is the snapshot of a backup, which no node has continued. */
    public boolean endsWithBackup() {
        return end.head().getWriter().equals(BACKUP_WRITER);
    }

    /** Returns the start of the backup whose snapshot is the last record, if no node has continued it. */
    public OptionalLong findLastBackupMillis() {
        return findBackupMillis(replayEnd.head());
    }

    /**
     * Returns the last head, but for the snapshots at the end that are of the backup that started at {@code backupMillis}. Its
     * sequence is 0 if there is none.
     */
    public ArchiveHead findHeadBeforeBackup(long backupMillis) throws IOException {
        ArchiveHead head = committedEnd.head();
        while (findBackupMillis(head).equals(OptionalLong.of(backupMillis))) {
            head = archive.findHeadBefore(head.getSequence());
        }
        return head;
    }

    /** Throws if a replay could refer to an entry that {@code prerequisite} lacks. */
    public void checkPrerequisite(ArchiveHead prerequisite) throws IOException {
        long firstSequence = 0;
        ArchiveHead head = replayEnd.head();
        while (refersToMissingEntries(head, prerequisite)) {
            firstSequence = head.getSequence();
            head = archive.findHeadBefore(firstSequence);
        }
        if (firstSequence > 0) {
            throw new DamagedArchiveException(
                    "The archive has control entries only up to index=%d, and its readings refer to later ones from object=%s on. If those entries are lost, restore with --accept-data-loss."
                            .formatted(
                                    findLastValidIndex(replayEnd.head(), prerequisite),
                                    archive.formatRecordKey(firstSequence)));
        }
    }

    /** Makes {@link #startGeneration} record that its snapshot is that of the backup that started at {@code backupMillis}. */
    public void markBackupSource(long backupMillis) {
        writer = BACKUP_WRITER;
        restorePoint.setBackupMillis(backupMillis);
    }

    /** Makes {@link #startGeneration} record that it continues the replica's snapshot in {@code directory}, instead of the archive. */
    public void continueSnapshot(Path directory, long lastIndex) throws IOException {
        sourceRestorePoints = requireNonNullElse(
                        RecordingStateMachine.readPositionFile(directory), TailSnapshot.getDefaultInstance())
                .getRestorePointsList();
        restorePoint.setRetainedIndex(lastIndex);
    }

    /** Makes the record of {@link #startGeneration} count only once {@code prerequisite} has started its generation, at {@code lastIndex}. */
    public void deferCommit(LogRestorer prerequisite, long lastIndex) {
        prerequisiteIndex = lastIndex;
        prerequisiteGeneration = prerequisite.getNextGeneration();
        prerequisite.dependent = this;
    }

    /** Reads and authenticates every object that a restore needs. */
    public void verifyArchive() throws IOException {
        findIntactSnapshot(null);
    }

    /** Gives the empty {@code stateMachine} the state after the last archived entry. It may link to files in the new {@code directory}. */
    public void replayArchive(StateMachine stateMachine, Path directory) throws IOException {
        ArchivedSnapshot snapshot = findIntactSnapshot(directory);
        stateMachine.restoreSnapshot(directory);
        hasReplayed = true;
        sourceRestorePoints = replayEnd.head().getRestorePointsList();
        restorePoint.setRetainedIndex(replayEnd.head().getPosition().getIndex());
        readEntries(
                snapshot,
                entry -> stateMachine.applyEntry(
                        entry.getIndex(), entry.getContent().toByteArray()));
    }

    /** Returns the last index of the restored log. No entry has it, so the restore may use it for a change of its own. */
    public long getRestoredIndex() {
        return committedEnd.head().getPosition().getIndex() + 1;
    }

    /**
     * Archives the snapshot in {@code directory} as the start of a new generation, after which no earlier node can append.
     *
     * @throws IOException also if a node has appended since {@link #openArchive}
     */
    public RestoredLog startGeneration(Path directory, long lastIndex, long nowMillis) throws IOException {
        long sequence = end.lastSequence() + 1;
        ArchiveRecord.Builder record = ArchiveRecord.newBuilder().setPrerequisiteGeneration(prerequisiteGeneration);
        record.getHeadBuilder()
                .setSequence(sequence)
                .setSnapshotSequence(sequence)
                .setOriginSequence(
                        hasReplayed && !hasDiscardedRecords()
                                ? committedEnd.head().getOriginSequence()
                                : sequence)
                .setGeneration(getNextGeneration())
                .setPosition(LogTail.createPosition(lastIndex))
                .setPrerequisiteIndex(prerequisiteIndex)
                .addAllRetainedPrefixes(listRetainedPrefixes())
                .addAllRestorePoints(sourceRestorePoints)
                .addRestorePoints(restorePoint.setTimeMillis(nowMillis))
                .setTimeMillis(nowMillis)
                .setSnapshotMillis(nowMillis)
                .setWriter(writer);
        record.getSnapshotBuilder()
                .setLastIndex(lastIndex)
                .setReplaySequence(sequence)
                .addAllFiles(new SnapshotUploader(archive)
                        .uploadFiles(directory, FileTime.fromMillis(0), sequence, intactChunkNames));
        if (hasLaterRecords() || !archive.createRecord(record)) {
            throw new IOException(
                    "A node has written to archive=%s during the restore. Stop every node of that site, and restore again."
                            .formatted(archive.getName()));
        }
        RecordingStateMachine.writePositionFile(
                directory, LogTail.createSnapshot(lastIndex, record.getHead().getRestorePointsList()));
        return new RestoredLog(LogArchive.computeFirstTerm(record.getHead().getGeneration()), lastIndex, directory);
    }

    private static OptionalLong findBackupMillis(ArchiveHead head) {
        return head.getWriter().equals(BACKUP_WRITER) && head.getRestorePointsCount() > 0
                ? OptionalLong.of(head.getRestorePointsList().getLast().getBackupMillis())
                : OptionalLong.empty();
    }

    private static boolean refersToMissingEntries(ArchiveHead head, ArchiveHead prerequisite) {
        return head.getPrerequisiteIndex() > findLastValidIndex(head, prerequisite);
    }

    /** Returns the last index at which {@code prerequisite} still has the entry that the writer of {@code head} knew. */
    private static long findLastValidIndex(ArchiveHead head, ArchiveHead prerequisite) {
        return prerequisite.getRetainedPrefixesList().stream()
                .filter(prefix -> head.getGeneration() < prefix.getReadingsGeneration())
                .mapToLong(RetainedPrefix::getLastIndex)
                .reduce(prerequisite.getPosition().getIndex(), Math::min);
    }

    /** A dependent log whose last records are missing repeats their generations, to which no earlier prefix applies. */
    private List<RetainedPrefix> listRetainedPrefixes() {
        if (dependent == null) {
            return List.of();
        }
        int dependentGeneration = dependent.getNextGeneration();
        RetainedPrefix retained = RetainedPrefix.newBuilder()
                .setLastIndex(hasReplayed ? replayEnd.head().getPosition().getIndex() : 0)
                .setReadingsGeneration(dependentGeneration)
                .build();
        return Stream.concat(replayEnd.head().getRetainedPrefixesList().stream(), Stream.of(retained))
                .map(prefix -> prefix.toBuilder()
                        .setReadingsGeneration(Math.min(prefix.getReadingsGeneration(), dependentGeneration))
                        .build())
                .toList();
    }

    /** Each restore point has started a generation, also if this location has no record of it. */
    private int getNextGeneration() {
        return Math.max(end.head().getGeneration(), sourceRestorePoints.size()) + 1;
    }

    private void discardRecordsFrom(long sequence) throws IOException {
        replayEnd = new LogArchive.End(archive.findHeadBefore(sequence));
    }

    private boolean isReadable(long sequence) throws IOException {
        try {
            var _ = archive.readRecord(sequence);
            return true;
        } catch (DamagedArchiveException _) {
            return false;
        }
    }

    /** An earlier snapshot with more entries gives the same state as a damaged later one. */
    private ArchivedSnapshot findIntactSnapshot(@Nullable Path directory) throws IOException {
        if (isEmpty()) {
            throw new IOException("archive=" + archive.getName() + " is empty");
        }
        long sequence = archive.readRecord(replayEnd.lastSequence()).getHead().getSnapshotSequence();
        DamagedArchiveException firstDamage = null;
        while (sequence > 0) {
            try {
                ArchivedSnapshot snapshot = archive.readRecord(sequence).getSnapshot();
                readEntries(snapshot, _ -> {});
                readFiles(snapshot, directory);
                return snapshot;
            } catch (DamagedArchiveException e) {
                LOG.warn("The snapshot of record={} is unusable: {}", sequence, e.getMessage());
                firstDamage = requireNonNullElse(firstDamage, e);
                sequence = findPreviousSnapshot(sequence);
            }
        }
        throw requireNonNull(firstDamage);
    }

    /** Returns 0 if this generation has none. */
    private long findPreviousSnapshot(long snapshotSequence) throws IOException {
        try {
            ArchiveHead head = archive.readRecord(snapshotSequence - 1).getHead();
            return head.getGeneration() == replayEnd.head().getGeneration() ? head.getSnapshotSequence() : 0;
        } catch (DamagedArchiveException _) {
            return 0;
        }
    }

    /** @param directory null to discard the content */
    private void readFiles(ArchivedSnapshot snapshot, @Nullable Path directory) throws IOException {
        if (directory != null) {
            DurableFiles.deleteTree(directory);
            Files.createDirectories(directory);
        }
        for (ArchivedFile file : snapshot.getFilesList()) {
            try (OutputStream output =
                    directory == null ? OutputStream.nullOutputStream() : createFile(directory, file.getPath())) {
                for (ArchivedChunk chunk : file.getChunksList()) {
                    output.write(archive.readChunk(chunk.getName()));
                    intactChunkNames.add(chunk.getName());
                }
            }
            if (directory != null) {
                verifyFile(directory.resolve(file.getPath()));
            }
        }
    }

    /** An earlier release archived a node's files unchecked. */
    private void verifyFile(Path file) throws IOException {
        try {
            StoredFiles.verifyFile(file);
        } catch (CorruptFileException e) {
            throw new DamagedArchiveException(
                    "archive=" + archive.getName() + " has a corrupt file: " + e.getMessage());
        }
    }

    private static OutputStream createFile(Path directory, String relativePath) throws IOException {
        Path file = directory.resolve(relativePath).normalize();
        if (!file.startsWith(directory.normalize())) {
            throw new DamagedArchiveException("path=" + relativePath + " is outside its snapshot");
        }
        MoreFiles.createParentDirectories(file);
        return Files.newOutputStream(file);
    }

    /** Skips a damaged record only if the later ones prove that it had no entry after {@code snapshot}. */
    private void readEntries(ArchivedSnapshot snapshot, Consumer<ArchivedEntry> consumer) throws IOException {
        long index = snapshot.getLastIndex();
        String damage = "a snapshot replaces them";
        for (long sequence = snapshot.getReplaySequence(); sequence <= replayEnd.lastSequence(); sequence++) {
            ArchiveRecord record;
            try {
                record = archive.readRecord(sequence);
            } catch (DamagedArchiveException e) {
                damage = e.getMessage();
                continue;
            }
            if (record.getPrecedingIndex() > index) {
                break;
            }
            for (ArchivedEntry entry : record.getEntriesList()) {
                if (entry.getIndex() > index) {
                    consumer.accept(entry);
                    index = entry.getIndex();
                }
            }
        }
        if (index != replayEnd.head().getPosition().getIndex()) {
            throw new DamagedArchiveException(
                    "archive=%s lacks the entries after index=%d: %s".formatted(archive.getName(), index, damage));
        }
    }
}
