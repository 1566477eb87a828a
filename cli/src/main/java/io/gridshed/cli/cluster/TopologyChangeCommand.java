package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that changes the topology from the administration directory. */
public abstract class TopologyChangeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(names = "--json", description = "Print the API's JSON instead of text.")
    private boolean isJson;

    protected abstract int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException;

    @Override
    public final Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        return changeTopology(directory, directory.readConfig());
    }

    protected final void printOutcome(OperationResponse response, String nextStep) {
        command.commandLine()
                .getOut()
                .println(
                        isJson
                                ? Mappers.JSON.valueToTree(response).toPrettyString()
                                : (nextStep + " " + TopologyPublisher.describeOutcome(response)).strip());
    }
}
