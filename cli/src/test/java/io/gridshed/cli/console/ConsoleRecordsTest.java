package io.gridshed.cli.console;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import io.gridshed.client.operator.DeviceDetails;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Checks in Chromium what the console says of imports, homes, earnings, proofs, the forecast and the sign-in. */
class ConsoleRecordsTest extends ConsoleFixture {
    private static final String DIALOG = "dialog[open]";

    @Test
    void namesARemedyInTheDialogForEachRefusedList() throws IOException {
        openImportDialog(writeFile("premise.csv", "Medical list\nPremise ID,Reason\nP-1,oxygen\n"));
        reviewList(
                "import-column",
                "premise.csv: no header",
                "'Premise ID', 'Reason'",
                "Rename the column, or choose a Mapping");
        chooseFile(Files.writeString(writeFile("wide.csv", ""), "home_id\r\nh207\r\n", UTF_16));
        reviewList("import-utf-16", "save the file as CSV in UTF-8");

        Path list = writeFile("dates.csv", "home_id,until\nP-1,31-Dec-97\n");
        chooseFile(list);
        reviewList("import-year", "line 2", "has a year of two digits");
        writeFile("dates.csv", "home_id,until\nP-1,03/04/2097\n");
        Files.setLastModifiedTime(list, FileTime.from(Instant.now().plusSeconds(60)));
        reviewList("import-changed", "dates.csv has changed since you chose it. Choose it again.");
        chooseFile(list);
        reviewList("import-dates", "or choose the Date format");

        tab.findField("Date format").selectOption("MM/DD/YYYY");
        reviewList("import-review", "New exemptions1");
        tab.clickButton("Back");
        tab.awaitText(DIALOG, "Import a medical list");
        tab.clickButton("Review");
        tab.clickButton("Import");
        tab.awaitText("tr:has-text('P-1')", "2097-03-05 00:00:00");
        tab.awaitCount("dialog", 0);
    }

    @Test
    void resolvesTheNoticeOfAnImportAndTheForecastWhenARegionReturns() throws Exception {
        String homeId = findDevice("south").homeId();
        cluster.pauseSite("south");
        openImportDialog(writeFile("south.csv", "home_id,reason\n" + homeId + ",oxygen\n"));
        tab.clickButton("Review");
        tab.clickButton("Import");
        try (ConsoleTab forecast =
                signIn("center", cluster.directory.getSecrets().readAdministratorToken())) {
            forecast.clickLink("Forecast");
            forecast.awaitText("main", "Unreachable, and omitted: south");
            tab.awaitText(".notice .warning", "pending in south");
            tab.saveScreenshot("import-pending");

            cluster.resumeSites();

            tab.awaitText(".notice", "Import of south.csv: acknowledged");
            tab.saveScreenshot("import-resolved");
            forecast.awaitCount("main .callout.critical", 0);
            forecast.awaitText("h2:has-text('Capacity')", "computed");
            forecast.saveScreenshot("forecast-recovered");
        }
        tab.openPage("device?device=" + findDevice("south").deviceId());
        tab.awaitText("tr:has-text('oxygen')", "Stored in the region");
    }

    /** The region is ready and has every change, as it is while a vendor has yet to release equipment. */
    @Test
    void keepsTheNoticeOfAnImportPendingUntilAReplayIsAcknowledged() throws IOException {
        List<String> keys = new ArrayList<>();
        tab.page.route(url -> url.contains("exemption-imports") && !url.contains("dry_run"), route -> {
            keys.add(route.request().headers().get("idempotency-key"));
            if (keys.size() > 2) {
                route.resume();
                return;
            }
            String report = """
                    {"outcome":"pending","pending_regions":["%s"],"unenrolled_lines":[],"expired_lines":[]}
                    """.formatted(keys.size() == 1 ? "north" : "south");
            route.fulfill(new Route.FulfillOptions().setBody(report));
        });
        openImportDialog(writeFile("equipment.csv", "home_id,reason\nP-2,oxygen\n"));
        tab.clickButton("Review");
        tab.clickButton("Import");

        tab.awaitText(".notice .warning", "Import of equipment.csv: pending in south");
        tab.awaitText(".notice", "Import of equipment.csv: acknowledged");
        assertThat(keys).hasSize(3).containsOnly(keys.getFirst());
    }

