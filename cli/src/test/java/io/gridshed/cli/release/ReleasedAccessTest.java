package io.gridshed.cli.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.operator.InProcessCluster.Output;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReleasedAccessTest {
    @Test
    @ExpectedToFail(
            value = "0.1.0 issued the same claims to a grid operator and to a dispatcher",
            withExceptions = AssertionError.class)
    void refusesAnOpenAdrSecretOfTheFirstReleaseOnTheOperatorApi(@TempDir Path directory) throws Exception {
        var fixture = new ReleaseFixture("36f9b54", directory);
        String secret =
                Files.readString(directory.resolve("early-dispatcher.token")).strip();
        try (var _ = fixture.startCluster()) {
            Output exchange = fixture.sendRequest(
                    "center",
                    "/openadr3/3.1.0/auth/token",
                    "-d",
                    "grant_type=client_credentials&client_id=early-dispatcher&client_secret=" + secret);
            checkState(exchange.exitStatus() == 200, "exchange=%s", exchange);

            assertThat(fixture.sendRequest("center", "/v1/events", "--oauth2-bearer", secret)
                            .exitStatus())
                    .isEqualTo(403);
        }
    }
}
