package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.LoadShape;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks in Chromium that each review of an event, an amendment or a held request describes what then happens. */
class ConsoleReviewTest extends ConsoleFixture {
    private static final String FEEDERS = "F1, F2, F3, F4, F5, F6, F7, F8, F9";
    private static final String DIALOG = "dialog[open]";

    private String approverToken;

    @BeforeAll
    void enrollProgram() throws IOException {
        var devices = new StringBuilder("device_id,region,device_type,rated_kw,program,substation,feeder\n");
        // These never connect, and count for the guard on the target only just after a start. Their ratings are too
        // low for it then too, so that it cannot change between a preview and its request.
        IntStream.rangeClosed(1, 9)
                .forEach(n -> devices.append("smart-%d,north,thermostat,1,smart,S1,F%<d\n".formatted(n)));
        cluster.runCli("program set smart --max-events-per-season 100");
        cluster.runCli("device import", writeFile("smart.csv", devices.toString()));
        approverToken =
                runForJson("token create grace --role dispatcher").get("token").asText();
    }

    @Test
    void reviewsAFlatEventAndItsAmendmentWithEveryField() {
        openForm(Map.of("Event ID", "flat", "Name", "Every field", "Start", "2090-07-01T17:00", "Duration", "90"));
        fillFields(Map.of(
                "Substations",
                "S1",
                "Feeders",
                FEEDERS,
                "Programs",
                "smart",
                "Restore window",
                "20",
                "Ramp-in",
                "15",
                "Rebound limit",
                "0.5",
                "Return limit",
                "0.25",
                "Setpoint offset",
                "2.5",
                "Pre-cooling",
                "24",
                "Priority",
                "70"));
        tab.page.getByLabel("south").uncheck();
        tab.page.getByLabel("Battery").uncheck();
        String review = dispatchEvent("review-flat");

        EventSummary event = getEvent("flat");
        assertThat(event.loadShape()).isEqualTo(new LoadShape(0.5, 0.25, 2.5, null, 1440L));
        assertThat(event.scope().programs()).containsExactly("smart");
        assertThat(event.hardEnd()).isEqualTo("2090-07-01T23:50:00Z");
        assertReviewDescribes(review, event);
        assertThat(review)
                .contains(
                        "Every field",
                        "Setpoint offset of 2.5 °C",
                        "24 min before",
                        "Rebound limit 0.5 MW",
                        "0.25 MW a minute",
                        "2090-07-01 16:21:00 CDT");

        review = amendEvent(
                "review-flat-amend",
                Map.of(
                        "Target",
                        "0.03",
                        "Start",
                        "2090-07-01T18:00",
                        "End",
                        "2090-07-01T20:00",
                        "Restore window",
                        "30",
                        "Limit",
                        "300"));

        assertThat(getEvent("flat").hardEnd()).isEqualTo("2090-07-02T01:30:00Z");
        assertReviewDescribes(review, getEvent("flat"));
        assertThat(review)
                .contains(
                        "Target 0.03 MW now 0.02 MW",
                        "2090-07-01 17:21:00 CDT",
                        cluster.center.getEventStatus("flat").commandLimitPercent() + "% now 200%");
    }

    @Test
    void reviewsASteppedEventAndEachKindOfAmendment() {
        openForm(Map.of(
                "Event ID",
                "stepped",
                "Start",
                "2090-07-01T23:00",
                "Duration",
                "180",
                "Cycling",
                "40",
                "Later steps",
                "23:30, 0.05\n0:30, 0\n1:00, 0.03"));
        assertReviewDescribes(dispatchEvent("review-stepped"), "stepped", 0.02, 0.05, 0.0, 0.03);
        assertThat(getEvent("stepped").steps().getLast().start()).isEqualTo("2090-07-02T06:00:00Z");
        tab.awaitText(".event-summary", "Cycling, 40% off");

        assertReviewDescribes(
                amendEvent("review-step-target", Map.of("Target", "0.04")), "stepped", 0.04, 0.05, 0.0, 0.03);
        assertReviewDescribes(
                amendEvent("review-step-end", Map.of("End", "2090-07-02T00:45")), "stepped", 0.04, 0.05, 0.0);
        assertReviewDescribes(
                amendEvent("review-step-start", Map.of("Start", "2090-07-02T23:00", "End", "2090-07-03T00:45")),
                "stepped",
                0.04,
                0.05,
                0.0);
        String review = amendEvent("review-step-new", Map.of("New steps", "23:45, 5"));
        assertReviewDescribes(review, "stepped", 0.04, 0.05, 5.0);
        assertThat(review).contains("Highest target 5 MW now 0.05 MW", "MW short of the target");
    }

