package io.gridshed.cli.region;

import io.gridshed.cli.backup.InitCellCommand;
import io.gridshed.cli.cluster.AddCellCommand;
import io.gridshed.cli.cluster.AddRegionCommand;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.TimeReset;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed region}. */
@Command(
        name = "region",
        description = "Show the health of the regions, add a region or a cell, and rebuild a lost cell.",
        subcommands = {
            RegionCommand.ShowStatus.class,
            AddRegionCommand.class,
            AddCellCommand.class,
            InitCellCommand.class,
            RegionCommand.Rebuild.class,
            RegionCommand.ResetTime.class
        })
public final class RegionCommand {
    @Command(
            name = "status",
            description = "Show each region as the center sees it. Exits with 1 unless all are ready.")
    static final class ShowStatus extends OperatorCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            ClusterHealth health = client.getHealth();
            printResult(health, out -> {
                var table = new TextTable(List.of(
                        "REGION",
                        "STATE",
                        "EPOCH",
                        "DEVICES",
                        "ONLINE",
                        "EXEMPT",
                        "OPTED_OUT",
                        "PENDING_CHANGES",
                        "PENDING_EVENTS",
                        "LAST_CONTACT"));
                TextTable details = TextTable.ofFields();
                for (ClusterHealth.Region region : health.regions()) {
                    addRow(table, region.region(), region);
                    region.cells().forEach(cell -> addRow(table, "  " + cell.cell(), cell));
                    details.addField(region.region(), region.detail());
                }
                table.printTable(out, getTimes());
                details.printTable(out, getTimes());
            });
            boolean isReady =
                    health.regions().stream().allMatch(region -> region.state() == ClusterHealth.CellState.READY);
            return isReady ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }

        private static void addRow(TextTable table, String name, ClusterHealth.Region health) {
            table.addRow(
                    name,
                    health.state(),
                    health.epoch(),
                    health.deviceCount(),
                    health.onlineCount(),
                    health.exemptCount(),
                    health.optedOutCount(),
                    health.pendingChangeCount(),
                    health.pendingEventIds(),
                    health.lastContact());
        }
    }

    @Command(
            name = "reset-time",
            description = "Take back a wrong time that the cell of --site has logged. This cancels its events.")
    static final class ResetTime extends OperatorCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            checkSingleSite();
            TimeReset reset = client.sendRequest(ApiRequest.createRequest("POST", TimeReset.PATH), TimeReset.class);
            printResult(
                    reset,
                    out -> out.println(
                            "Region time is " + reset.regionTime() + ". Now run 'gridshed region rebuild'."));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "rebuild",
            description = "Give a region's empty or restored cell a new epoch, its devices and its exemptions.")
    static final class Rebuild extends ChangeCommand {
        @Parameters(
                paramLabel = "CELL",
                description = "The cell. That of a region with one cell has the region's name.")
        private String region = "";

        @Option(
                names = "--old-nodes-retired",
                description = "Required: states that no node of the previous cell runs, or can start again.")
        private boolean areOldNodesRetired;

        @Option(
                names = "--exemptions-reconciled",
                description =
                        "Required for a restored cell: states that the center has every exemption that the archive may lack.")
        private boolean areExemptionsReconciled;

        @Option(
                names = "--scheduled-events",
                paramLabel = "keep|cancel",
                description =
                        "Required if a restored cell would run unfinished events, whose cancels the archive may lack.")
        private @Nullable String scheduledEvents;

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            Checks.checkInput(
                    areOldNodesRetired,
                    "Stop and erase every node of the previous cell, then pass --old-nodes-retired");
            return client.sendChange(
                    idempotencyKey,
                    ApiRequest.createRequest("POST", "/v1/regions/{}/rebuild", region)
                            .withQuery("exemptions_reconciled", areExemptionsReconciled)
                            .withQuery("scheduled_events", scheduledEvents));
        }
    }
}
