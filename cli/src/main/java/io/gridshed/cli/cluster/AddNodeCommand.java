package io.gridshed.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-node",
        description = "Add a node to the running cluster, and issue its certificate. It joins its site when it starts.")
final class AddNodeCommand extends TopologyChangeCommand {
    @Parameters(paramLabel = "ID", description = "An identifier that no node has had.")
    private String nodeId;

    @Option(names = "--site", required = true, paramLabel = "SITE", description = "A region, or center.")
    private String site;

    @Option(names = "--host", required = true, paramLabel = "HOST", description = "The name that other nodes dial.")
    private String host;

    @Option(
            names = "--public-host",
            paramLabel = "HOST",
            description = "The name that devices and operators dial (default: --host).")
    private @Nullable String publicHost;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "The first of its 7 ports (default: the site's lowest that is unused on the host).")
    private @Nullable Integer basePort;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "Its data center, if the site has zones (default: that of --replace).")
    private @Nullable String zone;

    @Option(names = "--non-voter", description = "The node only serves devices.")
    private boolean isNonVoter;

    @Option(
            names = "--replace",
            paramLabel = "ID",
            description =
                    "Remove this node of the same site from cluster.yaml. A site's only voter stays until 'log set-members'.")
    private @Nullable String replacedNodeId;

    @Override
    protected int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException {
        config.checkSite(site);
        Checks.checkInput(
                !Files.exists(directory.getSecrets().getNodeCertificateFile(nodeId)),
                "node=" + nodeId + " exists or has existed. Choose a new identifier.");
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        NodeConfig replacedSoleVoter = null;
        if (replacedNodeId != null) {
            NodeConfig replaced = config.getNode(replacedNodeId);
            Checks.checkInput(
                    replaced.site().equals(site), "--replace=" + replacedNodeId + " is not a node of site=" + site);
            Checks.checkInput(
                    PendingReplacement.findMarkedVoter(directory, config, site)
                            .filter(replaced::equals)
                            .isEmpty(),
                    "--replace=" + replacedNodeId + " already has a successor. Replace that node instead, or run"
                            + " 'gridshed log set-members --site " + site + "' first.");
            if (!isNonVoter && config.getVoters(site).equals(List.of(replaced))) {
                replacedSoleVoter = replaced;
            } else {
                nodes.remove(replaced);
                if (!isNonVoter) {
                    replacedSoleVoter = PendingReplacement.findPredecessor(directory, config, replaced)
                            .orElse(null);
                }
            }
        }
        NodeConfig node;
        ClusterConfig newConfig;
        try {
            node = createNode(config);
            nodes.add(node);
            newConfig = config.withNodes(nodes);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Invalid node: " + e.getMessage(), e);
        }
        OperationResponse response = TopologyPublisher.publishTopology(directory, newConfig);
        SecretGenerator.issueNodeCertificate(directory.getSecrets(), node, SystemTimeSource.INSTANCE.getInstant());
        if (replacedSoleVoter != null) {
            PendingReplacement.markNode(directory, replacedSoleVoter, node);
        }
        printOutcome(
                response,
                "Added %s at %s. Start it%s."
                        .formatted(
                                nodeId,
                                node.getOperatorUri(),
                                replacedSoleVoter == null
                                        ? ""
                                        : ", then retire " + replacedSoleVoter.id()
                                                + " with 'gridshed log set-members --site " + site + "'"));
        return ExitStatus.SUCCESS;
    }

    /** The ports of a replaced node count as used, because its peers dial them until the membership has changed. */
    private NodeConfig createNode(ClusterConfig config) {
        NodeConfig sibling = config.getSiteNodes(site).getFirst();
        int port = ClusterLayout.findUnusedPorts(
                config.nodes(), config.connectors(), host, Objects.requireNonNullElse(basePort, sibling.basePort()));
        checkArgument(
                basePort == null || basePort == port,
                "--base-port=%s overlaps the ports of another node on host=%s",
                basePort,
                host);
        return new NodeConfig(
                nodeId,
                site,
                zone == null && replacedNodeId != null
                        ? config.getNode(replacedNodeId).zone()
                        : zone,
                isNonVoter ? NodeConfig.Role.NON_VOTER : NodeConfig.Role.VOTER,
                host,
                ClusterLayout.selectBindHost(host),
                Objects.requireNonNullElse(publicHost, host),
                port);
    }
}
