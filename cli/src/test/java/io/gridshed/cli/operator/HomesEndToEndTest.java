package io.gridshed.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.client.auth.Role;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.log.SnapshotArchives;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Homes, medical lists, their confidentiality and local times, on a real center and regions in Chicago's time zone. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HomesEndToEndTest {
    private static final String DEVICE_HEADER = "device_id,region,device_type,rated_kw,home_id,feeder,comfort_min\n";

    private Path workDirectory;
    private InProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        workDirectory = directory;
        cluster = new InProcessCluster(
                directory.resolve("cluster"), List.of("north", "south"), 300, ZoneId.of("America/Chicago"));
        enrollDevices("p1,north,thermostat,3,patient-1\np2,north,thermostat,3,patient-2");
        cluster.runForJson("device exempt --home patient-1 --reason nebulizer");
        cluster.runForJson("device exempt --home patient-2 --reason nebulizer --site north");
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void showsReasonsOnlyToTheCallCenterAndAdministrators(Role role) throws IOException {
        String token = issueToken(role);
        boolean isPermitted = role == Role.CALL_CENTER || role == Role.ADMINISTRATOR;
        for (String site : List.of("center", "north")) {
            List<String> paths = new ArrayList<>(List.of("/v1/exemptions", "/v1/devices/p1", "/v1/homes/patient-1"));
            paths.addAll(
                    site.equals("center") ? List.of("/v1/audit", "/v1/audit-exports") : List.of("/v1/local-actions"));
            for (String path : paths) {
                assertThat(fetchText(site, token, path).contains("nebulizer"))
                        .as("%s at %s", path, site)
                        .isEqualTo(isPermitted);
            }
        }
        for (String path : List.of("/v1/exemptions", "/v1/audit", "/v1/audit-exports")) {
            assertThat(fetchText("center", token, path + "?search=NEBUL").contains("admin"))
                    .as("A search of %s matches", path)
                    .isEqualTo(isPermitted);
        }
        assertThat(fetchText("center", token, "/v1/audit").matches("(?s).*\"hash\" : \"\\w.*"))
                .isEqualTo(isPermitted);
    }

    @Test
    void hidesFromAViewerWhichHomesAreExempt() throws IOException {
        String token = issueToken(Role.VIEWER);

        assertThat(fetchText("center", token, "/v1/exemptions")).isEqualTo("403");
        assertThat(fetchText("center", token, "/v1/homes/patient-1"))
                .contains("p1")
                .doesNotContain("exemption");
        assertThat(fetchText("center", token, "/v1/audit"))
                .contains("add_exemption")
                .doesNotContain("patient-");
    }

    @Test
    void permitsHouseholdReadingsAndSnapshotsToFewRoles() throws IOException {
        String version = "/v1/events/e/results/regions/north/versions/1";
        for (Role role : Role.values()) {
            String token = issueToken(role);
            for (String suffix : List.of("/pages/0/rows", "/pages/0/evidence", "/pages/0/changes", "/proof")) {
                assertThat(fetchText("center", token, version + suffix).equals("403"))
                        .as("%s is forbidden to %s", suffix, role)
                        .isEqualTo(role != Role.SETTLEMENT && role != Role.ADMINISTRATOR);
            }
            assertThat(fetchText("center", token, SnapshotArchives.PATH.replaceAll("\\{\\w+}", "unknown"))
                            .equals("403"))
                    .isEqualTo(role != Role.ADMINISTRATOR);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OPENADR", "DISPATCHER"})
    void confinesAnOpenAdrAccessTokenToOpenAdr(Role secretRole) throws Exception {
        String token = cluster.runCurl(
                        "/openadr3/3.1.0/auth/token",
                        "-d",
                        "grant_type=client_credentials&client_id=client&client_secret=" + issueToken(secretRole))
                .parseJson()
                .get("access_token")
                .asText();

        assertThat(fetchText("center", token, "/openadr3/3.1.0/events")).startsWith("[");
        assertThat(fetchText("center", token, "/v1/exemptions")).isEqualTo("403");
    }

    @Test
    void loadsAMedicalListAndProtectsAHomeThatEnrollsLater() throws IOException {
        enrollDevices("m1,north,thermostat,3,h10\nm2,north,battery,5,h12");
        Path file = writeFile("""
                \uFEFFMedical Baseline list;;;

                Device ID;Home ID;Reason;Expires
                ;h10;oxygen;12/31/2090
                ;h11;dialysis;06/07/2090
                m2;;ventilator;
                m4;;pump;never
                ;h13;lapsed;01/31/2020
                """);

        JsonNode report = cluster.runForJson("exemption import", file);
        assertThat(report.get("new_count").asInt()).isEqualTo(4);
        assertThat(report.get("unenrolled_lines")).hasToString("[5,7]");
        assertThat(report.get("expired_lines")).hasToString("[8]");
        assertThat(cluster.runCli("home show h10").out())
                .contains("m1", "not confirmed; no curtailment is commanded", "2091-01-01T00:00:00-06:00, oxygen");
        assertThat(cluster.runCli("home show h11").out()).contains("2090-06-08T00:00:00-05:00, dialysis");

        enrollDevices("m3,south,thermostat,3,h11\nm4,south,battery,5");
        assertThat(cluster.runCli("device show m3 --site south").out()).contains("dialysis");
        assertThat(cluster.runCli("device show m4 --site south").out()).contains("pump");
        JsonNode repeated = cluster.runForJson("device exempt --device-file", file);
        assertThat(repeated.get("new_count").asInt()).isZero();
        assertThat(repeated.get("unchanged_count").asInt()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"1, exempt", "2, exempt --reason oxygen", "3, exempt --site north", "4, opt-out"})
    void restrictsTheHomesOfAFileThatAlsoNamesDevices(int number, String command) throws IOException {
        enrollDevices("named-%d,north,thermostat,3,file-%<d\nsibling-%<d,north,battery,5,file-%<d".formatted(number));

        cluster.runForJson(
                "device " + command + " --device-file",
                writeFile("Home ID,Device ID\nfile-%d,named-%<d\n".formatted(number)));

        assertThat(cluster.runForJson("device show --site north sibling-" + number)
                        .at("/live/exemptions"))
                .hasSize(1);
    }

    @Test
    void permitsADispatcherToExemptAFileOfDevicesAndHomes() throws IOException {
        enrollDevices("x1,north,thermostat,3,h60\nx2,north,battery,5,h60");

        cluster.runForJson(
                "device exempt --token-file",
                writeFile(issueToken(Role.DISPATCHER)),
                "--device-file",
                writeFile("device_id,home_id\nx1,h60\n"));

        assertThat(cluster.runForJson("device show --site north x2").at("/live/exemptions"))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1, Account", "2, Customer No", "3, Site ID"})
    void refusesAFileOfDevicesWhoseHomesAreUnderAnotherName(int number, String column) throws IOException {
        enrollDevices("acct%d,north,thermostat,3,007%<d".formatted(number));

        assertRefused(
                "device exempt --device-file",
                "device_id,%s\nacct%d,7%<d\n".formatted(column, number),
                "{columns: {\"" + column + "\": home_id}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"exempt --reason oxygen", "opt-out"})
    void refusesAFileOfDevicesThatHidesOne(String command) throws IOException {
        enrollDevices("W-10,north,thermostat,3,h70\nW-11,north,battery,5,h71\nW-12,north,battery,5,h72");
        String arguments = "device " + command + " --device-file";

        assertRefused(arguments, "device_id,Other\nW-10,W-11\n", "line 2: Other='W-11' may be");
        assertRefused(arguments, "Device ID,Device ID 2\nW-10,7f3a\n", "line 2: Device ID 2='7f3a' may be");
        assertRefused(
                arguments, "Name,device_id,Make\n\"Doe,W-11\",W-10,\nRoe,W-12,Acme\n", "line 2: the row is ambiguous");
        cluster.runForJson(arguments, writeFile("Name,device_id,Serial,Label\n\"Doe, Jo\",W-10,SN-11,W-10\n"));
    }

    @Test
    void filtersDevicesByARegionInAnyLetterCaseAndRefusesAnUnknownOne() {
        assertThat(cluster.runCli("device export --region North").out()).contains("patient-1");
        assertThat(cluster.runCli("device export --region nort").err()).contains("region='nort' is not one of");
        assertThat(cluster.runCli("device export --site north --region south").err())
                .contains("is not one of [north]");
    }

    @Test
    void ignoresAColumnThatMayHoldHomesOnlyByAMapping() throws IOException {
        enrollDevices("c1,north,thermostat,3,h61");

        cluster.runForJson(
                "device exempt --mapping",
                writeFile("columns: {Customer: ignore}"),
                "--device-file",
                writeFile("device_id,Customer\nc1,J Doe\n"));

        assertRefused("device exempt --device-file", "device_id,Premise ID\nc1,h61\n", "may be meant for home_id");
    }

    @Test
    void exemptsAllOrNothingOfAFileWithOver40000DevicesAndHomes() throws IOException {
        List<Integer> numbers =
                IntStream.rangeClosed(0, Checks.MAX_ID_COUNT / 2).boxed().toList();
        String rows = numbers.stream()
                .map("bulk-%d,north,thermostat,3,bulk-home-%<d\n"::formatted)
                .collect(Collectors.joining());
        try (var largeCluster = new InProcessCluster(
                workDirectory.resolve("large-cluster"), List.of("north"), 300, ZoneId.of("America/Chicago"))) {
            largeCluster.runForJson(
                    "device import", writeFile(DEVICE_HEADER + rows + "sibling,north,battery,5,bulk-home-0"));
            Path file = writeFile(DEVICE_HEADER + rows);

            Path invalidFile = writeFile(DEVICE_HEADER + rows + "sibling,north,battery,5,unknown-home\n");
            assertThat(largeCluster
                            .runCli("device exempt --device-file", invalidFile)
                            .out())
                    .contains("refused");
            largeCluster.runForJson("device exempt --idempotency-key bulk --device-file", file);
            largeCluster.runForJson("device exempt --idempotency-key bulk --device-file", file);

            assertThat(largeCluster
                            .runForJson("device show --site north bulk-0")
                            .at("/live/exemptions"))
                    .hasSize(1);
            assertThat(largeCluster
                            .runForJson("device show --site north sibling")
                            .at("/live/exemptions"))
                    .hasSize(1);
        }
    }

    @Test
    void refusesAMedicalListWithANearMissOrAnAmbiguousDate() throws IOException {
        assertRefused(
                "exemption import", "home_id\nh20\nPatient-1\n", "line 3: home_id='Patient-1' is spelled 'patient-1'");
        assertRefused("exemption import", "device_id\nP1\n", "line 2: device_id='P1' is spelled 'p1'");
        assertRefused("exemption import", "device_id,Premise ID\np1,h20\n", "may be meant for home_id");
        assertRefused(
                "exemption import",
                "home_id,until\nh20,06/07/2090\n",
                "line 2: until='06/07/2090' has an ambiguous order");
        assertRefused("exemption import", "home_id\nh20\n---\n", "line 3: the row has neither");
        assertThat(cluster.runCli("home show h20").err()).contains("Unknown home_id");

        cluster.runForJson("exemption import --date-format DD/MM/YYYY", writeFile("home_id,until\nh20,06/07/2090\n"));
        assertThat(cluster.runCli("home show h20").out()).contains("2090-07-07T00:00:00-05:00");
    }

    @Test
    void refusesADeviceFileWithASecondSpellingOfAKnownIdentifier() throws IOException {
        enrollDevices("s1,north,thermostat,3,h30,downtown");
        cluster.runForJson("exemption import", writeFile("home_id\nh284\n"));

        assertRefused(
                "device import",
                DEVICE_HEADER + "s2,north,thermostat,3,H284",
                "line 2: home_id='H284' is spelled 'h284' in an exemption");
        assertRefused(
                "device import",
                DEVICE_HEADER + "s2,north,thermostat,3,H30",
                "home_id='H30' is spelled 'h30' in the registry");
        assertRefused(
                "device import",
                DEVICE_HEADER + "s2,north,thermostat,3,h30,DOWNTOWN",
                "feeder='DOWNTOWN' is spelled 'downtown'");
        assertRefused("device import", DEVICE_HEADER + "S1,north,thermostat,3", "device_id='S1' is spelled 's1'");
        assertThat(cluster.runCli("device show s2").err()).contains("Unknown device_id");
    }

    @Test
    void listsDevicesAndExportsAFileThatImportsUnchanged() throws IOException {
        enrollDevices(
                "e1,north,thermostat,3.25,=h40,elm,16.5\ne2,south,battery,5,=h40,elm\ne3,south,battery,5,h41,oak");

        assertThat(cluster.runForJson("device list --feeder elm").findValuesAsText("device_id"))
                .containsExactly("e1", "e2");
        assertThat(cluster.runForJson("device list --search H40 --site south").findValuesAsText("device_id"))
                .containsExactly("e2");
        JsonNode firstPage =
                Mappers.JSON.readTree(fetchText("center", issueToken(Role.VIEWER), "/v1/devices?feeder=elm&limit=1"));
        assertThat(fetchText(
                        "center",
                        issueToken(Role.VIEWER),
                        "/v1/devices?feeder=elm&cursor="
                                + firstPage.get("next_cursor").asText()))
                .contains("\"e2\"")
                .doesNotContain("\"e1\"");
        String export = cluster.runCli("device export --feeder elm").out();
        assertThat(export).contains("e1,north,thermostat,3.25,'=h40,,elm,,16.5,");
        assertThat(cluster.runForJson("device import", writeFile(export))
                        .get("unchanged_count")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void marksAnExemptionPendingAndListsOnlyARegionsOwnWithTheirHomes() throws IOException {
        enrollDevices("r1,south,thermostat,3,h50");
        cluster.stopSite("south");
        CompletableFuture<Output> exemption;
        try {
            exemption = CompletableFuture.supplyAsync(() -> cluster.runCli("device exempt --home h50"));
            await().atMost(InProcessCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.runForJson("exemption list --search h50")
                                    .at("/0/pending_regions"))
                            .hasToString("[\"south\"]"));
        } finally {
            cluster.startSite("south");
            cluster.awaitRegions();
        }
        exemption.join();

        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> !cluster.runForJson("exemption list --search h50")
                        .get(0)
                        .has("pending_regions"));
        assertThat(cluster.runCli("exemption list --site south").out())
                .contains("h50")
                .doesNotContain("nebulizer");
        assertThat(cluster.runCli("exemption list --site north").out())
                .contains("patient-1")
                .doesNotContain("h50");
    }

    @Test
    void findsWhoRemovedAHomesExemptionAndWhoCreatedAnUnnamedEvent() throws IOException {
        enrollDevices("a1,north,thermostat,3,home-audit");
        cluster.runForJson(
                "exemption remove",
                cluster.runForJson("device exempt --home home-audit")
                        .get("exemption_id")
                        .asText());
        String eventId = cluster.runForJson("event create --target-mw 1 --duration 1h --confirm")
                .at("/event/event_id")
                .asText();

        assertThat(cluster.runForJson("audit list --search home-audit").findValuesAsText("action"))
                .containsExactly("add_exemption", "remove_exemption");
        assertThat(cluster.runCli("audit export --search", eventId).out().lines())
                .hasSize(2)
                .last()
                .asString()
                .contains("admin,create_event," + eventId);
    }

    @Test
    void findsTheRequestsThatNamedADeviceAtTheEndOfALongList(@TempDir Path directory) throws IOException {
        List<String> deviceIds = IntStream.range(100, 300)
                .mapToObj(number -> "audited-device-" + number)
                .toList();
        enrollDevices(deviceIds.stream()
                .map(deviceId -> deviceId + ",north,thermostat,3,")
                .collect(Collectors.joining("\n")));

        cluster.runForJson("device rotate-key " + String.join(" ", deviceIds));
        cluster.runCli(
                "device credentials " + String.join(" ", deviceIds), "--output", directory.resolve("audited.csv"));
        cluster.runForJson("device remove " + String.join(" ", deviceIds));

        assertThat(cluster.runForJson("audit list --search", deviceIds.getLast())
                        .findValuesAsText("action"))
                .containsExactly("rotate_keys", "export_credentials", "remove_devices");
    }

    @Test
    void auditsARequestForOneRegionsResult() throws IOException, InterruptedException {
        cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id regional-request");
        cluster.runForJson("event cancel regional-request");

        cluster.runCurl(
                "/v1/events/regional-request/results/regions/north/versions",
                "--json",
                "{}",
                "--oauth2-bearer",
                cluster.directory.getSecrets().readAdministratorToken());

        assertThat(cluster.runForJson("audit list --search regional-request").findValuesAsText("action"))
                .contains("request_results");
    }

    @Test
    void takesAndPrintsTheRegionsLocalTime() throws IOException {
        assertThat(cluster.runCli(
                                "event create --event-id local --target-mw 1 --confirm --end 21:00 --start",
                                "2090-07-01 19:40")
                        .out())
                .contains("2090-07-01T19:40:00-05:00", "2090-07-01T21:00:00-05:00");
        assertThat(cluster.runForJson("event amend local --end 22:00")
                        .at("/event/end")
                        .asText())
                .isEqualTo("2090-07-02T03:00:00Z");
        assertThat(cluster.runCli("event list").out()).contains("2090-07-01T22:00:00-05:00");
    }

    @Test
    void requiresConfirmationOfAStartInThePast() throws IOException {
        Instant start = Instant.now().minus(Duration.ofMinutes(59));
        Output refusal = cluster.runCli("event create --target-mw 1 --duration 2h --start", start);

        assertThat(refusal.exitStatus()).isEqualTo(1);
        assertThat(refusal.out()).containsPattern("-0[56]:00 is \\d+ minutes in the past");
        assertThat(cluster.runCli("event preview --target-mw 1 --duration 2h --start", start)
                        .out())
                .containsPattern("-0[56]:00 is \\d+ minutes in the past");
        assertThat(cluster.runCli("event create --target-mw 1 --start 2090-07-01T23:50 --end 00:30")
                        .err())
                .contains("end=2090-07-01T00:30:00-05:00 must be after start=2090-07-01T23:50:00-05:00");
        cluster.runForJson("event create --target-mw 1 --duration 2h --confirm --start", start);
    }

    private void assertRefused(String command, String content, String expectedMessage) throws IOException {
        Output output = cluster.runCli(command, writeFile(content));
        assertThat(output.exitStatus()).as("%s", output).isEqualTo(2);
        assertThat(output.err()).contains(expectedMessage);
    }

    private void enrollDevices(String rows) throws IOException {
        cluster.runForJson("device import", writeFile(DEVICE_HEADER + rows));
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(Files.createTempFile(workDirectory, "input", ".csv"), content);
    }

    private String issueToken(Role role) throws IOException {
        return cluster.runForJson("token create client --role", role)
                .get("token")
                .asText();
    }

    /** Returns the response's body, or the status code of a problem. */
    private String fetchText(String site, String token, String target) throws IOException {
        try (OperatorClient client = cluster.createClient(site, token);
                InputStream body = client.openResponse(ApiRequest.createRequest("GET", target))) {
            return new String(body.readAllBytes(), UTF_8);
        } catch (ProblemException e) {
            return Integer.toString(e.getProblem().status());
        }
    }
}
