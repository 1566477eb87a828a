package io.gridshed.cli.backup;

import com.google.common.io.MoreFiles;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.results.ResultVersionChains;
import io.gridshed.region.control.ControlStateMachine;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.log.SnapshotArchives;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.LogMigrations;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Creates the logs of some sites' nodes from a backup. A failure before the last step leaves no node directory. */
final class BackupRestorer {
    private final ClusterDirectory cluster;
    private final ClusterConfig config;
    private final Path backupDirectory;
    private final BackupManifest manifest;
    private final BackupCipher cipher;
    private final PrintWriter progress;
    private final Path stagingDirectory;
    private final Instant now = SystemTimeSource.INSTANCE.getInstant();

    BackupRestorer(ClusterDirectory cluster, Path backupDirectory, BackupManifest manifest, PrintWriter progress) {
        this.cluster = cluster;
        this.backupDirectory = backupDirectory;
        this.manifest = manifest;
        this.progress = progress;
        config = cluster.readConfig();
        cipher = BackupCipher.readCiphers(cluster.getSecrets()).stream()
                .filter(candidate -> candidate.computeSecretHash().equals(manifest.secretSha256()))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "%s lacks the secret of %s. The backup is of another cluster, or the file predates a rotation."
                                .formatted(cluster.getSecrets().getBackupSecretFile(), backupDirectory)));
        stagingDirectory = cluster.resolvePath("restore-staging");
    }

    void restoreSites(Set<String> sites) throws IOException {
        checkPreconditions(sites);
        DurableFiles.deleteTree(stagingDirectory);
        ClusterDirectory.createPrivateDirectories(stagingDirectory);
        try {
            for (String site : sites) {
                progress.println("Restoring " + site);
                if (site.equals(ClusterConfig.CENTER)) {
                    restoreCenter(sites);
                } else {
                    restoreCell(site);
                }
            }
            for (NodeConfig node : listNodes(sites)) {
                Path nodeDirectory = cluster.getNodeDirectory(node.id());
                MoreFiles.createParentDirectories(nodeDirectory);
                Files.move(getStagedDirectory(node), nodeDirectory, StandardCopyOption.ATOMIC_MOVE);
            }
            DurableFiles.syncPath(cluster.resolvePath("nodes"));
        } finally {
            DurableFiles.deleteTree(stagingDirectory);
        }
    }

    private void checkPreconditions(Set<String> sites) throws IOException {
        sites.forEach(config::checkSite);
        // New epochs and terms come from this clock.
        Checks.checkInput(
                now.isAfter(manifest.startedAt()),
                "This machine's clock, %s, is behind the backup's started_at=%s".formatted(now, manifest.startedAt()));
        List<String> nodeIds = listNodes(sites).stream().map(NodeConfig::id).toList();
        try (var monitor = new ClusterMonitor(cluster, config)) {
            Set<String> runningIds = new TreeSet<>(monitor.getNodes(nodeIds).keySet());
            Checks.checkInput(
                    runningIds.isEmpty(),
                    "nodes=" + runningIds + " are running. Stop every node of a site before you restore it.");
        }
        for (String nodeId : nodeIds) {
            Path nodeDirectory = cluster.getNodeDirectory(nodeId);
            Checks.checkInput(!Files.exists(nodeDirectory), nodeDirectory + " exists. Move it away first.");
        }
        for (String site : sites) {
            manifest.verifySite(backupDirectory, site);
        }
    }

    private void restoreCell(String region) throws IOException {
        var state = new RegionStateMachine();
        var control = new ControlStateMachine(state);
        long lastIndex = loadArchive(
                        BackupManifest.getArchiveFile(backupDirectory, region, LogKind.CONTROL),
                        LogKind.CONTROL,
                        control)
                + 1;
        long backupMillis = manifest.startedAt().toEpochMilli();
        manifest.findArchive(region, LogKind.CONTROL)
                .map(BackupManifest.Archive::unreachedSince)
                .ifPresentOrElse(
                        start -> state.detachFromUnreachedCell(lastIndex, backupMillis, start.toEpochMilli()),
                        () -> state.detachFromCell(lastIndex, backupMillis));
        createLogs(region, LogKind.CONTROL, lastIndex, writeSnapshot(control));

        Path readings = Files.createTempDirectory(stagingDirectory, "snapshot");
        long readingsIndex =
                extractArchive(BackupManifest.getArchiveFile(backupDirectory, region, LogKind.READINGS), readings);
        createLogs(region, LogKind.READINGS, readingsIndex, readings);
    }

    private void restoreCenter(Set<String> restoredSites) throws IOException {
        Map<String, RegionStateMachine> cells = new TreeMap<>();
        for (String region : config.getRegionNames()) {
            var state = new RegionStateMachine();
            boolean isRestored = restoredSites.contains(region);
            loadArchive(
                    isRestored
                            ? BackupManifest.getArchiveFile(backupDirectory, region, LogKind.CONTROL)
                            : downloadCell(region),
                    LogKind.CONTROL,
                    new ControlStateMachine(state));
            if (!isRestored && state.getEpoch() > 0 && !state.isDispatchEnabled()) {
                throw new IOException("The rebuild of region=" + region + " was interrupted. Restore that region too.");
            }
            cells.put(region, state);
        }
        var center = new CenterStateMachine(new ResultVersionChains());
        long lastIndex = loadArchive(
                BackupManifest.getArchiveFile(backupDirectory, ClusterConfig.CENTER, LogKind.CENTER),
                LogKind.CENTER,
                center);
        center.recoverFromCells(
                cells,
                restoredSites,
                now.toEpochMilli(),
                "Restored sites=%s from the backup of %s. Later records are lost."
                        .formatted(restoredSites, manifest.startedAt()));
        createLogs(ClusterConfig.CENTER, LogKind.CENTER, lastIndex, writeSnapshot(center));
    }

    private Path downloadCell(String region) throws IOException {
        Path file = BackupManifest.getArchiveFile(stagingDirectory, region, LogKind.CONTROL);
        try (var client =
                OperatorClient.connectToSite(cluster, config.getVoters(region), OperatorClient.DEFAULT_RETRY_TIMEOUT)) {
            client.sendRequest(
                    ApiRequest.createRequest("POST", CenterFence.PATH)
                            .withJson(new CenterFence(now.toEpochMilli(), /* centerRetired= */ true)),
                    CenterFence.class);
            new SnapshotDownloader(cluster, cipher, progress).downloadArchive(region, LogKind.CONTROL, file);
            return file;
        } catch (ProblemException e) {
            throw new IOException(
                    "The center needs the present state of region=%s. Make it reachable, or restore it too. %s"
                            .formatted(region, e.getMessage()),
                    e);
        }
    }

    private long loadArchive(Path archive, LogKind kind, StateMachine stateMachine) throws IOException {
        Path directory = Files.createTempDirectory(stagingDirectory, "snapshot");
        long lastIndex = extractArchive(archive, directory);
        LogMigrations.restoreSnapshot(kind, stateMachine, directory, stagingDirectory, config.readingIntervalS());
        return lastIndex;
    }

    private long extractArchive(Path archive, Path directory) throws IOException {
        Path plaintext = stagingDirectory.resolve("archive.zip");
        cipher.decryptFile(archive, plaintext);
        long lastIndex = SnapshotArchives.extractArchive(plaintext, directory);
        Files.delete(plaintext);
        return lastIndex;
    }

    private Path writeSnapshot(StateMachine stateMachine) throws IOException {
        Path directory = Files.createTempDirectory(stagingDirectory, "snapshot");
        stateMachine.captureSnapshot().writeTo(directory);
        return directory;
    }

    /** The term is the time in seconds, which exceeds the number of elections in any earlier group. */
    private void createLogs(String site, LogKind log, long lastIndex, Path snapshot) throws IOException {
        for (NodeConfig node : log.getMembers(config, site)) {
            Path nodeDirectory = ClusterDirectory.createPrivateDirectories(getStagedDirectory(node));
            RaftLog.restoreGroup(
                    log.getOptions(config, node, cluster.getSecrets(), nodeDirectory),
                    now.getEpochSecond(),
                    lastIndex,
                    directory -> DurableFiles.linkTree(snapshot, directory));
        }
    }

    private Path getStagedDirectory(NodeConfig node) {
        return stagingDirectory.resolve("nodes").resolve(node.id());
    }

    private List<NodeConfig> listNodes(Set<String> sites) {
        return config.nodes().stream()
                .filter(node -> sites.contains(node.site()))
                .toList();
    }
}
