package io.gridshed.cli.interoperability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.connector.ConnectorProcess;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.RegionalManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chargers on the unmodified library ocpp-rpc, in strict mode, go through an event on a real cluster. Needs {@code npm ci}. */
class OcppInteroperabilityTest {
    private static final Path SCRIPT = Path.of("..", "examples", "ocpp-charger.js");
    private static final int READING_INTERVAL_S = 2;

    /** An event keeps one of them as its control group. */
    private static final List<String> DEVICE_IDS = List.of("charger-1", "charger-2");

    @TempDir
    Path directory;

    private final Closer closer = Closer.create();
    private final Map<String, Process> chargers = new HashMap<>();
    private InProcessCluster cluster;
    private ConnectorProcess connector;

    @AfterEach
    void stopProcesses() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ocpp1.6", "ocpp2.0.1"})
    void verifiesAnEventAcrossAConnectorRestart(String protocol) throws Exception {
        cluster = closer.register(
                new InProcessCluster(directory.resolve("cluster"), List.of("north"), READING_INTERVAL_S));
        // A second layout reserves free ports.
        int port = InProcessCluster.createConfig(List.of("north"), ZoneOffset.UTC, READING_INTERVAL_S)
                .nodes()
                .getFirst()
                .basePort();
        cluster.runForJson("connector add chargers --kind ocpp --base-port", port);
        startConnector();
        closer.register(() -> connector.close());
        startChargers(protocol, port);
        for (String deviceId : DEVICE_IDS) {
            waitUntil()
                    .until(
                            () -> fetchLiveState(deviceId),
                            live -> live.path("power_kw").asDouble() > 7);
        }
        awaitBoundaries(DEVICE_IDS.getFirst(), 1);
        awaitBoundaries(DEVICE_IDS.getLast(), 1);

        cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id E1");
        String deviceId = waitUntil()
                .until(this::findCurtailedDevice, Optional::isPresent)
                .orElseThrow();
        awaitConfirmation(deviceId, /* isCurtailment= */ true);
        awaitBoundaries(deviceId, 2);
        connector.close();
        awaitBoundaries(deviceId, 1);
        cluster.runForJson("event cancel E1");
        startConnector();
        awaitConfirmation(deviceId, /* isCurtailment= */ false);
        waitUntil().until(() -> listPowerChanges(deviceId), changes -> changes.getLast() == 7200);

        waitUntil().untilAsserted(() -> assertResultHasEachInterval(deviceId));
        assertThat(listPowerChanges(deviceId)).startsWith(1440);
    }

    private void startConnector() throws IOException {
        connector = ConnectorProcess.startProcess(cluster.directory, "chargers-north-1");
    }

    private void startChargers(String protocol, int port) throws IOException {
        cluster.runForJson("device import", Files.writeString(directory.resolve("devices.csv"), """
                device_id,region,device_type,rated_kw,feeder,connector
                charger-1,north,ev_charger,7.2,f1,chargers
                charger-2,north,ev_charger,7.2,f1,chargers
                """));
        Path credentialsFile = directory.resolve("credentials.csv");
        assertThat(cluster.runCli("device credentials charger-1 charger-2 --output", credentialsFile)
                        .exitStatus())
                .isZero();
        for (String row : Iterables.skip(Files.readAllLines(credentialsFile), 1)) {
            List<String> columns = Splitter.on(',').splitToList(row);
            var command = new ProcessBuilder(
                    "node",
                    SCRIPT.toString(),
                    "wss://127.0.0.1:" + port + "/ocpp",
                    columns.getFirst(),
                    protocol,
                    cluster.directory.getSecrets().getAuthorityCertificateFile().toString());
            command.environment().put("OCPP_PASSWORD", columns.get(1));
            Process charger = command.redirectErrorStream(true)
                    .redirectOutput(directory.resolve(columns.getFirst()).toFile())
                    .start();
            closer.register(() -> charger.destroyForcibly().onExit().join());
            chargers.put(columns.getFirst(), charger);
        }
    }

    private void assertResultHasEachInterval(String deviceId) throws IOException {
        assertThat(cluster.runCli("results request E1").exitStatus()).isZero();
        DeviceProof proof = Mappers.JSON.treeToValue(
                cluster.runForJson("results proof E1", deviceId).get("device"), DeviceProof.class);
        var parameters = ResultEncoding.parseManifest(proof.manifest(), RegionalManifest.class)
                .manifest()
                .parameters();
        Map<Long, Long> registers = readOutput(deviceId, "boundary_ms").stream()
                .collect(Collectors.toMap(
                        line -> line.get("boundary_ms").asLong(),
                        line -> line.get("register_wh").asLong()));
        long intervalMillis = 1000L * READING_INTERVAL_S;
        int windowIntervalCount = (int) (Duration.between(parameters.windowStart(), parameters.windowEnd())
                        .toMillis()
                / intervalMillis);
        assertThat(windowIntervalCount).isGreaterThanOrEqualTo(2);
        assertThat(proof.readings().intervalOffsets())
                .containsOnlyOnce(IntStream.range(0, windowIntervalCount).toArray());
        for (int index = 0; index < proof.readings().energyWh().length; index++) {
            // Earlier intervals may be interpolated, from before the charger was configured.
            if (proof.readings().intervalOffsets()[index] < 0) {
                continue;
            }
            long startMillis = parameters.windowStart().toEpochMilli()
                    + proof.readings().intervalOffsets()[index] * intervalMillis;
            long energyWattHours = proof.readings().energyWh()[index];
            assertThat(energyWattHours)
                    .isEqualTo(registers.get(startMillis + intervalMillis) - registers.get(startMillis));
        }
    }

    private Optional<String> findCurtailedDevice() throws IOException {
        for (String deviceId : DEVICE_IDS) {
            if (!listPowerChanges(deviceId).isEmpty()) {
                return Optional.of(deviceId);
            }
        }
        return Optional.empty();
    }

    private void awaitConfirmation(String deviceId, boolean isCurtailment) {
        waitUntil()
                .until(
                        () -> fetchLiveState(deviceId),
                        live -> live.path("is_confirmed").asBoolean()
                                && live.path("is_curtailment").asBoolean() == isCurtailment);
    }

    private void awaitBoundaries(String deviceId, int boundaryCount) throws IOException {
        int expectedCount = readOutput(deviceId, "boundary_ms").size() + boundaryCount;
        waitUntil().until(() -> readOutput(deviceId, "boundary_ms").size() >= expectedCount);
    }

    private List<Integer> listPowerChanges(String deviceId) throws IOException {
        return readOutput(deviceId, "power_w").stream()
                .map(line -> line.get("power_w").asInt())
                .toList();
    }

    /** Returns the complete lines of a charger's output that have {@code field}. */
    private List<JsonNode> readOutput(String deviceId, String field) throws IOException {
        List<JsonNode> lines = new ArrayList<>();
        for (String line : Files.readAllLines(directory.resolve(deviceId))) {
            if (line.contains(field) && line.endsWith("}")) {
                lines.add(Mappers.JSON.readTree(line));
            }
        }
        return lines;
    }

    private JsonNode fetchLiveState(String deviceId) throws IOException {
        return cluster.runForJson("device show", deviceId).path("live");
    }

    /** A charger exits on a message that violates a schema. */
    private ConditionFactory waitUntil() {
        return await().atMost(InProcessCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(300))
                .failFast(() -> {
                    for (String deviceId : DEVICE_IDS) {
                        assertThat(chargers.get(deviceId).isAlive())
                                .as(Files.readString(directory.resolve(deviceId)))
                                .isTrue();
                    }
                });
    }
}
