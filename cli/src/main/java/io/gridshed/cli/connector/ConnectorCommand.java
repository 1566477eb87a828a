package io.gridshed.cli.connector;

import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ConnectorStatus;
import picocli.CommandLine.Command;

/** The {@code connector} command group. */
@Command(
        name = "connector",
        description = "Reach chargers, vendors' clouds and MQTT devices through connector processes.",
        subcommands = {AddConnectorCommand.class, RunConnectorCommand.class, ConnectorCommand.ListConnectors.class})
public final class ConnectorCommand {
    @Command(name = "list", description = "List each connector process, and whether its region hears it.")
    static final class ListConnectors extends ListCommand<ConnectorStatus> {
        ListConnectors() {
            super(
                    ConnectorStatus.PATH,
                    ConnectorStatus.class,
                    "PROCESS",
                    "CONNECTOR",
                    "KIND",
                    "REGION",
                    "ADDRESS",
                    "STATE",
                    "DEVICES");
        }

        @Override
        protected void addRow(TextTable table, ConnectorStatus status) {
            table.addRow(
                    status.processId(),
                    status.connector(),
                    status.kind(),
                    status.region(),
                    status.address(),
                    status.state(),
                    status.attachedDeviceCount());
        }
    }
}
