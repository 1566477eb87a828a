package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.center.EventCell;
import io.gridshed.center.openadr.TestCenter.Response;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.proto.cell.EventSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of a served event by the grid operator and by an operator, in two regions. */
class AmendmentTest {
    private static final Caller OPERATOR = new Caller("admin", "request");

    private TestCenter center;
    private String programId;

    @BeforeEach
    void startCenter(@TempDir Path directory) throws IOException {
        center = new TestCenter(directory, "client_name: gridshed", 2);
        programId = center.createProgram("emergency");
    }

    @AfterEach
    void stopCenter() throws IOException {
        center.close();
    }

    @Test
    void endsTheNextOccurrenceAtACancelInAGap() {
        String eventId = createEvent(createDocument(500, 0, 500));
        center.advanceMinutes(10);
        center.awaitEvent(eventId, _ -> true);

        center.services.events().cancelEvent(OPERATOR, eventId, CancelRequest.DEFAULT);

        center.awaitEvent(eventId, EventSpec::getIsCancelled);
        assertThat(center.sendGet("/events?active=true").body()).isEmpty();
    }

    @Test
    void refusesAnAmendmentAfterACancelDuringTheRestoreWindow() throws IOException {
        String eventId = createEvent(createDocument(500));
        replaceEvent(eventId, createDocument(0));

        center.services.events().cancelEvent(OPERATOR, eventId, CancelRequest.DEFAULT);
        center.failOver();

        assertThat(replaceEvent(eventId, createDocument(600)).status()).isEqualTo(409);
        assertThat(center.region.events).containsOnlyKeys(eventId);
    }

