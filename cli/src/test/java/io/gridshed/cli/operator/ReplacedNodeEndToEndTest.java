package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import io.gridshed.cell.CellNode;
import io.gridshed.center.CenterNode;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cell.proto.GetRegionStatusRequest;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.node.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedNodeEndToEndTest {
    /** Its successor never starts, so it stays a member of the log. Its region time would stay valid for a minute. */
    @Test
    void aReplacedNodeStopsServingWhileItIsStillAMember(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, List.of("north"), 300)) {
            cluster.runForJson(
                    "cluster add-node north-2 --non-voter --site north --host 127.0.0.1 --base-port", findFreePorts());
            try (var context = NodeContext.openContext(cluster.directory, "north-2");
                    var _ = CellNode.startNode(context)) {
                Gauge isClockValid =
                        context.metrics().get("gridshed.region.clock.valid").gauge();
                await().atMost(InProcessCluster.TIMEOUT)
                        .until(() -> isClockValid.value() == 1 && isReady(cluster, context));

                cluster.runForJson(
                        "cluster add-node north-3 --replace north-2 --non-voter --site north --host 127.0.0.1 --base-port",
                        findFreePorts());

                await().atMost(InProcessCluster.TIMEOUT).until(() -> !isReady(cluster, context));
                assertThat(isClockValid.value()).isZero();
            }
        }
    }

    /** The region refuses the calls of center-3, which would take that for a partition and commit a refusal. */
    @Test
    void aReplacedCenterNodeLeavesAnEventToTheOtherNodes(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, List.of("north"), 300);
                var closer = Closer.create()) {
            var _ = addCenterNode(cluster, "center-2", closer);
            NodeContext replaced = addCenterNode(cluster, "center-3", closer);
            cluster.runForJson(
                    "cluster add-node center-4 --replace center-3 --site center --host 127.0.0.1 --base-port",
                    findFreePorts());
            await().atMost(InProcessCluster.TIMEOUT).until(() -> !isReady(cluster, replaced));
            String[] creation = createEventOptions();

            assertThat(callApi(cluster, replaced.node(), "/v1/events", creation))
                    .isEqualTo(503);

            assertThat(callApi(cluster, cluster.config.getNode("center-1"), "/v1/events", creation))
                    .isEqualTo(200);
            for (String path : List.of("/v1/node", "/metrics", LogRoutes.MEMBERS_PATH)) {
                assertThat(callApi(cluster, replaced.node(), path)).as(path).isEqualTo(200);
            }
        }
    }

    /** The other voter is no majority, so center-2 stays ready. The region refuses its calls all the same. */
    @Test
    void aReplacedCenterNodeThatStillServesCommitsNoRefusal(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, List.of("north"), 300);
                var closer = Closer.create()) {
            NodeContext replaced = addCenterNode(cluster, "center-2", closer);
            cluster.runForJson(
                    "cluster add-node center-3 --replace center-2 --site center --host 127.0.0.1 --base-port",
                    findFreePorts());
            await().atMost(InProcessCluster.TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> queryRegionStatus(replaced))
                            .hasMessageContaining("does not list node=center-2"));

            assertThat(callApi(cluster, replaced.node(), "/v1/events", createEventOptions()))
                    .isEqualTo(503);

            assertThat(callApi(cluster, cluster.config.getNode("center-1"), "/v1/events", createEventOptions()))
                    .isEqualTo(200);
        }
    }

    private static RegionStatus queryRegionStatus(NodeContext caller) {
        return RegionControlServiceGrpc.newBlockingStub(
                        caller.channels().getChannel("north-1", InProcessCluster.TIMEOUT))
                .getRegionStatus(GetRegionStatusRequest.getDefaultInstance());
    }

    private static String[] createEventOptions() {
        return new String[] {
            "-H",
            "Idempotency-Key: emergency-1",
            "-d",
            "{\"event_id\": \"E1\", \"target_mw\": 1, \"duration_s\": 600, \"confirm\": true}"
        };
    }

    private static NodeContext addCenterNode(InProcessCluster cluster, String nodeId, Closer closer)
            throws IOException {
        cluster.runForJson(
                "cluster add-node " + nodeId + " --site center --host 127.0.0.1 --base-port", findFreePorts());
        NodeContext context = NodeContext.openContext(cluster.directory, nodeId);
        closer.register(context::close);
        closer.register(CenterNode.startNode(context));
        await().atMost(InProcessCluster.TIMEOUT).until(() -> isReady(cluster, context));
        return context;
    }

    /** Returns the HTTP status code. */
    private static int callApi(InProcessCluster cluster, NodeConfig node, String path, String... options)
            throws IOException, InterruptedException {
        ClusterSecrets secrets = cluster.directory.getSecrets();
        String[] authorization = {"-H", "Authorization: Bearer " + secrets.readAdministratorToken()};
        return InProcessCluster.runCurl(secrets, node, path, ObjectArrays.concat(authorization, options, String.class))
                .exitStatus();
    }

    private static boolean isReady(InProcessCluster cluster, NodeContext context)
            throws IOException, InterruptedException {
        return InProcessCluster.runCurl(cluster.directory.getSecrets(), context.node(), "/health/ready")
                .parseJson()
                .path("status")
                .asText()
                .equals("ready");
    }

    private static int findFreePorts() throws IOException {
        return InProcessCluster.createConfig(List.of("north"), ZoneOffset.UTC, 300)
                .getNode("north-1")
                .basePort();
    }
}
