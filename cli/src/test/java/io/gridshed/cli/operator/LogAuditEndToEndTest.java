package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.log.LogRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogAuditEndToEndTest {
    @Test
    void recordsEveryLogCommandOfCenterAndRegion(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory)) {
            for (String site : List.of("north", "center")) {
                cluster.stopSite(site);
                runCommand(cluster, "log accept-data-loss --node " + site + "-1");
                cluster.startSite(site);
                cluster.awaitRegions();
                runCommand(cluster, "log set-members --site " + site);
                requestLeadershipTransfer(cluster, site);
            }

            await().atMost(InProcessCluster.TIMEOUT).untilAsserted(() -> {
                String auditLog = cluster.runCli("audit list").out();
                for (String site : List.of("north", "center")) {
                    assertThat(auditLog)
                            .containsPattern(site + " +os:.* accept_data_loss .*" + site + "-1")
                            .containsPattern(site + " .* set_log_members .*" + site + "-1")
                            .containsPattern(site + " .* transfer_log_leadership .*" + site + "-1");
                }
            });
            runCommand(cluster, "audit verify");
        }
    }

    private static void runCommand(InProcessCluster cluster, String command) {
        InProcessCluster.Output output = cluster.runCli(command);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
    }

    /** The only voter cannot hand its leadership over, so this sends one attempt instead of the command's many. */
    private static void requestLeadershipTransfer(InProcessCluster cluster, String site) {
        try (var client =
                OperatorClient.connectToSite(cluster.directory, cluster.config.getSiteNodes(site), Duration.ZERO)) {
            assertThatThrownBy(() -> client.sendRequest(
                            ApiRequest.createRequest("POST", LogRoutes.LEADERSHIP_TRANSFER_PATH),
                            LogRoutes.Members.class))
                    .hasMessageContaining("No other voter");
        }
    }
}
