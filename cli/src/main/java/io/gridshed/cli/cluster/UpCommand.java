package io.gridshed.cli.cluster;

import io.gridshed.cli.common.ClusterAccess;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description = {
            "Start every node that is not running, in the background, and wait until all are ready.",
            "In a directory without a cluster, run 'cluster init' first, with the options below."
        })
final class UpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private LayoutOptions layout;

    @Mixin
    private ArchiveOptions archive;

    @Override
    public Integer call() throws IOException {
        PrintWriter progress = command.commandLine().getErr();
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        if (!Files.exists(directory.configFile())) {
            archive.initializeCluster(directory, layout.createConfig(), progress);
            progress.println("Wrote " + directory.configFile());
        }
        ClusterConfig config = directory.readConfig();
        var processes = new NodeProcesses(directory, config.nodes().size());
        List<String> stoppedNodeIds = NodeProcesses.listProcessIds(config).stream()
                .filter(id -> processes.findProcess(id).isEmpty())
                .toList();
        progress.println("Starting " + stoppedNodeIds.size() + " processes");
        try (var monitor = new ClusterMonitor(directory, config)) {
            for (String nodeId : stoppedNodeIds) {
                processes.startNode(nodeId, /* isSupervised= */ false, List.of());
            }
            monitor.waitUntilReady(processes, progress::println);
        } catch (IOException e) {
            processes.killNodes(stoppedNodeIds);
            throw e;
        }
        ClusterAccess.printAccess(command.commandLine().getOut(), directory);
        return ExitStatus.SUCCESS;
    }
}
