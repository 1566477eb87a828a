package io.gridshed.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.archive.Archiver;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.cell.control.ControlStateMachine;
import io.gridshed.cell.readings.OldReadings;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.centerstate.CenterRecovery;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.OfflineReplicas;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.log.LoggedTopology;
import io.gridshed.server.log.SnapshotArchives;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.LogMigrations;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.task.TimedWaiter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Creates the logs of some sites' nodes, each as a new generation of its archive. A failure before the last step leaves no node directory. */
final class SiteRestorer {
    static final String DRILL_DESCRIPTION =
            "Rehearse with a copy of the archive. The restored center then has no webhooks.";

    /** A site that has written nothing to the archive for this long counts as stopped. */
    private static final Duration SILENCE_TIMEOUT = Archiver.HEARTBEAT_INTERVAL.multipliedBy(2);

    private final ClusterDirectory cluster;
    private final ClusterConfig config;
    private final RestoreSource source;
    private final PrintWriter progress;
    private final boolean isDrill;
    private final StagingDirectory staging;
    private final Table<String, LogKind, LogRestorer> archives = HashBasedTable.create();
    private final List<StagedLog> stagedLogs = new ArrayList<>();
    private final Map<String, OldReadings> oldReadings = new TreeMap<>();
    private final Map<String, CellStateMachine> cells = new TreeMap<>();
    private final long nowMillis = SystemTimeSource.INSTANCE.getEpochMillis();

    private record StagedLog(String site, LogKind log, long lastIndex, Path snapshotDirectory) {}

    private SiteRestorer(
            ClusterDirectory cluster,
            RestoreSource source,
            boolean isDrill,
            StagingDirectory staging,
            PrintWriter progress) {
        this.isDrill = isDrill;
        this.cluster = cluster;
        this.source = source;
        this.staging = staging;
        this.progress = progress;
        config = cluster.readConfig();
    }

    /** Returns the files that each restored region expects in the archive. */
    @CanIgnoreReturnValue
    static Map<String, OldReadings> restoreSites(
            ClusterDirectory cluster, RestoreSource source, Set<String> sites, boolean isDrill, PrintWriter progress)
            throws IOException, InterruptedException {
        try (ObjectStore store = ArchiveLocations.openStore(cluster.readConfig(), cluster.getSecrets())) {
            return restoreSites(cluster, source, sites, isDrill, progress, store, SILENCE_TIMEOUT);
        }
    }

    @CanIgnoreReturnValue
    static Map<String, OldReadings> restoreSites(
            ClusterDirectory cluster,
            RestoreSource source,
            Set<String> sites,
            boolean isDrill,
            PrintWriter progress,
            ObjectStore store,
            Duration silenceTimeout)
            throws IOException, InterruptedException {
        try (var staging = new StagingDirectory(cluster.resolvePath("restore-staging"))) {
            var restorer = new SiteRestorer(cluster, source, isDrill, staging, progress);
            restorer.createNodes(sites, store, silenceTimeout);
            return restorer.oldReadings;
        }
    }

