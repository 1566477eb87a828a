package io.gridshed.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.operator.Checks;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "add-node",
        description = "Add a node to cluster.yaml and issue its certificate. 'log set-members' makes it a member.")
final class AddNodeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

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
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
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
        SecretGenerator.issueNodeCertificate(directory.getSecrets(), node, SystemTimeSource.INSTANCE.getInstant());
        directory.writeConfig(newConfig);
        if (replacedSoleVoter != null) {
            PendingReplacement.markNode(directory, replacedSoleVoter, node);
        }
        command.commandLine()
                .getOut()
                .printf(
                        "Added %s at %s. Start it, then run 'gridshed log set-members --site %s'.%n",
                        nodeId, node.getOperatorUri(), site);
        return ExitStatus.SUCCESS;
    }

    /** The ports of a replaced node count as used, because its peers dial them until the membership has changed. */
    private NodeConfig createNode(ClusterConfig config) {
        NodeConfig sibling = config.getSiteNodes(site).getFirst();
        IntPredicate isUnused = port -> config.nodes().stream()
                .noneMatch(other -> other.host().equals(host) && Math.abs(other.basePort() - port) < NodePort.COUNT);
        int port = basePort != null
                ? basePort
                : IntStream.iterate(sibling.basePort(), previous -> previous + NodePort.COUNT)
                        .filter(isUnused)
                        .findFirst()
                        .orElseThrow();
        checkArgument(isUnused.test(port), "--base-port=%s overlaps the ports of another node on host=%s", port, host);
        return new NodeConfig(
                nodeId,
                site,
                zone == null && replacedNodeId != null
                        ? config.getNode(replacedNodeId).zone()
                        : zone,
                isNonVoter ? NodeConfig.Role.NON_VOTER : NodeConfig.Role.VOTER,
                host,
                host.equals(ClusterLayout.LOOPBACK_ADDRESS) ? host : ClusterLayout.WILDCARD_ADDRESS,
                Objects.requireNonNullElse(publicHost, host),
                port);
    }
}
