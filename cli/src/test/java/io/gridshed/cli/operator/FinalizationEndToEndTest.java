package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.UpgradeStatus;
import io.gridshed.client.operator.UpgradeStatus.Site;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of this release at version 6, as after a rolling upgrade. */
class FinalizationEndToEndTest {
    private InProcessCluster cluster;

    @Test
    void finalizesOnceEverySiteAnswersAndRaisesACellThatReplacesALostOne(@TempDir Path directory) throws Exception {
        ClusterInitializer.initializeCluster(
                ClusterDirectory.locateCluster(directory),
                InProcessCluster.createConfig(List.of("north", "south"), ZoneOffset.UTC, 300)
                        .withFormatVersion(1));
        try (var started = new InProcessCluster(directory, SystemTimeSource.INSTANCE)) {
            cluster = started;
            cluster.awaitRegions();
            assertThat(cluster.runCli("cluster upgrade status").out())
                    .containsPattern("south-1 +south +voter")
                    .contains("Run 'gridshed cluster upgrade finalize'");

            refuseWithoutSouth();
            cluster.runForJson("cluster upgrade finalize");

            assertThat(readStatus().state()).isEqualTo(UpgradeStatus.State.FINALIZED);
            awaitVersion7("north");
            cluster.runForJson("cluster upgrade finalize");
            assertThat(cluster.runCli("audit list").out()).containsOnlyOnce("finalize_upgrade");

            replaceSouth();
            awaitVersion7("south");
        }
    }

    private void refuseWithoutSouth() throws IOException {
        cluster.stopSite("south");

        Output refusal = cluster.runCli("cluster upgrade finalize");

        assertThat(refusal.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(refusal.err()).contains("members=[south-1] do not answer", "sites=[south] are cut off");
        UpgradeStatus status = readStatus();
        assertThat(status.state()).isEqualTo(UpgradeStatus.State.NOT_READY);
        assertThat(status.sites())
                .containsExactly(new Site("center", 6), new Site("north", 6), new Site("south", null));
        cluster.startSite("south");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> readStatus().state() == UpgradeStatus.State.READY_TO_FINALIZE);
    }

    /** Its empty logs start at version 6. */
    private void replaceSouth() throws IOException {
        cluster.stopSite("south");
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory("south-1"));
        DurableFiles.deleteTree(cluster.directory.resolvePath("archive/south"));
        Output output = cluster.runCli("region init-cell south");
        assertThat(output.exitStatus()).as("%s", output).isZero();
        cluster.startSite("south");
    }

    private void awaitVersion7(String cell) {
        await().atMost(InProcessCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(InProcessCluster.runCurl(
                                        cluster.directory.getSecrets(),
                                        cluster.config.getNode(cell + "-1"),
                                        "/metrics",
                                        "--oauth2-bearer",
                                        cluster.directory.getSecrets().readAdministratorToken())
                                .out())
                        .contains(
                                "gridshed_log_cluster_version{log=\"control\",site=\"%s\"} 7".formatted(cell),
                                "gridshed_log_cluster_version{log=\"readings\",site=\"%s\"} 7".formatted(cell)));
    }

    private UpgradeStatus readStatus() throws IOException {
        return Mappers.JSON.treeToValue(cluster.runForJson("cluster upgrade status"), UpgradeStatus.class);
    }
}
