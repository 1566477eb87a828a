package io.gridshed.cli.operator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tokens that were issued or revoked right before the loss of a site, or during its partition. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredTokensEndToEndTest {
    private Path directory;
    private InProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        cluster = new InProcessCluster(directory.resolve("cluster"));
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @Order(1)
    void restoredCellRefusesARevokedTokenBeforeItsRebuild() throws IOException {
        String tokenId = createToken("former");
        cluster.runForJson("token revoke", tokenId);

        restoreSite("north");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("exemption list --site north").exitStatus() == 0);

        assertThat(cluster.runCli("exemption list --site north --token-file", directory.resolve("former"))
                        .err())
                .contains("revoked");
        cluster.runForJson("region rebuild north --old-nodes-retired --exemptions-reconciled");
        cluster.awaitRegions();
    }

    @Test
    @Order(2)
    void restoredCenterListsEveryTokenThatItAccepts() throws IOException {
        String tokenId = createToken("later");

        restoreSite("center");
        cluster.awaitRegions();

        assertThat(cluster.runCli("event list --token-file", directory.resolve("later"))
                        .exitStatus())
                .isZero();
        assertThat(cluster.runForJson("token list").findValuesAsText("token_id"))
                .contains(tokenId);
    }

    @Test
    @Order(3)
    @ExpectedToFail(value = "No message tells the region of the revocation", withExceptions = AssertionError.class)
    void cutOffRegionRefusesATokenThatWasRevokedDuringTheCut() throws IOException {
        String tokenId = createToken("dismissed");
        cluster.stopSite("north");
        cluster.runCli("token revoke", tokenId);
        checkState(cluster.runCli("event list --token-file", directory.resolve("dismissed"))
                .err()
                .contains("revoked"));
        cluster.stopSite("center");
        cluster.startSite("north");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("exemption list --site north").exitStatus() == 0);

        assertThat(cluster.runCli("exemption list --site north --token-file", directory.resolve("dismissed"))
                        .err())
                .contains("revoked");
    }

    /** Writes the token to a file with the principal's name, and returns its identifier. */
    private String createToken(String principal) throws IOException {
        JsonNode token = cluster.runForJson("token create --role call_center", principal);
        Files.writeString(directory.resolve(principal), token.get("token").asText());
        return token.get("token_id").asText();
    }

    private void restoreSite(String site) throws IOException {
        cluster.stopSite(site);
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory(site + "-1"));
        var output = cluster.runCli("archive restore --site", site);
        checkState(output.exitStatus() == 0, "The restore failed: %s", output.err());
        cluster.startSite(site);
    }
}
