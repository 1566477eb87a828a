package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cli.Main;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.KeyStatus;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.auth.TokenAuthority;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rotates the device, token and results secrets of a running cluster. */
class SecretRotationEndToEndTest {
    @TempDir
    private Path directory;

    private InProcessCluster cluster;

    @Test
    void replacesEachSecretAndKeepsWhatTheEarlierOneIssued() throws IOException {
        try (var started = new InProcessCluster(directory.resolve("cluster"), List.of("north"), 300)) {
            cluster = started;
            ClusterSecrets secrets = cluster.directory.getSecrets();
            importDevices("kept", "rotated");
            String keptKey = exportKey("kept");
            Path earlierToken = Files.copy(secrets.getAdministratorTokenFile(), directory.resolve("earlier.token"));
            Path earlierPublicKey = Files.copy(secrets.getResultsPublicKeyFile(), directory.resolve("earlier.pem"));
            cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id E1");
            cluster.runForJson("event cancel E1");
            cluster.runForJson("results request E1");
            assertThat(cluster.runCli("secret retire-token").err()).contains("no earlier secret");

            changeSecrets(cluster.config.getSiteNames(), "rotate-device", "rotate-token", "rotate-results");
            importDevices("kept", "new");
            cluster.runForJson("device rotate-key rotated");
            assertThat(exportKey("kept")).isEqualTo(keptKey);
            var newSecret = new DeviceKeyDeriver(List.of(
                    new Secret(new byte[Secret.LENGTH], Secret.Scope.ROOT),
                    secrets.readDeviceSecrets().getLast()));
            for (String deviceId : List.of("new", "rotated")) {
                assertThat(exportKey(deviceId))
                        .isEqualTo(HexFormat.of().formatHex(newSecret.deriveKey(deviceId, 64_000_000)));
            }
            JsonNode version =
                    cluster.runForJson("results change-method E1 --method average_10 --reason tariff --confirm");
            cluster.runForJson("results export E1 --output", directory.resolve("export"));
            assertThat(auditExport(version, secrets.getResultsPublicKeyFile())).startsWith("PASSED");
            assertThat(auditExport(version, earlierPublicKey)).contains("version-2", "the signature is invalid");
            cluster.runForJson("event list --token-file", earlierToken);

            changeSecrets(List.of("center"), "retire-token");
            assertThat(cluster.runCli("event list --token-file", earlierToken).exitStatus())
                    .isNotZero();
            cluster.runForJson("event list");
        }
    }

    @Test
    void splitsTheSharedSecretsOfAnEarlierReleaseAndCountsTheirDevices() throws IOException {
        try (var started = new InProcessCluster(directory.resolve("cluster"))) {
            cluster = started;
            ClusterSecrets secrets = cluster.directory.getSecrets();
            for (Path file : List.of(secrets.getDeviceSecretFile(), secrets.getTokenSecretFile())) {
                Files.writeString(file, Files.readString(file).replace(" root", ""));
            }
            Files.writeString(secrets.getAdministratorTokenFile(), TokenAuthority.issueInitialToken(secrets));
            changeSecrets(cluster.config.getSiteNames());
            importDevices("kept", "rotated");
            String keptKey = exportKey("kept");

            changeSecrets(cluster.config.getSiteNames(), "rotate-all");
            importDevices("kept", "new");
            assertThat(cluster.runForJson("secret status")
                            .get("shared_key_count")
                            .asInt())
                    .isEqualTo(2);
            cluster.runForJson("device rotate-key rotated");

            assertThat(Mappers.JSON.treeToValue(cluster.runForJson("secret status"), KeyStatus.class))
                    .isEqualTo(new KeyStatus(1, 1, List.of("kept")));
            assertThat(exportKey("kept")).isEqualTo(keptKey);
            cluster.runForJson("event list --site south");
        }
    }

    private void changeSecrets(List<String> restartedSites, String... subcommands) throws IOException {
        for (String subcommand : subcommands) {
            assertThat(cluster.runCli("secret", subcommand).exitStatus()).isZero();
        }
        for (String site : restartedSites) {
            cluster.stopSite(site);
            cluster.startSite(site);
        }
        cluster.awaitRegions();
    }

    private void importDevices(String firstId, String secondId) throws IOException {
        cluster.runForJson(
                "device import",
                Files.writeString(
                        directory.resolve("devices.csv"),
                        "device_id,region,device_type,rated_kw\n%s,north,battery,5\n%s,north,battery,5\n"
                                .formatted(firstId, secondId)));
    }

    private String exportKey(String deviceId) throws IOException {
        Path file = Files.createTempDirectory(directory, "export").resolve("credentials.csv");
        assertThat(cluster.runCli("device credentials", deviceId, "--output", file)
                        .exitStatus())
                .isZero();
        return Files.readAllLines(file).getLast().split(",", -1)[1];
    }

    private String auditExport(JsonNode version, Path publicKeyFile) {
        var output = new StringWriter();
        Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(
                        "results",
                        "audit",
                        directory.resolve("export").toString(),
                        "--newest-hash",
                        version.at("/event/hash").asText(),
                        "--public-key",
                        publicKeyFile.toString());
        return output.toString();
    }
}
