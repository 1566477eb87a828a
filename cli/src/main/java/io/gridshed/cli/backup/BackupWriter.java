package io.gridshed.cli.backup;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.BackupStatus;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies snapshots from running sites. */
final class BackupWriter {
    private static final int MAX_PASS_COUNT = 5;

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
        if (sites.contains(ClusterConfig.CENTER)) {
            downloadSite(ClusterConfig.CENTER, CellStatuses.NONE);
        }
        boolean hasForwardedReadings = downloadRegions(
                config.getRegionNames().stream().filter(sites::contains).toList());
        List<BackupManifest.Archive> archives =
                archivesBySite.values().stream().flatMap(List::stream).toList();
        if (!archives.isEmpty()) {
            DurableFiles.syncTree(backupDirectory);
            var manifest =
                    new BackupManifest(BackupManifest.FORMAT_VERSION, cipher.computeSecretHash(), startedAt, archives);
            SecretGenerator.writeSecret(
                    backupDirectory.resolve(BackupManifest.FILE_NAME),
                    Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n");
            DurableFiles.syncPath(backupDirectory);
        }
        List<String> failedSites = config.getSiteNames().stream()
                .filter(site -> sites.contains(site) && !archivesBySite.containsKey(site))
                .toList();
        if (!hasForwardedReadings) {
            throw new IOException(
                    "%s can be restored, but may lack readings that the regions forwarded during each of %d attempts%s. Take the backup again once gridshed_readings_outbox_bytes has fallen."
                            .formatted(
                                    backupDirectory,
                                    MAX_PASS_COUNT,
                                    failedSites.isEmpty() ? "" : ", and lacks sites=" + failedSites));
        }
        return failedSites;
    }

    /**
     * Readings that a region forwards between the destination's snapshot and its own are in neither. So the regions are read
     * again until no batch from before the backup's start has moved to an earlier one. Returns false if one did in every pass.
     */
    private boolean downloadRegions(List<String> regions) throws IOException {
        Map<String, Long> startIndexes = new HashMap<>();
        CellStatuses after = CellStatuses.readStatuses(cluster, regions);
        for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
            CellStatuses before = after;
            for (String region : regions) {
                before.findNewestStatus(region)
                        .ifPresent(status -> startIndexes.putIfAbsent(region, status.readingsIndex()));
                downloadSite(region, before);
            }
            List<String> laterRegions =
                    regions.stream().filter(archivesBySite::containsKey).skip(1).toList();
            if (laterRegions.isEmpty()) {
                return true;
            }
            CellStatuses present = CellStatuses.readStatuses(cluster, regions);
            if (laterRegions.stream()
                    .noneMatch(region ->
                            present.mayHaveForwardedSince(before, region, startIndexes.getOrDefault(region, 0L)))) {
                return true;
            }
            progress.println("Readings may have moved between regions meanwhile");
            after = present;
        }
        return false;
    }

    /** A region that was still starting has given no status before its snapshot. */
    private @Nullable Instant findUnreachedSince(String region, CellStatuses before) throws IOException {
        CellStatuses statuses =
                before.hasAnswered(region) ? before : CellStatuses.readStatuses(cluster, List.of(region));
        if (!statuses.hasAnswered(region)) {
            throw new IOException("No voter has answered " + BackupStatus.PATH);
        }
        return statuses.findUnreachedSince(region).orElse(null);
    }

    private void downloadSite(String site, CellStatuses before) {
        archivesBySite.remove(site);
        List<BackupManifest.Archive> archives = new ArrayList<>();
        try {
            for (LogKind log :
                    LogKind.getKinds(config.getVoters(site).getFirst()).reversed()) {
                Path file = BackupManifest.getArchiveFile(backupDirectory, site, log);
                new SnapshotDownloader(cluster, cipher, progress).downloadArchive(site, log, file);
                archives.add(new BackupManifest.Archive(
                        site,
                        log,
                        BackupManifest.computeFileHash(file),
                        log == LogKind.CONTROL ? findUnreachedSince(site, before) : null));
            }
            archivesBySite.put(site, archives);
        } catch (ProblemException | IOException e) {
            progress.println("Cannot back up site=" + site + ": " + e.getMessage());
        }
    }
}
