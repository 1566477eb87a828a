package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.EventCell;
import io.gridshed.center.events.EventQuoter;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.TimePeriod;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.registry.RegionViews;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One OpenADR event, served or polled, that outlasts the events which it dispatches. */
class StandingEventTest {
    private static final Caller OPERATOR = new Caller("admin", "request");
    private static final String POLLED_ID = RegionViews.deriveId("oe-", "iso/e1");
    private static final String NOW = "0001-01-01T00:00:00Z";
    private static final int DAY_MINUTES = 24 * 60;

    private final Closer closer = Closer.create();

    @TempDir
    private Path directory;

    private TestCenter center;
    private MockVtn server;
    private String programId;

    @BeforeEach
    void startServers() throws IOException {
        center = closer.register(new TestCenter(directory.resolve("served"), "client_name: gridshed"));
        server = closer.register(new MockVtn(center.context.secrets()));
        programId = center.createProgram("emergency");
    }

    @AfterEach
    void stopServers() throws IOException {
        closer.close();
    }

    @Test
    void dispatchesAnOpenEndedEventAtEachAmendmentFromZero() {
        String id = createEvent(createOpenEndedDocument(500));
        replaceEvent(id, createOpenEndedDocument(0));
        center.advanceMinutes(7 * DAY_MINUTES - 60);

        replaceEvent(id, createOpenEndedDocument(600));
        center.awaitTarget(id + "-2", 600_000);
        center.awaitEvent(id, EventSpec::getIsCancelled);
        replaceEvent(id, createOpenEndedDocument(0));
        center.advanceMinutes(30 * DAY_MINUTES);
        replaceEvent(id, createOpenEndedDocument(700));
        center.awaitTarget(id + "-3", 700_000);

        center.sendUntilDelivered("DELETE", "/events/" + id, "");
        center.awaitEvent(id + "-3", EventSpec::getIsCancelled);
    }

    @Test
    void dispatchesTheLaterShedsOfAServedScheduleAfterAFailover() throws IOException {
        String id = createEvent(createSchedule(programId));
        assertThat(center.awaitTarget(id, 500_000).getEndMillis())
                .isEqualTo(START.plusSeconds(600).toEpochMilli());
        center.failOver();

        center.advanceMinutes(20);

        assertThat(center.awaitEvent(id + "-2", _ -> true).getStartMillis())
                .isEqualTo(getTime(8 * DAY_MINUTES).toEpochMilli());
        assertThat(center.sendGet("/events?active=true").body()).hasSize(1);
    }

    @Test
    void dispatchesTheLaterShedsOfAPolledSchedule() throws IOException {
        server.putEvent("e1", START, createSchedule("p1"));
        TestCenter client = startClient();
        client.awaitTarget(POLLED_ID, 500_000);

        client.advanceMinutes(8 * DAY_MINUTES);
        client.awaitTarget(POLLED_ID + "-2", 600_000);
        server.events.clear();

        client.awaitEvent(POLLED_ID + "-2", EventSpec::getIsCancelled);
    }

    @Test
    void dispatchesNoLaterShedAfterAnOperatorsCancelAll() throws IOException {
        server.putEvent("e1", START, createSchedule("p1"));
        TestCenter client = startClient();
        client.awaitTarget(POLLED_ID, 500_000);
        server.failingPrefix = "GET";
        client.awaitRun("poll", "failure");
        client.advanceMinutes(DAY_MINUTES);

        client.services.events().cancelAllEvents(OPERATOR, CancelRequest.DEFAULT);
        server.failingPrefix = "none";

        client.awaitRun("poll", "success");
        assertThat(client.region.events).containsOnlyKeys(POLLED_ID);
    }

