package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrongClockEndToEndTest {
    private static final OffsetTimeSource TWO_HOURS_AHEAD =
            new OffsetTimeSource(Duration.ofHours(2).toMillis());

    @TempDir
    Path directory;

    @Test
    void keepsAnExemptionThroughAStartWithClocksAheadAndItsRepair() throws IOException {
        try (var cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north"), 300)) {
            cluster.runForJson(
                    "device import",
                    Files.writeString(
                            directory.resolve("devices.csv"),
                            "device_id,region,device_type,rated_kw\nd1,north,thermostat,2\n"));
            cluster.runForJson(
                    "device exempt d1 --reason medical --until", Instant.now().plus(Duration.ofHours(1)));
            assertThat(cluster.runCli("region reset-time --site north").exitStatus())
                    .isEqualTo(1);

            // The center contradicts the cell, which then logs nothing.
            cluster.stopSite("north");
            cluster.startSite("north", TWO_HOURS_AHEAD);
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(
                            () -> InProcessCluster.runCurl(
                                            cluster.directory.getSecrets(),
                                            cluster.config.getNode("north-1"),
                                            "/v1/cancel-all",
                                            "--data",
                                            "{}",
                                            "--oauth2-bearer",
                                            cluster.directory.getSecrets().readAdministratorToken())
                                    .out(),
                            body -> body.contains("Other sites contradict"));
            assertThat(countExemptions(cluster)).isOne();

            // Without the center, the cell logs the wrong time, but does not let it end the exemption.
            cluster.stopSite("north");
            cluster.stopSite("center");
            cluster.startSite("north", TWO_HOURS_AHEAD);
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> cluster.runCli("event cancel-all --site north"), output -> output.exitStatus() == 0);
            assertThat(countExemptions(cluster)).isOne();

            // A center with the same wrong clock confirms that time, which then ends the exemption.
            cluster.startSite("center", TWO_HOURS_AHEAD);
            await().atMost(InProcessCluster.TIMEOUT).until(() -> countExemptions(cluster) == 0);

            cluster.stopSite("north");
            cluster.stopSite("center");
            cluster.startSite("north");
            cluster.startSite("center");
            for (String command : List.of(
                    "region reset-time --site north",
                    "region rebuild north --old-nodes-retired --exemptions-reconciled")) {
                await().atMost(InProcessCluster.TIMEOUT)
                        .until(() -> cluster.runCli(command), output -> output.exitStatus() == 0);
            }
            cluster.awaitRegions();
            assertThat(countExemptions(cluster)).isOne();
        }
    }

    private static int countExemptions(InProcessCluster cluster) throws IOException {
        return cluster.runForJson("device show d1 --site north")
                .at("/live/exemptions")
                .size();
    }
}
