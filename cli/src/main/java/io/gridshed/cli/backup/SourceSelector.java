package io.gridshed.cli.backup;

import com.google.common.collect.Maps;
import io.gridshed.archive.ArchiveOrder;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Checks;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares a backup with the archive, log by log, and selects a source that lacks nothing that either has. */
record SourceSelector(ClusterDirectory cluster, BackupSource backup, PrintWriter progress) {
    /** Takes the logs in {@code backupLogs} from the backup, which is like an archive with less lag for them. */
    private record MergedSource(ArchiveSource archiveSource, BackupSource backup, Set<String> backupLogs)
            implements RestoreSource {
        @Override
        public void checkLog(String site, LogKind log, LogRestorer archive) throws IOException {
            archiveSource.checkLog(site, log, archive);
        }

        @Override
        public long loadLog(String site, LogKind log, LogRestorer archive, StateMachine stateMachine, Path directory)
                throws IOException {
            RestoreSource source = backupLogs.contains(formatLogName(site, log)) ? backup : archiveSource;
            return source.loadLog(site, log, archive, stateMachine, directory);
        }

        @Override
        public void detachCell(String region, CellStateMachine state, long logIndex) {
            archiveSource.detachCell(region, state, logIndex);
        }
    }

    /** Throws if every source would lose something, or if the archive may only be out of reach. */
    RestoreSource selectSource(Set<String> sites) throws IOException, InterruptedException {
        Map<String, ArchiveOrder> orders = compareLogs(sites);
        Checks.checkInput(
                !orders.values().stream().allMatch(ArchiveOrder.EMPTY::equals),
                "The location %s has no record of sites=%s. Mount it, or correct settings.archive.url. If the archive is lost, pass --ignore-archive to lose every change after %s."
                        .formatted(
                                ArchiveLocations.resolveUrl(cluster.readConfig(), cluster.getSecrets()),
                                sites,
                                backup.manifest().startedAt()));
        Set<String> uncoveredLogs =
                selectLogs(orders, ArchiveOrder.EMPTY, ArchiveOrder.OBSOLETE, ArchiveOrder.DIVERGED);
        if (uncoveredLogs.isEmpty()) {
            Set<String> backupLogs = selectLogs(orders, ArchiveOrder.PREFIX);
            progress.println(
                    backupLogs.isEmpty()
                            ? "Using the archive, which has everything that the backup has"
                            : "Using the backup for logs=" + backupLogs + ", where it is newer than the archive");
            return new MergedSource(
                    ArchiveSource.openArchive(cluster, /* acceptsDataLoss= */ false, progress), backup, backupLogs);
        }
        Set<String> newerLogs = selectLogs(orders, ArchiveOrder.NEWER, ArchiveOrder.DIVERGED);
        Checks.checkInput(
                newerLogs.isEmpty(),
                "The backup has changes of logs=%s that the archive lacks, and the archive has changes of logs=%s that the backup lacks. Run 'gridshed archive restore' to lose the former, or pass --ignore-archive to lose the latter."
                        .formatted(uncoveredLogs, newerLogs));
        progress.println("Using the backup, which has everything that the archive has");
        return backup;
    }

    private Map<String, ArchiveOrder> compareLogs(Set<String> sites) throws IOException {
        ClusterConfig config = cluster.readConfig();
        Map<String, ArchiveOrder> orders = new LinkedHashMap<>();
        try (ObjectStore store = ArchiveLocations.openStore(config, cluster.getSecrets())) {
            var archive = new ClusterArchive(store, config, cluster.getSecrets());
            // A backup also replaces the regions that were added after it.
            for (String site : config.getSiteNames()) {
                if (sites.contains(site) || backup.lacksRegion(site)) {
                    for (LogKind log : archive.listLogs(site)) {
                        ArchiveOrder order = backup.compareArchive(site, log, archive.openRestorer(site, log));
                        if (order != ArchiveOrder.EMPTY || !backup.lacksRegion(site)) {
                            orders.put(formatLogName(site, log), order);
                        }
                    }
                }
            }
        }
        return orders;
    }

    private static Set<String> selectLogs(Map<String, ArchiveOrder> orders, ArchiveOrder... selected) {
        return Maps.filterValues(orders, List.of(selected)::contains).keySet();
    }

    private static String formatLogName(String site, LogKind log) {
        return site + "/" + log.getLogName();
    }
}