    @Test
    void acceptsAPostponementOfAnEventThatHoldsTheCapacity() {
        String eventId = createEvent(createDocument(1500));
        setCapacityWatts(250_000);

        assertThat(replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(600), 1600))
                        .status())
                .isEqualTo(200);
        center.awaitTarget(eventId, 0);
    }

    @Test
    void guardsAPostponementIntoTheDevicesRestByTheQuotedCapacity() {
        String eventId = createEvent(createDocument(1500));
        setCapacityWatts(250_000);

        assertThat(replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(7200), 4100))
                        .status())
                .isEqualTo(409);
        assertThat(replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(7200), 1600))
                        .status())
                .isEqualTo(200);
        center.awaitTarget(eventId, 0);
    }

    @Test
    void guardsAnIncreaseAfterAGapByTheFirstQuote() {
        String eventId = createEvent(createDocument(100, 0, 1500));
        setCapacityWatts(10_000);
        center.advanceMinutes(20);
        center.awaitEvent(eventId, _ -> true);

        assertThat(replaceEvent(eventId, createDocument(100, 0, 1400)).status()).isEqualTo(200);
        assertThat(replaceEvent(eventId, createDocument(100, 0, 4100)).status()).isEqualTo(409);
    }

    @Test
    void keepsTheShareOfACutOffRegionInAnAmendmentOfThePriority() {
        String eventId = createEvent(createDocument(500));
        center.secondRegion.setCutOff(true);
        JsonNode amended = createDocument(500).put("priority", 40);

        assertThat(center.sendRequest("PUT", "/events/" + eventId, amended).status())
                .isEqualTo(503);
        assertThat(center.awaitEvent(eventId, spec -> spec.getRevision() > 1).getTargetWatts())
                .isEqualTo(250_000);

        center.secondRegion.setCutOff(false);
        assertThat(replaceEvent(eventId, amended).getHeader("Gridshed-Regions")).isEqualTo("north,south");
        assertThat(center.secondRegion.events.get(eventId).getTargetWatts()).isEqualTo(250_000);
    }

    @ParameterizedTest
    @CsvSource({"500, 400000, 100000", "150, 50000, 100000", "100, 0, 100000"})
    void dispatchesAWidenedEventWhileItsFirstRegionIsCutOff(double kilowatts, long northWatts, long southWatts) {
        ObjectNode document = createDocument(100);
        document.putArray("targets").add("region:south");
        String eventId = createEvent(document);
        center.secondRegion.setCutOff(true);
        JsonNode widened = createDocument(kilowatts);

        assertThat(center.sendRequest("PUT", "/events/" + eventId, widened).status())
                .isEqualTo(503);
        assertThat(center.awaitEvent(eventId, spec -> spec.getRevision() > 1).getTargetWatts())
                .isEqualTo(northWatts);

        center.secondRegion.setCutOff(false);
        replaceEvent(eventId, widened);
        assertThat(center.secondRegion.events.get(eventId).getTargetWatts()).isEqualTo(southWatts);
    }

    @Test
    void movesAnEventBetweenRegionsAfterACancelAllOutsideTheScope() {
        EventCell north = center.attachCell(center.region);
        EventCell south = center.attachCell(center.secondRegion);
        String eventId = createEvent(createTargetedDocument(500, "region:north"));
        south.cancelEvents("");

        for (EventCell destination : List.of(south, north, south)) {
            center.advanceMinutes(1);
            String region = destination.equals(north) ? "north" : "south";
            assertThat(replaceEvent(eventId, createTargetedDocument(500, "region:" + region))
                            .getHeader("Gridshed-Regions"))
                    .isEqualTo(region);
            assertThat(destination.listRunningEvents())
                    .extracting(EventSpec::getTargetWatts)
                    .containsExactly(500_000L);
            assertThat((destination.equals(north) ? south : north).listRunningEvents())
                    .isEmpty();
        }
    }

    @Test
    void keepsACancelAllOfARegionInTheScopeWhenTheEventMovesThere() {
        EventCell south = center.attachCell(center.secondRegion);
        String eventId = createEvent(createDocument(500, 0, 0, 500));
        center.secondRegion.setCutOff(true);
        center.advanceMinutes(15);
        center.awaitEvent(eventId, _ -> true);
        south.cancelEvents("");
        center.secondRegion.setCutOff(false);
        ObjectNode moved = createDocument(500, 0, 0, 500);
        moved.putArray("targets").add("region:south");

        // Status 409 is correct only for a request that stores no revision.
        waitUntil().until(() -> {
            String revision = center.sendGet("/events/" + eventId).getHeader("Gridshed-Revision");
            int status = center.sendRequest("PUT", "/events/" + eventId, moved).status();
            if (!center.sendGet("/events/" + eventId)
                    .getHeader("Gridshed-Revision")
                    .equals(revision)) {
                assertThat(status).isEqualTo(503);
            }
            return status == 409;
        });

        assertThat(replaceEvent(eventId, moved).status()).isEqualTo(409);
        assertThat(south.listRunningEvents()).isEmpty();
    }

    @Test
    void givesAnOperatorsIncreaseToTheAddedRegionWhileTheFirstIsCutOff() {
        String eventId = createEvent(createTargetedDocument(100, "region:south"));
        widenWhileSouthIsCutOff(eventId);

        center.services.events().amendEvent(OPERATOR, eventId, new AmendRequest(0.5, null, null, null, null, null));

        assertThat(center.awaitEvent(eventId, spec -> spec.getRevision() == 3).getTargetWatts())
                .isEqualTo(400_000);
    }

    @Test
    void givesAnIncreaseToTheAddedRegionAfterTheFirstHasCancelled() {
        EventCell south = center.attachCell(center.secondRegion);
        String eventId = createEvent(createTargetedDocument(100, "region:south"));
        widenWhileSouthIsCutOff(eventId);
        south.cancelEvents(eventId);
        center.secondRegion.setCutOff(false);
        replaceEvent(eventId, createDocument(100));

        assertThat(replaceEvent(eventId, createDocument(500)).status()).isEqualTo(200);

        assertThat(center.region.events.get(eventId).getTargetWatts()).isEqualTo(400_000);
    }

    @Test
    void keepsTheDocumentOfACompletedEventAtACancelAll() {
        String eventId = createEvent(createDocument(500));
        center.advanceMinutes(15);
        JsonNode completed = center.sendGet("/events/" + eventId).body();

        center.services.events().cancelAllEvents(OPERATOR, CancelRequest.DEFAULT);

        Response response = center.sendGet("/events/" + eventId);
        assertThat(response.body()).isEqualTo(completed);
        assertThat(response.getHeader("Gridshed-Revision")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void showsACancelAllOfAnEventAtZeroOnlyBeforeItsEnd(boolean hasEnded) {
        String eventId = createEvent(hasEnded ? createDocument(500, 500, 500) : createDocument(500));
        center.sendUntilDelivered("PUT", "/events/" + eventId, hasEnded ? createDocument(0) : createDocument(0, 0, 0));
        center.advanceMinutes(15);

        center.services.events().cancelAllEvents(OPERATOR, CancelRequest.DEFAULT);

        assertThat(center.sendGet("/events/" + eventId).getHeader("Gridshed-Revision"))
                .isEqualTo(hasEnded ? "2" : "3");
    }

    @Test
    void datesNoEventByAnUncheckedClock() {
        center.uncheckedOffsetMillis = 7_200_000;

        JsonNode document = TestCenter.createEventDocument(programId, "0001-01-01T00:00:00Z", 500);

        assertThat(center.sendRequest("POST", "/events", document).status()).isEqualTo(503);

        center.uncheckedOffsetMillis = 0;
        assertThat(center.region.events.get(createEvent(document)).getStartMillis())
                .isEqualTo(TestCenter.START.toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void acknowledgesAnExtensionForNoRegionThatItReachedAfterTheEnd(boolean isEveryRegionCutOff) {
        String eventId = createEvent(createDocument(500));
        center.region.isReachable = false;
        center.secondRegion.isReachable = !isEveryRegionCutOff;
        JsonNode extended = createDocument(500, 500, 500);
        assertThat(center.sendRequest("PUT", "/events/" + eventId, extended).status())
                .isEqualTo(503);

        center.advanceMinutes(12);
        center.region.endedEventIds.add(eventId);
        if (isEveryRegionCutOff) {
            center.secondRegion.endedEventIds.add(eventId);
        }
        center.secondRegion.isReachable = true;
        center.region.isReachable = true;

        Response response = replaceEvent(eventId, extended);
        assertThat(response.status()).isEqualTo(isEveryRegionCutOff ? 409 : 200);
        assertThat(center.sendGet("/events/" + eventId).getHeader("Gridshed-Regions"))
                .isEqualTo(isEveryRegionCutOff ? "" : "south");
    }

    @Test
    void pausesWhenThePresentStepBecomesZero() {
        String eventId = createEvent(createDocument(500, 500));

        replaceEvent(eventId, createDocument(0, 500));

        assertThat(center.awaitTarget(eventId, 0).getRestoreWindowMillis()).isEqualTo(120_000);
        center.advanceMinutes(10);
        center.awaitTarget(eventId, 250_000);
    }

    @Test
    void endsAnOperatorsTargetAtTheNextStepOfEqualValue() {
        String eventId = createEvent(createEventDocument(programId, START.plusSeconds(60), 500, 500));
        center.services.events().amendEvent(OPERATOR, eventId, new AmendRequest(0.1, null, null, null, null, null));
        center.advanceMinutes(1);
        center.awaitTarget(eventId, 50_000);
        center.advanceMinutes(10);
        center.awaitTarget(eventId, 250_000);
    }

    @Test
    void runsNoStepAfterAnOperatorsEarlierEnd() {
        String eventId = createEvent(createDocument(500, 600));
        center.services
                .events()
                .amendEvent(OPERATOR, eventId, new AmendRequest(null, null, START.plusSeconds(120), null, null, null));

        center.advanceMinutes(10);

        center.awaitTarget(eventId, 0);
        assertThat(center.region.events.get(eventId).getEndMillis())
                .isEqualTo(START.plusSeconds(120).toEpochMilli());
    }

    @Test
    void resumesAnOpenEndedShedAfterAnAmendmentToZero() {
        String eventId = createEvent(createDocument(500).put("duration", "P9999Y"));
        center.advanceMinutes(5);
        replaceEvent(eventId, createDocument(0).put("duration", "P9999Y"));
        center.advanceMinutes(2);

        assertThat(replaceEvent(eventId, createDocument(500).put("duration", "P9999Y"))
                        .status())
                .isEqualTo(200);
        center.awaitTarget(eventId, 250_000);
    }

    @Test
    void keepsTheOpenEndedBoundThroughAmendments() {
        ObjectNode document = createDocument(500).put("duration", "P9999Y");
        String eventId = createEvent(document);
        center.advanceMinutes(60);

        replaceEvent(eventId, document.put("priority", 40));
        replaceEvent(eventId, document.put("eventName", "renamed"));

        assertThat(center.region.events.get(eventId).getEndMillis())
                .isEqualTo(START.plusSeconds(8 * 3600).toEpochMilli());
    }

    @Test
    void cancelsAnEventThatWasRecoveredWithoutItsDocument() {
        String eventId = "oe-0123456789abcdef";
        center.createRecoveredEvent(eventId);

        assertThat(center.sendUntilDelivered("DELETE", "/events/" + eventId, "").status())
                .isEqualTo(200);

        assertThat(center.region.events.get(eventId).getIsCancelled()).isTrue();
        assertThat(center.sendGet("/events/" + eventId).status()).isEqualTo(404);
    }

    @Test
    void showsAnOperatorsCancelToTheGridOperator() {
        String eventId = createEvent(createDocument(500));

        center.services.events().cancelEvent(OPERATOR, eventId, CancelRequest.DEFAULT);

        Response response = center.sendGet("/events/" + eventId);
        assertThat(response.getHeader("Gridshed-Regions")).isEmpty();
        assertThat(response.getHeader("Gridshed-Revision")).isEqualTo("2");
        assertThat(Documents.isCancellation(response.body())).isTrue();
    }

    @Test
    void startsNoLaterRunAfterARegionsCancelAllInAGap() {
        EventCell south = center.attachCell(center.secondRegion);
        String eventId = createEvent(createDocument(500, 0, 500, 0, 500));
        center.secondRegion.setCutOff(true);
        center.advanceMinutes(15);
        center.awaitEvent(eventId, _ -> true);

        south.cancelEvents("");
        center.secondRegion.setCutOff(false);
        center.advanceMinutes(25);

        waitUntil()
                .until(() -> center.sendGet("/events/" + eventId)
                        .getHeader("Gridshed-Regions")
                        .equals("north"));
        assertThat(south.listRunningEvents()).isEmpty();
    }

    @Test
    void refusesAShedAfterTheEndOfAnEvent() {
        String eventId = createEvent(createDocument(500));
        center.advanceMinutes(15);

        Response response = replaceEvent(eventId, createDocument(500, 500));

        assertThat(response.status()).isEqualTo(409);
        assertThat(response.body().get("detail").asText()).contains("has ended, which is final");
        assertThat(replaceEvent(eventId, createDocument(500).put("eventName", "renamed"))
                        .status())
                .isEqualTo(200);
        assertThat(center.region.events.get(eventId).getRevision()).isEqualTo(1);
    }

    @Test
    void leavesAFinishedEventOutOfACancelAll() {
        String eventId = createEvent(createDocument(500));
        center.advanceMinutes(15);
        center.region.endedEventIds.add(eventId);
        center.secondRegion.endedEventIds.add(eventId);
        center.awaitFinish(eventId);
        center.secondRegion.setCutOff(true);

        assertThat(center.services
                        .events()
                        .cancelAllEvents(OPERATOR, CancelRequest.DEFAULT)
                        .pendingRegions())
                .isEmpty();

        assertThat(center.services
                        .events()
                        .listEvents(new PageRequest(null, 10), false)
                        .items())
                .extracting(EventSummary::revision)
                .containsExactly(1L);
    }

    @Test
    void keepsTheShareOfACutOffRegionThroughAnAmendmentToZeroAndBack() {
        String eventId = createEvent(createDocument(500));
        center.secondRegion.setCutOff(true);

        center.sendRequest("PUT", "/events/" + eventId, createDocument(0));
        center.sendRequest("PUT", "/events/" + eventId, createDocument(500));

        assertThat(center.awaitEvent(eventId, spec -> spec.getRevision() > 1).getTargetWatts())
                .isEqualTo(250_000);
    }

    @Test
    void givesAnIncreaseToTheAddedRegionWhileTheFirstIsCutOff() {
        String eventId = createEvent(createTargetedDocument(100, "region:south"));
        widenWhileSouthIsCutOff(eventId);

        center.sendRequest("PUT", "/events/" + eventId, createDocument(500));

        assertThat(center.awaitEvent(eventId, spec -> spec.getRevision() == 3).getTargetWatts())
                .isEqualTo(400_000);
    }

    @Test
    void followsAStepInACutOffRegion() {
        EventCell south = center.attachCell(center.secondRegion);
        createEvent(createDocument(500, 100));
        center.secondRegion.setCutOff(true);

        center.advanceMinutes(10);

        assertThat(south.listRunningEvents())
                .extracting(EventSpec::getTargetWatts)
                .containsExactly(50_000L);
    }

    @Test
    void followsAmendmentsByAnUncheckedClock() {
        String eventId = createEvent(createDocument(500));
        center.uncheckedOffsetMillis = 7_200_000;

        assertThat(replaceEvent(eventId, createDocument(100)).status()).isEqualTo(200);
        center.awaitTarget(eventId, 50_000);
        assertThat(center.sendGet("/events?active=true").body()).hasSize(1);
        assertThat(replaceEvent(eventId, createDocument(0)).status()).isEqualTo(200);
        center.awaitTarget(eventId, 0);
    }

    @Test
    void guardsATargetThatMovesToOtherDevices() {
        String eventId = createEvent(createTargetedDocument(1500, "device_type:water_heater"));
        setCapacityWatts(100_000);

        assertThat(replaceEvent(eventId, createTargetedDocument(1500, "device_type:thermostat"))
                        .status())
                .isEqualTo(409);
    }

    @Test
    void countsNoHeldCapacityTwiceForAStartAfterTheEnd() {
        String eventId = createEvent(createDocument(1500));

        assertThat(replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(7200), 5000))
                        .status())
                .isEqualTo(409);
    }

    @Test
    void countsTheDevicesThatWouldRestForAPostponementThatChangesTheScope() {
        String eventId = createEvent(createTargetedDocument(1500, "device_type:water_heater"));
        setCapacityWatts(250_000);

        assertThat(replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(7200), 4100))
                        .status())
                .isEqualTo(409);
        assertThat(replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(7200), 1600))
                        .status())
                .isEqualTo(200);
        center.awaitTarget(eventId, 0);
    }

    @Test
    void keepsOneEventThroughAmendmentsOfThePriority() {
        EventCell south = center.attachCell(center.secondRegion);
        String eventId = createEvent(createDocument(500));
        for (int priority = 1; priority <= 20; priority++) {
            replaceEvent(eventId, createDocument(500).put("priority", priority));
        }
        assertThat(south.listRunningEvents().getFirst().getPriority()).isEqualTo(80);
        assertThat(center.secondRegion.events).containsOnlyKeys(eventId);

        south.cancelEvents(eventId);

        assertThat(south.listRunningEvents()).isEmpty();
    }

    @Test
    void dispatchesAStandingEventAgainAfterItsEnd() {
        String eventId = createEvent(createDocument(500));
        center.advanceMinutes(120);

        Response response = replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(7200), 500));

        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
    }

    @Test
    void omitsAnEventThatEveryRegionHasCancelledFromTheActiveOnes() {
        List<EventCell> cells = List.of(center.attachCell(center.region), center.attachCell(center.secondRegion));
        String eventId = createEvent(createDocument(500));

        cells.forEach(cell -> cell.cancelEvents(eventId));
        waitUntil()
                .until(() -> center.services
                                .events()
                                .getEventStatus(eventId, 0, Duration.ZERO)
                                .event()
                                .state()
                        == EventState.CANCELLED);

        assertThat(center.sendGet("/events?active=true").body()).isEmpty();
    }

    @Test
    void dispatchesAStandingEventWhoseShedsAreEightDaysApart() {
        ObjectNode document = createDocument(500, 500);
        document.withObject("/intervals/1/intervalPeriod")
                .put("start", START.plus(Duration.ofDays(8)).toString())
                .put("duration", "PT10M");

        Response response = center.sendRequest("POST", "/events", document);

        assertThat(response.status()).as("%s", response.body()).isEqualTo(201);
    }

    private void widenWhileSouthIsCutOff(String eventId) {
        center.secondRegion.setCutOff(true);
        waitUntil()
                .until(() -> center.sendRequest("PUT", "/events/" + eventId, createDocument(100))
                        .body()
                        .toString()
                        .contains("regions=[south]"));
    }

    private ObjectNode createTargetedDocument(double kilowatts, String target) {
        ObjectNode document = createDocument(kilowatts);
        document.putArray("targets").add(target);
        return document;
    }

    private void setCapacityWatts(double watts) {
        center.region.capacityWatts = watts;
        center.secondRegion.capacityWatts = watts;
    }

    private ObjectNode createDocument(double... kilowatts) {
        return createEventDocument(programId, START, kilowatts);
    }

    private String createEvent(JsonNode document) {
        String eventId = center.sendRequest("POST", "/events", document).getId();
        waitUntil()
                .until(() -> center.sendGet("/events/" + eventId)
                        .getHeader("Gridshed-Outcome")
                        .equals("acknowledged"));
        return eventId;
    }

    private Response replaceEvent(String eventId, JsonNode document) {
        return center.sendUntilDelivered("PUT", "/events/" + eventId, document);
    }
}
