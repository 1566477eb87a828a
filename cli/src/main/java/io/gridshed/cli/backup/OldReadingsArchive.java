package io.gridshed.cli.backup;

import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.FileArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectReader;
import io.gridshed.cell.readings.OldReadings;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.node.LogKind;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Verifies the {@link OldReadings} at the configured location, and copies them out of it and into it. */
record OldReadingsArchive(ClusterDirectory cluster, ClusterArchive archive, PrintWriter progress)
        implements AutoCloseable {
    static final ObjectReader NO_SOURCE = _ -> Optional.empty();

    static OldReadingsArchive openArchive(ClusterDirectory cluster, PrintWriter progress) throws IOException {
        ClusterConfig config = cluster.readConfig();
        return new OldReadingsArchive(
                cluster,
                new ClusterArchive(
                        ArchiveLocations.openStore(config, cluster.getSecrets()), config, cluster.getSecrets()),
                progress);
    }

    /** Replays the region's archived readings log, as a restore would. */
    OldReadings listOldReadings(String region) throws IOException {
        LogRestorer log = archive.openRestorer(region, LogKind.READINGS);
        try (var staging = new StagingDirectory(Files.createTempDirectory(cluster.resolvePath(""), "replay-staging"))) {
            return staging.callWithReadings(archive.config().readingIntervalS(), readings -> {
                log.replayArchive(readings, staging.createDirectory());
                return readings.listOldReadings();
            });
        }
    }

    /**
     * Reads every chunk, and replaces the missing and corrupt ones. Returns the defect of each file that {@code source} lacks too,
     * unless its loss was accepted.
     */
    List<String> repairFiles(String region, OldReadings oldReadings, ObjectReader source) throws IOException {
        FileArchive files = archive.openFiles(region);
        List<String> defects = new ArrayList<>();
        for (FileArchive.StoredFile file : oldReadings.files()) {
            findUnacceptedDefect(repairFile(files, file, source)).ifPresent(defects::add);
        }
        return defects;
    }

    /** Excludes the chunks that are unreadable now from the defects of later verifications and backups. */
    void acceptLosses(String region, OldReadings oldReadings) throws IOException {
        FileArchive files = archive.openFiles(region);
        for (FileArchive.StoredFile file : oldReadings.files()) {
            for (FileArchive.Damage damage : repairFile(files, file, NO_SOURCE)) {
                files.acceptLoss(damage);
            }
        }
    }

    private List<FileArchive.Damage> repairFile(FileArchive files, FileArchive.StoredFile file, ObjectReader source)
            throws IOException {
        List<FileArchive.Damage> damages = files.repairFile(file, source);
        if (damages.isEmpty()) {
            try {
                new ArchivedSegments(files, new ReadingGrid(archive.config().readingIntervalS())).verifyBlocks(file);
            } catch (DamagedArchiveException e) {
                return List.of(files.describeCorruptContent(file, String.valueOf(e.getMessage())));
            }
        }
        return damages;
    }

    /** Prints the accepted part of one file's {@code damages}, and returns the first other one. */
    private Optional<String> findUnacceptedDefect(List<FileArchive.Damage> damages) {
        List<FileArchive.Damage> accepted =
                damages.stream().filter(FileArchive.Damage::isAccepted).toList();
        if (!accepted.isEmpty()) {
            progress.printf(
                    "Accepted loss of old readings in object_count=%d, first: %s%n",
                    accepted.size(), accepted.getFirst().detail());
        }
        return damages.stream()
                .filter(damage -> !damage.isAccepted())
                .map(FileArchive.Damage::detail)
                .findFirst();
    }

    /** As {@link #repairFiles}, from a backup. */
    List<String> repairFromBackup(String region, OldReadings oldReadings, Path backupDirectory) throws IOException {
        Path file = BackupManifest.getOldReadingsFile(backupDirectory, region);
        if (!Files.exists(file)) {
            return repairFiles(region, oldReadings, NO_SOURCE);
        }
        try (FileSystem zip = FileSystems.newFileSystem(file)) {
            return repairFiles(
                    region,
                    oldReadings,
                    key -> Files.exists(zip.getPath(key))
                            ? Optional.of(Files.readAllBytes(zip.getPath(key)))
                            : Optional.empty());
        }
    }

    /** Completes the restore of a backup, whose logs may already be running. */
    void restoreFiles(String region, OldReadings oldReadings, Path backupDirectory) throws IOException {
        if (!oldReadings.files().isEmpty()) {
            progress.printf(
                    "Checking the old readings of %s. If this is interrupted, start the nodes and run 'gridshed archive adopt --from %s'.%n",
                    region, backupDirectory);
        }
        List<String> defects = repairFromBackup(region, oldReadings, backupDirectory);
        if (!defects.isEmpty()) {
            progress.println(describeDefects(region, defects));
        }
        archive.openFiles(region).createMarker();
    }

    /** Writes the objects, which stay encrypted, to the new {@code zipFile}. Returns the number of files with an unreadable chunk whose loss was not accepted. */
    int exportFiles(String region, OldReadings oldReadings, Path zipFile) throws IOException {
        progress.println("Reading the old readings of " + region);
        FileArchive files = archive.openFiles(region);
        int missingCount = oldReadings.files().size();
        try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(zipFile)))) {
            zip.setLevel(Deflater.NO_COMPRESSION);
            for (FileArchive.StoredFile file : oldReadings.files()) {
                try {
                    Optional<String> defect = findUnacceptedDefect(
                            files.exportFile(file, (key, content) -> writeEntry(zip, key, content)));
                    if (defect.isEmpty()) {
                        missingCount--;
                    }
                    defect.ifPresent(progress::println);
                } catch (IOException e) {
                    // Each further file would wait for its own timeout.
                    progress.println("Cannot read the archive: " + e.getMessage());
                    break;
                }
            }
        }
        return missingCount;
    }

    static String describeDefects(String region, List<String> defects) {
        return "file_count=%d of the old readings of site=%s are unreadable, first: %s. Run 'gridshed archive adopt --from' with the earlier location, a copy or a backup."
                .formatted(defects.size(), region, defects.getFirst());
    }

    @Override
    public void close() {
        archive.store().close();
    }

    /** A failure of the backup's own disk ends the backup. */
    private static void writeEntry(ZipOutputStream zip, String key, byte[] content) {
        try {
            zip.putNextEntry(new ZipEntry(key));
            zip.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