    @Test
    void keepsAnOperatorsEarlierEndUntilTheRequestedOne() {
        String id = createEvent(createEventDocument(programId, START, 500, 0, 500));
        center.services.events().amendEvent(OPERATOR, id, new AmendRequest(null, null, getTime(2), null, null, null));
        center.advanceMinutes(15);

        assertThat(center.sendRequest("PUT", "/events/" + id, createEventDocument(programId, START, 500, 0, 600))
                        .status())
                .isEqualTo(409);
        replaceEvent(id, createEventDocument(programId, getTime(30), 600));
        center.awaitEvent(
                id + "-2", spec -> spec.getStartMillis() == getTime(30).toEpochMilli());
    }

    @Test
    void cancelsEveryUnfinishedEventByTheOpenAdrIdentifier() {
        String id = createEvent(createEventDocument(programId, START, 500));

        center.advanceMinutes(10);
        replaceEvent(id, createEventDocument(programId, getTime(60), 600));

        center.services.events().cancelEvent(OPERATOR, id, CancelRequest.DEFAULT);

        center.awaitEvent(id, EventSpec::getIsCancelled);
        center.awaitEvent(id + "-2", EventSpec::getIsCancelled);
    }

    @Test
    void cancelsALaterEventThatARestoredCenterKnowsOnlyFromACell() throws IOException {
        String id = createEvent(createEventDocument(programId, START, 500));
        center.advanceMinutes(20);
        Path backup = center.createBackup();
        replaceEvent(id, createEventDocument(programId, getTime(60), 600));
        center.stopAfterDeliveries();
        center.restoreBackup(backup);

        center.sendRequest("DELETE", "/events/" + id, "");

        center.awaitEvent(id + "-2", EventSpec::getIsCancelled);
    }

