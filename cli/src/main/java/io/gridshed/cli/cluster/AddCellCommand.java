package io.gridshed.cli.cluster;

import io.gridshed.client.config.CellConfig;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.server.cluster.ConnectorLayout;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed region add-cell}. */
@Command(
        name = "add-cell",
        description = "Add a cell to a region while it serves. New substations and homes go to its emptiest cell.")
public final class AddCellCommand extends NewCellCommand {
    @Parameters(paramLabel = "REGION")
    private String region;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "The cell's name (default: the region's, with the next of -b, -c and so on).")
    private @Nullable String name;

    @Override
    ClusterConfig addCells(ClusterDirectory directory, ClusterConfig config) {
        CellMap cellMap = config.getCellMap();
        String modelCell = cellMap.listCells(region).getFirst();
        String cell = name == null ? cellMap.proposeCellName(region) : name;
        ClusterConfig newConfig =
                appendCells(config, config.regions(), List.of(new CellConfig(cell, region)), modelCell);
        // A device of any of the region's connectors may be placed in the new cell.
        for (ConnectorConfig connector : config.connectors()) {
            for (ConnectorProcessConfig process : connector.listProcesses(modelCell)) {
                var layout = new ConnectorLayout(newConfig, process.publicHost(), /* basePort= */ null);
                layout.addProcesses(
                        connector.name(),
                        cell,
                        1,
                        processId -> Files.exists(directory.getSecrets().getConnectorCertificateFile(processId)));
                newConfig = layout.getConfig();
            }
        }
        return newConfig;
    }
}