    private void createNodes(Set<String> sites, ObjectStore store, Duration silenceTimeout)
            throws IOException, InterruptedException {
        Checks.checkInput(
                !isDrill || sites.containsAll(config.getSiteNames()),
                "--drill needs every site, because a restored site contacts the others");
        checkNodesAreGone(sites);
        openArchives(sites, new ClusterArchive(store, config, cluster.getSecrets()), silenceTimeout);
        for (String region : Iterables.filter(config.getCellNames(), sites::contains)) {
            stageCell(region);
        }
        if (sites.contains(ClusterConfig.CENTER)) {
            stageCenter(sites);
        }
        for (StagedLog staged : stagedLogs) {
            createLogs(staged);
        }
        for (NodeConfig node : listNodes(sites)) {
            Path nodeDirectory = cluster.getNodeDirectory(node.id());
            MoreFiles.createParentDirectories(nodeDirectory);
            Files.move(getStagedDirectory(node), nodeDirectory, StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncPath(cluster.resolvePath("nodes"));
    }

    static void printNextSteps(Set<String> sites, PrintWriter output) {
        output.println("Restored " + sites + ". Start their nodes.");
        if (!Set.of(ClusterConfig.CENTER).containsAll(sites)) {
            output.println("A restored region serves no device until 'gridshed region rebuild'.");
        }
    }

    private void checkNodesAreGone(Set<String> sites) {
        sites.forEach(config::checkSite);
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
    }

    /** Refuses an archive that a running site still writes to, which may have other hosts than this configuration's. */
    private void openArchives(Set<String> sites, ClusterArchive clusterArchive, Duration silenceTimeout)
            throws IOException, InterruptedException {
        long lastWriteMillis = 0;
        for (String site : sites) {
            for (LogKind log : clusterArchive.listLogs(site)) {
                LogArchive archive = clusterArchive.openLog(site, log);
                archives.put(site, log, clusterArchive.openRestorer(site, log));
                // Either the writer's clock or the store's can be behind.
                lastWriteMillis = Longs.max(
                        lastWriteMillis,
                        getArchive(site, log).getHead().getTimeMillis(),
                        archive.findLastWriteTime().orElse(Instant.EPOCH).toEpochMilli());
                source.checkLog(site, log, getArchive(site, log));
            }
        }
        Thread.sleep(Math.clamp(
                lastWriteMillis + silenceTimeout.toMillis() - SystemTimeSource.INSTANCE.getEpochMillis(),
                0,
                silenceTimeout.toMillis()));
        for (Table.Cell<String, LogKind, LogRestorer> opened : archives.cellSet()) {
            if (opened.getValue().hasLaterRecords()) {
                throw new InvalidInputException(
                        "node=%s of site=%s still writes to the archive, so another deployment of it is running"
                                .formatted(
                                        clusterArchive
                                                .openLog(opened.getRowKey(), opened.getColumnKey())
                                                .readHead()
                                                .getWriter(),
                                        opened.getRowKey()));
            }
        }
    }

    private void stageCell(String region) throws IOException {
        progress.println("Restoring " + region);
        var state = new CellStateMachine();
        var control = new ControlStateMachine(state, staging.createStorage());
        long lastIndex = loadLog(region, LogKind.CONTROL, control);
        source.detachCell(region, state, lastIndex);
        cells.put(region, state);

        // The control log's record comes last, and commits both. Until then, a repeated restore has the same inputs.
        getArchive(region, LogKind.READINGS).deferCommit(getArchive(region, LogKind.CONTROL), lastIndex);
        oldReadings.put(region, staging.callWithReadings(config.readingIntervalS(), readings -> {
            stageLog(region, LogKind.READINGS, loadLog(region, LogKind.READINGS, readings), readings);
            return readings.listOldReadings();
        }));
        stageLog(region, LogKind.CONTROL, lastIndex, control);
    }

    private void stageCenter(Set<String> restoredSites) throws IOException {
        progress.println("Restoring " + ClusterConfig.CENTER);
        var center = new CenterStateMachine(new ResultVersionChains(), TimedWaiter.SYSTEM, staging.createStorage());
        long lastIndex = loadLog(ClusterConfig.CENTER, LogKind.CENTER, center);
        checkRegionsAreConfigured(center.readState(state -> state.getPolicies().getTopology()));
        for (String region : config.getCellNames()) {
            if (!restoredSites.contains(region)) {
                cells.put(region, readSurvivingCell(region));
            }
        }
        checkCenterHasHistory();
        // As in a return to a backup, whose regions can be newer than its center, every cell is then rebuilt.
        boolean losesArchivedChanges = source.acceptsDataLoss()
                && restoredSites.containsAll(config.getSiteNames())
                && center.readState(state ->
                        cells.values().stream().anyMatch(cell -> CenterRecovery.lacksArchivedChange(state, cell)));
        if (losesArchivedChanges) {
            progress.printf(
                    "The center's registry changes after %s are lost. Repeat them as after a return to a backup.%n",
                    Instant.ofEpochMilli(getArchive(ClusterConfig.CENTER, LogKind.CENTER)
                            .getHead()
                            .getTimeMillis()));
        }
        try {
            center.recoverFromCells(new CenterRecovery.Inputs(
                    cells,
                    restoredSites,
                    nowMillis,
                    source.isBackup() || losesArchivedChanges,
                    getArchive(ClusterConfig.CENTER, LogKind.CENTER).hasDiscardedRecords(),
                    isDrill));
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (center.readState(state -> state.getLedger().needsReconciliation())) {
            progress.println("The next payment run needs 'gridshed payment reconcile'");
        }
        stageLog(ClusterConfig.CENTER, LogKind.CENTER, lastIndex, center);
    }

    /** An outdated copy of the configuration would leave an added region unfenced, and its newest changes unread. */
    private void checkRegionsAreConfigured(TopologyRecord logged) {
        Checks.checkInput(
                logged.getVersion() <= config.topologyVersion()
                        || config.getCellNames()
                                .containsAll(config.withTopology(LoggedTopology.parseRecord(logged)
                                                .topology())
                                        .getCellNames()),
                "cluster.yaml lacks a region of the center's topology. Copy the regions, nodes and version into it from "
                        + logged.getJson());
    }

    /** The center archives a cell's epoch before the cell gets it. */
    private void checkCenterHasHistory() {
        boolean wasRegistered = cells.values().stream()
                .anyMatch(cell -> cell.getEpoch() > 0 || cell.getRegistry().getDeviceCount() > 0);
        Checks.checkInput(
                source.isBackup()
                        || !getArchive(ClusterConfig.CENTER, LogKind.CENTER).isEmpty()
                        || !wasRegistered,
                "The location has no record of the center, whose log was archived. Restore from the earlier location or a copy, or run 'gridshed backup restore'.");
    }

    /** Makes the cell reject the lost center, and then reads its state. */
    private CellStateMachine readSurvivingCell(String region) throws IOException {
        Path file = staging.createDirectory().resolve("control.zip");
        try (var client =
                OperatorClient.connectToSite(cluster, config.getVoters(region), OperatorClient.DEFAULT_RETRY_TIMEOUT)) {
            client.sendRequest(
                    ApiRequest.createRequest("POST", CenterFence.PATH)
                            .withJson(new CenterFence(nowMillis, /* centerRetired= */ true)),
                    CenterFence.class);
            new SnapshotDownloader(
                            cluster,
                            (body, target) -> Files.copy(body, target, StandardCopyOption.REPLACE_EXISTING),
                            progress)
                    .downloadArchive(region, LogKind.CONTROL, file);
        } catch (ProblemException e) {
            throw new IOException(
                    "The center needs the present state of region=%s. Make it reachable, or restore it too. %s"
                            .formatted(region, e.getMessage()),
                    e);
        }
        Path directory = staging.createDirectory();
        SnapshotArchives.extractArchive(file, directory);
        var state = new CellStateMachine();
        new ControlStateMachine(state, staging.createStorage()).restoreSnapshot(directory);
        return state;
    }

    private long loadLog(String site, LogKind log, StateMachine stateMachine) throws IOException {
        long lastIndex = source.loadLog(site, log, getArchive(site, log), stateMachine, staging.createDirectory());
        // A backup may precede the finalization that has allowed a region to be split.
        LogMigrations.applyCheckpoint(
                log,
                stateMachine,
                lastIndex,
                config.getCellMap().hasSplitRegion() ? ClusterVersion.NEWEST : config.getInitialClusterVersion());
        return lastIndex;
    }

    private void stageLog(String site, LogKind log, long lastIndex, StateMachine stateMachine) throws IOException {
        Path directory = staging.createDirectory();
        stateMachine.captureSnapshot().writeTo(directory);
        stagedLogs.add(new StagedLog(site, log, lastIndex, directory));
    }

    private void createLogs(StagedLog staged) throws IOException {
        LogRestorer.RestoredLog restored = getArchive(staged.site(), staged.log())
                .startGeneration(staged.snapshotDirectory(), staged.lastIndex(), nowMillis);
        for (NodeConfig node : staged.log().getMembers(config, staged.site())) {
            Path nodeDirectory = ClusterDirectory.createPrivateDirectories(getStagedDirectory(node));
            OfflineReplicas.restoreGroup(
                    staged.log().getOptions(config, node, cluster.getSecrets(), nodeDirectory),
                    restored.term(),
                    restored.lastIndex(),
                    directory -> DurableFiles.linkTree(restored.snapshotDirectory(), directory));
        }
    }

    private LogRestorer getArchive(String site, LogKind log) {
        return requireNonNull(archives.get(site, log));
    }

    private Path getStagedDirectory(NodeConfig node) {
        return staging.resolvePath("nodes").resolve(node.id());
    }

    private List<NodeConfig> listNodes(Set<String> sites) {
        return config.nodes().stream()
                .filter(node -> sites.contains(node.site()))
                .toList();
    }
}