    @Test
    void reportsTelemetryForAnEventOfZeroAfterManyOthersAndUntilItsDeletion() throws IOException {
        ObjectNode request = createEventDocument("p1", START, 0);
        request.putArray("reportDescriptors").addObject().put("payloadType", "DEMAND");
        server.putEvent("e1", START, request);
        TestCenter client = startClient();
        waitUntil().until(() -> !server.reports.isEmpty());
        String clientProgramId = client.createProgram("other");
        for (int index = 0; index < 201; index++) {
            client.sendRequest("POST", "/events", createEventDocument(clientProgramId, START, 0))
                    .getId();
        }
        var requestCount = new AtomicInteger();
        server.beforeRequest = operation -> requestCount.addAndGet(operation.contains("/reports") ? 1 : 0);
        waitUntil().until(() -> requestCount.get() >= 3);

        server.events.clear();
        client.awaitRun("poll", "success");
        client.awaitAnyRun("telemetry");
        requestCount.set(0);

        client.awaitAnyRun("telemetry");
        assertThat(requestCount).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 60})
    void shedsFromTheAmendmentOfAPolledEventOfZero(int idleMinutes) throws IOException {
        ObjectNode request = createEventDocument("p1", NOW, 0);
        request.withObject("/intervalPeriod").put("duration", "P9999Y");
        request.putArray("reportDescriptors").addObject().put("payloadType", "DEMAND");
        server.putEvent("e1", START, request);
        TestCenter client = startClient();
        waitUntil().until(() -> !server.reports.isEmpty());
        client.advanceMinutes(idleMinutes);

        server.putEvent("e1", getTime(idleMinutes), createEventDocument("p1", NOW, 500));

        client.awaitRun("poll", "success");
        assertThat(client.replica.<Boolean>readState(
                        state -> state.getEvents().findEvent(POLLED_ID).isPresent()))
                .isTrue();
        assertThat(client.awaitTarget(POLLED_ID, 500_000).getEndMillis())
                .isEqualTo(getTime(idleMinutes + 10).toEpochMilli());
    }

    @Test
    void refusesAnotherShedFromNowUnlessItAmendsAnEventOfZero() {
        String id = createEvent(createEventDocument(programId, NOW, 500));
        center.advanceMinutes(30);
        replaceEvent(id, createEventDocument(programId, NOW, 500).put("eventName", "renamed"));

        assertThat(center.sendRequest("PUT", "/events/" + id, createEventDocument(programId, NOW, 600))
                        .status())
                .isEqualTo(400);

        replaceEvent(id, createEventDocument(programId, NOW, 0));
        replaceEvent(id, createEventDocument(programId, NOW, 600));
        assertThat(center.awaitTarget(id + "-2", 600_000).getEndMillis())
                .isEqualTo(getTime(40).toEpochMilli());
    }

    @Test
    void keepsAnOperatorsEndOfAnOpenEndedShedWhoseLinkHasNoRequestedEnd() {
        String id = createEvent(createOpenEndedDocument(500));
        center.services.events().amendEvent(OPERATOR, id, new AmendRequest(null, null, getTime(2), null, null, null));
        clearRequestedEnd(id);
        center.advanceMinutes(15);

        assertThat(center.sendRequest("PUT", "/events/" + id, createOpenEndedDocument(600))
                        .status())
                .isEqualTo(409);
    }

    @Test
    void keepsAnOperatorsEndThroughARevisionOfZeroIfTheLinkHasNoRequestedEnd() {
        String id = createEvent(createEventDocument(programId, START, 500));
        center.services.events().amendEvent(OPERATOR, id, new AmendRequest(null, null, getTime(2), null, null, null));
        clearRequestedEnd(id);
        center.advanceMinutes(4);
        replaceEvent(id, createEventDocument(programId, NOW, 0));

        assertThat(center.sendRequest("PUT", "/events/" + id, createEventDocument(programId, NOW, 500))
                        .status())
                .isEqualTo(409);
    }

    /** Makes the link one of version 5. */
    private void clearRequestedEnd(String id) {
        var store = new ObjectStore(center.replica);
        OpenAdrObject.Builder released = ObjectStore.createSuccessor(center.replica.readState(state ->
                state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, id).orElseThrow()));
        released.getLinkBuilder().clearRequestedEndMillis();
        store.commitRequest(
                ObjectStore.createCaller("openadr"),
                "amend_event",
                ImmutableMap.of("id", id),
                operation -> operation.getOpenadrChangeBuilder().setObject(released));
    }

    @Test
    void createsNoLaterEventBeforeARegionHasAnswered() {
        String id = createEvent(createSchedule(programId));
        OpenAdrObject object = center.replica.readState(state ->
                state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, id).orElseThrow());
        center.advanceMinutes(20);
        var links = new CellLinks(center.context, Duration.ofSeconds(60));
        var dispatcher = new EventDispatcher(
                OpenAdrSettings.DEFAULT,
                center.replica,
                new ObjectStore(center.replica),
                new EventQuoter(center.context::config, CenterSettings.DEFAULT, center.replica, links),
                links);

        assertThat(dispatcher.isNextEventDue(object)).isFalse();

        waitUntil().until(() -> {
            links.getLink("north").fetchStatus();
            return dispatcher.isNextEventDue(object);
        });
    }

    @Test
    void createsNoLaterEventAfterARegionsCancelThatIsNotMerged() {
        EventCell cell = center.attachCell(center.region);
        String id = createEvent(createSchedule(programId));
        center.region.omitsLocalActionsFromStatus = true;
        cell.cancelEvents(id);

        center.advanceMinutes(8 * DAY_MINUTES + 1);

        Gauge refusedCount =
                center.context.metrics().get("gridshed.openadr.refused.events").gauge();
        waitUntil().until(() -> refusedCount.value() > 0 || center.region.events.size() > 1);
        assertThat(center.sendRequest(
                                "PUT", "/events/" + id, createEventDocument(programId, getTime(8 * DAY_MINUTES), 700))
                        .status())
                .isEqualTo(409);
        assertThat(cell.listStartedEventIds()).containsExactly(id);
    }

    @Test
    void dispatchesAnEndlessScheduleWithPausesWeekByWeek() throws IOException {
        String id = createEvent(createDailySchedule(programId, 500));
        assertThat(center.awaitTarget(id, 500_000).getEndMillis())
                .isEqualTo(getTime(6 * DAY_MINUTES + 10).toEpochMilli());
        center.advanceMinutes(6 * DAY_MINUTES + 5);
        replaceEvent(id, createDailySchedule(programId, 600));
        assertThat(center.awaitTarget(id, 600_000).getStartMillis()).isEqualTo(START.toEpochMilli());
        center.failOver();

        center.advanceMinutes(60);
        EventSpec second = center.awaitEvent(id + "-2", _ -> true);
        assertThat(EventSteps.listOccurrences(second.getStepsList(), 0))
                .extracting(TimePeriod::getStartMillis)
                .isEqualTo(IntStream.range(7, 14)
                        .mapToObj(day -> getTime(day * DAY_MINUTES).toEpochMilli())
                        .toList());

        center.advanceMinutes(400 * DAY_MINUTES - 60);
        center.awaitTarget(id + "-3", 600_000);
        center.services.events().cancelEvent(OPERATOR, id, CancelRequest.DEFAULT);
        center.awaitEvent(id + "-3", EventSpec::getIsCancelled);
        assertThat(center.sendGet("/events?active=true").body()).isEmpty();
    }

    @Test
    void dispatchesAPolledEndlessScheduleThatBeganLongAgo() throws IOException {
        ObjectNode document = createDailySchedule("p1", 500);
        document.withObject("/intervalPeriod")
                .put("start", getTime(-3000 * DAY_MINUTES).toString());
        server.putEvent("e1", START, document);
        TestCenter client = startClient();
        client.awaitTarget(POLLED_ID, 500_000);

        client.advanceMinutes(7 * DAY_MINUTES);

        client.awaitTarget(POLLED_ID + "-2", 500_000);
    }

    @Test
    @ExpectedToFail(
            value = "A link of version 5 does not say whether its later sheds are due",
            withExceptions = AssertionError.class)
    void dispatchesTheLaterShedOfALinkThatAnEarlierFormatConverted() {
        String id = createEvent(createSchedule(programId));
        OpenAdrObject.Builder converted = ObjectStore.createSuccessor(center.replica.readState(state ->
                state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, id).orElseThrow()));
        converted
                .getLinkBuilder()
                .clearRequestedEndMillis()
                .clearNextShedMillis()
                .clearPeriodEndMillis();
        var _ = new ObjectStore(center.replica)
                .commitObject(ObjectStore.createCaller("openadr"), "amend_event", converted);

        center.advanceMinutes(20);

        assertThat(center.sendGet("/events?active=true").body()).hasSize(1);
    }

    /** Returns a shed of 10 minutes on each day, without an end. */
    private static ObjectNode createDailySchedule(String programId, double kilowatts) {
        ObjectNode document =
                createEventDocument(programId, START, kilowatts, 0).put("duration", "P9999Y");
        document.withObject("/intervals/1/intervalPeriod").put("duration", "PT23H50M");
        return document;
    }

    private TestCenter startClient() throws IOException {
        return closer.register(new TestCenter(
                directory.resolve("polled"),
                PollingTest.formatSettings(server.getBaseUrl(), center.context.secrets())));
    }

    private static Instant getTime(int minutes) {
        return START.plus(Duration.ofMinutes(minutes));
    }

    private static ObjectNode createSchedule(String programId) {
        ObjectNode document = createEventDocument(programId, START, 500, 600);
        document.withObject("/intervals/1/intervalPeriod")
                .put("start", getTime(8 * DAY_MINUTES).toString());
        return document;
    }

    private ObjectNode createOpenEndedDocument(double kilowatts) {
        ObjectNode document = createEventDocument(programId, START, kilowatts);
        document.withObject("/intervalPeriod").put("duration", "P9999Y");
        return document;
    }

    private String createEvent(ObjectNode document) {
        String id = center.sendRequest("POST", "/events", document).getId();
        replaceEvent(id, document);
        return id;
    }

    private void replaceEvent(String id, ObjectNode document) {
        TestCenter.Response response = center.sendUntilDelivered("PUT", "/events/" + id, document);
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
    }
}
