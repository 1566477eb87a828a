package io.gridshed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.gridshed.cell.CellNode;
import io.gridshed.center.CenterNode;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.http.DrainStatus;
import io.gridshed.server.RunningNode;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A center of one node, and a region of three voters and a non-voter, in this process and under this test's supervision. */
class RollingRestartTest {
    private final Map<String, Closer> runningNodes = new ConcurrentHashMap<>();
    private final List<String> exits = new CopyOnWriteArrayList<>();
    private final Set<String> unsupervisedNodeIds = ConcurrentHashMap.newKeySet();

    @TempDir
    private Path dataDirectory;

    private ClusterDirectory directory;
    private ClusterConfig config;

    @BeforeEach
    void startCluster() throws IOException {
        directory = ClusterDirectory.locateCluster(dataDirectory);
        config = new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 3, 1, 300).createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(directory, config);
        config.getNodeIds().forEach(this::startNode);
        runCommand("cluster status --wait 120");
    }

    @AfterEach
    void stopCluster() {
        List.copyOf(runningNodes.keySet()).forEach(this::stopNode);
    }

    @Test
    void keepsTheMarginStopsAtANodeThatDoesNotReturnAndResumes() throws Exception {
        Output soleVoter = runCli("cluster restart");
        assertThat(soleVoter.exitStatus()).isEqualTo(2);
        assertThat(soleVoter.err()).contains("Without center-1, center has no majority");
        assertThat(InProcessCluster.runCurl(
                                directory.getSecrets(),
                                config.getNode("north-1"),
                                DrainStatus.RESTART_PATH,
                                "--request",
                                "POST",
                                "--oauth2-bearer",
                                directory.getSecrets().readAdministratorToken())
                        .out())
                .contains("has not drained");

        unsupervisedNodeIds.add("north-4");
        runCommand("cluster restart --node north-1");
        Output stopped = runCli("cluster restart --node north-4 --timeout 20s");
        assertThat(stopped.exitStatus()).isEqualTo(1);
        assertThat(stopped.out()).contains("north-4: Timed out", "Remaining: north-4");
        assertThat(runCli("cluster restart --site north --timeout 2s").out()).contains("Not ready: north-4");
        assertThat(exits).containsExactly("north-1 RESTART", "north-4 RESTART");

        startNode("north-4");
        stopNode("north-2");
        assertThat(runCli("cluster restart --resume --node north-1 --min-ready majority --timeout 2s")
                        .out())
                .contains("Without north-1, north has no majority");
        startNode("north-2");
        runCommand("cluster status --wait 120");
        runCommand("cluster restart --resume");

        assertThat(exits.subList(2, exits.size())).containsExactlyInAnyOrder("north-1 RESTART", "north-3 RESTART");
        assertThat(runCommand("audit list --search north-1")).contains("restart_node");
        runCommand("cluster status");
    }

    @Test
    void replacesTheAuthorityWithoutARestartAndRemovesANode() throws Exception {
        for (String subcommand : List.of("add-authority", "issue", "retire-authority")) {
            runCommand("certificate " + subcommand);
        }
        for (NodeConfig node : config.nodes()) {
            Certificate expected = KeyFiles.readCertificates(
                            directory.getSecrets().getNodeCertificateFile(node.id()))
                    .getFirst();
            for (NodePort port : node.isCenter() ? List.of(NodePort.HTTPS) : List.of(NodePort.HTTPS, NodePort.MQTT)) {
                await().atMost(InProcessCluster.TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> readCertificate(node, port), expected::equals);
            }
        }
        // Only new connections show that the RPC and log ports have the new files, as clients and as servers.
        runCommand("cluster restart --node north-1,center-1 --min-ready none");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> runCli("region status").exitStatus() == 0);

        assertThat(runCli("cluster remove-node center-1").err()).contains("only voter");
        assertThat(runCommand("cluster remove-node north-4")).contains("Removed north-4", "north: 3 voters");
        await().atMost(InProcessCluster.TIMEOUT).until(() -> exits.contains("north-4 REMOVAL"));
        stopNode("north-3");
        assertThat(runCli("cluster remove-node north-2 --min-ready majority --timeout 1s")
                        .exitStatus())
                .isEqualTo(1);
        assertThat(runCommand("cluster remove-node north-3")).contains("north: 2 voters");
        assertThat(runCommand("cluster status --wait 120")).doesNotContain("north-3", "north-4");
    }

    private Certificate readCertificate(NodeConfig node, NodePort port) throws IOException {
        try (var socket =
                (SSLSocket) KeyFiles.createClientContext(directory.getSecrets().getAuthorityCertificateFile())
                        .getSocketFactory()
                        .createSocket(node.publicHost(), node.getPort(port))) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }

    private void startNode(String nodeId) {
        Closer closer = Closer.create();
        runningNodes.put(nodeId, closer);
        NodeContext context = NodeContext.openContext(directory, nodeId);
        closer.register(context::close);
        try {
            RunningNode node = closer.register(
                    context.node().isCenter() ? CenterNode.startNode(context) : CellNode.startNode(context));
            var _ = node.getExitReason()
                    .thenAcceptAsync(reason -> handleExit(nodeId, reason), Thread::startVirtualThread);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void handleExit(String nodeId, RunningNode.ExitReason reason) {
        stopNode(nodeId);
        exits.add(nodeId + " " + reason);
        if (reason == RunningNode.ExitReason.RESTART && !unsupervisedNodeIds.contains(nodeId)) {
            startNode(nodeId);
        }
    }

    private void stopNode(String nodeId) {
        try {
            runningNodes.remove(nodeId).close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Output runCli(String command) {
        return InProcessCluster.runOffline(command + " --data-dir", dataDirectory);
    }

    /** Returns the standard output of a command that must succeed. */
    private String runCommand(String command) {
        Output output = runCli(command);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
        return output.out();
    }
}
