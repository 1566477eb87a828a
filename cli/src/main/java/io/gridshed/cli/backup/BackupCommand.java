package io.gridshed.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.archive.ObjectStore;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.Checks;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.archive.ClusterArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code backup} command group. */
@Command(
        name = "backup",
        description = "Take an offline copy of a running cluster, and return the whole cluster to it.")
public final class BackupCommand {
    @Spec
    private CommandSpec command;

    @Command(
            name = "create",
            description = "Copy a snapshot of every log, encrypted. Exits with 1 if a site is missing from the backup.")
    int createBackup(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "DIR", description = "A new directory.") Path backupDirectory,
            @Option(names = "--site", paramLabel = "SITE", split = ",", description = "Only these sites.") @Nullable
                    List<String> selectedSites)
            throws IOException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        ClusterConfig config = cluster.readConfig();
        List<String> sites = selectedSites == null ? config.getSiteNames() : selectedSites;
        sites.forEach(config::checkSite);
        Checks.checkInput(!Files.exists(backupDirectory), backupDirectory + " already exists");
        List<String> failedSites =
                new BackupWriter(cluster, backupDirectory, command.commandLine().getErr()).writeBackup(sites);
        if (!failedSites.isEmpty()) {
            throw new IOException(backupDirectory + " lacks sites=" + failedSites);
        }
        command.commandLine().getOut().println("Wrote a backup of " + sites + " to " + backupDirectory);
        return ExitStatus.SUCCESS;
    }

    @Command(name = "verify", description = "Check a backup's files against their checksums. Needs no cluster.")
    int verifyBackup(@Parameters(paramLabel = "DIR") Path backupDirectory) throws IOException {
        BackupManifest manifest = BackupManifest.readManifest(backupDirectory);
        for (String site : manifest.listSites()) {
            manifest.verifySite(backupDirectory, site);
        }
        command.commandLine()
                .getOut()
                .println("The backup of " + manifest.listSites() + " at " + manifest.startedAt() + " is intact");
        return ExitStatus.SUCCESS;
    }

    @Command(
            name = "restore",
            description =
                    "Create the logs of lost sites: from the archive if it has them, since it is newer, and else those of every site from a backup.")
    int restoreBackup(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "DIR") Path backupDirectory,
            @Option(
                            names = "--site",
                            paramLabel = "SITE",
                            split = ",",
                            description = "Every site that is lost (default: all).")
                    @Nullable
                    List<String> selectedSites,
            @Option(
                            names = "--ignore-archive",
                            description = "Return every site to the backup, although the archive has a later state.")
                    boolean ignoresArchive)
            throws IOException, InterruptedException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        List<String> allSites = cluster.readConfig().getSiteNames();
        Set<String> sites = new LinkedHashSet<>(requireNonNullElse(selectedSites, allSites));
        sites.forEach(cluster.readConfig()::checkSite);
        RestoreSource source = BackupSource.openBackup(cluster, backupDirectory);
        if (!ignoresArchive && isAnySiteArchived(cluster, sites)) {
            command.commandLine().getErr().println("Using the archive, which is newer than the backup");
            source = new ArchiveSource();
        }
        Checks.checkInput(
                !source.isBackup() || sites.containsAll(allSites),
                "A backup restores only sites=" + allSites + " together");
        new SiteRestorer(cluster, source, command.commandLine().getErr()).restoreSites(sites);
        SiteRestorer.printNextSteps(sites, command.commandLine().getOut());
        return ExitStatus.SUCCESS;
    }

    private static boolean isAnySiteArchived(ClusterDirectory cluster, Set<String> sites) throws IOException {
        try (ObjectStore store = ArchiveLocations.openStore(cluster.readConfig(), cluster.getSecrets())) {
            var archive = new ClusterArchive(store, cluster.readConfig(), cluster.getSecrets());
            for (String site : sites) {
                if (!archive.openLog(site, archive.listLogs(site).getFirst()).isEmpty()) {
                    return true;
                }
            }
            return false;
        }
    }
}
