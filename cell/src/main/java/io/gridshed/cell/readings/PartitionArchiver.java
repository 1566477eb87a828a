package io.gridshed.cell.readings;

import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.FileArchive;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.proto.readings.ArchivedPartition;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader of the readings log: moves old partitions to the archive, verifies them there, and deletes the expired ones. Nodes
 * delete their own copies only when they apply the entry that names a complete upload.
 */
final class PartitionArchiver {
    static final Duration VERIFICATION_PERIOD = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(PartitionArchiver.class);

    private final ReplicatedLog log;
    private final StoredSeries series;
    private final EntryEncoder entries;
    private final ArchivedSegments segments;
    private final ArchiveMarker marker;
    private final Path stagingDirectory;

    /** Sets the commands of the log for one series. */
    record EntryEncoder(
            BiFunction<ReadingsEntry.Builder, ArchivedPartition.Builder, ReadingsEntry.Builder> setArchival,
            BiFunction<ReadingsEntry.Builder, Long, ReadingsEntry.Builder> setRemoval) {
        static final EntryEncoder DEVICES = new EntryEncoder(
                ReadingsEntry.Builder::setArchivePartition, ReadingsEntry.Builder::setRemoveArchivedPartition);
        static final EntryEncoder PREMISES = new EntryEncoder(
                ReadingsEntry.Builder::setArchivePremisesPartition,
                ReadingsEntry.Builder::setRemoveArchivedPremisesPartition);
    }

    /** @param stagingDirectory on the file system of the store */
    PartitionArchiver(
            ReplicatedLog log,
            StoredSeries series,
            EntryEncoder entries,
            ArchivedSegments segments,
            ArchiveMarker marker,
            Path stagingDirectory) {
        this.log = log;
        this.series = series;
        this.entries = entries;
        this.segments = segments;
        this.marker = marker;
        this.stagingDirectory = stagingDirectory;
    }

    /** Archives the partitions that end by {@code beforeMillis}. */
    void archivePartitions(long beforeMillis) {
        ReadingGrid grid = segments.grid();
        try {
            if (isWriter()) {
                marker.markFirstLocation();
            }
            deleteExpiredPartitions();
            for (long partition : series.store.listPartitions()) {
                if (partition < grid.getPartition(grid.getInterval(beforeMillis))
                        && !series.changes.isExpired(partition)
                        && isWriter()) {
                    archivePartition(partition);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Old readings stay on the nodes, because the archive has failed", e);
        }
    }

    /** Verifies the damaged records, and on the leader one other. The time selects that one, so that restarts skip none. */
    void verifyPartitions(long nowMillis) {
        List<ArchivedPartition> records = series.archivedPartitions.listRecords();
        Set<ArchivedPartition> damagedRecords = segments.getDamagedRecords();
        damagedRecords.retainAll(records);
        Set<ArchivedPartition> selected = new HashSet<>(damagedRecords);
        if (isWriter() && !records.isEmpty()) {
            selected.add(records.get(Math.floorMod(nowMillis / VERIFICATION_PERIOD.toMillis(), records.size())));
        }
        for (ArchivedPartition archived : selected) {
            try {
                segments.verifySegments(archived);
                damagedRecords.remove(archived);
            } catch (DamagedArchiveException e) {
                if (!series.changes.isExpired(archived.getPartition())) {
                    segments.reportDamage(archived, e);
                }
            } catch (IOException e) {
                LOG.warn("Cannot verify partition={}: {}", archived.getPartition(), e.toString());
            }
        }
    }

    int countDamagedPartitions() {
        return segments.getDamagedRecords().size();
    }

    private void archivePartition(long partition) throws IOException {
        long precedingIndex = series.archivedPartitions.getArchivedIndex(partition);
        long lastIndex = series.changes.getPartitionChangeIndex(partition);
        if (lastIndex <= precedingIndex) {
            return;
        }
        DurableFiles.deleteTree(stagingDirectory);
        try {
            List<Path> files =
                    series.store.linkSegments(partition, lastIndex, Files.createDirectories(stagingDirectory));
            if (!files.isEmpty()) {
                marker.checkLocation();
                ArchivedPartition.Builder archived = segments.uploadSegments(partition, files);
                // A mount can have gone or returned meanwhile.
                for (FileArchive.StoredFile file :
                        ArchivedSegments.listFiles(segments.directoryName(), archived.build())) {
                    segments.archive().verifyFile(file);
                }
                marker.checkLocation();
                appendEntry(entries.setArchival()
                        .apply(
                                ReadingsStateMachine.createEntry(),
                                archived.setPrecedingLogIndex(precedingIndex).setLastLogIndex(lastIndex)));
            }
        } finally {
            DurableFiles.deleteTree(stagingDirectory);
        }
    }

    private void deleteExpiredPartitions() throws IOException {
        for (ArchivedPartition archived : series.archivedPartitions.listRecords()) {
            if (series.changes.isExpired(archived.getPartition()) && isWriter()) {
                // A restored cell must know of the expiry, and a superseded one must delete nothing.
                log.awaitArchived(ArchiveScope.APPLIED_ENTRIES).join();
                marker.checkLocation();
                segments.deletePartition(archived.getPartition());
                appendEntry(entries.setRemoval().apply(ReadingsStateMachine.createEntry(), archived.getPartition()));
            }
        }
    }

    private boolean isWriter() {
        return log.getStatus().isLeader() && !log.conflictsWithArchive();
    }

    private void appendEntry(ReadingsEntry.Builder entry) {
        log.appendEntry(entry.build().toByteArray()).join();
    }
}
