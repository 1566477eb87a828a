package io.gridshed.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.CenterNode;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.http.NodeRoutes;
import io.gridshed.server.node.NodeContext;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartingNodeTest {
    /** One of three nodes cannot catch up, and so cannot know whether the token was revoked. */
    @Test
    void tellsATokenOnlyThatItIsNotReady(@TempDir Path dataDirectory) throws Exception {
        var directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 3, 1, 0, 300).createConfigOnFreePorts());
        NodeContext context = NodeContext.openContext(directory, "center-1");
        try (var _ = CenterNode.startNode(context);
                var client = OperatorClient.connectToSite(directory, List.of(context.node()), Duration.ZERO);
                var monitor = new ClusterMonitor(directory, context.config());
                InputStream metrics = client.openResponse(ApiRequest.createRequest("GET", "/metrics"))) {
            assertThat(new String(metrics.readAllBytes(), UTF_8).lines().filter(line -> !line.startsWith("#")))
                    .containsExactlyInAnyOrder(
                            "gridshed_log_leader{log=\"center\",site=\"center\"} 0.0",
                            "gridshed_log_ready{log=\"center\",site=\"center\"} 0.0");
            for (String path : List.of("/v1/node", "/v1/session", "/v1/events")) {
                assertThatThrownBy(() -> client.openResponse(ApiRequest.createRequest("GET", path)))
                        .hasMessage(NodeRoutes.NOT_CAUGHT_UP_DETAIL);
            }
            assertThat(monitor.getNodes(List.of("center-1")).values())
                    .singleElement()
                    .matches(node -> !node.isReady());
        }
    }
}
