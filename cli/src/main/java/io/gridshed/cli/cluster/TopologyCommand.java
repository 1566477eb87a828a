package io.gridshed.cli.cluster;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.config.Topology;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "topology", description = "Show the regions and nodes that the center has.")
final class TopologyCommand extends OperatorCommand {
    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        Topology topology = client.sendRequest(ApiRequest.createRequest("GET", Topology.PATH), Topology.class);
        String text = Mappers.YAML.writeValueAsString(topology);
        printResult(topology, out -> out.print(text));
        return ExitStatus.SUCCESS;
    }
}
