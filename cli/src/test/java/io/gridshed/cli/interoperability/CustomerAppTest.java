package io.gridshed.cli.interoperability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the role {@code customer_app} with curl, for homes with real MQTT devices. */
class CustomerAppTest {
    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private String token;

    @Test
    void readsEventsAndUndoesOnlyItsOwnOptOuts() throws Exception {
        try (Closer closer = Closer.create()) {
            cluster = closer.register(new InProcessCluster(
                    directory.resolve("cluster"), List.of("north"), IndependentDevice.READING_INTERVAL_S));
            token = cluster.runForJson("token create app --role customer_app")
                    .get("token")
                    .asText();
            startDevices(closer);
            cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id E1");
            String homeId = await().atMost(InProcessCluster.TIMEOUT)
                    .until(this::findCurtailedHome, Optional::isPresent)
                    .orElseThrow();
            String home = "/v1/homes/" + homeId;
            assertThat(Instant.parse(
                            readJson(home + "/events").at("/items/0/end").asText()))
                    .isInTheFuture();

            String ownId = readJson(home + "/opt-outs", "-d", "{\"event_id\": \"E1\"}")
                    .get("exemption_id")
                    .asText();
            String medicalId = cluster.runForJson("device exempt --reason oxygen --home", homeId)
                    .get("exemption_id")
                    .asText();
            String operatorsId = cluster.runForJson("device opt-out --reason oxygen --home", homeId)
                    .get("exemption_id")
                    .asText();

            assertThat(readJson(home + "/events").findValuesAsText("end"))
                    .singleElement()
                    .satisfies(end -> assertThat(Instant.parse(end)).isInThePast());
            assertThat(readJson(home + "/opt-outs").toString())
                    .contains(ownId, operatorsId)
                    .doesNotContain(medicalId, "oxygen");
            for (String exemptionId : List.of(medicalId, operatorsId)) {
                assertThat(callCenter(home + "/opt-outs/" + exemptionId, "-XDELETE")
                                .exitStatus())
                        .isEqualTo(404);
            }
            for (String path : List.of(home, "/v1/exemptions", "/v1/audit")) {
                assertThat(callCenter(path).exitStatus()).isEqualTo(403);
            }
            readJson(home + "/earnings");
            readJson(home + "/opt-outs/" + ownId, "-XDELETE", "-HIdempotency-Key: undo");
            readJson(home + "/opt-outs/" + ownId, "-XDELETE", "-HIdempotency-Key: undo");
            assertThat(cluster.runForJson("exemption list").findValuesAsText("exemption_id"))
                    .containsExactly(medicalId, operatorsId);

            JsonNode formerEvents = readJson(home + "/events");
            cluster.runForJson("device import", Files.writeString(directory.resolve("moved.csv"), """
                    device_id,region,device_type,rated_kw,home_id
                    %s,north,water_heater,4.5,h3
                    d3,north,water_heater,4.5,%s
                    """.formatted(
                            formerEvents.at("/items/0/device_id").asText(), homeId)));
            assertThat(readJson("/v1/homes/h3/events").get("items")).isEmpty();
            assertThat(readJson(home + "/events").get("items")).isEqualTo(formerEvents.get("items"));
        }
    }

    private void startDevices(Closer closer) throws Exception {
        cluster.runForJson("device import", Files.writeString(directory.resolve("devices.csv"), """
                device_id,region,device_type,rated_kw,home_id
                d1,north,water_heater,4.5,h1
                d2,north,water_heater,4.5,h2
                """));
        Path file = directory.resolve("credentials.csv");
        cluster.runCli("device credentials --output", file);
        for (String row : Iterables.skip(Files.readAllLines(file), 1)) {
            closer.register(new ExampleDevice(IndependentDevice.Provisioning.parseRow(
                            row, file, cluster.directory.getSecrets().getAuthorityCertificateFile())))
                    .awaitSync();
        }
    }

    private Optional<String> findCurtailedHome() throws IOException, InterruptedException {
        for (String homeId : List.of("h1", "h2")) {
            if (readJson("/v1/homes/" + homeId + "/events")
                    .findValuesAsText("event_id")
                    .contains("E1")) {
                return Optional.of(homeId);
            }
        }
        return Optional.empty();
    }

    private JsonNode readJson(String path, String... options) throws IOException, InterruptedException {
        InProcessCluster.Output response = callCenter(path, options);
        assertThat(response.exitStatus()).as(response.out()).isEqualTo(200);
        return Mappers.JSON.readTree(response.out());
    }

    private InProcessCluster.Output callCenter(String path, String... options)
            throws IOException, InterruptedException {
        return InProcessCluster.runCurl(
                cluster.directory.getSecrets(),
                cluster.directory.readConfig().getNode("center-1"),
                path,
                ObjectArrays.concat("-HAuthorization: Bearer " + token, options));
    }
}
