package io.gridshed.cli.backup;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.log.SnapshotArchives;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Copies snapshots from running sites. */
record BackupWriter(ClusterDirectory cluster, PrintWriter progress) {
    /** A node writes the snapshot and verifies its checksums before it answers. */
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofHours(1);

    /**
     * Writes a backup of those {@code sites} that answer, and returns the others.
     *
     * <p>The order makes the later snapshot cover whatever the earlier one refers to: the center lists regional results,
     * and readings and results name device indexes and rounds of the control log.
     */
    List<String> writeBackup(Path backupDirectory, Collection<String> sites) throws IOException {
        ClusterConfig config = cluster.readConfig();
        Instant startedAt = SystemTimeSource.INSTANCE.getInstant();
        BackupCipher cipher = BackupCipher.readCiphers(cluster.getSecrets()).getLast();
        ClusterDirectory.createPrivateDirectories(backupDirectory);
        List<BackupManifest.Archive> archives = new ArrayList<>();
        List<String> failedSites = new ArrayList<>();
        for (String site :
                config.getSiteNames().stream().filter(sites::contains).toList()) {
            try {
                archives.addAll(
                        downloadSite(backupDirectory, config.getVoters(site).getFirst(), cipher));
            } catch (ProblemException | IOException e) {
                progress.println("Cannot back up site=" + site + ": " + e.getMessage());
                failedSites.add(site);
            }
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
        return failedSites;
    }

    /** Writes a current snapshot of one of the site's logs to {@code file}, encrypted. */
    void downloadArchive(String site, LogKind log, Path file, BackupCipher cipher) throws IOException {
        progress.println("Reading the " + log.getLogName() + " log of " + site);
        ApiRequest request = ApiRequest.createRequest("GET", SnapshotArchives.PATH, log.getLogName())
                .withAttemptTimeout(SNAPSHOT_TIMEOUT);
        try (var client = OperatorClient.connectToSite(
                        cluster, cluster.readConfig().getVoters(site), OperatorClient.DEFAULT_RETRY_TIMEOUT);
                InputStream body = client.openResponse(request)) {
            cipher.encryptToFile(body, file);
        }
    }

    private List<BackupManifest.Archive> downloadSite(Path backupDirectory, NodeConfig node, BackupCipher cipher)
            throws IOException {
        List<BackupManifest.Archive> archives = new ArrayList<>();
        for (LogKind log : LogKind.getKinds(node).reversed()) {
            Path file = BackupManifest.getArchiveFile(backupDirectory, node.site(), log);
            downloadArchive(node.site(), log, file, cipher);
            archives.add(new BackupManifest.Archive(node.site(), log, BackupManifest.computeFileHash(file)));
        }
        return archives;
    }
}
