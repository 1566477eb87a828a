package io.gridshed.cli.backup;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.ArchiveStatus;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code archive} command group. It reads the archive itself, so it works while sites are down. */
@Command(
        name = "archive",
        subcommands = AdoptCommand.class,
        description = "Inspect the continuous archive, and restore lost sites from it.")
public final class ArchiveCommand {
    @Spec
    private CommandSpec command;

    @Command(
            name = "status",
            description = "Show what the archive holds of each log. Exits with 1 unless all are current.")
    int showStatus(
            @Mixin DataDirectoryOption dataDirectory,
            @Option(
                            names = "--verify",
                            description = "Also read and authenticate every object that a restore or a proof needs.")
                    boolean verifiesObjects,
            @Option(names = "--json", description = "Print JSON instead of text.") boolean isJson)
            throws IOException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        try (var location =
                OldReadingsArchive.openArchive(cluster, command.commandLine().getErr())) {
            ArchiveStatus status = location.archive().readStatus(SystemTimeSource.INSTANCE);
            if (verifiesObjects) {
                status = new ArchiveVerifier(location).verifyLogs(status);
            }
            if (isJson) {
                command.commandLine()
                        .getOut()
                        .println(Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(status));
            } else {
                printStatus(status);
            }
            return status.logs().stream().allMatch(log -> log.state() == ArchiveStatus.State.CURRENT)
                    ? ExitStatus.SUCCESS
                    : ExitStatus.FAILURE;
        }
    }

    @Command(
            name = "restore",
            description =
                    "Create the logs of lost sites from the archive. Restoring the center also reads every other region.")
    int restoreSites(
            @Mixin DataDirectoryOption dataDirectory,
            @Option(
                            names = "--site",
                            required = true,
                            paramLabel = "SITE",
                            split = ",",
                            description = "Every site that is lost.")
                    List<String> selectedSites,
            @Option(
                            names = "--accept-data-loss",
                            description =
                                    "End each log before its first damaged object, and lose the later changes. With every site, also those that only the regions have.")
                    boolean acceptsDataLoss,
            @Option(names = "--drill", description = SiteRestorer.DRILL_DESCRIPTION) boolean isDrill)
            throws IOException, InterruptedException {

        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        PrintWriter progress = command.commandLine().getErr();
        Set<String> sites = new LinkedHashSet<>(cluster.readConfig().resolveSites(selectedSites));
        SiteRestorer.restoreSites(
                cluster, ArchiveSource.openArchive(cluster, acceptsDataLoss, progress), sites, isDrill, progress);
        SiteRestorer.printNextSteps(sites, command.commandLine().getOut());
        return ExitStatus.SUCCESS;
    }

    private void printStatus(ArchiveStatus status) {
        var table = new TextTable(List.of("SITE", "LOG", "STATE", "WRITTEN", "LAST_INDEX", "SNAPSHOT", "GENERATION"));
        TextTable details = TextTable.ofFields();
        for (ArchiveStatus.Log log : status.logs()) {
            table.addRow(
                    log.site(),
                    log.log(),
                    log.state(),
                    log.writtenAt(),
                    log.lastIndex(),
                    log.snapshotAt(),
                    log.generation());
            details.addField(log.site() + "/" + log.log(), log.detail());
        }

        table.printTable(command.commandLine().getOut());
        details.printTable(command.commandLine().getOut());
    }
}
