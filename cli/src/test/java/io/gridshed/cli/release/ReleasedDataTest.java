package io.gridshed.cli.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.gridshed.cli.cluster.TopologyPublisher;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What each release stored opens whole, and gives the answers that the release gave. */
@ParameterizedClass
@ValueSource(strings = {"36f9b54", "39bdb798", "f594c82f", "f5ea7f3c", "44df8a5a", "0.3.0"})
class ReleasedDataTest {
    /** The fixtures from 44df8a5a on have events in their rebound. A status has the present measurement only while it is fresh. */
    private static final Pattern PRESENT_MEASUREMENT = Pattern.compile(
            "/v1/events/\\w+#(/regions/\\d+)?/(measured_mw|margin_mw|unobserved_mw|estimated_mw|settling_mw|silent_fraction|measurement_age_ms|unmeasured_regions/\\d+)");

    /** Confirmations and reports are not stored, and a log grows at each start. */
    private static final Pattern TRANSIENT_FIELD = Pattern.compile(
            ".*/(unconfirmed_release_count|live/last_heard|live/power_kw|readings_index_by_region/\\w+)");

    @Parameter
    String release;

    @TempDir
    Path directory;

    private ReleaseFixture fixture;

    @BeforeEach
    void unpackFixture() throws IOException {
        fixture = new ReleaseFixture(release, directory);
    }

    @Test
    void opensNodeDirectoriesAndTheSnapshotsThatItWritesFromThem() throws Exception {
        try (var cluster = fixture.startCluster()) {
            await().atMost(InProcessCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.runForJson("device show late-7")
                                    .at("/live/exemptions/0/reason")
                                    .asText())
                            .isEqualTo("pending"));
            assertReleasedState(cluster);
            runCommand("backup create", directory.resolve("new-backup"));
            finalizeUpgrade(cluster);
        }
        try (var cluster = fixture.startCluster()) {
            assertReleasedState(cluster);

            runCommand("event cancel running");
            for (String eventId : List.of("early", "late")) {
                runCommand("results request", eventId);
                Path export = directory.resolve("export-" + eventId);
                runCommand("results export", eventId, "--output", export);
                runAudit(export, fixture.readResponse("center", "/v1/events/" + eventId + "/results"));
            }
            Path statement = directory.resolve("statement");
            String periodEnd = Mappers.JSON
                    .readTree(statement.resolve("statement.json").toFile())
                    .get("period_end")
                    .asText();
            runCommand(
                    "results statement --from",
                    periodEnd,
                    "--to",
                    fixture.getStopTime(),
                    "--previous",
                    statement,
                    "--output",
                    directory.resolve("next-statement"));
        }
    }

    @Test
    void restoresBackup() throws Exception {
        DurableFiles.deleteTree(fixture.getDataDirectory().resolve("nodes"));

        runCommand("backup restore --ignore-archive", directory.resolve("backup"));

        try (var cluster = fixture.startRestoredCluster()) {
            assertRecordedResponses("backup-results");
            assertThat(cluster.runForJson("device show early-1")
                            .at("/live/exemptions/0/reason")
                            .asText())
                    .isEqualTo("oxygen concentrator");
            assertThat(cluster.runForJson("device show early-2")
                            .at("/live/exemptions/0/reason")
                            .asText())
                    .isEqualTo("dialysis");
        }
    }

    @Test
    void auditsExportAndProof() throws IOException {
        byte[] versions = Files.readAllBytes(directory.resolve("backup-results/1"));

        runAudit(directory.resolve("export"), versions);
        runAudit(directory.resolve("proof.json"), versions);
    }

    /** A connector's process that does not run would postpone the finalization. */
    private void finalizeUpgrade(InProcessCluster cluster) throws IOException {
        ClusterConfig config = cluster.directory.readConfig();
        if (!config.connectors().isEmpty()) {
            assertThat(cluster.runCli("cluster upgrade finalize").err())
                    .contains("members=[acme-north-1] do not answer");
            TopologyPublisher.publishTopology(cluster.directory, config.withConnectors(List.of()));
        }
        runCommand("cluster upgrade finalize");
    }

    private void assertReleasedState(InProcessCluster cluster) throws Exception {
        assertRecordedResponses("results");
        assertRecordedResponses("state");
        assertThat(cluster.runForJson("event status running")
                        .get("assigned_count")
                        .asInt())
                .isPositive();
        Path credentials = Files.createTempDirectory(directory, "credentials").resolve("credentials.csv");
        runCommand("device credentials --output", credentials);
        assertThat(readKeys(credentials)).isEqualTo(readKeys(directory.resolve("final-credentials.csv")));
        for (String prefix : List.of("early", "late")) {
            for (String site : List.of("center", "south")) {
                runCommand("event list --site", site, "--token-file", directory.resolve(prefix + "-dispatcher.token"));
                assertThat(cluster.runCli(
                                        "event list --site",
                                        site,
                                        "--token-file",
                                        directory.resolve(prefix + "-revoked.token"))
                                .err())
                        .contains("revoked");
            }
        }
    }

    /** A page of a result must be identical. Other responses may have gained fields, and lists may have grown. */
    private void assertRecordedResponses(String name) throws Exception {
        List<String> requests = Files.readAllLines(directory.resolve(name, "requests"));
        assertThat(requests).isNotEmpty();
        for (int index = 0; index < requests.size(); index++) {
            List<String> request = Splitter.on(' ').splitToList(requests.get(index));
            String path = request.getLast();
            byte[] expected = Files.readAllBytes(directory.resolve(name, String.valueOf(index + 1)));
            byte[] actual = fixture.readResponse(request.getFirst(), path);
            if (path.contains("/pages/") || path.contains("/rounds/")) {
                assertThat(new String(actual, UTF_8)).as(path).isEqualTo(new String(expected, UTF_8));
            } else {
                assertContains(Mappers.JSON.readTree(actual), Mappers.JSON.readTree(expected), path + "#");
            }
        }
    }

    private void assertContains(JsonNode actual, JsonNode expected, String pointer) {
        if (expected.isObject()) {
            expected.properties()
                    .forEach(field -> assertContains(
                            actual.path(field.getKey()), field.getValue(), pointer + "/" + field.getKey()));
        } else if (expected.isArray()) {
            for (int index = 0; index < expected.size(); index++) {
                assertContains(actual.path(index), expected.get(index), pointer + "/" + index);
            }
        } else if (!TRANSIENT_FIELD.matcher(pointer).matches()
                && !(List.of("44df8a5a", "0.3.0").contains(release)
                        && PRESENT_MEASUREMENT.matcher(pointer).matches())) {
            assertThat(actual).as(pointer).isEqualTo(expected);
        }
    }

    private void runAudit(Path export, byte[] versionsResponse) throws IOException {
        JsonNode versions = Mappers.JSON.readTree(versionsResponse).get("versions");
        Output output = InProcessCluster.runOffline(
                "results audit",
                export,
                "--public-key",
                fixture.getDataDirectory().resolve("secrets/results-public.pem"),
                "--newest-hash",
                versions.get(versions.size() - 1).at("/event/hash").asText());
        assertThat(output.exitStatus()).as("%s", output).isZero();
    }

    private void runCommand(String command, Object... arguments) {
        Output output = fixture.runCli(command, arguments);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
    }

    /** Returns the columns {@code device_id} and {@code key}. The others have the cluster's ports. */
    private static List<List<String>> readKeys(Path credentialsFile) throws IOException {
        return Files.readAllLines(credentialsFile).stream()
                .sorted()
                .map(line -> Splitter.on(',').splitToList(line).subList(0, 2))
                .toList();
    }
}
