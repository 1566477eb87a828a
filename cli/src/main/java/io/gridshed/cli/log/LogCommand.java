package io.gridshed.cli.log;

import static java.util.Objects.requireNonNull;

import io.gridshed.cli.cluster.PendingReplacement;
import io.gridshed.cli.cluster.TopologyPublisher;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.replication.raft.OfflineReplicas;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.log.OfflineActions;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code log} command group. */
@Command(name = "log", description = "Change the members or the leader of a site's replicated logs.")
public final class LogCommand {
    /** A new member receives the whole store before the change commits. */
    private static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofMinutes(30);

    @Spec
    private @Nullable CommandSpec spec;

    @Command(name = "set-members", description = "Make a site's nodes in cluster.yaml the members of its logs.")
    int setMembers(
            @Mixin DataDirectoryOption dataDirectory,
            @Option(names = "--site", required = true, paramLabel = "SITE", description = "A region, or center.")
                    String site)
            throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        config.checkSite(site);
        getErr().println("Waiting for the new members to catch up");
        int exitStatus = sendMembers(directory, config, site);
        NodeConfig replaced =
                PendingReplacement.findMarkedVoter(directory, config, site).orElse(null);
        if (replaced != null && exitStatus == ExitStatus.SUCCESS) {
            exitStatus = removeVoter(directory, config, replaced);
        }
        if (exitStatus == ExitStatus.SUCCESS) {
            getErr().println(TopologyPublisher.describeOutcome(
                    TopologyPublisher.publishTopology(directory, directory.readConfig())));
        }
        return exitStatus;
    }

    private int removeVoter(ClusterDirectory directory, ClusterConfig config, NodeConfig replaced) throws IOException {
        ClusterConfig newConfig = config.withNodes(
                config.nodes().stream().filter(node -> !node.equals(replaced)).toList());
        // From here on, a repeated command must not make the replaced voter a member again.
        directory.writeConfig(newConfig);
        PendingReplacement.deleteMark(directory, replaced);
        getErr().println("Removed " + replaced.id() + " from cluster.yaml. Install new bundles before any restart.");
        return sendMembers(directory, newConfig, replaced.site());
    }

    private int sendMembers(ClusterDirectory directory, ClusterConfig config, String site) {
        List<NodeConfig> nodes = config.getSiteNodes(site);
        ApiRequest request = ApiRequest.createRequest("PUT", LogRoutes.MEMBERS_PATH)
                .withJson(new LogRoutes.MembersRequest(nodes))
                .withAttemptTimeout(MEMBERSHIP_CHANGE_TIMEOUT);
        return sendRequest(
                directory,
                config.getVoters(site),
                request,
                "The members of " + site + " are "
                        + nodes.stream().map(NodeConfig::id).toList() + ".");
    }

    @Command(name = "transfer-leadership", description = "Make a node lead no log, for example before its restart.")
    int transferLeadership(
            @Mixin DataDirectoryOption dataDirectory,
            @Option(names = "--node", required = true, paramLabel = "ID", description = "The node.") String nodeId) {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        return sendRequest(
                directory,
                List.of(directory.readConfig().getNode(nodeId)),
                ApiRequest.createRequest("POST", LogRoutes.LEADERSHIP_TRANSFER_PATH),
                nodeId + " leads no log.");
    }

    @Command(
            name = "accept-data-loss",
            description = "Let a stopped node trust its own disk at its next start, instead of waiting for a voter that"
                    + " is lost for good. If that disk is an old copy, acknowledged changes can be lost."
                    + " Run this on the node's machine.")
    int acceptDataLoss(
            @Mixin DataDirectoryOption dataDirectory,
            @Option(names = "--node", required = true, paramLabel = "ID", description = "The node.") String nodeId)
            throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        NodeConfig node = config.getNode(nodeId);
        try {
            for (LogKind kind : LogKind.getKinds(node)) {
                OfflineReplicas.acceptDataLoss(
                        kind.getOptions(config, node, directory.getSecrets(), directory.getNodeDirectory(nodeId)));
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("--node=" + nodeId + ": " + e.getMessage());
        }
        OfflineActions.storeAction(directory.getNodeDirectory(nodeId), "accept_data_loss", Map.of("node_id", nodeId));
        getOut().println(nodeId + " will trust its disk at its next start.");
        return ExitStatus.SUCCESS;
    }

    private int sendRequest(ClusterDirectory directory, List<NodeConfig> nodes, ApiRequest request, String result) {
        try (var client = OperatorClient.connectToSite(directory, nodes, OperatorClient.DEFAULT_RETRY_TIMEOUT)) {
            client.sendRequest(request, LogRoutes.Members.class);
            getOut().println(result);
            return ExitStatus.SUCCESS;
        } catch (ProblemException e) {
            getErr().println("gridshed: " + e.getMessage());
            return e.getProblem().status() >= 500 ? ExitStatus.PENDING : ExitStatus.FAILURE;
        }
    }

    private PrintWriter getOut() {
        return requireNonNull(spec).commandLine().getOut();
    }

    private PrintWriter getErr() {
        return requireNonNull(spec).commandLine().getErr();
    }
}
