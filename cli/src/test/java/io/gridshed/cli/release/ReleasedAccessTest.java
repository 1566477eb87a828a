package io.gridshed.cli.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.operator.InProcessCluster.Output;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedAccessTest {
    @Test
    void refusesAnOpenAdrSecretOfTheFirstReleaseAfterTheUpgradeSteps(@TempDir Path directory) throws Exception {
        var fixture = new ReleaseFixture("36f9b54", directory);
        String secret =
                Files.readString(directory.resolve("early-dispatcher.token")).strip();
        try (var cluster = fixture.startCluster()) {
            Output exchange = fixture.sendRequest(
                    "center",
                    "/openadr3/3.1.0/auth/token",
                    "-d",
                    "grant_type=client_credentials&client_id=early-dispatcher&client_secret=" + secret);
            checkState(exchange.exitStatus() == 200, "exchange=%s", exchange);

            for (String subcommand : List.of("rotate-all", "retire-token")) {
                assertThat(fixture.runCli("secret", subcommand).exitStatus()).isZero();
            }
            cluster.stopSite("center");
            cluster.startSite("center");

            assertThat(fixture.sendRequest("center", "/v1/events", "--oauth2-bearer", secret)
                            .exitStatus())
                    .isEqualTo(401);
        }
    }
}
