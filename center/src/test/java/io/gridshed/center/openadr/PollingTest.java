package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createCancelDocument;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.AuditEntry;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.server.http.SearchText;
import io.gridshed.server.openadr.OpenAdrJson;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.settlement.results.ResultStage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PollingTest {
    private static final String EVENT_ID = RegionViews.deriveId("oe-", "iso/e1");

    private final Closer closer = Closer.create();

    @TempDir
    private Path directory;

    /** Another Gridshed. The mock uses its certificate. */
    private TestCenter upstream;

    private MockVtn server;

    @BeforeEach
    void startServers() throws IOException {
        upstream = closer.register(new TestCenter(directory.resolve("upstream"), "client_name: upstream"));
        server = closer.register(new MockVtn(upstream.context.secrets()));
    }

    @AfterEach
    void stopAll() throws IOException {
        closer.close();
    }

    @Test
    void followsAnotherGridshedFromCreationToReport() throws IOException {
        String programId = upstream.createProgram("emergency");
        TestCenter center = startCenter(upstream.getBaseUrl());

        String remoteId = upstream.sendRequest("POST", "/events", createEventDocument(programId, "0001-01-01", 500))
                .getId();
        String eventId = RegionViews.deriveId("oe-", "iso/" + remoteId);
        center.awaitEvent(eventId, spec -> spec.getTargetWatts() == 500_000);
        upstream.sendRequest("PUT", "/events/" + remoteId, createEventDocument(programId, "0001-01-01", 700));
        center.awaitEvent(eventId, spec -> spec.getTargetWatts() == 700_000);
        upstream.sendRequest("DELETE", "/events/" + remoteId, "");
        center.awaitEvent(eventId, EventSpec::getIsCancelled);
        center.publishResult(eventId, ResultStage.FINAL, 1000);

        waitUntil()
                .until(() ->
                        upstream.sendGet("/reports?clientName=gridshed").body().size() == 1);
        assertThat(center.sendGet("/events").body()).isEmpty();
    }

    @Test
    void cancelsOnlyWhenTheServerDeniesTheIdentifier() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        server.unlistedIds.add("e1");
        server.accessToken = "second";
        center.awaitRun("poll", "success");
        server.failingPrefix = "GET /events/";
        center.awaitRun("poll", "failure");
        server.events.clear();
        center.awaitRun("poll", "failure");
        assertThat(listActions(center)).containsExactly("openadr_create_event");

        center.failOver();
        server.failingPrefix = "none";
        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
    }

    @Test
    void adoptsAnEventThatWasRecoveredFromTheRegions() throws IOException {
        TestCenter center = startCenter(server.getBaseUrl());
        center.createRecoveredEvent(EVENT_ID);

        server.putEvent("e1", START, createEventDocument("p1", START, 700));
        center.awaitEvent(EVENT_ID, spec -> spec.getTargetWatts() == 700_000);
        server.events.clear();

        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
    }

    @Test
    void findsAnEventOnTheSecondPageBehindDefectiveAndEndedOnes() throws IOException {
        for (int number = 0; number < 50; number++) {
            server.putEvent(
                    "a" + number,
                    START.minusSeconds(600),
                    createEventDocument("p1", "0001-01-01", number < 2 ? -1 : 1));
        }
        server.putEvent("e1", START, createEventDocument("p1", "0001-01-01T00:00:00", 500));
        TestCenter center = startCenter(server.getBaseUrl());

        center.awaitEvent(EVENT_ID, _ -> true);
        center.awaitRun("poll", "success");

        assertThat(listActions(center))
                .containsExactly("openadr_refuse_event", "openadr_refuse_event", "openadr_create_event");
        assertThat(getRefusedCount(center)).isEqualTo(2);
    }

    @Test
    void ignoresAStaleRevisionAndObeysACancelWithDefects() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        server.putEvent("e1", START.minusSeconds(1), createEventDocument("p1", START, 900));
        center.awaitRun("poll", "success");
        server.putEvent("e1", START, createCancelDocument("p1").put("intervals", "defective"));
        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
        server.putEvent("e1", START.plusSeconds(1), createEventDocument("p1", START, 800));
        center.awaitRun("poll", "success");

        assertThat(listActions(center))
                .containsExactly(
                        "openadr_create_event", "openadr_refuse_event", "openadr_cancel_event", "openadr_refuse_event");
    }

    @Test
    void postsEachResultVersionOnceDespiteLostResponsesAndAFailover() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        server.failingPrefix = "POST /reports";
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        center.publishResult(EVENT_ID, ResultStage.PROVISIONAL, 1000);
        waitUntil().until(() -> listActions(center).contains("openadr_send_report"));
        center.failOver();
        center.publishResult(EVENT_ID, ResultStage.FINAL, 2000);
        waitUntil().until(() -> Collections.frequency(listActions(center), "openadr_send_report") == 2);

        assertThat(server.reports)
                .extracting(report -> report.get("eventID").asText() + " "
                        + report.get("reportName").asText())
                .containsExactly("e1 " + EVENT_ID + "-v1", "e1 " + EVENT_ID + "-v2");
    }

    @Test
    void keepsTheScopeOfAnEventWhoseTargetsTheServerHides() throws IOException {
        server.grantedTargets.add("device_type:battery");
        IntStream.range(0, 30).forEach(number -> server.grantedTargets.add("feeder:f" + number));
        server.putEvent("e1", START, createTargetedDocument("utility", "device_type:battery"));
        TestCenter center = startCenter(server.getBaseUrl());

        assertThat(center.awaitEvent(EVENT_ID, _ -> true).getScope().getDeviceTypesList())
                .containsExactly(DeviceType.BATTERY.ordinal());
        server.unlistedIds.add("e1");
        center.awaitRun("poll", "success");
        assertThat(listActions(center)).containsExactly("openadr_create_event");
    }

    @Test
    void refusesOnlyTargetedEventsWhileTheGrantsAreForbidden() throws IOException {
        server.grantStatus = 403;
        server.putEvent("e0", START, createTargetedDocument("utility", "device_type:battery"));
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());

        center.awaitRun("poll", "success");

        center.awaitEvent(EVENT_ID, _ -> true);
        assertThat(listActions(center)).containsExactly("openadr_create_event", "openadr_refuse_event");
    }

    @Test
    void followsAServerWithShortPagesARelativeTokenUrlAndSpacesInTimes() throws IOException {
        server.pageSize = 2;
        server.tokenUrl = "/auth/token";
        IntStream.range(0, 3).forEach(number -> server.putEvent("a" + number, START, createCancelDocument("p1")));
        ObjectNode event = createEventDocument("p1", START, 500).put("id", "e1");
        server.events.put("e1", event.deepCopy().put("modificationDateTime", "2030-07-01 11:00:00+00:00"));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        event.putArray("intervals");
        server.events.put("e1", event.put("modificationDateTime", "2030-07-01 12:00:00"));
        center.awaitTarget(EVENT_ID, 0);
    }

    @Test
    void dispatchesAnOldOpenEndedEventAndReportsItsBound() throws IOException {
        Instant start = START.minusSeconds(9 * 3600);
        server.putEvent("e1", start, createEventDocument("p1", start, 500).put("duration", "P9999Y"));
        TestCenter center = startCenter(server.getBaseUrl());
        assertThat(center.awaitEvent(EVENT_ID, _ -> true).getEndMillis())
                .isEqualTo(START.plusSeconds(8 * 3600).toEpochMilli());

        center.advanceMinutes(8 * 60);
        waitUntil().until(() -> getRefusedCount(center) == 1);
        center.failOver();
        center.awaitRun("poll", "success");

        assertThat(listActions(center)).containsExactly("openadr_create_event", "openadr_refuse_event");
    }

    @Test
    void dispatchesTheDefaultDurationBehindEventsThatItRefuses() throws IOException {
        ObjectNode ambiguous = createEventDocument("p1", "0001-01-01", 500);
        ambiguous.withObject("/intervalPeriod").put("duration", "PT0S");
        ambiguous.withObject("/intervals/0/intervalPeriod").put("duration", "PT1H");
        server.putEvent("a1", START, ambiguous);
        server.putEvent("a2", START, createEventDocument("p1", START, 500).put("eventName", "a\ud83d"));
        server.putEvent(
                "e1", START, createEventDocument("p1", "0001-01-01", 500).put("duration", "PT0S"));
        TestCenter center = startCenter(server.getBaseUrl());

        center.awaitEvent(EVENT_ID, _ -> true);

        waitUntil().until(() -> getRefusedCount(center) == 2);
    }

    @Test
    void renewsItsTokenForAnEventThatItRefusesForForbiddenGrants() throws IOException {
        server.grantStatus = 403;
        server.putEvent("e1", START, createTargetedDocument("utility"));
        TestCenter center = startCenter(server.getBaseUrl());
        waitUntil().until(() -> getRefusedCount(center) == 1);

        server.beforeRequest =
                operation -> server.grantStatus = operation.equals("POST /auth/token") ? 200 : server.grantStatus;
        center.advanceMinutes(1);

        center.awaitTarget(EVENT_ID, 500_000);
    }

    @Test
    void cancelsAnEventThatIsDeletedInAGap() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500, 0, 500));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        center.advanceMinutes(15);
        server.events.clear();

        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
    }

    @Test
    void followsACancelWhileThePollFails() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        server.beforeRequest = operation -> server.failingPrefix = operation.equals("GET /events") ? operation : "none";
        center.awaitRun("poll", "failure");

        server.events.clear();

        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
    }

    @Test
    void readsAListOfMoreThanTenThousandResources() throws IOException {
        server.extraResourceCount = 12_000;
        server.putEvent("e1", START, createTargetedDocument("utility"));

        startCenter(server.getBaseUrl()).awaitEvent(EVENT_ID, _ -> true);
    }

    @Test
    void dispatchesAnEventBehindOneWhoseDurationsOverflow() throws IOException {
        ObjectNode endless = createEventDocument("p1", START, new double[700]);
        endless.withObject("/intervalPeriod").put("duration", "P99999Y999999M9999999WT999999999H");
        server.putEvent("a1", START, endless);
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());

        center.awaitEvent(EVENT_ID, _ -> true);
        center.awaitRun("poll", "success");
    }

    @Test
    void followsACancelThatOmitsTheDefaultDuration() throws IOException {
        ObjectNode document = createEventDocument("p1", START, 500);
        server.putEvent("e1", START, document.deepCopy());
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        document.putObject("intervalPeriod").put("start", "0001-01-01T00:00:00Z");
        server.putEvent("e1", START.plusSeconds(1), document);

        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheScopeWhenAGrantIsUnreadableOrRevoked(boolean isRevoked) throws IOException {
        server.grantedTargets.add("device_type:battery");
        server.putEvent("e1", START, createTargetedDocument("utility", "device_type:battery"));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        var requestCount = new AtomicInteger();
        server.beforeRequest = operation -> requestCount.addAndGet(operation.equals("GET /vens") ? 1 : 0);

        if (isRevoked) {
            server.grantedTargets.clear();
        } else {
            server.grantStatus = 404;
        }
        waitUntil().until(() -> requestCount.get() > 8);
        server.grantStatus = 200;
        ObjectNode amended = createTargetedDocument("utility", "device_type:battery");
        amended.withObject("/intervalPeriod").put("duration", "PT1H");
        server.putEvent("e1", START.plusSeconds(1), amended);

        waitUntil()
                .until(() -> center.region.events.values().stream()
                        .anyMatch(spec ->
                                spec.getEndMillis() == START.plusSeconds(3600).toEpochMilli()));
        assertThat(center.region.events).containsOnlyKeys(EVENT_ID);
    }

    @Test
    void keepsTheScopeOfAnEventWhoseTargetIsGrantedDuringThePoll() throws IOException {
        var isGranted = new AtomicBoolean();
        server.beforeRequest = operation -> {
            if (operation.equals("GET /programs") && !isGranted.getAndSet(true)) {
                server.grantedTargets.add("device_type:battery");
                server.putEvent("e1", START, createTargetedDocument("utility", "device_type:battery"));
            }
        };
        TestCenter center = startCenter(server.getBaseUrl());

        assertThat(center.awaitEvent(EVENT_ID, _ -> true).getScope().getDeviceTypesList())
                .containsExactly(DeviceType.BATTERY.ordinal());
    }

    @Test
    void keepsItsTokenWhileTheGrantsAreForbidden() throws IOException {
        var tokenCount = new AtomicInteger();
        server.grantStatus = 403;
        server.beforeRequest = operation -> tokenCount.addAndGet(operation.equals("POST /auth/token") ? 1 : 0);

        startCenter(server.getBaseUrl()).awaitRun("poll", "success");

        assertThat(tokenCount).hasValue(1);
    }

    @Test
    void dispatchesANewEventThatHasTheIdentifierOfAnEndedOne() throws IOException {
        server.putEvent(
                "e1", START, createEventDocument("p1", "0001-01-01", 500).put("createdDateTime", START.toString()));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        center.advanceMinutes(60);

        Instant created = START.plusSeconds(3600);
        server.putEvent(
                "e1", created, createEventDocument("p1", "0001-01-01", 500).put("createdDateTime", created.toString()));

        waitUntil().until(() -> center.region.events.size() == 2);
        center.awaitRun("poll", "success");
        assertThat(listActions(center)).containsExactly("openadr_create_event", "openadr_create_event");
    }

    @Test
    void dispatchesAReusedIdentifierAfterAnOperatorsCancelAndTheServersDeletion() throws IOException {
        server.putEvent(
                "e1", START, createEventDocument("p1", "0001-01-01", 500).put("createdDateTime", START.toString()));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        center.services.events().cancelEvent(new Caller("admin", "request"), EVENT_ID, CancelRequest.DEFAULT);
        center.advanceMinutes(60);
        center.awaitRun("cancels", "success");
        center.awaitRun("poll", "success");
        server.events.remove("e1");
        center.awaitRun("poll", "success");
        assertThat(listActions(center)).contains("openadr_delete_event");

        Instant created = START.plusSeconds(3600);
        server.putEvent(
                "e1", created, createEventDocument("p1", "0001-01-01", 500).put("createdDateTime", created.toString()));

        waitUntil().until(() -> center.region.events.size() == 2);
        assertThat(center.region.events.get(EVENT_ID).getIsCancelled()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A new event looks like an amendment that renews createdDateTime",
            withExceptions = AssertionError.class)
    void dispatchesAnIdentifierThatIsReusedBetweenTwoPollsAfterAnOperatorsCancel() throws IOException {
        server.putEvent(
                "e1", START, createEventDocument("p1", "0001-01-01", 500).put("createdDateTime", START.toString()));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        center.services.events().cancelEvent(new Caller("admin", "request"), EVENT_ID, CancelRequest.DEFAULT);
        center.advanceMinutes(60);

        Instant created = START.plusSeconds(3600);
        server.putEvent(
                "e1", created, createEventDocument("p1", "0001-01-01", 500).put("createdDateTime", created.toString()));
        center.awaitRun("poll", "success");

        assertThat(center.replica.<Integer>readState(state ->
                        state.getEvents().listNewestEvents(Long.MAX_VALUE, 3).size()))
                .isEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "A server shows only the targets that it has granted",
            withExceptions = AssertionError.class)
    void narrowsTheScopeByATargetThatIsNotGranted() throws IOException {
        server.putEvent("e1", START, createTargetedDocument("utility", "device_type:battery"));

        EventSpec spec = startCenter(server.getBaseUrl()).awaitEvent(EVENT_ID, _ -> true);

        assertThat(spec.getScope().getDeviceTypesList()).containsExactly(DeviceType.BATTERY.ordinal());
    }

    @Test
    void ignoresAnInvalidFieldThatHasNoEffect() throws IOException {
        server.program = Map.of(
                "id", "p1", "programName", "emergency", "programDescriptions", List.of(Map.of("URL", "example.com")));
        ObjectNode document = createEventDocument("p1", START, 500);
        document.withObject("/intervalPeriod").put("randomizeStart", "P0S");
        server.putEvent("e1", START, document);

        startCenter(server.getBaseUrl()).awaitEvent(EVENT_ID, _ -> true);
    }

    @Test
    void followsTheDeletionOfAnEventThatIsNewerThanTheBackup() throws IOException {
        TestCenter center = startCenter(server.getBaseUrl());
        Path backup = center.createBackup();
        server.putEvent("e1", START, createEventDocument("p1", START, 500, 600));
        center.awaitEvent(EVENT_ID, _ -> true);
        center.awaitDecisionCopy();
        center.stopAfterDeliveries();
        server.events.remove("e1");

        center.restoreBackup(backup);

        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);
    }

    @Test
    void cancelsARecoveredEventThatItsServerHasDeleted() throws IOException {
        TestCenter center = restoreFromDeliveryAlone(() -> server.events.remove("e1"));

        center.awaitEvent(EVENT_ID, EventSpec::getIsCancelled);

        assertThat(listActions(center)).contains("openadr_delete_event");
    }

    @Test
    void amendsARecoveredEventThatItsServerHasChanged() throws IOException {
        TestCenter center = restoreFromDeliveryAlone(
                () -> server.putEvent("e1", START.plusSeconds(1), createEventDocument("p1", START, 300)));

        assertThat(center.awaitEvent(EVENT_ID, spec -> spec.getTargetWatts() == 300_000)
                        .getIsCancelled())
                .isFalse();
    }

    /** Restores a center whose event has reached the region, and whose decision has reached neither the region nor the archive. */
    private TestCenter restoreFromDeliveryAlone(Runnable changeServer) throws IOException {
        TestCenter center = startCenter(server.getBaseUrl());
        Path backup = center.createBackup();
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        center.awaitEvent(EVENT_ID, _ -> true);
        center.awaitDecisionCopy();
        center.stopAfterDeliveries();
        center.region.decisionCopies.clear();
        changeServer.run();
        center.restoreBackup(backup);
        return center;
    }

    @Test
    void cancelsNoListedEventWhileThePollFails() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        server.grantStatus = 500;
        center.awaitRun("poll", "failure");

        server.deniedIds.add("e1");
        for (int index = 0; index < 3; index++) {
            center.awaitRun("cancels", "success");
        }

        assertThat(listActions(center)).containsExactly("openadr_create_event");
    }

    @Test
    void followsADeletionByAnUncheckedClock() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        center.uncheckedOffsetMillis = 7_200_000;

        server.events.clear();
        center.awaitRun("poll", "success");

        assertThat(listActions(center)).contains("openadr_delete_event");
    }

    @Test
    void repeatsATimedOutReportOnlyAfterADelay() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        server.failingPrefix = "POST /reports";
        server.failureStatus = 504;
        var postCount = new AtomicInteger();
        server.beforeRequest = operation -> {
            server.reports.clear();
            postCount.addAndGet(operation.equals("POST /reports") ? 1 : 0);
        };
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);

        center.publishResult(EVENT_ID, ResultStage.FINAL, 1000);
        center.awaitRun("reports", "failure");
        assertThat(postCount).hasValue(1);

        center.advanceMinutes(6);
        waitUntil().until(() -> postCount.get() == 2);
    }

    @Test
    void repeatsNoTimedOutReportAtOnceAfterAFailover() throws IOException {
        server.putEvent("e1", START, createEventDocument("p1", START, 500));
        server.failingPrefix = "POST /reports";
        server.failureStatus = 504;
        var postCount = new AtomicInteger();
        server.beforeRequest = operation -> {
            server.reports.clear();
            postCount.addAndGet(operation.equals("POST /reports") ? 1 : 0);
        };
        TestCenter center = startCenter(server.getBaseUrl());
        center.awaitEvent(EVENT_ID, _ -> true);
        center.publishResult(EVENT_ID, ResultStage.FINAL, 1000);
        center.awaitRun("reports", "failure");

        center.failOver();
        center.awaitAnyRun("reports");

        assertThat(postCount).hasValue(1);
    }

    private static ObjectNode createTargetedDocument(String... targets) {
        return createEventDocument("p1", START, 500).set("targets", OpenAdrJson.MAPPER.valueToTree(targets));
    }

    static double getRefusedCount(TestCenter center) {
        return center.context
                .metrics()
                .get("gridshed.openadr.refused.events")
                .tag("server", "iso")
                .gauge()
                .value();
    }

    private TestCenter startCenter(String url) throws IOException {
        return closer.register(
                new TestCenter(directory.resolve("center"), formatSettings(url, upstream.context.secrets())));
    }

    static String formatSettings(String url, ClusterSecrets secrets) {
        return """
                targets: [utility]
                servers:
                  iso:
                    url: %s
                    client_id: admin
                    client_secret_file: %s
                    ca_file: %s
                    program_names: [emergency]
                    poll_interval: PT0.1S
                """.formatted(url, secrets.getAdministratorTokenFile(), secrets.getAuthorityCertificateFile());
    }

    private static List<String> listActions(TestCenter center) {
        return center
                .services
                .audit()
                .listEntries(new PageRequest(null, 100), false, new SearchText(""), Role.ADMINISTRATOR)
                .items()
                .stream()
                .map(AuditEntry::action)
                .toList();
    }
}