    @Test
    void namesTheHomeInTheProofOfAPremisesVersion() throws IOException {
        startEvent("premises", "--target-mw 0.3");
        List<DeviceDetails> devices =
                listCommandedDevices("premises").stream()
                        .collect(Collectors.groupingBy(DeviceDetails::homeId))
                        .values()
                        .stream()
                        .max(Comparator.comparingInt(List::size))
                        .orElseThrow();
        cluster.runCli("event cancel premises");
        importPremisesReadings(getEvent("premises").start());
        cluster.runCli("results request premises --source premises");

        assertThat(devices).hasSizeGreaterThan(1);
        for (DeviceDetails device : devices) {
            tab.openPage("proof?event=premises&device=" + device.deviceId());
            tab.awaitText("main", "Proof of home " + device.homeId(), "The revenue meter of home " + device.homeId());
        }
        tab.saveScreenshot("proof-premises");
        assertThat(cluster.runCli("results proof premises", devices.getLast().deviceId()))
                .contains("revenue meter of home " + devices.getLast().homeId());
        tab.page.route("**/regions/north/versions/*/pages/**", Route::abort);
        tab.openPage("result?event=premises");
        tab.awaitText("main", "No rows from north");
        tab.page.locator("main .callout.critical").last().scrollIntoViewIfNeeded();
        tab.saveScreenshot("differences-region");
    }

    @Test
    void followsTheEarningsOfAHomeThroughARunAndItsRemoval() throws IOException {
        DeviceDetails exempt = findDevice("north");
        cluster.runCli("device exempt --reason oxygen --home", exempt.homeId());
        cluster.runCli("program set default --usd-per-event 26 --rates-from", Instant.now());
        startEvent("paid", "--target-mw 0.05");
        String homeId = listCommandedDevices("paid").getFirst().homeId();
        cluster.runCli("event cancel paid");
        cluster.runCli("results request paid");
        tab.openPage("home?home=" + homeId);
        tab.awaitText("main", "No payment run has been approved yet.");

        JsonNode run = runForJson("payment run");
        Path token = writeFile(
                "approver.token",
                runForJson("token create grace --role administrator")
                        .get("token")
                        .asText());
        cluster.runCli("payment approve", run.get("run").asText(), "--token-file", token);
        tab.awaitText("main", "Earnings: $26.00");
        tab.saveScreenshot("earnings-updated");

        List<String> deviceIds =
                tab.page.locator("[aria-label=Devices] tbody td:first-child").allTextContents();
        cluster.runCli("device remove", deviceIds.toArray());
        tab.searchSection("Devices", homeId);
        tab.awaitText("main", "No enrolled device has the home ID", "Earnings: $26.00");
        tab.saveScreenshot("earnings-removed");

        // A survey disqualifies a meter only after a day of readings.
        tab.editResponses(
                "**/v1/homes/" + exempt.homeId(),
                home -> ((ObjectNode) home.at("/devices/0/live")).put("is_disqualified", true));
        tab.editResponses(
                "**/v1/devices/" + exempt.deviceId(),
                device -> device.withObject("/live").put("is_disqualified", true));
        tab.openPage("home?home=" + exempt.homeId());
        tab.awaitText("main", "pay this home nothing", "out of events since", "now has a disqualified meter");
        tab.saveScreenshot("earnings-none");
        tab.clickLink(exempt.deviceId());
        tab.awaitText("main", "Its meter is disqualified");
        tab.saveScreenshot("device-disqualified");
    }

    @Test
    void showsTheActionOfAHomeAndTheFallingCountInACancelRamp() throws IOException {
        startEvent("ramp", "--target-mw 0.2 --setpoint-offset-celsius 2.5");
        cluster.runCli("event cancel ramp --ramp 7m");
        DeviceDetails device = listCommandedDevices("ramp").stream()
                .filter(candidate -> candidate.live().curtailment() != null)
                .max(Comparator.comparing(
                        candidate -> candidate.live().curtailment().until()))
                .orElseThrow();
        tab.openPage("home?home=" + device.homeId());

        tab.awaitText(
                "[aria-label=Devices] tr:has-text('%s')".formatted(device.deviceId()),
                "in a cancel ramp",
                "by 2.5 degrees");
        tab.awaitText("[aria-label=Commands] thead", "Issued");
        tab.saveScreenshot("home-ramp");
        tab.openPage("event?event=ramp");
        tab.awaitText(".verdict", "Cancel ramp");
        Locator commanded = tab.page.locator("dt:text-is('Commanded now') + dd");
        int commandedCount = Integer.parseInt(commanded.textContent());
        tab.page.waitForCondition(() -> Integer.parseInt(commanded.textContent()) < commandedCount);
        tab.awaitText("main", "Peak rebound, planned or measured if higher");
        tab.saveScreenshot("event-ramp");
    }

