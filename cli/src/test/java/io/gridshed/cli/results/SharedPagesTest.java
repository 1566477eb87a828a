package io.gridshed.cli.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RegionalView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedPagesTest {
    @Test
    void publishesTheSameVersionWithPeersAsWithout(@TempDir Path directory) throws IOException {
        try (Closer closer = Closer.create()) {
            FeederRegion region = closer.register(
                    new FeederRegion(directory.resolve("store"), directory.resolve("readings"), 60_000, 1, 1));
            ClusterDirectory cluster = ClusterDirectory.locateCluster(directory);
            ClusterConfig config = new ClusterLayout(
                            List.of("north"), ZoneOffset.UTC, 3, 3, 0, FeederRegion.INTERVAL_SECONDS)
                    .createConfigOnFreePorts();
            SecretGenerator.generateSecrets(cluster.getSecrets(), config, Instant.now());
            cluster.writeConfig(config);
            List<NodeContext> contexts = new ArrayList<>();
            List<FeederResultsBenchmark.Voter> voters = new ArrayList<>();
            for (NodeConfig node : config.getVoters("north")) {
                NodeContext context = NodeContext.openContext(cluster, node.id());
                closer.register(context::close);
                contexts.add(context);
                voters.add(FeederResultsBenchmark.startVoter(context, region, /* isArchived= */ false, closer));
            }
            voters.forEach(voter -> voter.log().awaitReady().join());
            CellResultsClient client = CellResultsClient.connectToRegion(contexts.getFirst(), "north");
            var request = VersionRequest.newBuilder().setEventId("E0").build();

            PublishedManifest<RegionalManifest> shared = client.requestVersion(request);
            await().until(() -> contexts.stream()
                    .anyMatch(context -> context.metrics()
                                    .counter("gridshed.results.shared.pages")
                                    .count()
                            > 0));
            voters.stream()
                    .filter(voter -> !voter.log().getStatus().isLeader())
                    .forEach(voter -> voter.server().close());

            RegionalView alone = client.computeView("E0", "control_group");
            assertThat(alone.totals()).isEqualTo(shared.manifest().totals());
            assertThat(alone.intervals()).isEqualTo(shared.manifest().intervals());
            assertThat(client.requestVersion(request).hash())
                    .as("equal rows make no new version")
                    .isEqualTo(shared.hash());
        }
    }
}
