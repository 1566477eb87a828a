package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fleet.population.Population;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks in Chromium that the console states nothing false after outages, lost responses and concurrent changes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleStateTest {
    private final Closer closer = Closer.create();
    private ConsoleCluster cluster;
    private Chromium chromium;
    private ConsoleTab tab;

    @BeforeAll
    void startClusterAndBrowser(@TempDir Path directory) throws IOException {
        chromium = new Chromium();
        closer.register(chromium::close);
        cluster = closer.register(new ConsoleCluster(directory));
        cluster.startServers(/* centerNodeCount= */ 1);
        cluster.startFleet(List.of(), "");
        startEvent("settled");
        cluster.center.cancelEvent(createKey(), "settled", CancelRequest.DEFAULT);
        cluster.runCli("results request settled");
    }

    @BeforeEach
    void openCenterTab() {
        tab = signIn("center");
    }

    @AfterEach
    void endFaultsAndEvents() throws Exception {
        cluster.resumeSites();
        cluster.center.cancelAllEvents(createKey(), CancelRequest.DEFAULT);
        tab.close();
    }

    @AfterAll
    void stopClusterAndBrowser() throws IOException {
        closer.close();
    }

    @Test
    void showsAPausedRegionAsUnknownLeftOutAndPendingUntilItResumes() throws Exception {
        DeviceDetails device = startEvent("paused");
        tab.openPage("event?event=paused");
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.center
                                .getEventStatus("paused")
                                .regions()
                                .getLast()
                                .rounds()
                                .size()
                        >= 3);
        cluster.pauseSite("south");
        try (ConsoleTab home = signIn("center")) {
            home.clickLink("Exemptions");
            home.clickButton("Add exemption…");
            home.fillField("Home IDs", device.homeId());
            home.fillField("Reason", "dialysis");
            home.clickButton("Review");
            home.clickButton("Exempt");
            var creation = CompletableFuture.runAsync(() -> createEvent("partial"));
            tab.awaitText(".verdict", "Total unknown");
            tab.awaitCount("path.partial[d*=L]", 1);
            tab.clickButton("Cancel event…");
            tab.awaitText("dialog", "Homes to release≥ ", "its homes are unknown");
            tab.clickButton("Cancel event");
            tab.awaitText(".notice", "Pending in south");
            tab.awaitText("[aria-label='Regions of the event'] tr:has-text('north')", "Cancelled");
            home.awaitText("tr:has-text('dialysis')", "Pending in south");
            creation.join();
            tab.clickLink("Events");
            tab.awaitText("tr:has-text('Peak paused')", "Cancel pending");
            tab.awaitText("tr:has-text('Peak partial')", "Region south left out");

            cluster.resumeSites();
            tab.awaitText(".notice", "Cancel of paused: acknowledged. In effect in north, south.");
            home.searchSection("Exemptions", "dialysis");
            home.awaitText("tr:has-text('dialysis')", "In force");
        }
        tab.openPage("event?event=paused");
        tab.awaitText(".verdict", "Cancelled", "release");
        assertThat(tab.page.locator("path.partial").getAttribute("d")).contains("L");
        tab.openPage("event?event=partial");
        tab.awaitText("[aria-label='Regions of the event'] tr:has-text('south')", "Left out");
    }

    @Test
    void followsALostRegionalCancelAndNamesItAsTheCauseOfTheShortfall() {
        startEvent("local");
        try (ConsoleTab south = signIn("south")) {
            south.openPage("event?event=local");
            south.dropNextResponse("**/cancel");
            south.page.route("**/v1/local-actions?*", Route::abort);
            south.clickButton("Cancel event…");
            south.clickButton("Cancel event");
            south.awaitText(".notice", "outcome unknown");
            south.clickButton("Back");
            south.page.unrouteAll();
            south.awaitText(".notice", "Cancel of local: acknowledged");
            south.clickLink("Audit log");
            south.awaitText("tbody tr:first-child", "Cancel event");
        }
        tab.openPage("event?event=local");
        tab.editResponses("**/v1/events/local?*", status -> reportShed(status, 0.01));
        tab.awaitText(".verdict", "MW was cancelled locally in south");
        assertThat(tab.page.locator(".verdict").textContent()).doesNotContain("Capacity");
        tab.awaitText("h2:has-text('Peak local')", "Region south cancelled locally");
        tab.clickButton("Amend…");
        tab.fillField("Target", "0.08");
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "The event has stopped in south");
    }

    @Test
    void createsOneEventWhenTheOperatorRepeatsADispatchWhoseResponseWasLost() {
        tab.dropNextResponse("**/v1/events");
        tab.page.route("**/v1/audit?*", Route::abort);
        previewEvent("lost");
        tab.clickButton("Create event…");
        tab.confirmDialog();
        tab.awaitText("dialog", "outcome unknown");
        tab.clickButton("Back");
        tab.page.unrouteAll();
        tab.awaitText(".notice", "New event: acknowledged");

        previewEvent("lost");
        tab.clickButton("Create event…");
        tab.confirmDialog();
        tab.awaitCount(".verdict", 1);
        assertThat(listEventsNamed("lost")).hasSize(1);

        previewEvent("lost");
        tab.clickButton("Create event…");
        assertThat(tab.confirmDialog()).contains("the same target and scope are already dispatched");
        tab.awaitCount(".verdict", 1);
        assertThat(listEventsNamed("lost")).hasSize(2);
    }

    @Test
    void asksAgainIfOtherRegionsWouldTakePartThanTheConfirmationShows() {
        tab.editResponses("**/v1/event-previews", preview -> {
            preview.withArray("regions").remove(1);
            preview.withArray("unreachable_regions").add("south");
        });
        previewEvent("regions");
        tab.clickButton("Create event…");
        tab.awaitText("dialog", "left out of the event: south");
        tab.page.unrouteAll();
        tab.confirmDialog();

        tab.awaitText("dialog", "did not take effect", "would run in regions north, south", "Regions north, south");
        assertThat(listEventsNamed("regions")).isEmpty();
        tab.confirmDialog();
        tab.awaitCount(".verdict", 1);
        assertThat(listEventsNamed("regions").getFirst().sharesMw()).containsOnlyKeys("north", "south");
    }

    @Test
    void showsThatACutOffRegionPreventsAnEventThatNamesItAndWhichCapacityTheGuardUses() {
        String deviceId = cluster.findDeviceId(
                device -> cluster.population.getRegion(device).equals("north"));
        tab.editResponses(
                "**/v1/event-previews",
                preview -> preview.withArray("unreachable_regions").add("south"));
        tab.openPage("new-event");
        tab.fillField("Target (MW)", "900");
        tab.fillField("Feeders", cluster.center.getDevice(deviceId).feeder());
        tab.clickButton("Preview");
        tab.awaitText("main", "so the event cannot be created: south", "times the capacity of");

        tab.editResponses("**/v1/event-previews", preview -> {
            preview.put("capacity_mw", 0).putArray("regions");
            preview.withArray("unreachable_regions").add("south");
        });
        tab.clickButton("Preview");
        tab.awaitText("main", "Capacity– MW");
    }

    @Test
    void showsThatARampInCurtailsBeforeTheStart() {
        previewEvent("ramp-in");
        tab.fillField(
                "Start",
                formatTime(Instant.now().plusSeconds(1320)).substring(0, 16).replace(' ', 'T'));
        tab.fillField("Ramp-in", "30");
        tab.clickButton("Preview");
        tab.clickButton("Create event…");

        assertThat(tab.confirmDialog()).contains("devices are curtailed from now on", "Priority");
        tab.awaitText(".event-summary", "Ramp-in from");
        tab.clickLink("Events");
        tab.awaitCount("tr:has-text('ramp-in') :text-is('Ramp-in')", 1);
    }

    @Test
    void reportsARepeatedDispatchWhoseEventWasCancelledAndThenCreatesANewOne() {
        dispatchWithoutAnswer("stopped");
        tab.clickButton("Back");
        tab.clickButton("Dismiss");
        tab.awaitText("header", "New event: no answer so far");
        cluster.center.cancelAllEvents(createKey(), CancelRequest.DEFAULT);

        previewEvent("stopped");
        tab.clickButton("Create event…");
        tab.confirmDialog();
        tab.awaitText("dialog", "has since been cancelled");
        assertThat(tab.page.locator(".notice").textContent()).doesNotContain("In effect");
        tab.confirmDialog();
        tab.awaitCount(".verdict", 1);
        assertThat(listEventsNamed("stopped")).hasSize(2);
    }

    @Test
    void keepsTheKeyOfAnUnansweredDispatchOverAReload() {
        dispatchWithoutAnswer("reloaded");
        tab.page.reload();

        previewEvent("reloaded");
        tab.clickButton("Create event…");
        tab.confirmDialog();
        tab.awaitCount(".verdict", 1);
        assertThat(listEventsNamed("reloaded")).hasSize(1);
    }

    @Test
    void keepsAnUnansweredDispatchFromTheNextOperatorOfTheTab() throws IOException {
        dispatchWithoutAnswer("unanswered");
        tab.clickButton("Back");
        tab.clickButton("Sign out");
        tab.signIn(createToken("dispatcher", "night"));

        previewEvent("unanswered");
        tab.clickButton("Create event…");
        assertThat(tab.confirmDialog()).doesNotContain("Retry");
        tab.awaitCount(".verdict", 1);
        assertThat(listEventsNamed("unanswered")).hasSize(2);
    }

    @Test
    void warnsOfADispatchThatIsOutstandingAfterItsDialogWasClosed() {
        List<Route> heldRequests = new ArrayList<>();
        tab.page.route("**/v1/events", heldRequests::add);
        previewEvent("held");
        tab.clickButton("Create event…");
        tab.confirmDialog();
        tab.awaitText("dialog", "Sending…");
        tab.page.keyboard().press("Escape");

        tab.awaitText("header", "New event: no answer so far", "cannot be withdrawn");
        tab.inspectPage("outstanding-request");
        tab.page.keyboard().press("Alt+s");
        tab.awaitText("dialog", "It may start after this stop");
        heldRequests.getFirst().resume();
        tab.awaitText(".notice", "New event: acknowledged");
        tab.awaitCount(".outstanding-requests .alert", 0);
    }

    @Test
    void showsTheRampOfARegionalCancelAndThenItsUnconfirmedReleases() {
        var scope = new Scope(List.of("north"), null, null, null);
        cluster.center.createEvent(
                createKey(),
                EventRequest.createRequest(
                        "northern", scope, 0.03, Instant.now().plusSeconds(3600)));
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.center.getEventStatus("northern").confirmedCount() > 0);
        try (OperatorClient north = OperatorClient.connectToSite(cluster.directory, "north")) {
            north.cancelEvent(createKey(), "northern", new CancelRequest(420L, null));
        }
        await().atMost(ConsoleCluster.TIMEOUT).until(() -> getEvent("northern").state() == EventState.CANCELLED);
        tab.page.reload();
        tab.awaitText(".top-bar", "Cancel ramp");

        cluster.disconnectDevices("northern");
        try (OperatorClient north = OperatorClient.connectToSite(cluster.directory, "north")) {
            north.cancelEvent(createKey(), "northern", CancelRequest.DEFAULT);
            await().atMost(ConsoleCluster.TIMEOUT)
                    .until(() -> getEvent("northern").hardEnd().isBefore(Instant.now()));
            assertThat(listUnfinishedEventIds(north)).contains("northern");
            assertThat(listUnfinishedEventIds(cluster.center)).contains("northern");
            tab.page.reload();
            tab.awaitText(".top-bar", "Releases unconfirmed");
            tab.clickButton("Stop all…");
            tab.awaitText("[aria-label='Events to cancel']", "northern");

            cluster.reconnectDevices();
            for (OperatorClient site : List.of(north, cluster.center)) {
                await().atMost(ConsoleCluster.TIMEOUT)
                        .until(() -> !listUnfinishedEventIds(site).contains("northern"));
            }
        }
    }

    @Test
    void keepsTheRunningEventsVerdictWhenARegionOfAFinishedEventDoesNotAnswer() {
        createEvent("finished");
        tab.awaitText("main", "Peak finished");
        cluster.center.cancelEvent(createKey(), "finished", CancelRequest.DEFAULT);
        tab.editResponses(
                "**/v1/events/finished?*",
                status -> status.withArray("unreachable_regions").add("south"));
        startEvent("running");
        tab.editResponses("**/v1/events/running?*", status -> reportShed(status, 0.06));

        tab.awaitText(".top-bar", "Target holds");
        tab.awaitText("[aria-label='Live events'] tbody tr:first-child", "Peak running");
    }

    @Test
    void leavesTwoConnectionsFreeForACancelWhateverTheNumberOfTabs() {
        List<Route> heldReads = new ArrayList<>();
        tab.page.context().route("**/v1/held", heldReads::add);
        Page otherTab = tab.page.context().newPage();
        otherTab.navigate(cluster.getConsoleUrl("center"));
        for (Page page : List.of(tab.page, otherTab)) {
            page.evaluate("""
                    async () => {
                      const { ApiClient } = await import("./console/scripts/core/api.js");
                      const api = new ApiClient(() => "", () => {});
                      globalThis.reads = Promise.all([1, 2, 3, 4].map(() => api.readJson("v1/held")));
                    }""");
        }
        tab.page.waitForCondition(() -> heldReads.size() >= 4);
        tab.clickButton("Stop all…");
        tab.clickButton("Stop all events");
        tab.awaitText(".notice", "Cancel of all events: acknowledged");
        assertThat(heldReads).hasSize(4);

        for (int index = 0; index < 8; index++) {
            int expectedCount = index + 1;
            tab.page.waitForCondition(() -> heldReads.size() >= expectedCount);
            heldReads.get(index).fulfill(new Route.FulfillOptions().setBody("1"));
        }
        assertThat(otherTab.evaluate("reads")).isEqualTo(List.of(1, 1, 1, 1));
    }

    @Test
    void needsASecondKeyPressToStopAllAndOpensOneDialog() {
        List<Route> stopRequests = new ArrayList<>();
        tab.page.route("**/v1/cancel-all", stopRequests::add);
        tab.findButton("Stop all…").focus();
        tab.page.keyboard().down("Enter");
        tab.page.keyboard().down("Enter");
        tab.page.keyboard().up("Enter");
        tab.page.keyboard().press("Alt+s");
        assertThat(tab.page.locator("dialog button.danger").allTextContents()).containsExactly("Stop all events");

        tab.clickButton("Back");
        tab.awaitCount("dialog", 0);
        tab.page.evaluate("dispatchEvent(new KeyboardEvent('keydown', {key: 'ß', code: 'KeyS', altKey: true}))");
        tab.awaitText("dialog", "Stop all events?");
        assertThat(stopRequests).isEmpty();
    }

    @Test
    void restoresANewEventsInputAndRefusesAnEventIdInUse() {
        previewEvent("draft");
        tab.fillField("Event ID", "settled");
        tab.clickLink("Devices");
        tab.awaitText("h1", "Homes and devices");
        tab.page.goBack();

        tab.awaitValue("Name", "draft");
        tab.clickButton("Preview");
        tab.awaitText("main .callout", "settled is already in use");
    }

    @Test
    void givesAnOldPreviewItsWholeDuration() {
        tab.editResponses(
                "**/v1/event-previews",
                preview -> List.of("start", "end", "hard_end")
                        .forEach(field -> preview.put(
                                field,
                                Instant.parse(preview.get(field).asText())
                                        .minusSeconds(1200)
                                        .toString())));
        previewEvent("old");
        tab.clickButton("Create event…");
        String confirmation = tab.confirmDialog();
        tab.awaitCount(".verdict", 1);

        EventSummary event = listEventsNamed("old").getFirst();
        assertThat(Duration.between(event.start(), event.end())).isCloseTo(Duration.ofHours(1), Duration.ofMinutes(1));
        assertThat(confirmation).contains(formatTime(event.hardEnd()));
    }

    @Test
    void showsAColleaguesTargetBeforeItSendsAnAmendment() {
        startEvent("shared");
        tab.openPage("event?event=shared");
        tab.awaitText("h1", "Event shared");
        tab.clickButton("Amend…");
        tab.fillField("Restore window", "3");
        cluster.center.amendEvent(createKey(), "shared", new AmendRequest(0.07, null, null, null));
        tab.awaitValue("Target", "0.07");
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "now 0.07 MW");
        cluster.center.amendEvent(createKey(), "shared", new AmendRequest(0.08, null, null, null));
        tab.clickButton("Amend event");
        tab.awaitText("dialog", "Nothing was sent", "now 0.08 MW");
        assertThat(getEvent("shared").restoreWindowS()).isEqualTo(7200);

        tab.clickButton("Amend event");
        tab.awaitText(".notice", "acknowledged");
        assertThat(getEvent("shared"))
                .returns(0.08, EventSummary::targetMw)
                .returns(180L, EventSummary::restoreWindowS);
    }

    @Test
    void keepsTheInputAndReportsErrorsInTheUnitsAndZoneOfTheForm() {
        previewEvent("scheduled");
        tab.fillField("Duration", "99999999999999999999");
        assertThat(tab.findField("Duration").evaluate("input => input.validationMessage"))
                .asString()
                .contains("10080");
        tab.fillField("Duration", "60");
        tab.fillField("Start", "2020-07-01T17:00");
        tab.clickButton("Preview");
        tab.awaitText("main .callout", "The start (2020-07-01 17:00:00 CDT) has passed");
        tab.fillField("Start", "2090-07-01T17:00");
        tab.clickButton("Preview");
        tab.clickButton("Create event…");
        tab.clickButton("Back");
        tab.awaitValue("Start", "2090-07-01T17:00");
        tab.clickButton("Create event…");
        tab.confirmDialog();

        tab.clickButton("Amend…");
        tab.fillField(
                "Start",
                formatTime(Instant.now().minusSeconds(3300)).substring(0, 16).replace(' ', 'T'));
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "has passed. To start now, enter the present time.");
        tab.fillField("Start", "2090-07-01T17:00");
        tab.fillField("End", "2090-07-01T16:00");
        tab.clickButton("Review");
        tab.awaitText("dialog", "The end (2090-07-01 16:00:00 CDT) must be after the start (2090-07-01 17:00:00 CDT)");
        tab.inspectPage("amend-error");
        tab.fillField("Start", "2090-07-01T15:00");
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "Amend event");
        tab.clickButton("Back");
        tab.awaitValue("End", "2090-07-01T16:00");
        tab.clickButton("Review");
        tab.clickButton("Amend event");
        tab.awaitText(".event-summary", "Start2090-07-01 15:00:00 CDT", "End2090-07-01 16:00:00 CDT");

        tab.clickLink("Exemptions");
        tab.clickButton("Add exemption…");
        tab.fillField("Device IDs", "mistyped");
        tab.fillField("Reason", "ventilator");
        tab.clickButton("Review");
        tab.clickButton("Exempt");
        tab.awaitText("dialog", "did not take effect");
        tab.page.keyboard().press("Escape");
        tab.awaitValue("Reason", "ventilator");
        tab.fillField("Reason", "   ");
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "Give a reason.");
    }

    @Test
    void showsARunningEventInABrowserWhoseClockIsSixHoursSlow() {
        createEvent("clock");
        tab.page.clock().setSystemTime(Instant.now().minus(Duration.ofHours(6)).toString());
        tab.page.reload();

        assertThat(Instant.parse((String) tab.page.evaluate("new Date().toISOString()")))
                .isBefore(Instant.now().minus(Duration.ofHours(5)));
        tab.awaitCount(
                "section:has(h2:has-text('Peak clock')) .event-summary :text-matches('· in (1 h|5[89] min)$')", 1);
    }

    @Test
    void offersTheRegionsConsolesAtOnceWhileTheCenterIsPaused() throws Exception {
        cluster.pauseSite("center");
        tab.clickButton("Stop all…");
        tab.clickButton("Stop all events");

        assertThat(tab.page.locator("dialog a").allTextContents()).contains("Console of north", "Console of south");
        tab.awaitText("dialog", "stop each region at its own console", "No answer from center-1", "Sending…");
        tab.inspectPage("stop-all-unanswered");
        cluster.resumeSites();
        tab.awaitText(".notice", "Cancel of all events");
    }

    @Test
    void showsAlarmsAndEstimatedPowerAndAmendsTheLimitOnCommandedLoad() {
        startEvent("alarm");
        tab.editResponses("**/v1/events/alarm?*", status -> {
            reportShed(status, 0.04);
            status.put("estimated_mw", 0.015);
            for (ObjectNode part : List.of(status, status.withObject("/regions/1"))) {
                part.put("shortfall_mw", 0.02).putArray("alarms").add("command_limit");
            }
        });
        tab.openPage("event?event=alarm");
        tab.awaitText("header", "Below target · alarm");
        tab.awaitText(
                "main", "Alarm in south: commanded load is at its limit", "withholds 0.020 MW", "0.015 estimated");
        tab.inspectPage("alarm");
        tab.clickButton("Amend…");
        tab.fillField("Limit", "400");
        tab.clickButton("Review");
        tab.clickButton("Amend event");
        tab.awaitText(".notice", "acknowledged");
        assertThat(cluster.center.getEventStatus("alarm").commandLimitPercent()).isEqualTo(400);
    }

    @Test
    void findsAHomeAndFollowsItsDeviceThroughACancelRampAndAMove() {
        DeviceDetails device = startEvent("ramp");
        tab.searchSection("Devices", device.homeId());
        DeviceDetails.Curtailment curtailment = device.live().curtailment();
        assertThat(curtailment.until()).isAfterOrEqualTo(getEvent("ramp").end());
        tab.awaitText(
                "[aria-label=Devices] tr:has-text('" + device.deviceId() + "')",
                "Curtailed",
                curtailment.action(),
                "Peak ramp");
        tab.inspectPage("home");
        tab.clickLink(device.deviceId());
        tab.awaitText("main", "Until" + formatTime(curtailment.until()), "MeteringMetered");

        cluster.center.cancelEvent(createKey(), "ramp", new CancelRequest(7200L, null));
        tab.awaitText("main", "Curtailed, in a cancel ramp");
        tab.clickLink("Peak ramp");
        tab.awaitText(".verdict", "Cancel ramp", " within ");
        tab.clickLink("Events");
        tab.awaitText("tr:has-text('Peak ramp')", "Cancel ramp");

        cluster.center.moveDevices(createKey(), new MoveRequest(List.of(device.deviceId()), "north"));
        tab.searchSection("Devices", device.deviceId());
        tab.awaitText("main", "Regionnorth", "Normal operation");
        tab.awaitText("[aria-label=Commands]", "Curtail", "ramp");
        try (ConsoleTab south = signIn("south")) {
            south.openPage("device?device=" + device.deviceId());
            south.awaitText("main", "Moved to north");
            assertThat(south.page.locator("main").textContent()).doesNotContain("Normal operation");
        }
    }

    @Test
    void showsADeviceAsCurtailedInTheRestoreWindowOnlyUntilItsOwnEnd() {
        DeviceDetails device = startEvent("restore");
        cluster.center.amendEvent(
                createKey(), "restore", new AmendRequest(null, Instant.now().plusSeconds(3), null, null));
        tab.searchSection("Devices", device.deviceId());
        tab.awaitText("main", "Curtailed, in the restore window");

        // After the device's end, its desired state is still the expired curtailment.
        tab.editResponses(
                "**/v1/devices/*",
                details ->
                        details.withObject("/live").put("is_curtailment", true).remove("curtailment"));
        tab.awaitText("main", "StateNormal operation");
    }

    @Test
    void listsARegionsOwnExemptionsAndFindsWhoRemovedOneOrCreatedAnUnnamedEvent() throws IOException {
        String northHomeId = exemptHome("north");
        String southHomeId = exemptHome("south");
        try (ConsoleTab south = signIn("south")) {
            south.clickLink("Exemptions");
            south.awaitText("main table", "Home " + southHomeId);
            south.awaitCount("a:text-is('" + northHomeId + "')", 0);
            removeExemption(south, southHomeId);
            south.clickLink("Audit log");
            south.awaitText("tr:has-text('Remove exemption')", "Home " + southHomeId);
        }
        removeExemption(tab, northHomeId);
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.runCli("audit list --search", southHomeId).contains("remove_exemption"));
        for (String homeId : List.of(southHomeId, northHomeId)) {
            tab.searchSection("Audit log", homeId);
            tab.awaitCount("tbody tr", 2);
            tab.awaitText("tbody tr:first-child", "admin", "Remove exemption", "Home " + homeId);
        }
        assertThat(tab.downloadLines("Download CSV"))
                .hasSize(3)
                .last()
                .asString()
                .contains("remove_exemption", northHomeId);
        tab.clickLink(northHomeId);
        tab.awaitText("h1", "Home " + northHomeId);

        String eventId = cluster.center
                .createEvent(
                        createKey(),
                        EventRequest.createRequest(
                                null, null, 0.01, Instant.now().plusSeconds(600)))
                .event()
                .eventId();
        tab.searchSection("Audit log", eventId);
        tab.awaitCount("tbody tr", 1);
        tab.awaitText("tbody", "admin", "Create event");
        tab.clickLink(eventId);
        tab.awaitText("h1", "Event " + eventId);
    }

    @Test
    void exportsEachVersionSortsDifferencesAndExplainsAnOldSharedProof(@TempDir Path exportDirectory)
            throws IOException {
        tab.clickLink("Results");
        String start = formatTime(getEvent("settled").start());
        tab.awaitText("tr:has-text('Peak settled')", start);
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> Mappers.JSON
                                .readTree(cluster.runCli("results request settled --json"))
                                .findValue("version")
                                .asInt()
                        > 1);
        cluster.runCli("results export settled --output", exportDirectory.resolve("export"));
        // The last column of the CLI's export is the row's hash.
        List<String> expectedRows = new ArrayList<>();
        for (String region : List.of("north", "south")) {
            Files.readAllLines(exportDirectory.resolve("export/regions/" + region + "/version-1/rows.csv")).stream()
                    .skip(1)
                    .forEach(row -> expectedRows.add("settled,Peak settled,%s,1,%s,%s"
                            .formatted(start.substring(0, 10), region, row.substring(0, row.lastIndexOf(',')))));
        }
        tab.openPage("result?event=settled&version=1");
        List<String> lines = tab.downloadLines("Download CSV");
        assertThat(lines.getFirst()).startsWith("\uFEFFevent_id,event_name,event_date,version,region,device_id,");
        assertThat(lines.subList(1, lines.size())).hasSizeGreaterThan(25).isEqualTo(expectedRows);

        tab.editResponses("**/proof?*", ConsoleStateTest::shareFirstInterval);
        tab.editResponses(
                "**/settled/results",
                versions -> versions.findParents("window_end")
                        .forEach(parameters -> ((ObjectNode) parameters)
                                .put(
                                        "window_end",
                                        Instant.parse(parameters
                                                        .get("window_start")
                                                        .asText())
                                                .plusSeconds(15)
                                                .toString())));
        tab.page.locator("[aria-label='Device rows'] a").first().click();
        tab.awaitText("[aria-label=Readings] tbody tr:first-child", "Not credited to this event");
        tab.awaitText("main", "Version 1 is superseded by version", "Sum of the intervals85.0 Wh");
        assertThat(tab.page.locator("[aria-label=Readings] td:nth-child(5)").allTextContents())
                .containsExactly("–", "40.0", "45.0");

        tab.editResponses(
                "**/changes?*",
                page -> page.withObject("/changes/%d/before"
                                .formatted(page.get("changes").size() - 1))
                        .put("shed_wh", 777_000));
        tab.openPage("result?event=settled&version=2");
        tab.awaitText("[aria-label='Device rows'] tbody tr:first-child", "777,000");
        tab.awaitText(
                "main", "Result of Peak settled", start, "of intervals measured", "Shed in ramps", "Ramp difference");
        assertThat(tab.downloadLines("Download CSV"))
                .hasSameSizeAs(lines)
                .last()
                .asString()
                .contains(",2,south,");

        tab.editResponses("**/changes?*", page -> {
            JsonNode change = page.at("/changes/0");
            page.putArray("changes").addAll(Collections.nCopies(300, change));
        });
        tab.page.reload();
        tab.clickButton("Show more");
        tab.clickButton("Show more");
        tab.awaitText("main", "The largest 400 of 600 rows");
        assertThat(tab.downloadLines("Download differences")).hasSize(601);
    }

    @Test
    void showsTheRampsAndMissingIntervalsOfAProofAsItsRowCountsThem() {
        tab.editResponses("**/proof?*", proof -> {
            shareFirstInterval(proof);
            // The shares of the real window would be an overrun of the shortened one.
            proof.withObject("/row/participant").putArray("interval_shares");
            ObjectNode readings = proof.withObject("/readings");
            List.of("interval_offsets", "energy_wh", "flags")
                    .forEach(name -> readings.withArray(name).remove(0));
        });
        tab.editResponses(
                "**/settled/results",
                versions -> versions.findParents("window_end")
                        .forEach(parameters -> ((ObjectNode) parameters)
                                .put(
                                        "window_end",
                                        Instant.parse(parameters
                                                        .get("window_start")
                                                        .asText())
                                                .plusSeconds(10)
                                                .toString())
                                .withObject("/event")
                                .put("ramp_out_interval_count", 1)));
        tab.openPage("result?event=settled&version=1");

        tab.page.locator("[aria-label='Device rows'] a").first().click();

        tab.awaitText("[aria-label=Readings] tr:has-text('Ramp-out') td:nth-child(5)", "45.0");
        tab.awaitText("main", "Sum of the intervals40.0 Wh", "Sum of the ramps45.0 Wh", "after its release");
        tab.awaitCount("[aria-label=Readings] tr:has-text('Missing')", 0);
        tab.inspectPage("proof-with-ramp");
    }

    @Test
    void leavesFinishedEventsFinishedWhenAllAreStoppedBesideAPausedRegion() throws Exception {
        for (String eventId : List.of("gradual", "regional")) {
            createEvent(eventId);
        }
        cluster.runCli("event cancel gradual --ramp 1s");
        try (ConsoleTab south = signIn("south")) {
            south.clickButton("Stop all…");
            south.clickButton("Stop all events");
            south.awaitText(".notice", "Cancelled: ", "regional");
        }
        startEvent("ongoing");
        tab.openPage("result?event=settled&version=1");
        String northDeviceId = tab.page
                .locator("[aria-label='Device rows'] tr:has-text('north') a")
                .first()
                .textContent();
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> Instant.now().isAfter(getEvent("gradual").hardEnd().plusSeconds(4)));
        cluster.pauseSite("south");
        tab.awaitText(".alerts", "Region south is cut off");

        cluster.center.cancelAllEvents(createKey(), CancelRequest.DEFAULT);

        tab.clickLink("Events");
        tab.awaitText("tr:has-text('Peak ongoing')", "Cancel pending");
        tab.awaitCount("tr:has-text('Not yet in effect')", 1);

        tab.page.route("**/results/regions/south/**", _ -> {});
        tab.openPage("result?event=settled&version=1");
        tab.clickButton("Download CSV");
        tab.awaitText(".notice", "Region south is cut off");
        tab.openPage("proof?event=settled&version=1&device=" + northDeviceId);
        tab.awaitText("main", "Selected, stratum", "No answer from south");

        previewEvent("cut off");
        tab.findField("north").uncheck();
        tab.clickButton("Preview");
        tab.awaitText("main", "the event cannot be created");
        assertThat(tab.page.locator("main").textContent()).doesNotContain("Create event", "0.000", "None.");
    }

    @Test
    void keepsTheEventFormThroughAReloadAndNamesItsInvalidField() {
        previewEvent("draft");

        tab.page.reload();

        tab.awaitValue("Name", "draft");
        tab.fillField("Feeders", ",");
        tab.clickButton("Preview");
        tab.awaitText("main .callout.critical", "Enter 1 to 5000 feeders");
    }

    @Test
    void showsTheShortfallAndTheReplacedEndOfAnAmendment() {
        startEvent("raised");
        Instant end = getEvent("raised").end();
        tab.openPage("event?event=raised");
        tab.clickButton("Amend…");
        tab.fillField("Target", "500");
        tab.fillField(
                "End",
                end.plusSeconds(600)
                        .atZone(ConsoleCluster.TIME_ZONE)
                        .toLocalDateTime()
                        .truncatedTo(ChronoUnit.MINUTES)
                        .toString());

        tab.clickButton("Review");

        tab.awaitText("dialog[open]", "MW short of the target", "now " + formatTime(end));
        tab.inspectPage("amendment");
    }

    @Test
    void marksAMeasurementThatLacksARegionAndFitsNarrowScreens() {
        String eventId = "narrow-" + "x".repeat(55);
        DeviceDetails device = startEvent(eventId);
        tab.page.setViewportSize(1280, 800);
        tab.editResponses("**/v1/events/narrow*", status -> {
            reportShed(status, 0.06);
            status.withObject("/regions/0").remove("measured_mw");
            status.putArray("unmeasured_regions").add("north");
        });

        tab.openPage("event?event=" + eventId);
        tab.awaitText(".event-summary", "Measured, partial");
        checkNoTableScrolls("event-at-1280");
        tab.clickLink("Events");
        tab.awaitText("tbody", "Peak settled");
        checkNoTableScrolls("events-at-1280");

        tab.page.setViewportSize(390, 800);
        tab.openPage("home?home=" + device.homeId());
        tab.awaitText(
                "[aria-label=Devices]",
                formatTime(device.live().commands().getLast().start()));
        tab.awaitText("[aria-label=Commands]", "Curtail");
        checkNoTableScrolls("home-on-a-phone");
        tab.openPage("home?home=absent");
        tab.awaitText("main", "No enrolled device has the home ID absent");
    }

    private void checkNoTableScrolls(String screenshotName) {
        tab.inspectPage(screenshotName);
        assertThat(
                        tab.page.evaluate(
                                "[...document.querySelectorAll('.table-container')].filter(table => table.scrollWidth > table.clientWidth).map(table => table.ariaLabel).join()"))
                .isEqualTo("");
    }

    @Test
    void importsAMedicalListByASavedMappingAndFindsACorrectionByItsHome(@TempDir Path directory) throws IOException {
        cluster.runCli(
                "mapping set billing",
                Files.writeString(directory.resolve("billing.yaml"), "columns: {Premise: home_id}"));
        tab.clickLink("Exemptions");
        tab.clickButton("Import list…");
        tab.findField("CSV file")
                .setInputFiles(Files.writeString(
                        directory.resolve("list.csv"), "Premise,Reason,Phone\nP-77,ventilator,555\n"));
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "no header with the columns");
        tab.findField("Mapping").selectOption("billing");
        tab.clickButton("Review");
        tab.awaitText("dialog[open]", "New exemptions1", "exact ID (1): line 2", "Ignored columnsPhone");
        tab.inspectPage("import-list");
        tab.clickButton("Import");
        tab.awaitText(".notice", "Import of list.csv: acknowledged");
        tab.awaitText("tr:has-text('ventilator')", "P-77");

        DeviceDetails device = cluster.center.getDevice(Population.formatDeviceId(650));
        String row = "%s,%s,5,1\n"
                .formatted(device.deviceId(), Instant.now().minusSeconds(7200).truncatedTo(ChronoUnit.HOURS));
        cluster.runCli(
                "readings correct --reason misread",
                Files.writeString(
                        directory.resolve("fix.csv"), "device_id,interval_start,interval_seconds,energy_wh\n" + row));
        for (String id : List.of(device.deviceId(), device.homeId())) {
            tab.searchSection("Audit log", id);
            tab.awaitText("main[data-key*=search] tr:has-text('Correct readings')", "Device " + device.deviceId());
        }
    }

    @Test
    void warnsOfEveryLineOfAMedicalListThatProtectsNobody(@TempDir Path directory) throws IOException {
        var list = new StringBuilder("home_id,reason,until\n");
        IntStream.range(0, 9).forEach(number -> list.append("U-%d,mistyped,\n".formatted(number)));
        IntStream.range(0, 7).forEach(number -> list.append("E-%d,ended,2020-01-01\n".formatted(number)));
        String[] expectedTexts = {"(9): lines 2, 3, 4, 5, 6, 7, 8, 9, 10", "(7): lines 11, 12, 13, 14, 15, 16, 17"};
        tab.clickLink("Exemptions");
        tab.clickButton("Import list…");
        tab.findField("CSV file").setInputFiles(Files.writeString(directory.resolve("typos.csv"), list));
        tab.clickButton("Review");
        tab.awaitText("dialog[open] .callout.warning", expectedTexts);

        tab.clickButton("Import");

        tab.awaitText(".notice .warning", "have expired: 16");
        tab.awaitText("tr:has-text('U-8')", "Nobody enrolled");
        tab.clickLink("Audit log");
        tab.clickLink("Exemptions");
        tab.awaitText("main .callout.warning:has-text('typos.csv')", expectedTexts);
        tab.inspectPage("import-warning");
    }

    @Test
    void findsTheExemptionOfADeviceByItsHomeAndTheReverse() {
        DeviceDetails device = cluster.center.getDevice(Population.formatDeviceId(0));
        cluster.center.addExemption(
                createKey(),
                ExemptionRequest.ofDevices(ExemptionKind.OPT_OUT, List.of(device.deviceId()), "by device"));
        cluster.center.addExemption(
                createKey(), new ExemptionRequest(null, null, List.of(device.homeId()), "by home", null, null));

        for (String section : List.of("Exemptions", "Audit log")) {
            for (String id : List.of(device.deviceId(), device.homeId())) {
                tab.searchSection(section, id);
                tab.awaitText("main[data-key*=search] tbody", "by device", "by home");
            }
        }
        tab.searchSection("Audit log", "Add exemption");
        tab.awaitText("main[data-key*=Add] tr:has-text('by device')", "Kind: opt-out");
    }

    @Test
    void marksAnOptOutOfAFinishedEventAndCountsWhatABulkRemovalCovers() {
        List<String> deviceIds = List.of(Population.formatDeviceId(700), Population.formatDeviceId(701));
        createEvent("declined");
        cluster.center.addExemption(
                createKey(),
                new ExemptionRequest(ExemptionKind.OPT_OUT, deviceIds, null, "one event", null, "declined"));
        cluster.center.cancelEvent(createKey(), "declined", CancelRequest.DEFAULT);

        tab.searchSection("Exemptions", "one event");
        tab.awaitText("main[data-key*=search] tbody", "Event not running", "The event's end");
        tab.clickButton("Remove…");
        tab.awaitText("dialog", "for all 2 homes and devices");
    }

    @Test
    void listsTheReasonOfARegionalExemptionInTheCentersAuditLog() {
        DeviceDetails device = cluster.center.getDevice(Population.formatDeviceId(10));
        String key = createKey();
        try (OperatorClient region = OperatorClient.connectToSite(cluster.directory, device.region())) {
            region.addExemption(
                    key, ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of(device.deviceId()), "nebulizer"));
        }
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.runCli("audit list --search", key).contains("add_exemption"));

        assertThat(cluster.runCli("audit list --json --search", key)).contains("nebulizer");
    }

    @Test
    void namesWhatARegionalRemovalLeavesCovered() {
        List<String> deviceIds = IntStream.range(1, cluster.population.getDeviceCount())
                .mapToObj(index -> cluster.center.getDevice(Population.formatDeviceId(index)))
                .gather(Gatherers.windowSliding(2))
                .skip(20)
                .filter(pair -> pair.getFirst().homeId().equals(pair.getLast().homeId()))
                .findFirst()
                .orElseThrow()
                .stream()
                .map(DeviceDetails::deviceId)
                .toList();
        DeviceDetails staying = cluster.center.getDevice(deviceIds.getFirst());
        String otherRegion = staying.region().equals("north") ? "south" : "north";
        cluster.center.moveDevices(createKey(), new MoveRequest(List.of(deviceIds.getLast()), otherRegion));
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() ->
                        cluster.center.getDevice(deviceIds.getLast()).region().equals(otherRegion));
        cluster.center.addExemption(
                createKey(), new ExemptionRequest(null, null, List.of(staying.homeId()), "divided", null, null));

        try (ConsoleTab region = signIn(staying.region())) {
            region.searchSection("Exemptions", "divided");
            region.awaitCount("main[data-key*=search] tbody tr", 1);
            region.clickButton("Remove…");
            region.awaitText("dialog", "Its devices in " + staying.region(), "unless another exemption");
            region.clickButton("Remove");
        }
        tab.searchSection("Exemptions", "divided");
        tab.awaitText("tr:has-text('divided')", "Device " + deviceIds.getLast());
    }

    @Test
    void showsAHomesOwnOptOutAndAnUnconfirmedCurtailment() {
        DeviceDetails device = startEvent("unconfirmed");
        tab.editResponses(
                "**/v1/homes/*",
                home -> home.findParents("is_confirmed")
                        .forEach(live ->
                                ((ObjectNode) live).put("is_confirmed", false).put("is_opted_out_locally", true)));
        tab.openPage("home?home=" + device.homeId());

        tab.awaitText("main", "Unconfirmed: curtailment sent", "Opted out at the device: ");
        assertThat(tab.page.locator("main").textContent()).doesNotContain("None.");
    }

    @Test
    void reportsAnUnknownVersionAnUnmeasuredReboundAndASearchForADot() {
        tab.openPage("result?event=settled&version=999");
        tab.awaitText("main", "has no result version 999");
        tab.editResponses("**/settled/results", versions -> {
            versions.findParents("rebound_wh").forEach(totals -> ((ObjectNode) totals).put("rebound_wh", 0));
            versions.findParents("published_at")
                    .forEach(manifest -> ((ObjectNode) manifest).put("published_at", "2020-01-01T00:00:00Z"));
        });
        tab.openPage("result?event=settled&version=1");
        tab.awaitText("main", "Rebound–");
        tab.searchSection("Devices", ".");
        tab.awaitText("main", "No home or device matches");
    }

    @Test
    void marksARefusedResultRequestInTheAuditLog() {
        Instant start = Instant.now().plus(Duration.ofDays(1));
        cluster.center.createEvent(
                createKey(), new EventRequest("tomorrow", null, null, 0.01, start, null, 600L, null, null, null, true));
        tab.openPage("result?event=tomorrow");
        tab.awaitText("h1", "tomorrow");
        tab.clickButton("Update result…");
        tab.clickButton("Compute");
        tab.awaitCount("dialog .callout.critical", 1);
        assertThat(tab.page.locator(".page-header").textContent()).doesNotContain("started");
        tab.clickButton("Back");

        tab.searchSection("Audit log", "tomorrow");
        tab.awaitText("main[data-key*=search] tbody tr:first-child", "Request results", "Refused", "Event tomorrow");
        tab.awaitCount("tbody tr:has-text('Request results')", 1);
        tab.openPage("event?event=absent");
        tab.awaitText("main", "Unknown event ID absent");
    }

    @Test
    void showsBothRowsOfADeviceThatMovedDuringTheEventAndRetriesAFailedProof() {
        String deviceId = startEvent("moved").deviceId();
        cluster.center.moveDevices(createKey(), new MoveRequest(List.of(deviceId), "north"));
        cluster.center.cancelEvent(createKey(), "moved", CancelRequest.DEFAULT);
        cluster.runCli("results request moved");
        tab.page.route("**/north/**/proof?*", Route::abort);
        tab.openPage("proof?event=moved&device=" + deviceId);
        tab.awaitText("main", "Selected, stratum", "No answer from north");

        // North answers with a control row, as it does for a device that arrives before a late survey.
        tab.page.unrouteAll();
        tab.page.route("**/north/**/proof?*", route -> {
            String southProof = route.fetch(new Route.FetchOptions()
                            .setUrl(route.request().url().replace("/north/", "/south/")))
                    .text();
            route.fulfill(new Route.FulfillOptions()
                    .setBody(southProof.replaceAll("\"treated\" ?: ?true", "\"treated\":false")));
        });
        tab.clickButton("Retry");
        tab.awaitText("main", "in the rows of south and north below", "Selected, stratum", "Control, stratum");
        assertThat(tab.page
                        .waitForDownload(
                                () -> tab.findButton("Download proof").first().click())
                        .suggestedFilename())
                .contains(deviceId);
    }

    @Test
    void marksAResultThatLacksAPeriodLostInARebuild() {
        tab.editResponses(
                "**/results{,?*}",
                body -> body.findParents("rows_root")
                        .getLast()
                        .withObject("/lost_period")
                        .put("start", "2027-07-01T22:00:00Z")
                        .put("end", "2027-07-01T22:30:00Z"));
        tab.clickLink("Results");
        tab.awaitText("main", "Lacks a period");
        tab.clickLink("Peak settled");
        tab.awaitText("main", "Region south lost its commands from 2027-07-01 17:00:00 CDT to 2027-07-01 17:30:00 CDT");
    }

    @ParameterizedTest
    @CsvSource({
        "viewer, Overview|Events|Forecast|Devices|Results|Audit log, ''",
        "dispatcher, Overview|Events|Forecast|Devices|Exemptions|Results|Audit log, Update result…",
        "call_center, Overview|Events|Devices|Exemptions|Results|Audit log, ''",
        "settlement, Overview|Events|Devices|Results, Download CSV|Update result…"
    })
    void offersARoleOnlyPagesThatWork(String role, String expectedSections, String expectedResultActions)
            throws IOException {
        try (ConsoleTab roleTab = signInWithRole(role)) {
            List<String> forbiddenUrls = new ArrayList<>();
            roleTab.page.onResponse(response -> {
                if (response.status() == 403) {
                    forbiddenUrls.add(response.url());
                }
            });
            roleTab.awaitText("nav", "Overview");
            List<String> sections = roleTab.page.locator("nav a").allTextContents();
            assertThat(String.join("|", sections)).isEqualTo(expectedSections);
            for (String address : List.of(
                    "events",
                    "devices",
                    "exemptions",
                    "results",
                    "audit",
                    "faulty-meters",
                    "device?device=" + cluster.findDeviceId(_ -> true),
                    "result?event=settled")) {
                roleTab.openPage(address);
                roleTab.awaitCount("main[data-key='#" + address + "']:not(:has-text('Loading…'))", 1);
                roleTab.awaitCount("main .callout.critical", 0);
            }
            assertThat(String.join(
                            "|", roleTab.page.locator(".page-header button").allTextContents()))
                    .isEqualTo(expectedResultActions);
            assertThat(forbiddenUrls).isEmpty();
        }
    }

    @Test
    void refusesTheSignInOfARoleWithoutPages() throws IOException {
        try (ConsoleTab roleTab = signInWithRole("metrics")) {
            roleTab.awaitText("main.sign-in", "The role metrics cannot use the console");
        }
    }

    @Test
    void listsAndExportsDevicesAndShowsFaultyMeters() throws IOException {
        tab.clickLink("Devices");
        tab.awaitCount("tbody tr", 50);
        assertThat(tab.downloadLines("Download CSV")).hasSize(cluster.population.getDeviceCount() + 1);
        tab.editResponses(
                "**/v1/faulty-meters?*south",
                page -> page.withArray("items")
                        .addObject()
                        .put("device_id", "stuck")
                        .put("diagnosis", "constant")
                        .put("is_disqualified", true));
        tab.clickLink("Faulty meters");
        tab.awaitText("tr:has-text('stuck')", "Constant readings", "Yes");
    }

    private ConsoleTab signIn(String site) {
        ConsoleTab siteTab = chromium.openTab(cluster.getConsoleUrl(site))
                .signIn(cluster.directory.getSecrets().readAdministratorToken());
        siteTab.awaitText("h1", "Overview");
        return siteTab;
    }

    private ConsoleTab signInWithRole(String role) throws IOException {
        return chromium.openTab(cluster.getConsoleUrl("center")).signIn(createToken(role, role));
    }

    private String createToken(String role, String principal) throws IOException {
        return Mappers.JSON
                .readTree(cluster.runCli("token create --json --role", role, principal))
                .get("token")
                .asText();
    }

    private void previewEvent(String name) {
        tab.clickLink("Events");
        tab.clickLink("New event");
        tab.fillField("Name", name);
        tab.fillField("Target (MW)", "0.02");
        tab.clickButton("Preview");
    }

    private void dispatchWithoutAnswer(String name) {
        tab.dropNextResponse("**/v1/events");
        tab.page.route("**/v1/audit?*", Route::abort);
        previewEvent(name);
        tab.clickButton("Create event…");
        tab.confirmDialog();
        tab.awaitText("dialog", "outcome unknown");
    }

    private void createEvent(String eventId) {
        var request =
                new EventRequest(eventId, "Peak " + eventId, null, 0.06, null, null, 3600L, 7200L, null, null, true);
        assertThat(cluster.center.createEvent(createKey(), request).outcome())
                .isIn(Outcome.ACKNOWLEDGED, Outcome.PENDING);
    }

    /** Creates an event, and returns the device of south's first round that is curtailed the longest. */
    private DeviceDetails startEvent(String eventId) {
        createEvent(eventId);
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.center.getEventStatus(eventId).regions().stream()
                        .allMatch(region -> region.confirmedCount() > 0));
        List<String> deviceIds = new ArrayList<>();
        try {
            cluster.center.readRoundDevices(eventId, "south", 1, (deviceId, _) -> deviceIds.add(deviceId));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deviceIds.stream()
                .map(cluster.center::getDevice)
                .filter(device -> device.live().curtailment() != null)
                .max(Comparator.comparing(device -> device.live().curtailment().until()))
                .orElseThrow();
    }

    private String exemptHome(String region) {
        String homeId = cluster.center
                .getDevice(cluster.findDeviceId(
                        device -> cluster.population.getRegion(device).equals(region)))
                .homeId();
        cluster.center.addExemption(
                createKey(), new ExemptionRequest(null, null, List.of(homeId), "oxygen", null, null));
        return homeId;
    }

    private static void removeExemption(ConsoleTab siteTab, String homeId) {
        siteTab.searchSection("Exemptions", homeId);
        siteTab.awaitCount("main[data-key*=search] tbody tr", 1);
        siteTab.clickButton("Remove…");
        siteTab.clickButton("Remove");
        siteTab.awaitText(".notice", "acknowledged");
    }

    /** Replaces the noisy measurement of a small event with an exact one. */
    private static void reportShed(ObjectNode status, double measuredMw) {
        status.put("measured_mw", measuredMw);
        status.get("regions")
                .forEach(region -> ((ObjectNode) region)
                        .put("measured_mw", measuredMw / 2)
                        .put("margin_mw", 0)
                        .put("settling_mw", 0));
    }

    /** Gives the device a shed of 49, 40 and 45 Wh, of which the first belongs to another event. */
    private static void shareFirstInterval(ObjectNode proof) {
        proof.putArray("baseline_wh").add(100).add(100).add(100);
        ObjectNode readings = proof.withObject("/readings");
        readings.putArray("interval_offsets").add(0).add(1).add(2);
        readings.putArray("energy_wh").add(51).add(60).add(55);
        readings.putArray("flags").add(1).add(1).add(1);
        proof.withObject("/row")
                .put("shed_wh", 85)
                .withObject("/participant")
                .put("treated", true)
                .putArray("excluded_intervals")
                .addObject()
                .put("start", 0)
                .put("end", 1);
    }

    private List<EventSummary> listEventsNamed(String name) {
        return cluster.center.listEvents(new PageRequest(null, 1000)).items().stream()
                .filter(event -> name.equals(event.name()))
                .toList();
    }

    private static List<String> listUnfinishedEventIds(OperatorClient site) {
        var request = ApiRequest.createRequest("GET", "/v1/events").withQuery("unfinished_only", true);
        return site.sendRequest(request, JsonNode.class).findValuesAsText("event_id");
    }

    private EventSummary getEvent(String eventId) {
        return cluster.center.getEventStatus(eventId).event();
    }

    private static String formatTime(Instant time) {
        return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss zzz", Locale.US)
                .format(time.atZone(ConsoleCluster.TIME_ZONE));
    }

    private static String createKey() {
        return UUID.randomUUID().toString();
    }
}
