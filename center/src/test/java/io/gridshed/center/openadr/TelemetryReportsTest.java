package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.client.operator.TelemetrySample.Figure;
import io.gridshed.client.operator.TelemetrySample.Quality;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TelemetryReportsTest {
    @TempDir
    private Path directory;

    @Test
    void convertsToKilowattsAndOmitsABadFigure() {
        var figures = new TelemetrySample.Figures(
                new Figure(1.25, 700L, Quality.GOOD),
                new Figure(null, null, Quality.BAD),
                new Figure(0.5, 9000L, Quality.GOOD));
        assertThat(TelemetryReports.createResource(
                                "region:north", TestCenter.START, figures, List.of("DEMAND", "GRIDSHED_SHED"))
                        .intervals()
                        .getFirst()
                        .payloads())
                .extracting(payload -> payload.type() + payload.values())
                .containsExactly("DEMAND[1250.0]", "GRIDSHED_AGE_MS_DEMAND[700]", "DATA_QUALITY[\"BAD\"]");
    }

    @Test
    void servesAReportAndKeepsOneCurrentAtAnotherServerAcrossAFailover() throws IOException {
        try (var upstream = new TestCenter(directory.resolve("upstream"), "client_name: upstream");
                var center = startClient(upstream)) {
            String eventId = upstream.sendRequest("POST", "/events", """
        {"programID": "%s", "reportDescriptors": [{"payloadType": "DEMAND", "aggregate": true}]}
        """.formatted(upstream.createProgram("emergency")))
                    .getId();
            assertThat(upstream.sendGet("/reports/" + eventId + "-telemetry")
                            .body()
                            .at("/resources/0/resourceName")
                            .asText())
                    .isEqualTo("AGGREGATED_REPORT");
            awaitOnlyReport(upstream, TestCenter.START);

            center.failOver();
            center.advanceMinutes(5);
            awaitOnlyReport(upstream, TestCenter.START.plusSeconds(300));

            upstream.sendRequest("DELETE", "/events/" + eventId, "");
            assertThat(upstream.sendGet("/reports?clientName=upstream").body()).isEmpty();
        }
    }

    private static void awaitOnlyReport(TestCenter upstream, Instant earliestTime) {
        waitUntil()
                .untilAsserted(() -> assertThat(upstream.sendGet("/reports?clientName=gridshed")
                                .body()
                                .findValuesAsText("start"))
                        .map(Instant::parse)
                        .singleElement()
                        .matches(time -> !time.isBefore(earliestTime)));
    }

    private TestCenter startClient(TestCenter upstream) throws IOException {
        return new TestCenter(
                directory.resolve("center"),
                PollingTest.formatSettings(upstream.getBaseUrl(), upstream.context.secrets()));
    }
}
