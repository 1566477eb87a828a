package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stop the nodes that 'cluster up' started. Their data stays.")
final class DownCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private NodeSelection selection;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        var processes = new NodeProcesses(directory, config.nodes().size());
        Stream<String> selectedIds = selection.isWholeCluster()
                ? processes.listStartedIds().stream()
                : Stream.concat(
                        selection.selectNodes(config).stream().map(NodeConfig::id),
                        selection.selectConnectorProcesses(config).keySet().stream()
                                .map(ConnectorProcessConfig::id));
        List<String> runningNodeIds =
                selectedIds.filter(id -> processes.findProcess(id).isPresent()).toList();
        processes.stopNodes(runningNodeIds);
        command.commandLine().getOut().println("Stopped " + runningNodeIds.size() + " nodes");
        return ExitStatus.SUCCESS;
    }
}
