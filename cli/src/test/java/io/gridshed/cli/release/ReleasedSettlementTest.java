package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.files.format.Mappers;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The payments, premises result, market export and audit log of 0.3.0 stay valid, and can be continued. */
class ReleasedSettlementTest {
    @TempDir
    Path directory;

    @Test
    void verifiesAndContinuesWhatTheReleaseSettled() throws Exception {
        var fixture = new ReleaseFixture("0.3.0", directory);
        Path publicKey = fixture.getDataDirectory().resolve("secrets/results-public.pem");
        assertSuccess(InProcessCluster.runOffline(
                "settlement verify", directory.resolve("settlement"), "--public-key", publicKey));

        try (var cluster = fixture.startCluster()) {
            JsonNode versions = Mappers.JSON.readTree(fixture.readResponse("center", "/v1/events/metered/results"));
            assertSuccess(InProcessCluster.runOffline(
                    "results audit",
                    directory.resolve("premises-export"),
                    "--public-key",
                    publicKey,
                    "--newest-hash",
                    versions.at("/versions/0/event/hash").asText()));
            assertSuccess(cluster.runCli("audit verify"));

            Path billing = directory.resolve("new-billing.csv");
            assertSuccess(cluster.runCli("payment export 1 --output", billing));
            assertThat(billing).hasSameTextualContentAs(directory.resolve("billing.csv"));
            Path lines = directory.resolve("new-lines.csv");
            assertSuccess(cluster.runCli("payment export 2 --lines --output", lines));
            assertThat(lines).hasSameTextualContentAs(directory.resolve("unapproved-lines.csv"));

            assertSuccess(cluster.runCli("payment approve 2"));
            assertThat(cluster.runCli("payment run").out()).containsPattern("Amount: +\\$0.00");
        }
    }

    private static void assertSuccess(Output output) {
        assertThat(output.exitStatus()).as("%s", output).isZero();
    }
}
