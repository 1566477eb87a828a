package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.gridshed.cell.CellNode;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoleVoterReplacementTest {
    @Test
    void replacesTheOnlyVoterOfARegion(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, List.of("north"), 300);
                var closer = Closer.create()) {
            cluster.stopSite("north");
            startNodeThatNeverHalts(closer, NodeContext.openContext(cluster.directory, "north-1"));
            int basePort = InProcessCluster.createConfig(List.of("north"), ZoneOffset.UTC, 300)
                    .getNode("north-1")
                    .basePort();

            runCommand(
                    cluster,
                    "cluster add-node north-2 --site north --host 127.0.0.1 --replace north-1 --base-port " + basePort);
            List<Throwable> successorHaltCauses =
                    startNodeThatNeverHalts(closer, NodeContext.openContext(cluster.directory, "north-2"));
            runCommand(cluster, "log set-members --site north");

            List<NodeConfig> nodes = cluster.directory.readConfig().getSiteNodes("north");
            assertThat(nodes).extracting(NodeConfig::id).containsExactly("north-2");
            try (var client = OperatorClient.connectToSite(cluster.directory, nodes, InProcessCluster.TIMEOUT)) {
                await().atMost(InProcessCluster.TIMEOUT)
                        .untilAsserted(() -> assertThat(client.sendRequest(
                                                ApiRequest.createRequest("GET", LogRoutes.MEMBERS_PATH),
                                                LogRoutes.Members.class)
                                        .nodeIdsByLog())
                                .isEqualTo(Map.of("control", List.of("north-2"), "readings", List.of("north-2"))));

                NodeConfig node = nodes.getFirst();
                var moved = new NodeConfig(
                        node.id(),
                        node.site(),
                        node.role(),
                        "localhost",
                        node.bindHost(),
                        node.publicHost(),
                        node.basePort());
                assertThatThrownBy(() -> client.sendRequest(
                                ApiRequest.createRequest("PUT", LogRoutes.MEMBERS_PATH)
                                        .withJson(new LogRoutes.MembersRequest(List.of(moved))),
                                LogRoutes.Members.class))
                        .hasMessageContaining("at another host or port");
            }
            assertThat(successorHaltCauses).isEmpty();
        }
    }

    private static void runCommand(InProcessCluster cluster, String command) {
        InProcessCluster.Output output = cluster.runCli(command);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
    }

    /** A removed node would end the process of the test. Returns the causes for which the node asks to halt. */
    private static List<Throwable> startNodeThatNeverHalts(Closer closer, NodeContext context) throws IOException {
        List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
        closer.register(context::close);
        NodeRuntime runtime = Reflection.newProxy(
                NodeRuntime.class,
                (_, method, arguments) -> method.getName().equals("haltNode")
                        ? haltCauses.add((Throwable) arguments[0])
                        : method.invoke(context.runtime(), arguments));
        closer.register(CellNode.startNode(new NodeContext(
                context.liveConfig(),
                context.node(),
                context.secrets(),
                context.dataDirectory(),
                context.timeSource(),
                context.channels(),
                context.metrics(),
                runtime)));
        return haltCauses;
    }
}
