package io.gridshed.cli.cluster;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.UpgradeClient;
import io.gridshed.client.operator.UpgradeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

/** The {@code cluster upgrade} command group. */
@Command(
        name = "upgrade",
        description = "Inspect and finalize a rolling upgrade.",
        subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.FinalizeUpgrade.class})
final class UpgradeCommand {
    @Command(name = "status", description = "Show each member's release, and the cluster version of each site.")
    static final class ShowStatus extends OperatorCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            UpgradeStatus status = new UpgradeClient(client).getStatus();
            printResult(status, out -> {
                printMembers(status, out);
                out.println();
                out.println(describeState(status));
            });
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Begin to write the newest format. Afterwards only a backup leads back to the previous release.")
    static final class FinalizeUpgrade extends OperatorCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            UpgradeStatus status = new UpgradeClient(client).finalizeUpgrade();
            printResult(status, out -> out.println(describeState(status)));
            return ExitStatus.SUCCESS;
        }
    }

    private static void printMembers(UpgradeStatus status, PrintWriter out) {
        var members = new TextTable(List.of("MEMBER", "SITE", "ROLE", "RELEASE", "MAX VERSION"));
        status.members()
                .forEach(member -> members.addRow(
                        member.id(),
                        member.site(),
                        member.role(),
                        Objects.requireNonNullElse(member.release(), "no answer"),
                        member.maxClusterVersion()));
        members.printTable(out);
        out.println();
        var sites = new TextTable(List.of("SITE", "CLUSTER VERSION"));
        status.sites().forEach(site -> sites.addRow(site.name(), Objects.toString(site.clusterVersion(), "no answer")));
        sites.printTable(out);
    }

    private static String describeState(UpgradeStatus status) {
        return switch (status.state()) {
            case NOT_READY ->
                "The cluster has version %d. Before you finalize, every site must answer, and every member must support version %d."
                        .formatted(status.clusterVersion(), status.newestVersion());
            case READY_TO_FINALIZE ->
                "The cluster has version %d, and every member supports version %d. Run 'gridshed cluster upgrade finalize'."
                        .formatted(status.clusterVersion(), status.newestVersion());
            case PARTLY_FINALIZED ->
                "Only some sites have version %d. Run 'gridshed cluster upgrade finalize' again, and do not install the previous release."
                        .formatted(status.newestVersion());
            case FINALIZED -> "The cluster has version %d, the newest.".formatted(status.clusterVersion());
        };
    }
}