    @Test
    void explainsAnAddressWithoutAnIdAndAnotherRegionsHome() {
        tab.openPage("device");
        tab.awaitText("main", "The address names no device");
        tab.saveScreenshot("device-without-id");

        try (ConsoleTab north = openTab("north")) {
            north.awaitText(".sign-in h1", "north");
            north.inspectPage("sign-in-north");
            north.signIn(cluster.directory.getSecrets().readAdministratorToken());
            north.awaitText("h1", "Overview");
            north.openPage("home?home=" + findDevice("south").homeId());
            north.awaitText("main", "No device of north has the home ID", "the center's page");
            north.saveScreenshot("home-of-other-region");
        }
    }

    @Test
    void keepsAnOpenDialogWhenTheSignInEnds() throws IOException {
        startEvent("kept", "--target-mw 0.02");
        JsonNode token = runForJson("token create ada --role dispatcher");
        try (ConsoleTab ada = signIn("center", token.get("token").asText())) {
            ada.openPage("event?event=kept");
            ada.clickButton("Cancel event…");
            ada.fillField("Reason", "typed before");

            cluster.runCli("token revoke", token.get("token_id").asText());

            ada.awaitText("dialog:last-of-type", "Your sign-in has ended");
            ada.saveScreenshot("sign-in-ended");
            ada.signIn(cluster.directory.getSecrets().readAdministratorToken());
            ada.awaitCount("dialog", 1);
            ada.awaitValue("Reason", "typed before");
            ada.clickButton("Cancel event");
            ada.awaitText(".notice", "Cancel of kept: acknowledged");
        }
    }

    /** Gives every home a meter, with a reading for the interval of 5 s that contains {@code time}. */
    private void importPremisesReadings(Instant time) throws IOException {
        Instant start = Instant.ofEpochSecond(time.getEpochSecond() / 5 * 5);
        var meters = new StringBuilder("meter_id,home_id,account_id\n");
        var readings = new StringBuilder("meter_id,interval_start,interval_seconds,energy_wh\n");
        for (String homeId : Set.copyOf(runForJson("device list").findValuesAsText("home_id"))) {
            meters.append("M-%s,%<s,A-%<s\n".formatted(homeId));
            readings.append("M-%s,%s,5,3\n".formatted(homeId, start));
        }
        cluster.runCli("meter import", writeFile("meters.csv", meters.toString()));
        await().atMost(ConsoleCluster.TIMEOUT).until(() -> Instant.now().isAfter(start.plusSeconds(5)));
        cluster.runCli("readings import", writeFile("readings.csv", readings.toString()));
    }

    private void openImportDialog(Path file) {
        tab.clickLink("Exemptions");
        tab.clickButton("Import list…");
        chooseFile(file);
    }

    private void chooseFile(Path file) {
        tab.findField("CSV file").setInputFiles(file);
    }

    private void reviewList(String screenshotName, String... expectedTexts) {
        tab.clickButton("Review");
        tab.awaitText(DIALOG, expectedTexts);
        assertThat(tab.page.locator(DIALOG).textContent()).doesNotContain("--");
        tab.saveScreenshot(screenshotName);
    }

    private DeviceDetails findDevice(String region) {
        return cluster.center.getDevice(cluster.findDeviceId(
                device -> cluster.population.getRegion(device).equals(region)));
    }

    private List<DeviceDetails> listCommandedDevices(String eventId) throws IOException {
        List<String> deviceIds = new ArrayList<>();
        cluster.center.readRoundDevices(eventId, "south", 1, (deviceId, _) -> deviceIds.add(deviceId));
        return deviceIds.stream().map(cluster.center::getDevice).toList();
    }
}
