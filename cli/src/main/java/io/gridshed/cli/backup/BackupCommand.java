package io.gridshed.cli.backup;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.Checks;
import java.io.IOException;
import java.io.PrintWriter;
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
@Command(name = "backup", description = "Back up the sites of a running cluster, and restore lost ones.")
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
                    "Create the logs of stopped sites from a backup. Restoring the center also reads every other region.")
    int restoreBackup(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "DIR") Path backupDirectory,
            @Option(
                            names = "--site",
                            required = true,
                            paramLabel = "SITE",
                            split = ",",
                            description = "Every site that is lost.")
                    List<String> sites)
            throws IOException {
        BackupManifest manifest = BackupManifest.readManifest(backupDirectory);
        Set<String> uniqueSites = new LinkedHashSet<>(sites);
        new BackupRestorer(
                        dataDirectory.getClusterDirectory(),
                        backupDirectory,
                        manifest,
                        command.commandLine().getErr())
                .restoreSites(uniqueSites);
        PrintWriter output = command.commandLine().getOut();
        output.println("Restored " + uniqueSites + " as of " + manifest.startedAt() + ". Start their nodes.");
        if (uniqueSites.stream().anyMatch(site -> !site.equals(ClusterConfig.CENTER))) {
            output.println(
                    "A restored region serves no device until 'gridshed region rebuild'. First add each later exemption that 'gridshed exemption list' lacks.");
        }
        return ExitStatus.SUCCESS;
    }
}
