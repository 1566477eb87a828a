package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cell.CellNode;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the topology of real nodes, none of which restarts for that. */
class TopologyEndToEndTest {
    @TempDir
    private Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, List.of("north"), 300);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void splitsARegionByAFeederOfMoreDevicesThanARequestCanList() throws IOException {
        Path file = Files.writeString(
                directory.resolve("devices.csv"),
                IntStream.range(0, 46_000)
                        .mapToObj(index -> "d%d,h%d,thermostat,north,s1,%s,3.5\n"
                                .formatted(index, index, index % 10 == 0 ? "f1" : "f2"))
                        .collect(Collectors.joining(
                                "", "device_id,home_id,device_type,region,substation,feeder,rated_kw\n", "")));
        cluster.runForJson("device import", file);

        cluster.runForJson("region add west --base-port", InProcessCluster.findFreePorts());
        cluster.startSite("west");
        cluster.awaitRegions();

        assertThat(cluster.runCli("device move --to west --feeder f3").err()).contains("No device has feeders=[f3]");
        String move = "device move --to west --feeder f2 --idempotency-key split";
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli(move).exitStatus() == 0);
        assertThat(cluster.runForJson(move).has("effective_at")).isTrue();
        await().atMost(InProcessCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.runForJson("region status").findValues("device_count"))
                                .map(JsonNode::asInt)
                                .containsExactly(4600, 41_400));
        assertThat(cluster.runCli(move.replace("f2", "f1")).err()).contains("used for a different request");
    }

    @Test
    void addsANodeToTheLogsWhenItStartsAndKeepsItAfterARestartWithTheOldFile() throws IOException {
        cluster.runForJson(
                "cluster add-node north-2 --site north --host 127.0.0.1 --base-port", InProcessCluster.findFreePorts());
        try (var context = NodeContext.openContext(cluster.directory, "north-2")) {
            cluster.directory.writeConfig(cluster.config);
            try (var _ = CellNode.startNode(context)) {
                await().atMost(InProcessCluster.TIMEOUT)
                        .untilAsserted(() -> assertThat(InProcessCluster.runCurl(
                                                cluster.directory.getSecrets(),
                                                cluster.config.getNode("north-1"),
                                                LogRoutes.MEMBERS_PATH,
                                                "--oauth2-bearer",
                                                cluster.directory.getSecrets().readAdministratorToken())
                                        .parseJson()
                                        .path("node_ids_by_log"))
                                .map(JsonNode::size)
                                .containsExactly(2, 2));
            }
        }
        try (var restarted = NodeContext.openContext(cluster.directory, "north-1")) {
            assertThat(restarted.getPeers()).map(NodeConfig::id).containsExactly("north-2");
        }
    }

    @Test
    void reachesARegionAtItsNewAddress() throws IOException {

        cluster.stopSite("north");
        NodeConfig lost = cluster.config.getNode("north-1");
        var moved = new NodeConfig(
                lost.id(),
                lost.site(),
                lost.role(),
                lost.host(),
                lost.bindHost(),
                lost.publicHost(),
                InProcessCluster.findFreePorts());
        cluster.directory.writeConfig(cluster.config.withNodes(List.of(cluster.config.getNode("center-1"), moved)));
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory("north-1"));
        InProcessCluster.Output restore = cluster.runCli("archive restore --site north");
        assertThat(restore.exitStatus()).as(restore.err()).isZero();
        cluster.startSite("north");

        assertThat(cluster.runCli("cluster apply").out()).contains("pending in regions=[north]");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("region status").out().contains("needs_rebuild"));
    }

    @Test
    void refusesAnOutdatedDirectoryAndTheRemovalOfARegion() throws IOException {
        cluster.runForJson(
                "cluster add-node north-2 --non-voter --site north --host 127.0.0.1 --base-port",
                InProcessCluster.findFreePorts());
        cluster.directory.writeConfig(cluster.config);

        assertThat(cluster.runCli("region add west").err()).contains("already has topology_version=1");
        assertThat(cluster.directory.readConfig()).isEqualTo(cluster.config);

        ClusterConfig other = InProcessCluster.createConfig(List.of("west"), ZoneOffset.UTC, 300);
        cluster.directory.writeConfig(cluster.config.withTopology(new Topology(
                1, other.regions(), List.of(cluster.config.getNode("center-1"), other.getNode("west-1")))));
        assertThat(cluster.runCli("cluster apply").err()).contains("a cell cannot be removed");
        assertThat(cluster.runForJson("cluster topology").findValuesAsText("id"))
                .containsExactly("center-1", "north-1", "north-2");
    }
}
