package io.gridshed.simulator.deterministic;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.gridshed.client.config.CellConfig;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** The configuration of a simulated cluster, and its secrets, all of which are 32 zero bytes. */
final class SimulatedConfiguration {
    static final byte[] SECRET = new byte[32];
    static final List<CellConfig> CELLS = List.of(
            new CellConfig("north", "north"), new CellConfig("south", "south"), new CellConfig("north-b", "north"));

    private static final List<Secret> DEVICE_SECRETS = List.of(new Secret(SECRET, Secret.Scope.ROOT));
    private static final int CENTER_NODE_COUNT = 3;
    private static final int BASE_PORT = 7000;
    private static final int SECONDS_PER_DAY = 86_400;

    /** What precedes an Ed25519 private key in PKCS #8 (RFC 8410). */
    private static final String ED25519_KEY_PREFIX = "302e020100300506032b657004220420";

    private SimulatedConfiguration() {}

    static ClusterConfig createConfig(SimulationParameters parameters) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String site : Iterables.concat(List.of(ClusterConfig.CENTER), parameters.listCellNames())) {
            int nodeCount = site.equals(ClusterConfig.CENTER) ? CENTER_NODE_COUNT : parameters.cellNodeCount();
            for (int number = 1; number <= nodeCount; number++) {
                String id = site + "-" + number;
                nodes.add(new NodeConfig(id, site, NodeConfig.Role.VOTER, id, id, id, BASE_PORT));
            }
        }
        int delaySeconds = parameters.hasResults() ? parameters.resultDelaySeconds() : SECONDS_PER_DAY;
        return new ClusterConfig(
                        parameters.hasUpgrade() ? 1 : ClusterConfig.FORMAT_VERSION,
                        SimulationParameters.READING_INTERVAL_SECONDS,
                        SimulatedCluster.REGIONS.stream()
                                .map(region -> new RegionConfig(region, ZoneOffset.UTC, List.of()))
                                .toList(),
                        parameters.listCells(),
                        nodes,
                        Map.of(),
                        List.of(),
                        /* topologyVersion= */ 0)
                .withZones(parameters.listZones())
                .withConnectors(
                        parameters.hasConnectors()
                                ? SimulatedConnectors.createConfigs(parameters.listCellNames())
                                : List.of())
                .withSettings(
                        "center",
                        parameters.answersPendingEarly()
                                ? Map.of("exemption_timeout", Duration.ofSeconds(1))
                                : Map.of())
                .withSettings(
                        "approval",
                        parameters.hasApprovals()
                                ? Map.of("threshold_mw", parameters.getApprovalThresholdWatts() / 1e6)
                                : Map.of())
                .withSettings("dispatch", parameters.createDispatchSettings())
                .withSettings(
                        "results",
                        Map.of(
                                "minimum_control_count",
                                1,
                                "provisional_delay_s",
                                delaySeconds,
                                "restatement_interval_s",
                                delaySeconds,
                                "final_delay_s",
                                4 * delaySeconds));
    }

    /** Returns the key of a device that is first enrolled in {@code cell}. */
    static byte[] deriveDeviceKey(String deviceId, String cell) {
        var deriver = new DeviceKeyDeriver(DEVICE_SECRETS);
        return deriver.deriveKey(
                deviceId,
                deriver.getMinNewGeneration(
                        Lists.transform(CELLS, CellConfig::name).indexOf(cell)));
    }

    static ClusterSecrets writeSecrets(Path directory) throws IOException {
        var secrets = new ClusterSecrets(Files.createDirectories(directory));
        Files.writeString(secrets.getDeviceSecretFile(), KeyFiles.formatSecrets(DEVICE_SECRETS));
        Files.writeString(secrets.getTokenSecretFile(), HexFormat.of().formatHex(SECRET));
        Files.writeString(secrets.getBackupSecretFile(), HexFormat.of().formatHex(SECRET));
        try (var writer = new PemWriter(Files.newBufferedWriter(secrets.getResultsKeyFile()))) {
            writer.writeObject(
                    new PemObject("PRIVATE KEY", Bytes.concat(HexFormat.of().parseHex(ED25519_KEY_PREFIX), SECRET)));
        }
        return secrets;
    }
}
