package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.runner.ScenarioSettings;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Takes a region of three cells from an event to its payment, and then operates it without the center. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CellResultsEndToEndTest {
    private static final List<String> CELLS = List.of("north-a", "north-b", "north-c");

    private Path directory;
    private InProcessCluster cluster;
    private JsonNode report;
    private JsonNode version;
    private String premisesText;
    private String premisesHash;

    @BeforeAll
    void runEvent(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        Path scenarioFile =
                Path.of(Resources.getResource(getClass(), "three-cells.yaml").toURI());
        Scenario scenario = ScenarioFiles.readScenario(scenarioFile, ScenarioFiles.Overrides.NONE)
                .scenario();
        ClusterInitializer.initializeCluster(
                ClusterDirectory.locateCluster(directory.resolve("cluster")),
                ScenarioSettings.createLocalConfig(scenario, /* basePort= */ 0));
        cluster = new InProcessCluster(directory.resolve("cluster"), SystemTimeSource.INSTANCE);
        cluster.awaitRegions();
        scatterDevices(new Population(scenario.getFleetDefinition()));
        runSuccessfully("scenario run", scenarioFile, "--output", directory.resolve("run"));
        report = Mappers.JSON.readTree(directory.resolve("run/report.json").toFile());
        // The scenario ends on the premises source.
        premisesHash = cluster.runForJson("results request E1 --source premises")
                .at("/event/hash")
                .asText();
        premisesText = runSuccessfully("results export E1 --output", directory.resolve("premises"));
        version = cluster.runForJson("results request E1 --source devices");
    }

    /** Enrolls some devices apart from their homes. They keep their cells when the scenario's import gives them their homes. */
    private void scatterDevices(Population population) throws IOException {
        String rows = IntStream.range(0, 300)
                .mapToObj(device -> "%s,%s,thermostat,1.6,s%d\n"
                        .formatted(Population.formatDeviceId(device), population.getRegion(device), device))
                .collect(Collectors.joining());
        runSuccessfully(
                "device import",
                Files.writeString(
                        directory.resolve("scattered.csv"),
                        "device_id,region,device_type,rated_kw,substation\n" + rows));
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @Order(1)
    void reportsRegionsAndTheWorstCell() {
        JsonNode step = report.at("/steps/0");

        assertThat(report.path("violation_count").asInt(-1)).isZero();
        assertThat(step.path("regions").fieldNames()).toIterable().containsExactly("north", "south");
        assertThat(step.path("cells").fieldNames()).toIterable().containsExactlyElementsOf(CELLS);
        assertThat(sumValues(step.path("cells"), "selected_count"))
                .isEqualTo(step.at("/regions/north/selected_count").asLong());
        assertThat(step.path("worst_cell_reach_p95_s").asDouble())
                .isGreaterThanOrEqualTo(step.path("worst_region_reach_p95_s").asDouble());
    }

    @Test
    @Order(2)
    void sumsTheCellsSignedResultsByRegion() throws IOException {
        long northWh = listManifests("north")
                .mapToLong(manifest -> manifest.at("/totals/shed_wh").asLong())
                .sum();
        Path export = directory.resolve("export");

        runSuccessfully("results export E1 --output", export);

        assertThat(listManifests("north").map(manifest -> manifest.path("cell").asText()))
                .containsExactlyElementsOf(CELLS);
        assertThat(northWh)
                .isPositive()
                .isEqualTo(version.at("/region_totals/north/shed_wh").asLong());
        assertThat(readRows(export.resolve("totals.csv"))
                        .filter(row -> row.getFirst().equals("region"))
                        .map(row -> row.get(1) + " " + row.get(4)))
                .containsExactly(
                        "north " + northWh,
                        "south " + version.at("/region_totals/south/shed_wh").asLong());
        assertThat(readRows(export.resolve("intervals.csv"))
                        .map(row -> row.subList(0, 5))
                        .toList())
                .doesNotHaveDuplicates()
                .extracting(List::getFirst)
                .containsOnly("north", "south");
        assertThat(runSuccessfully("results show E1"))
                .containsPattern("\\nnorth +")
                .containsPattern("\\nnorth/north-b +");
        assertThat(auditOffline(export, version.at("/event/hash").asText())).startsWith("PASSED");
    }

    @Test
    @Order(3)
    void provesARowOfEachCell() throws IOException {
        for (String cell : CELLS) {
            int number = listManifests("north")
                    .filter(manifest -> manifest.path("cell").asText().equals(cell))
                    .findFirst()
                    .orElseThrow()
                    .path("version")
                    .asInt();
            String deviceId = readRows(directory.resolve("export/regions/" + cell + "/version-" + number + "/rows.csv"))
                    .findFirst()
                    .orElseThrow()
                    .getFirst();

            Path proof = Files.writeString(
                    directory.resolve("proof.json"), runSuccessfully("results proof E1 --json", deviceId));

            assertThat(auditOffline(proof, version.at("/event/hash").asText()))
                    .startsWith("PASSED")
                    .contains("north/" + cell);
        }
    }

    @Test
    @Order(4)
    void refusesToListOneCellsChainAsTheRegions() {
        for (String site : List.of("center", "north-a")) {
            assertThat(cluster.runCli("results show E1 --region north --site", site)
                            .err())
                    .contains("cells=" + CELLS);
            assertThat(runSuccessfully("results show E1 --region north --cell north-c --json --site", site))
                    .contains("\"cell\" : \"north-c\"");
        }
    }

    @Test
    @Order(5)
    void paysEachHomeOnceForTheWholeResult() throws IOException {
        long shedWh = version.at("/event/manifest/totals/shed_wh").asLong();
        Path lines = directory.resolve("lines.csv");
        runSuccessfully("program set default --usd-per-kwh 10 --usd-per-event 1 --rates-from 2020-01-01");

        JsonNode run = cluster.runForJson("payment run");
        runSuccessfully("payment approve 1");
        runSuccessfully("payment export 1 --lines --output", lines);
        runSuccessfully(
                "results statement --from 2020-01-01 --to",
                Instant.now().truncatedTo(ChronoUnit.SECONDS),
                "--output",
                directory.resolve("statement"));

        List<List<String>> rows =
                readRows(lines).filter(row -> row.get(4).equals("E1")).toList();
        assertThat(rows).map(row -> row.get(2)).doesNotHaveDuplicates();
        assertThat(rows.stream().mapToLong(row -> Long.parseLong(row.get(7))).sum())
                .isEqualTo(shedWh);
        assertThat(run.path("amount_cents").asLong()).isEqualTo(shedWh + 100L * rows.size());
        assertThat(readRows(directory.resolve("statement/homes.csv"))
                        .mapToLong(row -> Long.parseLong(row.getLast()))
                        .sum())
                .isEqualTo(shedWh);
    }

    @Test
    @Order(6)
    void listsTheSplitHomesAndPaysThemFromTheirDeviceMeters() throws IOException {
        Path splitHomes = directory.resolve("premises/split-homes.csv");
        List<String> homeIds = readRows(splitHomes).map(List::getFirst).toList();
        Path lines = directory.resolve("adjustments.csv");
        runSuccessfully("program set default --source premises --rates-from 2020-01-01");

        runSuccessfully("payment run");
        runSuccessfully("payment export 2 --lines --output", lines);

        assertThat(homeIds).isNotEmpty();
        assertThat(premisesText).contains("SPLIT HOMES");
        // A line has the home's whole measurement, which changes with the source for the other homes.
        assertThat(Maps.difference(readMeasurements(directory.resolve("lines.csv")), readMeasurements(lines))
                        .entriesDiffering()
                        .keySet())
                .isNotEmpty()
                .doesNotContainAnyElementsOf(homeIds);
        assertThat(auditOffline(directory.resolve("premises"), premisesHash)).startsWith("PASSED");
        Files.delete(splitHomes);
        assertThat(auditOffline(directory.resolve("premises"), premisesHash))
                .startsWith("FAILED")
                .contains("split-homes.csv");
    }

    @Test
    @Order(7)
    void backsUpEveryCellOfARegion() {
        assertThat(runSuccessfully("backup create --site north", directory.resolve("backup")))
                .contains(CELLS.toString());
    }

    @Test
    @Order(8)
    void exemptsAndCancelsInEveryCellOfACutOffRegion() throws IOException {
        runUntilAcknowledged("event create --event-id E2 --region north --target-mw 0.3 --duration 1h --confirm");
        List<String> deviceIds = List.of(findDevice("north-a"), findDevice("north-c"));
        cluster.stopSite("center");

        String exemptionId = runUntilAcknowledged("device exempt --site north-b --reason test", deviceIds.toArray())
                .path("exemption_id")
                .asText();
        JsonNode cancel = runUntilAcknowledged("event cancel E2 --site north-b");

        assertThat(cancel.path("effective_regions")).map(JsonNode::asText).containsExactly("north");
        assertThat(cancel.at("/event/shares_mw").fieldNames()).toIterable().containsExactly("north");
        assertThat(cluster.runForJson("event status E2 --site north-c").at("/regions/0/cells"))
                .map(cell -> cell.path("state").asText())
                .containsExactly("cancelled", "cancelled", "cancelled");
        for (String deviceId : deviceIds) {
            assertThat(runSuccessfully("device show --site north-b", deviceId)).contains(exemptionId);
        }
        assertThat(runSuccessfully("event list --site north"))
                .containsOnlyOnce("E1")
                .containsOnlyOnce("E2");
        try (OperatorClient client = OperatorClient.connectToSite(cluster.directory, "north-b")) {
            assertThat(client.listAll(ApiRequest.createRequest("GET", "/v1/devices"), DeviceDetails.class))
                    .map(DeviceDetails::deviceId)
                    .doesNotHaveDuplicates()
                    .hasSize(cluster.runForJson("region status --site north")
                            .at("/regions/0/device_count")
                            .asInt());
        }
        assertThat(cluster.runCli("device export --site north --output", directory.resolve("devices.csv"))
                        .err())
                .contains("cells=" + CELLS);
        assertThat(cluster.runCli("device exempt --site north --reason test", deviceIds.getFirst(), "typo")
                        .err())
                .contains("region=north has no device_id=typo");

        cluster.startSite("center");
        await().atMost(InProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.runForJson("exemption list --search", exemptionId)
                                .findValues("device_count"))
                        .map(JsonNode::asInt)
                        .containsExactly(2));
    }

    @Test
    @Order(9)
    void acknowledgesACancelOnlyOnceEveryCellHasIt() throws Exception {
        cluster.awaitRegions();
        runUntilAcknowledged("event create --event-id E3 --region north --target-mw 0.3 --duration 1h --confirm");
        String deviceId = findDevice("north-a");
        cluster.stopSite("north-c");

        Output partial = sendCancel("north-a-1");
        runUntilAcknowledged("device exempt --site north-b --reason test", deviceId);
        assertThat(runSuccessfully("event list --site north-a --cell north-b")).contains("E3");
        cluster.startSite("north-c");

        assertThat(partial.exitStatus()).isEqualTo(504);
        assertThat(partial.out()).contains("cells=[north-c] have not confirmed", "\"unknown\"");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> sendCancel("north-b-1").exitStatus() == 200);
        assertThat(cluster.runForJson("event status E3 --site north")
                        .at("/event/state")
                        .asText())
                .isEqualTo("cancelled");
    }

    @Test
    @Order(10)
    void refusesToResetTheTimeOfAnUnspecifiedCell() {
        assertThat(cluster.runCli("region reset-time --site north").err()).contains("names the cells " + CELLS);
    }

    private Output sendCancel(String nodeId) throws IOException, InterruptedException {
        ClusterSecrets secrets = cluster.directory.getSecrets();
        return InProcessCluster.runCurl(
                secrets,
                cluster.config.getNode(nodeId),
                "/v1/events/E3/cancel",
                "--json",
                "{}",
                "--oauth2-bearer",
                secrets.readAdministratorToken(),
                "--header",
                "Idempotency-Key: cancel-E3");
    }

    private String findDevice(String cell) throws IOException {
        return cluster.runForJson("device list --site north --cell", cell)
                .findValuesAsText("device_id")
                .getFirst();
    }

    private Stream<JsonNode> listManifests(String region) {
        return Streams.stream(version.path("regions"))
                .map(part -> part.path("manifest"))
                .filter(manifest -> manifest.path("region").asText().equals(region));
    }

    private String auditOffline(Path path, String newestHash) {
        Output output = InProcessCluster.runOffline(
                "results audit",
                path,
                "--public-key",
                directory.resolve("cluster/secrets/results-public.pem"),
                "--newest-hash",
                newestHash);
        return output.out() + output.err();
    }

    private JsonNode runUntilAcknowledged(String command, Object... arguments) throws IOException {
        String keyedCommand = command + " --json --idempotency-key " + UUID.randomUUID();
        Output output = await().atMost(InProcessCluster.TIMEOUT)
                .until(
                        () -> cluster.runCli(keyedCommand, arguments),
                        answer -> answer.exitStatus() != ExitStatus.PENDING);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
        return output.parseJson();
    }

    private String runSuccessfully(String command, Object... arguments) {
        Output output = cluster.runCli(command, arguments);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
        return output.out();
    }

    private static Map<String, String> readMeasurements(Path lines) throws IOException {
        return readRows(lines)
                .filter(row -> row.get(4).equals("E1"))
                .collect(Collectors.toMap(row -> row.get(2), row -> row.get(7)));
    }

    private static long sumValues(JsonNode items, String name) {
        return items.findValues(name).stream().mapToLong(JsonNode::asLong).sum();
    }

    private static Stream<List<String>> readRows(Path file) throws IOException {
        return Files.readAllLines(file).stream().skip(1).map(Splitter.on(',')::splitToList);
    }
}
