package io.gridshed.cli.backup;

import io.gridshed.cell.readings.OldReadings;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
            description =
                    "Copy a snapshot of every log and the old readings, encrypted. Exits with 1 if a site or old readings are missing from the backup.")
    int createBackup(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "DIR", description = "A new directory.") Path backupDirectory,
            @Option(names = "--site", paramLabel = "SITE", split = ",", description = "Only these sites.") @Nullable
                    List<String> selectedSites)
            throws IOException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        ClusterConfig config = cluster.readConfig();
        List<String> sites = selectedSites == null ? config.getSiteNames() : config.resolveSites(selectedSites);
        Checks.checkInput(!Files.exists(backupDirectory), backupDirectory + " already exists");
        List<String> failedSites =
                new BackupWriter(cluster, backupDirectory, command.commandLine().getErr()).writeBackup(sites);
        if (!failedSites.isEmpty()) {
            throw new IOException(backupDirectory + " lacks sites=" + failedSites);
        }
        BackupManifest.readManifest(backupDirectory).checkOldReadings(backupDirectory);
        command.commandLine().getOut().println("Wrote a backup of " + sites + " to " + backupDirectory);
        return ExitStatus.SUCCESS;
    }

    @Command(name = "verify", description = "Check a backup's files against their checksums. Needs no cluster.")
    int verifyBackup(@Parameters(paramLabel = "DIR") Path backupDirectory) throws IOException {
        BackupManifest manifest = BackupManifest.readManifest(backupDirectory);
        for (String site : manifest.listSites()) {
            manifest.verifySite(backupDirectory, site);
        }
        manifest.checkOldReadings(backupDirectory);
        command.commandLine()
                .getOut()
                .println("The backup of " + manifest.listSites() + " at " + manifest.startedAt() + " is intact");
        return ExitStatus.SUCCESS;
    }

    @Command(
            name = "restore",
            description =
                    "Create the logs of lost sites from a backup or from the archive, whichever is newer. Without the archive, those of every site.")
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
                            description =
                                    "Return every site to the backup, and lose all later changes, whatever the archive has.")
                    boolean ignoresArchive,
            @Option(names = "--drill", description = SiteRestorer.DRILL_DESCRIPTION) boolean isDrill)
            throws IOException, InterruptedException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        List<String> allSites = cluster.readConfig().getSiteNames();
        Set<String> sites = new LinkedHashSet<>(
                selectedSites == null ? allSites : cluster.readConfig().resolveSites(selectedSites));
        PrintWriter progress = command.commandLine().getErr();
        BackupSource backup = BackupSource.openBackup(cluster, backupDirectory);
        RestoreSource source =
                ignoresArchive ? backup : new SourceSelector(cluster, backup, progress).selectSource(sites);
        if (source.isBackup()) {
            List<String> emptyRegions =
                    allSites.stream().filter(backup::lacksRegion).toList();
            sites.addAll(emptyRegions);
            Checks.checkInput(sites.containsAll(allSites), "A backup restores only sites=" + allSites + " together");
            progress.println("Every change after " + backup.manifest().startedAt() + " is lost");
            emptyRegions.forEach(
                    region -> progress.println("The backup lacks region=" + region + ", which starts empty"));
        }
        Map<String, OldReadings> oldReadings = SiteRestorer.restoreSites(cluster, source, sites, isDrill, progress);
        SiteRestorer.printNextSteps(sites, command.commandLine().getOut());
        try (var archive = OldReadingsArchive.openArchive(cluster, progress)) {
            for (var region : oldReadings.entrySet()) {
                archive.restoreFiles(region.getKey(), region.getValue(), backupDirectory);
            }
        }
        return ExitStatus.SUCCESS;
    }
}
