package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Operates a region that began with three cells, north, and one that grows from one cell while it serves, south. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CellsEndToEndTest {
    private static final String HEADER = "device_id,home_id,device_type,region,substation,feeder,rated_kw\n";
    private static final String EVENT_OPTIONS = " --target-mw 0.3 --duration 1h --confirm";

    private final List<String> stoppedCells = new ArrayList<>();
    private Path directory;
    private InProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        ClusterInitializer.initializeCluster(
                ClusterDirectory.locateCluster(directory),
                new ClusterLayout(List.of("north", "south"), ZoneOffset.UTC, 1, 1, 0, 300)
                        .withCellCounts(Map.of("north", 3))
                        .createConfigOnFreePorts()
                        .withSettings(
                                "center",
                                Map.of(
                                        "quote_timeout",
                                        "PT8S",
                                        "delivery_timeout",
                                        "PT2S",
                                        "exemption_timeout",
                                        "PT2S")));
        cluster = new InProcessCluster(directory, SystemTimeSource.INSTANCE);
        cluster.awaitRegions();
        // Each substation has 100 devices in 50 homes, and one feeder.
        runUntilAcknowledged("device import", writeDevices("north", 0, 600));
        runUntilAcknowledged("device import", writeDevices("south", 600, 800));
        cluster.runCli("region add-cell south --base-port", InProcessCluster.findFreePorts());
        cluster.startSite("south-b");
        cluster.awaitRegions();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @Order(1)
    void ignoresACutOffCellThatHasNoDeviceInTheScope() throws IOException {
        stopCell("south-b");

        JsonNode response = runUntilAcknowledged("event create --event-id EMPTY --region south" + EVENT_OPTIONS);

        assertThat(listTexts(response, "effective_regions")).containsExactly("south");
        assertThat(listTexts(response, "refused_regions")).isEmpty();
        runUntilAcknowledged("event cancel EMPTY");
    }

    @Test
    @Order(2)
    void placesNewSubstationsInTheEmptiestCell() throws IOException {
        JsonNode report = runUntilAcknowledged("device import", writeDevices("south", 700, 1000));

        assertThat(report.path("row_count_by_region").toString()).isEqualTo("{\"south\":300}");
        awaitDeviceCounts(200, 200, 200, 200, 200);
        assertThat(readJson("region status").path("regions"))
                .map(region -> region.path("device_count").asInt())
                .containsExactly(600, 400);
        assertThat(readJson("device show d999").path("region").asText()).isEqualTo("south");
        assertThat(findCell("d999")).isEqualTo("south-b");
    }

    @Test
    @Order(3)
    void exportsWholeRegionsThatImportUnchanged() throws IOException {
        Path export = directory.resolve("export.csv");
        Path credentials = directory.resolve("credentials.csv");
        cluster.runCli("device export --output", export);
        cluster.runCli("device credentials --region south --output", credentials);

        assertThat(runUntilAcknowledged("device import", export)
                        .path("unchanged_count")
                        .asInt())
                .isEqualTo(1000);
        int port = cluster.directory
                .readConfig()
                .getNode("south-b-1")
                .toNodeAddress()
                .devicePort();
        assertThat(Files.readAllLines(credentials))
                .hasSize(401)
                .filteredOn(line -> line.endsWith(",south,south-b"))
                .hasSize(200)
                .allMatch(line -> line.contains(":" + port));
        assertThat(readJson("device list --region south").findValuesAsText("region"))
                .hasSize(400)
                .containsOnly("south");
    }

    @Test
    @Order(4)
    void runsAnEventInEveryCellAndNamesOnlyRegions() throws IOException {
        JsonNode created =
                runUntilAcknowledged("event create --event-id BOTH --region north --region south" + EVENT_OPTIONS);
        JsonNode status = readJson("event status BOTH");

        assertThat(listTexts(created, "effective_regions")).containsExactly("north", "south");
        assertThat(listTexts(created.at("/event/scope"), "regions")).containsExactly("north", "south");
        assertThat(status.at("/event/shares_mw").toString()).isEqualTo("{\"north\":0.18,\"south\":0.12}");
        assertThat(status.path("regions"))
                .map(region -> region.path("share_mw").asDouble())
                .containsExactly(0.18, 0.12);
        assertThat(status.findValuesAsText("cell"))
                .containsExactly("north-a", "north-b", "north-c", "south", "south-b");
        assertThat(readJson("event preview --region south" + EVENT_OPTIONS).path("regions"))
                .map(region -> region.path("share_mw").asDouble())
                .containsExactly(0.3);

        JsonNode amended = runUntilAcknowledged("event amend BOTH --region south --confirm");

        assertThat(amended.at("/event/shares_mw").toString()).isEqualTo("{\"north\":0.0,\"south\":0.3}");
        assertThat(callCenter("/v1/events/BOTH/regions/south/rounds/1/devices").out())
                .contains("cells=[south, south-b]");
        assertThat(readJson("forecast show").path("regions").findValuesAsText("region"))
                .containsExactly("north", "south");
        assertThat(callCenter("/v1/telemetry").parseJson().findValuesAsText("region"))
                .containsExactly("north", "south");
        runUntilAcknowledged("event cancel BOTH");
    }

    @Test
    @Order(5)
    void refusesOnlyTheEventsThatConcernACutOffCell() throws IOException {
        String otherFeeder = findCell("d0").equals("north-b") ? "f1" : "f0";
        String cutOffDevice = findDevice("north-b");
        runUntilAcknowledged("event create --event-id EARLIER --region north" + EVENT_OPTIONS);
        stopCell("north-b");

        JsonNode refused = runCommand("event create --region north" + EVENT_OPTIONS);
        JsonNode feeder = runUntilAcknowledged("event create --feeder " + otherFeeder + EVENT_OPTIONS);
        JsonNode fleet = runUntilAcknowledged("event create --event-id FLEET" + EVENT_OPTIONS);
        JsonNode status = runCommand("event status EARLIER");
        JsonNode cancel = runCommand("event cancel EARLIER");
        JsonNode exemption = runCommand("device exempt --reason medical " + cutOffDevice);

        assertThat(listTexts(refused, "refused_regions")).containsExactly("north");
        assertThat(refused.path("detail").asText()).contains("regions=[north] (cells=[north-b]) are cut off");
        assertThat(listTexts(feeder, "effective_regions")).containsExactly("north");
        assertThat(listTexts(fleet, "effective_regions")).containsExactly("south");
        assertThat(listTexts(fleet, "effective_cells")).containsExactly("north-a", "north-c", "south", "south-b");
        assertThat(listTexts(fleet, "refused_cells")).containsExactly("north-b");
        assertThat(listTexts(fleet.path("event"), "left_out_regions")).containsExactly("north");
        assertThat(listTexts(status, "unreachable_regions")).containsExactly("north");
        assertThat(listTexts(status.at("/regions/0"), "missing_cells")).containsExactly("north-b");
        assertThat(listTexts(status, "unmeasured_cells")).containsExactly("north-b");
        for (JsonNode response : List.of(cancel, exemption)) {
            assertThat(listTexts(response, "effective_regions")).isEmpty();
            assertThat(listTexts(response, "pending_regions")).containsExactly("north");
            assertThat(listTexts(response, "pending_cells")).containsExactly("north-b");
        }
        assertThat(readJson("exemption list").findValue("pending_regions"))
                .map(JsonNode::asText)
                .containsExactly("north");
        assertThat(listTexts(runCommand("forecast show"), "unreachable_regions"))
                .containsExactly("north");
        restartCells();
        runUntilAcknowledged("event cancel-all");
    }

    @Test
    @Order(6)
    void dividesAMoveAmongTheCellsOfItsDestination() throws IOException {
        String stayingCell = findCell("d0");

        runUntilAcknowledged("device move --to north --substation s0 --substation s6 --substation s7 --substation s8");
        awaitDeviceCounts(300, 300, 300, 0, 100);
        runUntilAcknowledged("device move --to south d600 d700 d800 d801 d999");

        assertThat(findCell("d0")).isEqualTo(stayingCell);
        assertThat(List.of("d600", "d700", "d800", "d801", "d999"))
                .map(this::findCell)
                .containsExactly("south", "south", "south", "south", "south-b");
    }

    @Test
    @Order(7)
    void sendsWeatherAndReadingsToTheCells() throws IOException {
        Instant hour = Instant.now().truncatedTo(ChronoUnit.HOURS);
        Path weather = Files.writeString(
                directory.resolve("weather.csv"),
                "region,time,temperature_c\nnorth,%s,30\nnorth,%s,30\n".formatted(hour, hour.plusSeconds(7200)));
        Path readings = Files.writeString(
                directory.resolve("readings.csv"),
                IntStream.range(0, 6)
                        .mapToObj(index -> "d%d,%s,300,100\n".formatted(100 * index, hour.minusSeconds(7200)))
                        .collect(Collectors.joining("", "device_id,interval_start,interval_seconds,energy_wh\n", "")));

        runUntilAcknowledged("weather import", weather);

        assertThat(runUntilAcknowledged("readings import", readings)
                        .path("reading_count_by_region")
                        .toString())
                .isEqualTo("{\"north\":6}");
        assertThat(readJson("forecast show --region north")
                        .at("/hours/0/temperature_c")
                        .asDouble())
                .isEqualTo(30);
    }

    @Test
    @Order(8)
    void placesNoDeviceInACellThatACutOffSiblingDoesNotKnow() throws IOException {
        stopCell("south");
        cluster.runCli("region add-cell south --base-port", InProcessCluster.findFreePorts());
        cluster.startSite("south-c");

        runCommand("device import", writeDevices("south", 1000, 1100));
        restartCells();
        runUntilAcknowledged("device import", writeDevices("south", 1100, 1200));

        assertThat(findCell("d1000")).isEqualTo("south");
        assertThat(findCell("d1100")).isEqualTo("south-c");
    }

    @Test
    @Order(9)
    void reportsTheArchiveOfAddedCells() throws IOException {
        assertThat(callCenter("/v1/archive").parseJson().findValuesAsText("site"))
                .contains("south", "south-b", "south-c");
    }

    @Test
    @Order(10)
    void listsAnExemptionOfSeveralCellsAtTheRegionsApi() throws IOException {
        runUntilAcknowledged("device exempt --reason several-cells d0 d100 d200");

        assertThat(cluster.runCli("exemption list --site north --search several-cells")
                        .out())
                .contains(" and 2 more");
    }

    @Test
    @Order(11)
    void reportsARegionAsRebuiltOnlyWithItsLastCell() throws IOException {
        for (String cell : List.of("south", "south-b")) {
            cluster.stopSite(cell);
            DurableFiles.deleteTree(cluster.directory.getNodeDirectory(cell + "-1"));
            assertThat(cluster.runCli("region init-cell", cell).exitStatus()).isZero();
            cluster.startSite(cell);
        }
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("region status")
                        .out()
                        .matches("(?s).*  south +needs_rebuild.*  south-b +needs_rebuild.*"));

        JsonNode first = runUntilAcknowledged("region rebuild south --old-nodes-retired");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("region status").out().matches("(?s).*  south +ready.*"));
        JsonNode last = runUntilAcknowledged("region rebuild south-b --old-nodes-retired");

        assertThat(listTexts(first, "effective_regions")).isEmpty();
        assertThat(listTexts(first, "effective_cells")).containsExactly("south");
        assertThat(first.path("detail").asText()).contains("cells=[south-b] of region=south are not ready");
        assertThat(listTexts(last, "effective_regions")).containsExactly("south");
    }

    private Path writeDevices(String region, int firstIndex, int endIndex) throws IOException {
        return Files.writeString(
                directory.resolve("devices.csv"),
                IntStream.range(firstIndex, endIndex)
                        .mapToObj(index ->
                                "d%d,h%d,thermostat,%s,s%d,f%<d,3.5\n".formatted(index, index / 2, region, index / 100))
                        .collect(Collectors.joining("", HEADER, "")));
    }

    private void stopCell(String cell) throws IOException {
        stoppedCells.add(cell);
        cluster.stopSite(cell);
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("region status").out().contains("cell=" + cell + ": "));
    }

    @AfterEach
    void restartCells() throws IOException {
        while (!stoppedCells.isEmpty()) {
            cluster.startSite(stoppedCells.removeLast());
        }
        cluster.awaitRegions();
    }

    private void awaitDeviceCounts(Integer... expectedCounts) {
        await().atMost(InProcessCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(readJson("region status").findValues("cells"))
                        .flatMap(cells -> cells.findValues("device_count"))
                        .map(JsonNode::asInt)
                        .containsExactly(expectedCounts));
    }

    private String findCell(String deviceId) throws IOException {
        return readJson("device show " + deviceId).path("cell").asText();
    }

    private String findDevice(String cell) throws IOException {
        return readJson("device list").findParents("cell").stream()
                .filter(device -> device.path("cell").asText().equals(cell))
                .findFirst()
                .orElseThrow()
                .path("device_id")
                .asText();
    }

    private JsonNode runUntilAcknowledged(String command, Object... arguments) {
        String keyedCommand = command + " --idempotency-key " + UUID.randomUUID();
        JsonNode response = await().atMost(InProcessCluster.TIMEOUT)
                .until(
                        () -> runCommand(keyedCommand, arguments),
                        answer -> !answer.path("outcome").asText().equals("pending"));
        assertThat(response.path("outcome").asText())
                .as("%s: %s", command, response)
                .isEqualTo("acknowledged");
        return response;
    }

    private JsonNode readJson(String command) throws IOException {
        return checkRegionNames(cluster.runForJson(command));
    }

    /** Accepts any exit status. */
    private JsonNode runCommand(String command, Object... arguments) throws IOException {
        InProcessCluster.Output output = cluster.runCli(command + " --json", arguments);
        assertThat(output.out()).as("%s: %s", command, output).isNotBlank();
        return checkRegionNames(output.parseJson());
    }

    private InProcessCluster.Output callCenter(String path) throws IOException {
        try {
            return cluster.runCurl(
                    path, "--oauth2-bearer", cluster.directory.getSecrets().readAdministratorToken());
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** Checks that no field for regions, at any depth, names a cell. */
    private static JsonNode checkRegionNames(JsonNode json) {
        json.forEach(CellsEndToEndTest::checkRegionNames);
        json.properties().stream()
                .filter(field -> field.getKey().matches(".*region|.*_regions|shares_mw"))
                .forEach(field -> assertThat(field.getValue().toString())
                        .as(field.getKey())
                        .doesNotContainPattern("(north|south)-"));
        return json;
    }

    private static List<String> listTexts(JsonNode json, String field) {
        assertThat(json.has(field)).as("%s in %s", field, json).isTrue();
        return json.path(field).valueStream().map(JsonNode::asText).toList();
    }
}
