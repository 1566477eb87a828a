package io.gridshed.cli.cluster;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.OperationResponse;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "apply", description = "Give every running node the regions and nodes of cluster.yaml.")
final class ApplyCommand extends TopologyChangeCommand {
    @Override
    protected int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException {
        OperationResponse response = TopologyPublisher.publishTopology(directory, config);
        printOutcome(response, "");
        return ChangeCommand.getExitStatus(response.outcome());
    }
}
