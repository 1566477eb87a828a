package io.gridshed.cli.interoperability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import io.gridshed.cli.interoperability.IndependentDevice.Provisioning;
import io.gridshed.cli.interoperability.IndependentDevice.UploadedReading;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.verification.DeviceReadings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that share no code with Gridshed go through curtail, confirm, cancel and readings on a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeviceInteroperabilityTest {
    private Path workDirectory;
    private InProcessCluster cluster;

    @FunctionalInterface
    private interface DeviceStarter {
        IndependentDevice startDevice(Provisioning provisioning) throws IOException;
    }

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        workDirectory = directory;
        cluster = new InProcessCluster(
                directory.resolve("cluster"), List.of("north"), IndependentDevice.READING_INTERVAL_S);
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"mqttv5", "mqttv311"})
    void servesTheMosquittoClients(String protocolVersion) throws Exception {
        runEvent(protocolVersion, provisioning -> new MosquittoDevice(provisioning, protocolVersion));
    }

    @Test
    void servesTheExampleDevice() throws Exception {
        runEvent("example", ExampleDevice::new);
    }

    @Test
    void servesCalifornium() throws Exception {
        runEvent("californium", CaliforniumDevice::new);
    }

    @Test
    void runsAnEventOfAClientThatIsGeneratedFromTheOpenApiDescription() throws Exception {
        try (Closer closer = Closer.create()) {
            for (Provisioning provisioning : enrollDevices("generated")) {
                closer.register(new ExampleDevice(provisioning)).awaitSync();
            }

            assertThat(runGeneratedClient())
                    .containsSubsequence(
                            "acknowledged", "Devices have confirmed", "Amended to 0.005 MW", "is cancelled");
        }
    }

    /** Starts two devices on a feeder called {@code name}, because an event keeps one as its control group. */
    private void runEvent(String name, DeviceStarter starter) throws Exception {
        try (Closer closer = Closer.create()) {
            Map<String, IndependentDevice> devices = new HashMap<>();
            for (Provisioning provisioning : enrollDevices(name)) {
                devices.put(provisioning.deviceId(), closer.register(starter.startDevice(provisioning)));
            }
            for (IndependentDevice device : devices.values()) {
                device.awaitSync();
            }
            cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id", name, "--feeder", name);
            String deviceId = waitUntil()
                    .until(() -> findCurtailedDevice(devices.keySet()), Optional::isPresent)
                    .orElseThrow();
            IndependentDevice device = devices.get(deviceId);

            device.awaitCurtailment(name);
            awaitConfirmation(deviceId, /* isCurtailment= */ true);
            cluster.runForJson("event cancel", name);
            device.awaitRelease();
            awaitConfirmation(deviceId, /* isCurtailment= */ false);
            UploadedReading reading = device.awaitStoredReading();

            waitUntil().until(() -> cluster.runCli("results request", name).exitStatus() == 0);
            assertThat(fetchVerifiedReadings(name, deviceId)).contains(reading);
        }
    }

    private List<UploadedReading> fetchVerifiedReadings(String eventId, String deviceId) throws IOException {
        DeviceProof proof = Mappers.JSON.treeToValue(
                cluster.runForJson("results proof", eventId, deviceId).get("device"), DeviceProof.class);
        Instant windowStart = ResultEncoding.parseManifest(proof.manifest(), RegionalManifest.class)
                .manifest()
                .parameters()
                .windowStart();
        DeviceReadings readings = proof.readings();
        return IntStream.range(0, readings.energyWh().length)
                .mapToObj(index -> new UploadedReading(
                        windowStart.toEpochMilli()
                                + readings.intervalOffsets()[index] * 1000L * IndependentDevice.READING_INTERVAL_S,
                        readings.energyWh()[index]))
                .toList();
    }

    private List<Provisioning> enrollDevices(String name) throws IOException {
        Path deviceFile = Files.writeString(workDirectory.resolve(name + ".csv"), """
                device_id,region,device_type,rated_kw,feeder
                %1$s-1,north,water_heater,4.5,%1$s
                %1$s-2,north,water_heater,4.5,%1$s
                """.formatted(name));
        cluster.runForJson("device import", deviceFile);
        Path credentialsFile = workDirectory.resolve(name + "-credentials.csv");
        assertThat(cluster.runCli("device credentials", name + "-1", name + "-2", "--output", credentialsFile)
                        .exitStatus())
                .isZero();
        Path caFile = cluster.directory.getSecrets().getAuthorityCertificateFile();
        return Files.readAllLines(credentialsFile).stream()
                .skip(1)
                .map(row -> Provisioning.parseRow(row, credentialsFile, caFile))
                .toList();
    }

    private Optional<String> findCurtailedDevice(Set<String> deviceIds) throws IOException {
        for (String deviceId : deviceIds) {
            if (fetchLiveState(deviceId).get("is_curtailment").asBoolean()) {
                return Optional.of(deviceId);
            }
        }
        return Optional.empty();
    }

    private void awaitConfirmation(String deviceId, boolean isCurtailment) {
        waitUntil()
                .until(
                        () -> fetchLiveState(deviceId),
                        live -> live.get("is_curtailment").asBoolean() == isCurtailment
                                && live.get("is_confirmed").asBoolean());
    }

    private JsonNode fetchLiveState(String deviceId) throws IOException {
        return cluster.runForJson("device show", deviceId).get("live");
    }

    private static ConditionFactory waitUntil() {
        return await().atMost(InProcessCluster.TIMEOUT).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(300));
    }

    /** The directory is within the checkout, so that TypeScript finds Node's types. */
    private String runGeneratedClient() throws IOException, InterruptedException {
        Path root = Path.of("..").toRealPath();
        Path directory = Files.createTempDirectory(Path.of("target"), "generated-client");
        Files.writeString(directory.resolve("package.json"), "{}");
        Files.copy(root.resolve("examples/generated-client.ts"), directory.resolve("client.ts"));
        var command = new ProcessBuilder(
                "sh",
                "-ec",
                """
                "$0/node_modules/.bin/openapi" --input "$0/docs/openapi-center.json" --output gridshed --useOptions --useUnionTypes
                "$0/node_modules/.bin/tsc" --module nodenext --types node client.ts
                NODE_EXTRA_CA_CERTS="$1/ca.pem" timeout 90 node client.js "$2" "$1/admin.token" generated
                """,
                root.toString(),
                cluster.directory.getSecrets().directory().toString(),
                cluster.directory
                        .readConfig()
                        .getNode("center-1")
                        .getOperatorUri()
                        .toString());
        Process process =
                command.directory(directory.toFile()).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
