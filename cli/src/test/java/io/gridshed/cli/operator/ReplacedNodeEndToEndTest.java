package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.region.RegionNode;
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
                    var _ = RegionNode.startNode(context)) {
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
