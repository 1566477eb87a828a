package io.gridshed.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.files.format.Mappers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TelemetryStreamTest {
    @TempDir
    Path directory;

    @Test
    @Timeout(300)
    void streamsUntilItsTokenIsRevokedAndShowsALostRegion() throws Exception {
        try (var cluster = new InProcessCluster(directory.resolve("cluster"))) {
            cluster.runForJson(
                    "device import",
                    Files.writeString(
                            directory.resolve("devices.csv"),
                            "device_id,region,device_type,rated_kw,feeder\nsilent,north,water_heater,4.5,f1\n"));
            JsonNode token = cluster.runForJson("token create scada --role telemetry");
            try (OperatorClient client =
                            cluster.createClient("center", token.get("token").asText());
                    var stream = new BufferedReader(new InputStreamReader(
                            client.openResponse(ApiRequest.createRequest("GET", TelemetrySample.STREAM_PATH)),
                            UTF_8))) {
                assertThatThrownBy(client::getHealth).hasMessageContaining("role=telemetry");
                assertThat(cluster.runCurl(
                                        TelemetrySample.STREAM_PATH,
                                        "--head",
                                        "--oauth2-bearer",
                                        token.get("token").asText())
                                .exitStatus())
                        .isEqualTo(200);
                TelemetrySample sample = awaitSample(
                        stream,
                        next -> next.total().shed().mw() != null
                                && next.regions().getFirst().reportingFraction() != null);
                assertThat(sample.total().shed().mw()).isZero();
                assertThat(sample.regions())
                        .extracting(region -> region.figures().load().mw())
                        .containsExactly(null, 0.0);

                cluster.stopSite("south");
                sample = awaitSample(stream, next -> !next.regions().getLast().isConnected());
                assertThat(sample.total().shed().mw()).isNull();
                assertThat(sample.total().shed().quality()).isEqualTo(TelemetrySample.Quality.BAD);
                assertThat(cluster.runCli("telemetry --count 1").out()).containsPattern("south +unknown \\(bad\\)");
                assertThat(cluster.runCli("telemetry --count 2 --json").out().lines())
                        .hasSize(2)
                        .doesNotHaveDuplicates();

                cluster.startSite("south");
                cluster.awaitRegions();
                cluster.runForJson("token revoke", token.get("token_id").asText());
                assertThat(stream.lines())
                        .as("the rest of the stream, which ends")
                        .allMatch(line -> line.isEmpty() || line.startsWith("data: "));
            }
        }
    }

    private static TelemetrySample awaitSample(BufferedReader stream, Predicate<TelemetrySample> condition)
            throws IOException {
        while (true) {
            String line = stream.readLine();
            if (line.startsWith("data: ")) {
                TelemetrySample sample =
                        Mappers.JSON.readValue(line.substring("data: ".length()), TelemetrySample.class);
                assertThat(sample.time().toEpochMilli() % 2000).isZero();
                if (condition.test(sample)) {
                    return sample;
                }
            }
        }
    }
}
