package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fleet.population.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Operates a real cluster from Chromium. The screenshots are in {@code target/console-screenshots}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleEndToEndTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)><b>peak</b>";
    private static final String FORMULA = "=SUM(1+1)";

    private final Closer closer = Closer.create();
    private Path workDirectory;
    private ConsoleCluster cluster;
    private Chromium chromium;
    private String administratorToken;
    private String keyOwnerId;
    private List<String> miskeyedDeviceIds;

    @BeforeAll
    void startClusterAndBrowser(@TempDir Path directory) throws IOException {
        workDirectory = directory;
        chromium = new Chromium();
        closer.register(chromium::close);
        cluster = closer.register(new ConsoleCluster(directory.resolve("cluster")));
        cluster.startServers(/* centerNodeCount= */ 3);
        administratorToken = cluster.directory.getSecrets().readAdministratorToken();
        Population population = cluster.population;
        keyOwnerId = Population.formatDeviceId(0);
        miskeyedDeviceIds = Stream.of(true, false)
                .map(usesMqtt -> cluster.findDeviceId(device -> population.usesMqtt(device) == usesMqtt
                        && population.getRegion(device).equals(population.getRegion(0))))
                .toList();
        cluster.startFleet(miskeyedDeviceIds, keyOwnerId);
        importDevices(IntStream.range(0, population.getDeviceCount())
                .mapToObj(device -> "%s,%s,thermostat,0.8,%s+%d\n"
                        .formatted(
                                Population.formatDeviceId(device),
                                population.getRegion(device),
                                FORMULA,
                                population.getHome(device)))
                .collect(Collectors.joining()));
    }

    @AfterEach
    void healPartition() {
        cluster.setCutOff("south", false);
    }

    @AfterAll
    void stopClusterAndBrowser() throws IOException {
        closer.close();
    }

    @Test
    void runsAnEventFromPreviewToProofWithARegionCutOff() throws IOException {
        try (ConsoleTab tab = signIn(administratorToken)) {
            createEvent(tab);
            amendEvent(tab);
            cancelWhileSouthIsCutOff(tab);
            publishVersionsAroundTheHeal(tab);
            checkProofAndExport(tab);

            tab.clickLink("Audit log");
            tab.awaitText("main", "Create event", "Amend event", "Cancel all events", "south");
            tab.inspectPage("audit");
            tab.clickLink("Results");
            tab.awaitText("main table", "E1");
            tab.inspectPage("results");
            tab.clickLink("Events");
            tab.awaitText("main table", MARKUP);
            tab.inspectPage("events");
        }
    }

    @Test
    void guardsALongEventAndRetriesALostAnswerUnderTheSameKey() {
        try (ConsoleTab tab = signIn(administratorToken)) {
            tab.clickLink("New event");
            tab.fillField("Event ID", "long");
            tab.fillField("Target (MW)", "0.1");
            tab.fillField("Start", "2090-07-01T17:00");
            tab.fillField("Duration (min)", "600");
            tab.clickButton("Preview");
            tab.clickButton("Create event…");
            tab.awaitText("dialog", "2090-07-01 17:00:00 CDT", "2090-07-02 03:20:00 CDT", "lasts 10.0 hours");
            tab.inspectPage("guard");
            List<String> keys = new ArrayList<>();
            // Without the audit log, the console cannot learn the outcome by itself.
            tab.page.route("**/v1/audit?*", Route::abort);
            tab.page.route("**/v1/events", route -> dropFirstAnswer(route, keys));

            tab.clickButton("Dispatch 0.1 MW");
            tab.awaitCount("dialog input:invalid", 1);
            assertThat(keys).isEmpty();
            tab.page.locator("dialog input").check();
            tab.clickButton("Dispatch 0.1 MW");
            tab.awaitText("dialog", "outcome unknown");
            tab.clickButton("Retry");
            tab.awaitText(".verdict", "Scheduled");

            assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
            assertThat(getEvent("long").start()).isEqualTo(Instant.parse("2090-07-01T22:00:00Z"));

            tab.clickButton("Amend…");
            tab.fillField("Target (MW)", "900");
            tab.clickButton("Review");
            tab.awaitText("dialog[open]", "900 MW", "Homes≈");
            tab.clickButton("Amend event");
            tab.awaitText("dialog", "times the capacity");
            assertThat(getEvent("long").targetMw()).isEqualTo(0.1);
            tab.page.locator("dialog input").check();
            tab.clickButton("Amend event");
            tab.awaitText(".event-summary", "900.0");

            tab.clickButton("Cancel event…");
            tab.page.keyboard().press("Enter");
            tab.awaitText(".verdict", "Cancelled");
        }
    }

    @Test
    void createsAndAmendsAnEventWithSteps() {
        try (ConsoleTab tab = signIn(administratorToken)) {
            tab.clickLink("New event");
            tab.fillField("Event ID", "stepped");
            tab.fillField("Target (MW)", "0.1");
            tab.fillField("Start", "2090-07-01T17:00");
            tab.fillField("Later steps", "17:20, 0\n2090-07-01 17:40, 0.05");
            tab.clickButton("Preview");
            tab.clickButton("Create event…");
            tab.awaitText("dialog", "2090-07-01 17:40:00 CDT");
            tab.inspectPage("steps");
            tab.clickButton("Dispatch 0.1 MW");
            tab.awaitText(".verdict", "Scheduled");

            tab.clickButton("Amend…");
            tab.awaitText("dialog[open]", "Of the step from 2090-07-01 17:00:00 CDT");
            tab.fillField("New steps", "17:30, 0.02");
            tab.clickButton("Review");
            tab.awaitText("dialog[open]", "Highest target", "2090-07-01 17:20:00 CDT");
            tab.clickButton("Amend event");
            tab.awaitText("main", "2090-07-01 17:30:00 CDT");

            assertThat(getEvent("stepped").steps())
                    .extracting(TargetStep::targetMw)
                    .containsExactly(0.1, 0.0, 0.02);
            tab.clickButton("Cancel event…");
            tab.page.keyboard().press("Enter");
            tab.awaitText(".verdict", "Cancelled");
        }
    }

    @Test
    void showsMarkupInADeviceNameAsTextAndExemptsItsHome() throws IOException {
        importDevices(MARKUP + ",north,battery,5,<i>home</i>\n" + FORMULA + ",north,battery,5,\n");
        try (ConsoleTab tab = signIn(administratorToken)) {
            tab.searchSection("Devices", MARKUP);
            tab.clickButton("Exempt home…");
            tab.fillField("Reason", "<u>oxygen</u>");
            tab.inspectPage("exemption-form");
            tab.clickButton("Review");
            tab.clickButton("Exempt");

            tab.awaitText("main", "Device " + MARKUP, "<i>home</i>", "<u>oxygen</u>");
            tab.awaitCount("main :is(img, b, i, u)", 0);
            tab.clickLink("Exemptions");
            tab.awaitText("main table", "<i>home</i>");
            tab.inspectPage("exemptions");
            tab.page.locator("tr:has-text('oxygen') button").click();
            tab.clickButton("Remove");
            tab.awaitCount("main tr:has-text('oxygen')", 0);

            assertThat(tab.page.reload().headerValue("Content-Security-Policy"))
                    .contains("default-src 'none'", "script-src 'self';", "require-trusted-types-for 'script'");
        }
        assertThat(cluster.runCli("device credentials", FORMULA)).contains("'" + FORMULA);
    }

    @Test
    void offersAViewerNoChangeMarksStaleDataAndSignsOutARevokedToken() throws IOException {
        JsonNode token = Mappers.JSON.readTree(cluster.runCli("token create watcher --role viewer --json"));
        try (ConsoleTab tab = signIn("gs1.wrong")) {
            tab.awaitText("main", "not issued by this cluster");
            tab.inspectPage("sign-in");
            tab.signIn(token.get("token").asText()).awaitText("main", "2 of 2");
            assertThat(tab.page.locator("button").allTextContents()).containsExactly("Sign out");

            tab.page.context().setOffline(true);
            tab.awaitText("header", "No current data from center-1");
            tab.awaitText(".resource:has([aria-label=Regions])", "Stale");
            tab.inspectPage("stale");
            tab.page.context().setOffline(false);
            tab.awaitCount(".stale-note, .alerts .critical", 0);

            cluster.runCli("token revoke", token.get("token_id").asText());
            tab.awaitText("main.sign-in", "was revoked");
        }
    }

    /** One device uses UDP and one MQTT. Both have tried the other's key since before the rest of the fleet connected. */
    @Test
    void neverHearsADeviceThatUsesAnotherDevicesKey() {
        assertThat(cluster.center.getDevice(keyOwnerId).live().lastHeard()).isNotNull();
        for (String deviceId : miskeyedDeviceIds) {
            assertThat(cluster.center.getDevice(deviceId).live().lastHeard())
                    .as(deviceId)
                    .isNull();
        }
    }

    /** Runs last, because the killed node stays down. */
    @Test
    @Order(Integer.MAX_VALUE)
    void marksTheTabOfAKilledLeaderAsStaleAndStopsTheEventAtAnotherNode() {
        cluster.runCli("event create --event-id failover --target-mw 0.05 --duration 1h --confirm");
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.fleet.getEventTruth("failover").curtailedCount() > 0);
        String leaderId = await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.center.getHealth().centerLeaderId(), Objects::nonNull);
        String followerUrl = cluster.getNodeUrl(leaderId.equals("center-1") ? "center-2" : "center-1");
        try (ConsoleTab leader = chromium.openTab(cluster.getNodeUrl(leaderId)).signIn(administratorToken);
                ConsoleTab follower = chromium.openTab(followerUrl).signIn(administratorToken)) {
            leader.awaitText("main", "failover");
            follower.clickButton("Stop all…");
            follower.awaitText("[aria-label='Events to cancel']", "failover");

            cluster.killNode(leaderId);
            // A request during the election may fail, and the dialog then lets the operator repeat it.
            await().atMost(ConsoleCluster.TIMEOUT).pollInSameThread().until(() -> {
                Locator button = follower.page.locator("dialog[open] button.danger");
                button.evaluateAll("buttons => buttons.forEach(button => button.click())");
                return button.count() == 0;
            });
            follower.awaitText(".notice", "Cancel of all events: acknowledged");
            await().atMost(ConsoleCluster.TIMEOUT)
                    .until(() -> cluster.fleet.getEventTruth("failover").curtailedCount() == 0);
            follower.awaitText(".top-bar", "No event running");

            leader.awaitText("header", "No current data from " + leaderId);
            leader.awaitText(".top-bar", "No current data");
            assertThat(leader.page.locator(".alerts a").evaluateAll("links => links.map(link => link.href)"))
                    .asInstanceOf(InstanceOfAssertFactories.LIST)
                    .contains(followerUrl);
        }
    }

    private void createEvent(ConsoleTab tab) {
        tab.awaitText("main", "2 of 2");
        tab.clickLink("New event");
        tab.fillField("Event ID", "E1");
        tab.fillField("Name", MARKUP);
        tab.fillField("Target (MW)", "0.3");
        tab.clickButton("Preview");
        tab.awaitText("[aria-label=Shares]", "north", "south");
        assertThat(tab.page.locator("path.planned").getAttribute("d")).contains("L");
        tab.inspectPage("preview");
        tab.clickButton("Create event…");
        tab.inspectPage("confirmation");
        String confirmation = tab.confirmDialog();
        tab.awaitText(".verdict", "Target holds");

        String hardEnd = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss zzz", Locale.US)
                .format(getEvent("E1").hardEnd().atZone(ConsoleCluster.TIME_ZONE));
        assertThat(confirmation).contains(MARKUP, "0.3 MW", hardEnd).containsPattern("Homes\\s+≈ [1-9]\\d\\d\\s");
        tab.awaitText("main", MARKUP);
        tab.awaitCount("main :is(img, b)", 0);
    }

    private void amendEvent(ConsoleTab tab) throws IOException {
        tab.clickButton("Amend…");
        tab.fillField("Target (MW)", "0.5");
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "now 0.3 MW");
        tab.inspectPage("amendment");
        tab.clickButton("Amend event");
        tab.awaitText(".event-summary", "0.500", "Target holds");
        assertThat(tab.page.locator("path.measured").getAttribute("d")).contains("L");
        tab.awaitText("main", "Sustainable until", "MW can be held to the end");
        tab.inspectPage("event");

        // Once the target holds, rounds without a change push the others out of the table.
        tab.clickButton("Show changes only");
        tab.awaitCount("[aria-label=Rounds] tbody tr:not(:has(button))", 0);
        Path roundFile = tab.page
                .waitForDownload(() -> tab.findButton("CSV").first().click())
                .path();
        assertThat(Files.readAllLines(roundFile)).startsWith("device_id,change").hasSizeGreaterThan(1);
    }

    private void cancelWhileSouthIsCutOff(ConsoleTab tab) throws IOException {
        List<String> southDeviceIds = new ArrayList<>();
        cluster.center.readRoundDevices("E1", "south", 1, (deviceId, _) -> southDeviceIds.add(deviceId));
        tab.clickLink("Overview");
        cluster.setCutOff("south", true);
        tab.awaitText(".alerts", "Region south is cut off");
        tab.awaitText("header", "Total unknown");
        tab.inspectPage("overview-cut-off");

        tab.clickButton("Stop all…");
        tab.awaitText("dialog", "0.5 MW", "Region south is cut off");
        tab.inspectPage("stop-all");
        tab.clickButton("Stop all events");
        tab.awaitText(".notice", "Pending in south");
        tab.awaitText("header", "Cancel pending", "Not yet in effect there: Event E1");
        assertThat(countCurtailedDevices()).isPositive();

        String southUrl = tab.page.locator(".alerts a").getAttribute("href") + "/";
        try (ConsoleTab south = chromium.openTab(southUrl).signIn(administratorToken)) {
            south.awaitText("header", "Local control of south");
            south.awaitText(".event-summary", "Region's share");
            south.inspectPage("region-overview");
            south.searchSection("Devices", southDeviceIds.getFirst());
            south.clickButton("Exempt device…");
            south.fillField("Reason", "medical need");
            south.clickButton("Review");
            south.clickButton("Exempt");
            south.awaitText("[aria-label=Commands]", "Curtail", "Release");
            south.awaitText("[aria-label=Exemptions]", "medical need");
            south.inspectPage("region-device");
            south.awaitCount("dialog", 0);
            south.page.keyboard().press("Alt+s");
            south.awaitText("dialog", "Stop all events in south?");
            south.page.keyboard().press("Enter");
            south.awaitText(".notice", "Cancel of all events: acknowledged");
            south.clickLink("Audit log");
            south.awaitText("main tbody tr:first-child", "Cancel", "E1");
        }
        await().atMost(ConsoleCluster.TIMEOUT).until(() -> countCurtailedDevices() == 0);
    }

    private void publishVersionsAroundTheHeal(ConsoleTab tab) {
        tab.page.locator("main a[href='#result?event=E1']").click();
        tab.clickButton("Update result…");
        tab.clickButton("Compute");
        tab.awaitText("main", "Version 1 of 1", "These totals lack south");

        cluster.setCutOff("south", false);
        tab.awaitCount(".alerts .alert", 0);
        tab.clickButton("Update result…");
        tab.clickButton("Compute");
        tab.awaitText("[aria-label='Regional versions']", "south");
        tab.awaitText("main", "Differences from version");
        tab.page.navigate(tab.page.url() + "&base=1");
        tab.awaitText("main", "Differences from version 1");
        tab.awaitText("[aria-label='Device rows']", "Before (Wh)");
        tab.inspectPage("result");
    }

    private void checkProofAndExport(ConsoleTab tab) throws IOException {
        tab.page.locator("[aria-label='Device rows'] a").first().click();
        tab.awaitCount("[aria-label=Checks] .good", 4);
        List<Double> sumAndShedWh =
                tab.page.locator("section:has([aria-label=Readings]) .figures dd:not(.note)").allTextContents().stream()
                        .map(text -> Double.valueOf(text.replace('−', '-').replace(" Wh", "")))
                        .toList();
        assertThat(sumAndShedWh.get(0) - sumAndShedWh.get(1)).isBetween(-1.0, 1.0);
        tab.inspectPage("proof");
        Path proofFile = tab.page
                .waitForDownload(() -> tab.clickButton("Download proof"))
                .path();
        String versionHash = tab.page.locator("[aria-label=Checks] code").last().textContent();
        ConsoleCluster.runOfflineCli(
                "results audit",
                proofFile,
                "--public-key",
                cluster.directory.getSecrets().getResultsPublicKeyFile(),
                "--newest-hash",
                versionHash);

        tab.page.route("**/proof?*", ConsoleEndToEndTest::alterShed);
        tab.page.reload();
        tab.awaitText("[aria-label=Checks] tr:has(.critical)", "Merkle path");

        Path export = workDirectory.resolve("export");
        cluster.runCli("results export E1 --output", export);
        try (Stream<Path> files = Files.walk(export)) {
            List<Path> tables =
                    files.filter(file -> file.toString().endsWith(".csv")).toList();
            List<String> lines = new ArrayList<>();
            for (Path table : tables) {
                lines.addAll(Files.readAllLines(table));
            }
            assertThat(lines)
                    .filteredOn(line -> line.contains(FORMULA))
                    .isNotEmpty()
                    .allMatch(line -> line.contains("'" + FORMULA));
        }
    }

    /** Lets the first request reach the server, and discards its answer. */
    private static void dropFirstAnswer(Route route, List<String> keys) {
        keys.add(route.request().headerValue("Idempotency-Key"));
        if (keys.size() == 1) {
            assertThat(route.fetch().ok()).isTrue();
            route.abort();
        } else {
            route.resume();
        }
    }

    private static void alterShed(Route route) {
        var response = route.fetch();
        String body = response.text().replaceFirst("(\"shed_wh\" ?: ?)-?\\d+", "$1987654");
        route.fulfill(new Route.FulfillOptions().setResponse(response).setBody(body));
    }

    private ConsoleTab signIn(String token) {
        return chromium.openTab(cluster.getConsoleUrl("center")).signIn(token);
    }

    private void importDevices(String rows) throws IOException {
        Path file = workDirectory.resolve("devices.csv");
        cluster.runCli(
                "device import", Files.writeString(file, "device_id,region,device_type,rated_kw,home_id\n" + rows));
    }

    private EventSummary getEvent(String eventId) {
        return cluster.center.getEventStatus(eventId).event();
    }

    /** Asks the simulated appliances, not the servers. */
    private long countCurtailedDevices() {
        return cluster.fleet.getEventTruth("E1").curtailedCount();
    }
}
