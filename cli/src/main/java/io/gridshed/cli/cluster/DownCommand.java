package io.gridshed.cli.cluster;

import io.gridshed.api.cluster.NodeProcesses;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import java.util.List;
import java.util.concurrent.Callable;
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

    @Override
    public Integer call() {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        List<String> nodeIds = directory.readConfig().getNodeIds();
        var processes = new NodeProcesses(directory, nodeIds.size());
        List<String> runningNodeIds = nodeIds.stream()
                .filter(id -> processes.findProcess(id).isPresent())
                .toList();
        processes.stopNodes(runningNodeIds);
        command.commandLine().getOut().println("Stopped " + runningNodeIds.size() + " nodes");
        return ExitStatus.SUCCESS;
    }
}
