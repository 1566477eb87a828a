package io.gridshed.cli.backup;

import io.gridshed.archive.Archiver;
import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Checks;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Restores each log from its archive's newest intact snapshot and the entries after it. A log without a record starts empty. */
final class ArchiveSource implements RestoreSource {
    /** A site that has just started writes its first record within this time. */
    private static final Duration FIRST_RECORD_TIMEOUT = Archiver.HEARTBEAT_INTERVAL.multipliedBy(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final boolean acceptsDataLoss;
    private final PrintWriter warnings;
    private final Map<String, ArchiveHead> controlHeads = new HashMap<>();
    private final Set<String> incompleteSites = new HashSet<>();

    private ArchiveSource(boolean acceptsDataLoss, PrintWriter warnings) {
        this.acceptsDataLoss = acceptsDataLoss;
        this.warnings = warnings;
    }

    /** Refuses a location that no record proves to be the cluster's, or whose logs are of two histories. */
    static ArchiveSource openArchive(ClusterDirectory cluster, boolean acceptsDataLoss, PrintWriter warnings)
            throws IOException, InterruptedException {
        ClusterConfig config = cluster.readConfig();
        try (ObjectStore store = ArchiveLocations.openStore(config, cluster.getSecrets())) {
            var archive = new ClusterArchive(store, config, cluster.getSecrets());
            long deadlineNanos = System.nanoTime() + FIRST_RECORD_TIMEOUT.toNanos();
            List<LogRestorer> logs = openReadableLogs(archive);
            while (logs.isEmpty()) {
                Checks.checkInput(
                        System.nanoTime() - deadlineNanos < 0,
                        "The location %s has no readable record of this cluster. Mount it, or correct settings.archive.url or backup-secret. If the archive is lost, run 'gridshed backup restore'."
                                .formatted(ArchiveLocations.resolveUrl(config, cluster.getSecrets())));
                Thread.sleep(POLL_INTERVAL);
                logs = openReadableLogs(archive);
            }
            checkBackupRestoreIsComplete(logs);
        }
        return new ArchiveSource(acceptsDataLoss, warnings);
    }

    @Override
    public void checkLog(String site, LogKind log, LogRestorer archive) throws IOException {
        ArchiveHead control = controlHeads.getOrDefault(site, ArchiveHead.getDefaultInstance());
        if (acceptsDataLoss) {
            archive.discardUnusableRecords(control);
        }
        archive.checkPrerequisite(control);
        if (log == LogKind.CONTROL) {
            controlHeads.put(site, archive.getHead());
        }
        if (archive.hasDiscardedRecords()) {
            incompleteSites.add(site);
            warnings.printf(
                    "The changes of %s/%s after %s are lost%n",
                    site,
                    log.getLogName(),
                    Instant.ofEpochMilli(archive.getHead().getTimeMillis()));
        }
        if (archive.isEmpty()) {
            incompleteSites.add(site);
            warnings.printf(
                    "The archive has no record of %s/%s, so that log starts empty. If an earlier location or a copy has it, do not start the nodes: restore from there.%n",
                    site, log.getLogName());
        }
    }

    @Override
    public long loadLog(String site, LogKind log, LogRestorer archive, StateMachine stateMachine, Path directory)
            throws IOException {
        if (!archive.isEmpty()) {
            warnings.printf(
                    "The archive has %s/%s up to %s%n",
                    site,
                    log.getLogName(),
                    Instant.ofEpochMilli(archive.getHead().getTimeMillis()));
            archive.findLastBackupMillis()
                    .ifPresent(backupMillis -> warnings.printf(
                            "Every change after %s is lost in %s/%s, which an earlier restore returned to the backup of that time%n",
                            Instant.ofEpochMilli(backupMillis), site, log.getLogName()));
            try {
                archive.replayArchive(stateMachine, directory);
            } catch (DamagedArchiveException e) {
                throw new DamagedArchiveException(
                        e.getMessage()
                                + ". Replace the object from a copy, or pass --accept-data-loss to 'gridshed archive restore'.");
            }
        }
        return archive.getRestoredIndex();
    }

    @Override
    public void detachCell(String region, CellStateMachine state, long logIndex) {
        state.detachFromCell(logIndex);
        if (incompleteSites.contains(region)) {
            // The missing records may have had published versions.
            state.skipResultVersions(SystemTimeSource.INSTANCE.getEpochMillis());
        }
    }

    @Override
    public boolean acceptsDataLoss() {
        return acceptsDataLoss;
    }

    private static List<LogRestorer> openReadableLogs(ClusterArchive archive) throws IOException {
        List<LogRestorer> logs = new ArrayList<>();
        DamagedArchiveException damage = null;
        for (String site : archive.config().getSiteNames()) {
            for (LogKind log : archive.listLogs(site)) {
                try {
                    logs.add(LogRestorer.openArchive(archive.openLog(site, log)));
                } catch (DamagedArchiveException e) {
                    // Beside a readable log, it stops only the restore of its own site.
                    damage = e;
                }
            }
        }
        if (!logs.stream().allMatch(LogRestorer::isEmpty)) {
            return logs;
        }
        if (damage != null) {
            throw damage;
        }
        return List.of();
    }

    private static void checkBackupRestoreIsComplete(List<LogRestorer> logs) {
        for (LogRestorer restored : logs) {
            long restoreMillis = restored.getHead().getTimeMillis();
            Checks.checkInput(
                    !restored.endsWithBackup()
                            || logs.stream().allMatch(log -> log.getHead().getTimeMillis() >= restoreMillis),
                    "The 'gridshed backup restore' of %s has replaced only some logs of the archive. Repeat it with the same options."
                            .formatted(Instant.ofEpochMilli(restoreMillis)));
        }
    }
}