    @Test
    void namesTheProgramOfAnEventOnEveryPage() {
        openForm(Map.of("Event ID", "program", "Programs", "smart", "Start", "2090-07-01T17:00"));

        assertThat(dispatchEvent("review-program")).contains("Program smart").doesNotContain("Whole fleet");
        tab.awaitText("h2:has-text('program')", "Program smart");
        tab.clickLink("Events");
        tab.awaitText("tr:has(a:text-is('program'))", "Program smart");
        tab.saveScreenshot("list-program");
    }

    @Test
    void namesALocallyCancelledShareWhileItsDevicesStillShed() {
        startEvent("halved", "--target-mw 0.1");
        cluster.runCli("event cancel halved --site north --ramp 7m");
        // The measurement of so few devices is noisy.
        tab.editResponses("**/v1/events/halved?*", status -> status.put("measured_mw", 0.1));
        tab.openPage("event?event=halved");

        tab.awaitText(".verdict", "Share lost", "MW was cancelled locally in north");
        tab.saveScreenshot("share-lost");
    }

    @Test
    void showsPrecoolingInTheReviewOnThePageAndInStopAll() {
        Instant start = Instant.now().plus(Duration.ofMinutes(20)).truncatedTo(ChronoUnit.MINUTES);
        openForm(Map.of(
                "Event ID", "precool", "Start", formatInput(start), "Pre-cooling", "24", "Setpoint offset", "2"));

        assertThat(dispatchEvent("review-precool")).containsPattern("Regions north, south Now ");
        tab.awaitText(".verdict", "Pre-cooling");
        tab.awaitText(".event-summary", "24 min before", "offset of 2 °C");
        tab.saveScreenshot("precool");
        tab.clickButton("Stop all…");
        tab.awaitText("dialog tr:has-text('precool')", "Pre-cooling");
        tab.saveScreenshot("precool-stop-all");
    }

    @Test
    void saysThatACancelIgnoresTheReboundLimit() {
        startEvent("limited", "--target-mw 0.05 --max-rebound-mw 0.04");
        tab.openPage("event?event=limited");

        for (String button : List.of("Cancel event…", "Stop all…")) {
            tab.clickButton(button);
            tab.awaitText(DIALOG, "A cancel ignores the rebound limit (0.04 MW of limited)");
            tab.saveScreenshot("rebound-" + button.substring(0, 4));
            tab.clickButton("Back");
        }
    }

    @Test
    void drawsThePlanInTheZoneOfTheEventsRegion() {
        tab.editResponses(
                "**/v1/session",
                session -> ((ObjectNode) session.at("/regions/1")).put("time_zone", "America/Los_Angeles"));
        tab.page.reload();
        openForm(Map.of("Start", "2090-07-01T17:00"));
        tab.page.getByLabel("north").uncheck();
        tab.clickButton("Preview");

        tab.awaitText("svg.plot", "America/Los_Angeles", "17:0018:00");
        tab.page.locator("svg.plot").scrollIntoViewIfNeeded();
        tab.saveScreenshot("plan-zone");
    }

