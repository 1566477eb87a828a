package io.gridshed.cli.backup;

import com.google.common.collect.Iterables;
import io.gridshed.cell.readings.OldReadings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.ProblemException;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Copies snapshots from running sites. */
final class BackupWriter {

    private final ClusterDirectory cluster;
    private final ClusterConfig config;
    private final Path backupDirectory;
    private final BackupCipher cipher;
    private final PrintWriter progress;
    private final Map<String, List<BackupManifest.Archive>> archivesBySite = new LinkedHashMap<>();

    BackupWriter(ClusterDirectory cluster, Path backupDirectory, PrintWriter progress) {
        this.cluster = cluster;
        this.backupDirectory = backupDirectory;
        this.progress = progress;
        config = cluster.readConfig();
        cipher = BackupCipher.readCiphers(cluster.getSecrets()).getLast();
    }

    /**
     * Writes a backup of those {@code sites} that answer, and returns the others.
     *
     * <p>The order makes the later snapshot cover whatever the earlier one refers to: the center lists regional results,
     * and readings and results name device indexes and rounds of the control log.
     */
    List<String> writeBackup(Collection<String> sites) throws IOException {
        Instant startedAt = SystemTimeSource.INSTANCE.getInstant();
        ClusterDirectory.createPrivateDirectories(backupDirectory);
        List<String> answeringSites = new ArrayList<>(config.getSiteNames());
        answeringSites.retainAll(sites);
        // The first region's snapshot precedes all others anyway.
        for (String region :
                config.getCellNames().stream().filter(sites::contains).skip(1).toList()) {
            if (!downloadOutbox(region)) {
                answeringSites.remove(region);
            }
        }
        answeringSites.forEach(this::downloadSite);
        List<BackupManifest.Archive> archives = new ArrayList<>();
        for (BackupManifest.Archive archive : Iterables.concat(archivesBySite.values())) {
            archives.add(archive.log() == LogKind.READINGS ? addOldReadings(archive) : archive);
        }
        if (!archives.isEmpty()) {
            DurableFiles.syncTree(backupDirectory);
            var manifest =
                    new BackupManifest(BackupManifest.FORMAT_VERSION, cipher.computeSecretHash(), startedAt, archives);
            SecretGenerator.writeSecret(
                    backupDirectory.resolve(BackupManifest.FILE_NAME),
                    Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n");
            DurableFiles.syncPath(backupDirectory);
        }
        return config.getSiteNames().stream()
                .filter(site -> sites.contains(site) && !archivesBySite.containsKey(site))
                .toList();
    }

    private BackupManifest.Archive addOldReadings(BackupManifest.Archive archive) throws IOException {
        Optional<byte[]> state = cipher.readSnapshotFile(
                BackupManifest.getArchiveFile(backupDirectory, archive.site(), archive.log()),
                EarlierOutbox.STATE_FILE);
        OldReadings oldReadings = OldReadings.parseSnapshot(state.orElse(new byte[0]));
        if (oldReadings.files().isEmpty()) {
            return archive;
        }
        Path file = BackupManifest.getOldReadingsFile(backupDirectory, archive.site());
        try (var source = OldReadingsArchive.openArchive(cluster, progress)) {
            int missingFileCount = source.exportFiles(archive.site(), oldReadings, file);
            return new BackupManifest.Archive(
                    archive.site(),
                    archive.log(),
                    archive.sha256(),
                    archive.outboxSha256(),
                    new BackupManifest.OldReadingsCopy(BackupManifest.computeFileHash(file), missingFileCount));
        }
    }

    private boolean downloadOutbox(String region) {
        try {
            new SnapshotDownloader(cluster, cipher::encryptToFile, progress)
                    .downloadOutbox(region, BackupManifest.getOutboxFile(backupDirectory, region));
            return true;
        } catch (ProblemException | IOException e) {
            progress.println("Cannot back up site=" + region + ": " + e.getMessage());
            return false;
        }
    }

    private void downloadSite(String site) {
        Path outboxFile = BackupManifest.getOutboxFile(backupDirectory, site);
        List<BackupManifest.Archive> archives = new ArrayList<>();
        try {
            for (LogKind log :
                    LogKind.getKinds(config.getVoters(site).getFirst()).reversed()) {
                Path file = BackupManifest.getArchiveFile(backupDirectory, site, log);
                new SnapshotDownloader(cluster, cipher::encryptToFile, progress).downloadArchive(site, log, file);
                archives.add(new BackupManifest.Archive(
                        site,
                        log,
                        BackupManifest.computeFileHash(file),
                        log == LogKind.READINGS && Files.exists(outboxFile)
                                ? BackupManifest.computeFileHash(outboxFile)
                                : null,
                        /* oldReadings= */ null));
            }
            archivesBySite.put(site, archives);
        } catch (ProblemException | IOException e) {
            progress.println("Cannot back up site=" + site + ": " + e.getMessage());
        }
    }
}
