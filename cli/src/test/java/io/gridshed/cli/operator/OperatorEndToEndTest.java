package io.gridshed.cli.operator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.BootstrapNodes;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a real center and real regions as an operator does. Each test has its own events and devices. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperatorEndToEndTest {
    private static final String HEADER = "device_id,region,device_type,rated_kw,home_id\n";

    private Path workDirectory;
    private InProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        workDirectory = directory;
        cluster = new InProcessCluster(directory.resolve("cluster"));
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void runsAnEventWithCurlAlone() throws Exception {
        String token = "Authorization: Bearer " + cluster.directory.getSecrets().readAdministratorToken();
        String event = "{\"event_id\": \"curl\", \"target_mw\": 2, \"duration_s\": 3600, \"confirm\": true}";
        String[] creation = {"-H", token, "-H", "Idempotency-Key: curl-1", "-d", event};

        assertThat(cluster.runCurl("/v1/events", "-d", event).exitStatus()).isEqualTo(401);
        assertThat(cluster.runCurl("/v1/events/curl", "-H", token).exitStatus()).isEqualTo(404);
        assertThat(cluster.runCurl("/v1/events/%zz", "-H", token)
                        .parseJson()
                        .get("status")
                        .asInt())
                .isEqualTo(400);
        Output created = cluster.runCurl("/v1/events", creation);
        assertThat(created.parseJson().get("outcome").asText()).isEqualTo("acknowledged");
        assertThat(cluster.runCurl("/v1/events", creation)).isEqualTo(created);
        assertThat(cluster.runCurl("/v1/cancel-all", "-H", token, "-H", "Idempotency-Key: curl-1", "-X", "POST")
                        .exitStatus())
                .isEqualTo(422);
        assertThat(cluster.runCurl("/v1/events/curl", "-H", token, "-X", "PATCH", "-d", "{\"target_mw\": 1}")
                        .exitStatus())
                .isEqualTo(200);
        assertThat(cluster.runCurl("/v1/events/curl/cancel", "-H", token, "-X", "POST")
                        .exitStatus())
                .isEqualTo(200);
        Output lateAmend = cluster.runCurl("/v1/events/curl", "-H", token, "-X", "PATCH", "-d", "{\"target_mw\": 3}");

        assertThat(lateAmend.exitStatus()).isEqualTo(409);
        assertThat(lateAmend.parseJson().get("outcome").asText()).isEqualTo("refused");
        JsonNode status = cluster.runCurl("/v1/events/curl", "-H", token).parseJson();
        assertThat(status.at("/event/target_mw").asDouble()).isEqualTo(1);
        assertThat(status.findValuesAsText("state")).containsExactly("cancelled", "cancelled", "cancelled");
    }

    @Test
    void exportsEveryMetricThatAnAlertRuleOrTheDashboardUses() throws IOException {
        var metrics = new StringBuilder();
        for (String site : List.of(ClusterConfig.CENTER, "north")) {
            try (var client = OperatorClient.connectToSite(cluster.directory, site)) {
                client.getNode();
                metrics.append(new String(
                        client.openResponse(ApiRequest.createRequest("GET", "/metrics"))
                                .readAllBytes(),
                        StandardCharsets.UTF_8));
            }
        }
        List<String> names = Pattern.compile("\\b(gridshed|jvm|process|disk)_\\w+")
                .matcher(Files.readString(Path.of("src/main/distribution/prometheus/alerts.yaml"))
                        + Files.readString(Path.of("src/main/distribution/grafana/dashboard.json")))
                .results()
                .map(MatchResult::group)
                .toList();

        assertThat(names).isNotEmpty().allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[{ ]"));
    }

    @Test
    void namesANodeThatAnswersAtTheAddressOfAnother() throws IOException {
        ClusterConfig config = cluster.directory.readConfig();
        JsonNode edited = Mappers.YAML.valueToTree(config);
        edited.withObject("/nodes/1").set("base_port", edited.at("/nodes/0/base_port"));
        try {
            Mappers.YAML.writeValue(cluster.directory.configFile().toFile(), edited);
            Output output = cluster.runCli("cluster status");

            assertThat(output.exitStatus()).isEqualTo(2);
            assertThat(output.err()).contains("node center-1 answers at").hasLineCount(1);
        } finally {
            cluster.directory.writeConfig(config);
        }
    }

    @Test
    void guardsCreatesListsAndCancelsEventsFromTheCli() throws IOException {
        assertThat(cluster.runCli("event preview --target-mw 5 --duration 9h").out())
                .contains("SHORTFALL", "lasts 9.0 hours");
        Output guarded = cluster.runCli("event create --target-mw 5 --duration 1h");
        assertThat(guarded.exitStatus()).isEqualTo(1);
        assertThat(guarded.out()).contains("--confirm");
        assertThat(cluster.runCli("event create --target-mw 5 --duration 1h --region atlantis")
                        .exitStatus())
                .isEqualTo(2);
        assertThat(cluster.runCli("event create --target-mw 5 --duration 1h --confirm --feeder absent")
                        .out())
                .contains("No enrolled device has scope.feeders=[absent]");

        cluster.runForJson("event create --target-mw 5 --duration 1h --confirm --event-id first --region north");
        cluster.runForJson(
                "event create --target-mw 5 --duration 1h --confirm --event-id second --start 2090-07-01T17:00-05:00");
        cluster.runForJson("event amend second --target-mw 4");
        assertThat(cluster.runCli("event status second --rounds").out())
                .contains("scheduled", "4.000", "2090-07-01T23:06:00Z");
        cluster.runForJson("event cancel-all");

        assertThat(cluster.runForJson("event list").findValuesAsText("state")).containsOnly("cancelled");
        try (var client = OperatorClient.connectToSite(cluster.directory, ClusterConfig.CENTER)) {
            Page<EventSummary> page = client.listEvents(new PageRequest(null, 1));
            assertThat(page.items().getFirst().eventId()).isEqualTo("second");
            assertThat(client.listEvents(new PageRequest(page.nextCursor(), 1))
                            .items()
                            .getFirst()
                            .eventId())
                    .isEqualTo("first");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"center", "north"})
    void listsAnEventAsUnfinishedUntilItIsCancelled(String site) throws IOException {
        String eventId = "unfinished-" + site;
        var request = ApiRequest.createRequest("GET", "/v1/events").withQuery("unfinished_only", true);
        try (var client = OperatorClient.connectToSite(cluster.directory, site)) {
            cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id", eventId);
            assertThat(client.sendRequest(request, JsonNode.class).findValuesAsText("event_id"))
                    .contains(eventId);

            cluster.runForJson("event cancel", eventId);

            await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> !client.sendRequest(request, JsonNode.class)
                            .findValuesAsText("event_id")
                            .contains(eventId));
        }
    }

    @Test
    void refusesADefectiveFileWholeEvenWhileItIsStillUploading() throws IOException {
        String rows = IntStream.range(0, 100_000)
                .mapToObj(number -> "bulk-" + number + ",north,thermostat,1.5,\n")
                .collect(Collectors.joining());

        assertThat(importFile(HEADER + "bulk-x,nort,battery,5,\n" + rows).err())
                .contains("devices.csv, line 2: region='nort' is not one of [north, south]");
        Output duplicate = importFile(HEADER + rows + "bulk-7,south,battery,5,\n");

        assertThat(duplicate.exitStatus()).isEqualTo(2);
        assertThat(duplicate.err()).contains("line 100002: device_id='bulk-7' is also on line 9");
        assertThat(cluster.runCli("device show bulk-0").exitStatus()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "device_id;region;device_type;rated_kw;home_id\nv1;north;battery;2,5;hv\nv2;south;thermostat;1;\n",
                "device_id\tregion\tdevice_type\trated_kw\thome_id\nv1\tnorth\tbattery\t2.5\thv\nv2\tsouth\tthermostat\t1\t",
                "DEVICE_ID,Region,Device Type,Rated_kW,Home ID\nv1,north,battery,2.5,hv\nv2,south,thermostat,1,\n",
                "\uFEFF" + HEADER + "v1,north,battery,2.5,hv\r\nv2,south,thermostat,1,\r\n",
                "\n" + HEADER + "\nv1,north,battery,2.5,hv\n,,,,\nv2,south,thermostat,1,\n\n",
                "Enrolled devices, July\n\n" + HEADER + "v1,north,battery,2.5,hv\nv2,south,thermostat,1,\n"
            })
    void importsAVariantOfAFileAsTheSameDevices(String variant) throws IOException {
        importFile(HEADER + "v1,north,battery,2.5,hv\nv2,south,thermostat,1,\n");

        JsonNode report = importFile(variant).parseJson();

        assertThat(Stream.of("new_count", "updated_count", "unchanged_count")
                        .map(key -> report.get(key).asInt()))
                .containsExactly(0, 0, 2);
    }

    @Test
    void refusesOversizedRequestsWithoutAChange() throws Exception {
        String token = "Authorization: Bearer " + cluster.directory.getSecrets().readAdministratorToken();
        String row = "o1,north,battery,5,\n";
        Path event = Files.writeString(
                workDirectory.resolve("oversized.json"),
                "{\"event_id\": \"oversized\", \"target_mw\": 1, \"duration_s\": 60, \"confirm\": true}"
                        + " ".repeat(5 << 20));

        assertThat(cluster.runCurl("/v1/events", "-H", token, "--data-binary", "@" + event)
                        .exitStatus())
                .isEqualTo(413);
        assertThat(cluster.runCurl(
                                "/v1/devices",
                                "-H",
                                token,
                                "-H",
                                "Content-Length: 18000000000",
                                "--data-binary",
                                HEADER + row)
                        .exitStatus())
                .isEqualTo(413);
        assertThat(importFile(HEADER + row + "x".repeat(3 << 20) + ",north,battery,5,\n")
                        .err())
                .contains("a line is longer than");

        assertThat(cluster.runCli("event list").out()).doesNotContain("oversized");
        assertThat(cluster.runCli("device show o1").exitStatus()).isEqualTo(2);
    }

    @Test
    void updatesDevicesAndKeepsTheColumnsThatAFileLacks() throws IOException {
        importFile(HEADER + "u1,north,thermostat,1.5,home-u\nu2,south,battery,5,\n");
        String update =
                "Export of July\nDevice ID;Region;Device Type;Rated kW\nu1;North;Thermostat;2,5\nu2;south;battery;5\nu3;south;EV charger;7\n";

        JsonNode dryRun = importFile(update, "--dry-run").parseJson();
        assertThat(Stream.of("new_count", "updated_count", "unchanged_count")
                        .map(key -> dryRun.get(key).asInt()))
                .containsExactly(1, 1, 1);
        assertThat(cluster.runForJson("device show u1").get("rated_kw").asDouble())
                .isEqualTo(1.5);
        assertThat(importFile(update).exitStatus()).isZero();
        assertThat(importFile(HEADER.replace("home_id", "Notes") + "u2,south,battery,5,h\n")
                        .parseJson()
                        .get("ignored_columns")
                        .toString())
                .isEqualTo("[\"Notes\"]");

        JsonNode device = cluster.runForJson("device show u1 --site north");
        assertThat(device.get("rated_kw").asDouble()).isEqualTo(2.5);
        assertThat(device.get("home_id").asText()).isEqualTo("home-u");
        assertThat(importFile(HEADER + "u1,south,thermostat,1.5,\n").err()).contains("use 'device move'");
    }

    @Test
    void movesADeviceWithItsExemptionThenRotatesItsKeyAndRemovesIt() throws IOException {
        importFile(HEADER + "m/1,north,thermostat,1.5,home-m\n");
        String exemptionId = cluster.runForJson("device exempt --home home-m --reason oxygen")
                .get("exemption_id")
                .asText();

        cluster.runForJson("device move m/1 --to south");
        assertThat(cluster.runCli("device show m/1").out()).contains("south", exemptionId + ", oxygen");
        cluster.runForJson("exemption remove", exemptionId);
        assertThat(cluster.runForJson("device show m/1").at("/live/exemptions")).isEmpty();
        assertThat(cluster.runCli("exemption list").out()).doesNotContain(exemptionId);

        cluster.runForJson("device rotate-key m/1");
        byte[] key = new DeviceKeyDeriver(cluster.directory.getSecrets().readDeviceSecrets())
                .deriveKey("m/1", DeviceKeyDeriver.MAX_REGION_COUNT + 1);
        Path credentials = workDirectory.resolve("credentials.csv");
        assertThat(cluster.runCli("device credentials m/1 --output", credentials)
                        .exitStatus())
                .isZero();
        assertThat(credentials)
                .content()
                .contains("m/1," + HexFormat.of().formatHex(key) + ","
                        + BootstrapNodes.createNodeList(cluster.config, "south"));
        assertThat(cluster.runForJson("device show m/1 --site south")
                        .get("key_generation")
                        .asInt())
                .isEqualTo(DeviceKeyDeriver.MAX_REGION_COUNT + 1);

        cluster.runForJson("device remove m/1");
        assertThat(cluster.runForJson("device show m/1").get("enrollment").asText())
                .isEqualTo("removed");
        assertThat(cluster.runCli("device credentials").out()).doesNotContain("m/1");
    }

    @Test
    void refusesAnEventOnAPastDate() {
        var output = cluster.runCli("event create --target-mw 1 --start 2020-07-01T17:00Z --duration 3h --confirm");

        assertThat(output.exitStatus()).isEqualTo(1);
        assertThat(output.out()).contains("end=2020-07-01T20:00:00Z must be after");
    }

    @Test
    void setsAndListsProgramLimits() throws IOException {
        cluster.runForJson("program set summer --max-events-per-season 15 --max-event-duration 4h");

        assertThat(cluster.runCli("program list").out()).containsPattern("summer +15 +14400 +- +-");
        cluster.runForJson("program set summer --min-rest 1h");
        assertThat(cluster.runCli("program list").out()).containsPattern("summer +15 +14400 +3600 +-");
        cluster.runForJson("program set summer --min-rest 1h --clear");
        assertThat(cluster.runCli("program list").out()).containsPattern("summer +- +- +3600 +-");
    }

    @Test
    void mergesWhatARegionDidWhileTheCenterWasDown() throws IOException {
        importFile(HEADER + "l1,south,thermostat,1.5,\n");
        cluster.runForJson("event create --target-mw 4 --duration 1h --confirm --event-id local");
        cluster.stopSite(ClusterConfig.CENTER);
        cluster.runForJson("event cancel local --site south");
        String exemptionId = cluster.runForJson("device exempt l1 --site south")
                .get("exemption_id")
                .asText();
        cluster.startSite(ClusterConfig.CENTER);
        cluster.awaitRegions();

        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("exemption list").out().contains(exemptionId));
        JsonNode amendment = cluster.runForJson("event amend local --target-mw 2");

        assertThat(amendment.get("refused_regions").toString()).isEqualTo("[\"south\"]");
        assertThat(amendment.at("/event/shares_mw/north").asDouble()).isEqualTo(1);
        assertThat(cluster.runCli("audit list").out()).containsPattern("south +admin +cancel_event +no +local");
        String newestHash =
                cluster.runForJson("audit verify").get("newest_hash").asText();
        assertThat(cluster.runCli("audit verify --expected-hash", newestHash).exitStatus())
                .isZero();
        assertThat(cluster.runCli("audit verify --expected-hash 00").exitStatus())
                .isEqualTo(1);
        cluster.runForJson("event cancel local");
    }

    @Test
    void refusesTheReplayOfACancelThatARegionHasRefused() throws IOException {
        String cancel = "event cancel unknown-at-first --site north --idempotency-key refused-cancel";
        checkState(cluster.runCli(cancel).exitStatus() != 0, "The cancel of an unknown event was accepted");
        cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id unknown-at-first");

        Output replay = cluster.runCli(cancel);

        cluster.runForJson("event cancel unknown-at-first");
        assertThat(replay.exitStatus()).as("%s", replay).isNotZero();
    }

    @Test
    void rebuildsALostCellUnderAHigherEpochWithItsExemptions() throws IOException, InterruptedException {
        importFile(HEADER + "r1,north,thermostat,1.5,\n");
        cluster.runForJson("device opt-out r1");
        long oldEpoch = cluster.runForJson("device show r1").at("/live/epoch").asLong();
        assertThat(cluster.runCli("region rebuild north --old-nodes-retired").out())
                .contains("Only an empty or restored cell");
        assertThat(cluster.runCli("region init-cell north").exitStatus()).isEqualTo(2);
        cluster.stopSite("north");
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory("north-1"));
        assertThat(cluster.runCli("region init-cell north").exitStatus()).isZero();
        cluster.startSite("north");

        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("region status").out().contains("needs_rebuild"));
        Output cancel = InProcessCluster.runCurl(
                cluster.directory.getSecrets(),
                cluster.config.getNode("north-1"),
                "/v1/cancel-all",
                "--json",
                "{}",
                "--oauth2-bearer",
                Files.readString(cluster.directory.getSecrets().getAdministratorTokenFile())
                        .strip());
        assertThat(cancel.exitStatus()).as("%s", cancel).isEqualTo(503);
        assertThat(cancel.out()).contains("takes no change until");
        cluster.runForJson("region rebuild north --old-nodes-retired");
        cluster.awaitRegions();

        JsonNode live = cluster.runForJson("device show r1").get("live");
        assertThat(live.get("epoch").asLong()).isGreaterThan(oldEpoch);
        assertThat(live.at("/exemptions/0/kind").asText()).isEqualTo("opt_out");
    }

    @Test
    void rejectsARevokedTokenAtTheCenterAndInARegion() throws IOException {
        JsonNode token = cluster.runForJson("token create leaver --role dispatcher");
        Path tokenFile = Files.writeString(
                workDirectory.resolve("leaver.token"), token.get("token").asText());
        cluster.runForJson("event list --site north --token-file", tokenFile);

        cluster.runForJson("token revoke", token.get("token_id").asText());

        assertThat(cluster.runCli("event list --token-file", tokenFile).err()).contains("was revoked");
        assertThat(cluster.runCli("event list --site north --token-file", tokenFile)
                        .err())
                .contains("was revoked");
        assertThat(cluster.runCli("token list").out())
                .containsPattern("leaver +dispatcher +- +yes")
                .doesNotContain("gs1.");
        assertThat(cluster.runCli("token revoke initial").out()).contains("cannot revoke itself");
    }

    private Output importFile(String content, String... options) throws IOException {
        Path file = Files.writeString(workDirectory.resolve("devices.csv"), content);
        return cluster.runCli(
                "device import --json",
                Stream.concat(Stream.of(file.toString()), Arrays.stream(options))
                        .toArray());
    }
}
