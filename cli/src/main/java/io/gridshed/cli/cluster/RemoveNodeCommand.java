package io.gridshed.cli.cluster;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Checks;
import io.gridshed.server.log.LogRoutes;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "remove-node", description = "Drain a node if it runs, and remove it from the cluster for good.")
final class RemoveNodeCommand extends TopologyChangeCommand {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "ID", description = "The node.")
    private String nodeId;

    @Mixin
    private DrainOptions options;

    @Override
    protected int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException {
        NodeConfig node = config.getNode(nodeId);
        Checks.checkInput(
                !config.getVoters(node.site()).equals(List.of(node)),
                "node=%s is the only voter of site=%s. Use 'gridshed cluster add-node --replace'."
                        .formatted(nodeId, node.site()));
        ClusterConfig newConfig = config.withNodes(
                config.nodes().stream().filter(other -> !other.equals(node)).toList());
        PrintWriter progress = command.commandLine().getErr();
        StepWaiter waiter = options.createWaiter(nodeId, progress::println);
        try (var monitor = new ClusterMonitor(directory, config);
                var drainer = new NodeDrainer(directory, node, monitor, options.margin, waiter)) {
            if (monitor.getProcessState(nodeId).hasCaughtUp()) {
                drainer.drainNode(newConfig, () -> false);
            } else {
                waiter.reportProgress("It is not running, or has not caught up, so it is not drained.");
                drainer.awaitMargin(newConfig, () -> false);
            }
            OperationResponse response = TopologyPublisher.publishTopology(directory, newConfig);
            if (response.outcome() != Outcome.ACKNOWLEDGED
                    && (response.outcome() != Outcome.PENDING
                            || response.pendingRegions().contains(node.site()))) {
                printOutcome(response, "Keep " + nodeId + " running until its site has the new topology.");
                return ExitStatus.PENDING;
            }
            awaitRemovalFromLogs(directory, newConfig.getVoters(node.site()), waiter);
            new NodeProcesses(directory, config.nodes().size()).stopNodes(List.of(nodeId));
            printOutcome(
                    response,
                    "Removed %s. Disable its unit, and erase its secrets. %s"
                            .formatted(
                                    nodeId,
                                    FaultTolerance.computeTolerance(newConfig.getVoters(node.site()), _ -> true)
                                            .formatSummary(node.site())));
            return ChangeCommand.getExitStatus(response.outcome());
        } catch (StepWaiter.StoppedException e) {
            progress.println(e.getMessage());
            return directory.readConfig().findNode(nodeId).isPresent() ? ExitStatus.FAILURE : ExitStatus.PENDING;
        }
    }

    private void awaitRemovalFromLogs(ClusterDirectory directory, List<NodeConfig> voters, StepWaiter waiter)
            throws StepWaiter.StoppedException {
        try (var client = OperatorClient.connectToSite(directory, voters, OperatorClient.DEFAULT_RETRY_TIMEOUT)) {
            waiter.waitUntilNoObstacle(
                    () -> client
                            .sendRequest(
                                    ApiRequest.createRequest("GET", LogRoutes.MEMBERS_PATH), LogRoutes.Members.class)
                            .nodeIdsByLog()
                            .values()
                            .stream()
                            .filter(memberIds -> memberIds.contains(nodeId))
                            .findAny()
                            .map(_ -> "Waiting until its site's logs have removed it."),
                    () -> false);
        }
    }
}