    @Test
    void reviewsAnAmendmentInAPauseAndShowsNoTargetThatACancelPreceded() {
        Instant now = Instant.now();
        createEvent(
                "pause",
                List.of(new TargetStep(now, 0.02), new TargetStep(now.plusSeconds(1800), 0.08)),
                now.plusSeconds(3600));
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.center.getEventStatus("pause").confirmedCount() > 0);
        var steps = List.of(new TargetStep(Instant.now(), 0.0), new TargetStep(now.plusSeconds(1800), 0.08));
        cluster.center.amendEvent(
                createKey(),
                "pause",
                new AmendRequest(null, null, now.plusSeconds(3600), null, null, true, steps, null, null));
        await().atMost(ConsoleCluster.TIMEOUT).until(() -> getEvent("pause").state() == EventState.PAUSED);
        tab.openPage("event?event=pause");

        assertThat(amendEvent("review-pause", Map.of("Target", "0.09")))
                .containsPattern("Highest target 0.09 MW now 0.08 MW .* Homes ≈ [1-9]\\d+ ");
        cluster.runCli("event cancel pause");
        tab.awaitText(".event-summary", "Cancel", "Target0.020 MW");
        tab.saveScreenshot("cancelled-steps");
    }

    @Test
    void showsEachErrorOfTheFormInViewAndInItsWords() {
        tab.page.setViewportSize(1366, 657);
        Map<Map<String, String>, String> errors = Map.of(
                Map.of("Feeders", "nope"), "No enrolled device has feeders nope",
                Map.of("Programs", "nope"), "No enrolled device has the program nope",
                Map.of("Pre-cooling", "10"), "Pre-cooling comes before the start, so enter a Start.",
                Map.of("Ramp-in", "10"), "A Ramp-in comes before the start, so enter a Start.",
                Map.of("Setpoint offset", "2", "Cycling", "50"), "Enter a Setpoint offset or Cycling, and not both.",
                Map.of("Later steps", "2090-02-30 17:00, 1"), "The date 2090-02-30 does not exist.",
                Map.of("Later steps", "2090-07-01 17:00, 1"), "Remove it, or enter a longer Duration.");
        openForm(Map.of());
        errors.forEach((fields, expectedText) -> {
            fillFields(fields);
            tab.clickButton("Preview");
            tab.awaitText("main .callout.critical", expectedText);
            tab.assertUncovered("main .callout.critical");
            tab.saveScreenshot("form-error");
            fields.keySet().forEach(label -> tab.fillField(label, ""));
        });

        tab.clickButton("Preview");
        tab.assertUncovered("button:text-is('Create event…')");
        tab.saveScreenshot("form-preview");
    }

    @Test
    void leavesARestoreWindowThatAFeederLimitLengthensToTheCenter() throws IOException {
        String feeder =
                cluster.center.getDevice(cluster.findDeviceId(_ -> true)).feeder();
        cluster.runCli(
                "feeder import", writeFile("feeders.csv", "feeder,max_rebound_mw\n%s,0.001\n".formatted(feeder)));
        try {
            openForm(Map.of("Target (MW)", "0.2"));
            tab.clickButton("Preview");
            tab.clickButton("Create event…");
            tab.awaitText(DIALOG, "Feeder limits set the restore window");

            assertThat(tab.page
                            .waitForRequest("**/v1/events", this::confirmReview)
                            .postData())
                    .doesNotContain("restore_window_s");
            tab.awaitCount(".verdict", 1);
        } finally {
            cluster.runCli(
                    "feeder import", writeFile("feeders.csv", "feeder,max_rebound_mw\n%s,none\n".formatted(feeder)));
        }
    }

    @Test
    void warnsOfASecondEventWithTheSameSteps() {
        var fields = Map.of("Start", "2090-07-01T17:00", "Later steps", "17:30, 0.05");
        openForm(fields);
        assertThat(dispatchEvent("first-stepped")).doesNotContain("already dispatched");

        openForm(fields);
        tab.clickButton("Preview");
        tab.clickButton("Create event…");
        tab.awaitText(DIALOG, "the same target and scope are already dispatched");
        tab.saveScreenshot("duplicate-stepped");
    }

    @Test
    void sendsAnAmendmentThatTheCenterCannotPreview() {
        createEvent(
                "busy",
                List.of(new TargetStep(Instant.now(), 0.02)),
                Instant.now().plusSeconds(3600));
        tab.page.route("**/amend-previews", route -> route.abort());
        tab.openPage("event?event=busy");

        assertThat(amendEvent("review-unavailable", Map.of("Target", "0.01")))
                .contains("Target MW 0.01", "gave no preview");
        assertThat(getEvent("busy").targetMw()).isEqualTo(0.01);
    }

    @Test
    void showsTheApproverWhatTheAuthorSaw() {
        openForm(Map.of(
                "Event ID",
                "large",
                "Target (MW)",
                "60",
                "Start",
                "2090-07-01T17:00",
                "Feeders",
                FEEDERS,
                "Programs",
                "smart"));
        tab.clickButton("Preview");
        tab.clickButton("Create event…");
        tab.awaitText(DIALOG, "until a second person approves");
        tab.saveScreenshot("review-held");
        confirmReview();
        tab.awaitText(".notice", "pending");
        tab.openPage("event?event=large");
        tab.awaitText("main", "awaits a second person's approval");
        tab.saveScreenshot("held-page");

        try (ConsoleTab approver = signIn("center", approverToken)) {
            approver.clickButton("Approve");
            approver.awaitText(DIALOG, "Capacity0.0", "Homes≈", "MW short of the target", "request expires at");
            approver.inspectPage("approval-review");
            String review = normalizeSpace(approver.confirmDialog());
            approver.awaitText(".notice", "acknowledged");
            assertReviewDescribes(review, getEvent("large"));

            var scope = new Scope(null, null, null, null, List.of("smart"));
            cluster.center.amendEvent(
                    createKey(), "large", new AmendRequest(70.0, null, null, null, null, true, null, scope, null));
            approver.clickButton("Approve");
            approver.awaitText(
                    DIALOG, "70 MWnow 60 MW", "Homes≈", "MW short of the target", "ScopeProgram smart now Feeders F1");
            approver.saveScreenshot("approval-amend");

            cluster.runCli("event amend large --target-mw 2");
            approver.confirmDialog();
            approver.awaitText(DIALOG, "did not take effect", "was amended");
            approver.saveScreenshot("approval-withdrawn");
            assertThat(getEvent("large").targetMw()).isEqualTo(2);
        }
    }

    @Test
    void collapsesManyRequestsAndOffersNoApprovalOfOneThatHasEnded() throws IOException {
        tab.page.setViewportSize(1366, 657);
        Instant now = Instant.now();
        List<String> approvalIds = IntStream.range(0, 7)
                .mapToObj(n -> createEvent("held-" + n, List.of(new TargetStep(now, 11.0)), now.plusSeconds(3600))
                        .approvalId())
                .toList();
        cluster.runCli("event approve --emergency-override frequency", approvalIds.getFirst());
        tab.awaitText(".alerts", "6 requests for approval · 1 emergency override");
        assertThat(tab.page.locator("header").boundingBox().height).isLessThan(130);
        tab.saveScreenshot("approvals-collapsed");

        tab.editResponses(
                "**/v1/approvals?*",
                page -> page.get("items").forEach(item -> {
                    if (item.get("event_id").asText().equals("held-1")) {
                        ((ObjectNode) item.get("proposed_event")).put("end", now.toString());
                    }
                }));
        tab.page.locator(".alerts summary").click();
        tab.awaitText(".alert:has-text('held-0')", "when all events totalled 11 MW");
        tab.awaitText(".alert:has-text('held-2')", "All events together: 22 MW");
        tab.awaitText(".alert:has-text('held-1')", "Its end has passed");
        tab.awaitCount(".alert:has-text('held-1') button", 1);
        tab.inspectPage("approvals-expanded");
        tab.clickButton("Stop all…");
        tab.awaitText(DIALOG, "also withdraws the requests", "held-6 by admin");
        tab.saveScreenshot("approvals-stop-all");
        tab.clickButton("Stop all events");
        tab.awaitText(".notice", "acknowledged");
        tab.searchSection("Audit log", "held-6");
        tab.awaitText("main[data-key*=search] tbody", "Withdraw request", "Hold request");
        tab.saveScreenshot("approvals-audit");
        assertThat(runForJson("event approvals").findValuesAsText("event_id")).containsOnly("held-0");
    }

    private void assertReviewDescribes(String review, String eventId, Double... expectedTargetsMw) {
        EventSummary event = getEvent(eventId);
        assertThat(event.steps()).extracting(TargetStep::targetMw).containsExactly(expectedTargetsMw);
        assertReviewDescribes(review, event);
    }

    private static void assertReviewDescribes(String review, EventSummary event) {
        assertThat(review)
                .containsSubsequence(
                        "arget " + formatMegawatts(event.targetMw()),
                        formatTime(event.start()),
                        formatTime(event.end()),
                        formatTime(event.hardEnd()),
                        "Priority " + event.priority());
        Scope scope = event.scope();
        for (List<String> names :
                Arrays.asList(scope.regions(), scope.substations(), scope.feeders(), scope.programs())) {
            assertThat(review).contains(names == null ? "Scope" : String.join(", ", names));
        }
        if (event.steps() == null) {
            assertThat(review).doesNotContain("From Target");
        } else {
            var table = new StringBuilder("From Target");
            event.steps()
                    .forEach(step -> table.append(
                            " %s %s".formatted(formatTime(step.start()), formatMegawatts(step.targetMw()))));
            assertThat(review).containsPattern(Pattern.quote(table.toString()) + " \\D");
        }
    }

    private void openForm(Map<String, String> fields) {
        tab.clickLink("Events");
        tab.clickLink("New event");
        tab.fillField("Target (MW)", "0.02");
        fillFields(fields);
    }

    private void fillFields(Map<String, String> fields) {
        fields.forEach(tab::fillField);
    }

    /** Returns the text of the confirmation, once the event's page is open. */
    private String dispatchEvent(String screenshotName) {
        tab.clickButton("Preview");
        tab.clickButton("Create event…");
        tab.saveScreenshot(screenshotName);
        String review = confirmReview();
        tab.awaitCount(".verdict", 1);
        return review;
    }

    /** Returns the text of the review, once the page shows the amended event. */
    private String amendEvent(String screenshotName, Map<String, String> fields) {
        String revisionText = tab.page.locator(".page-header p").textContent();
        tab.clickButton("Amend…");
        fillFields(fields);
        tab.clickButton("Review");
        tab.findButton("Amend event").waitFor();
        tab.saveScreenshot(screenshotName);
        String review = confirmReview();
        tab.page.locator("body:not(:has(dialog)), dialog .checkbox").waitFor();
        if (tab.page.locator(DIALOG).count() > 0) {
            confirmReview();
        }
        tab.awaitCount("dialog", 0);
        tab.awaitCount(".page-header p:text-is('%s')".formatted(revisionText), 0);
        return review;
    }

    private String confirmReview() {
        tab.page.locator("dialog .checkbox input").all().forEach(checkbox -> checkbox.check());
        return normalizeSpace(tab.confirmDialog());
    }

    private OperationResponse createEvent(String eventId, List<TargetStep> steps, Instant end) {
        return cluster.center.createEvent(
                createKey(),
                new EventRequest(eventId, null, null, null, null, end, null, null, null, null, true, null, steps));
    }

    private static String normalizeSpace(String text) {
        return text.replaceAll("\\s+", " ");
    }

    private static String formatMegawatts(double megawatts) {
        return BigDecimal.valueOf(megawatts).stripTrailingZeros().toPlainString() + " MW";
    }

    private static String formatInput(Instant time) {
        return time.atZone(ConsoleCluster.TIME_ZONE).toLocalDateTime().toString();
    }

    private static String createKey() {
        return UUID.randomUUID().toString();
    }
}
