package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import io.gridshed.center.EventCell;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.ClusterHealth.CellState;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OpenAdrObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each shed of a standing OpenADR event runs as its newest revision says, whatever happened to the
 * earlier ones, unless an operator has cancelled or amended it. An odd seed is served and an even one is polled. The properties
 * {@code openadr.firstSeed} and {@code openadr.seedCount} select others.
 */
class StandingDispatchTest {
    private static final int ROUND_COUNT = 12;
    private static final int DAY_MINUTES = 24 * 60;
    private static final String NOW = "0001-01-01T00:00:00Z";

    private final Closer closer = Closer.create();
    private final List<String> history = new ArrayList<>();

    @TempDir
    private Path directory;

    private TestCenter center;
    private MockVtn server;
    private EventCell north;
    private EventCell south;
    private boolean isPolled;
    private String programId = "p1";
    private String servedId = "";
    private Instant now = START;

    static LongStream listSeeds() {
        return RandomRevisionsTest.listSeeds();
    }

    @AfterEach
    void stopAll() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shedsEachDispatchInEveryRegion(long seed) throws IOException {
        var random = new Random(seed * 0x9E3779B97F4A7C15L);
        history.add("seed=" + seed);
        startCenter(seed % 2 == 0);
        for (int round = 0; round < ROUND_COUNT; round++) {
            int kilowatts = 200 + 10 * round;
            boolean hasZeroTail = random.nextBoolean();
            Object start = random.nextInt(3) == 0 ? now : NOW;
            publishDocument(
                    hasZeroTail
                            ? createStandingDocument(start, kilowatts, 0)
                            : createEventDocument(programId, start, kilowatts));
            awaitShed(kilowatts);
            advanceClock(1);
            awaitShed(kilowatts);
            if (random.nextBoolean()) {
                advanceClock(8);
                awaitShed(kilowatts);
            }
            if (hasZeroTail) {
                advanceClock(10);
            } else {
                publishDocument(createStandingDocument(random.nextBoolean() ? now : NOW, 0));
            }
            awaitShed(0);
            awaitDeliveries();
            if (random.nextInt(4) == 0 && !EventTable.hasEnded(getLastEvent(), now.toEpochMilli())) {
                amendLastEvent(new AmendRequest(null, null, now.plusSeconds(30), null, null, null));
            }
            if (random.nextInt(8) == 0) {
                history.add("failover");
                center.failOver();
                awaitReadyRegions();
            }
            advanceClock(List.of(1, 5, 60, DAY_MINUTES, 8 * DAY_MINUTES).get(random.nextInt(5)));
        }
    }

    @Test
    @ExpectedToFail(
            value = "The center takes a rebuild's cancel for an operator's",
            withExceptions = AssertionError.class)
    void shedsTheNextDispatchInARebuiltRegion() throws IOException {
        startCenter(/* isPolledEvent= */ false);
        publishDocument(createStandingDocument(now, 500, 0));
        awaitShed(500);
        interruptEvents(List.of(north));
        advanceClock(20);

        publishDocument(createStandingDocument(now, 600, 0));
        awaitDeliveries();

        assertThat(getWatts(north)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shedsTheWholeDispatchAfterAFinalIntervalOfZeroHasElapsed(boolean isPolledEvent) throws IOException {
        startCenter(isPolledEvent);
        publishDocument(createEventDocument(programId, NOW, 500, 0));
        awaitShed(500);
        advanceClock(25);

        publishDocument(createEventDocument(programId, NOW, 600, 600, 600, 0));
        awaitShed(600);
        advanceClock(20);
        awaitShed(600);
    }

    @Test
    void keepsTheTimeOfNowInARevisionThatRepeatsThePastSheds() throws IOException {
        startCenter(/* isPolledEvent= */ false);
        publishDocument(createStandingDocument(NOW, 500, 0));
        advanceClock(15);

        publishDocument(createStandingDocument(NOW, 500, 0).put("eventName", "renamed"));
        awaitDeliveries();
        awaitShed(0);
        publishDocument(createStandingDocument(NOW, 500, 0, 600, 0));
        advanceClock(5);
        awaitShed(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheTimeOfNowInARevisionThatShortensAShedJustAfterItsEnd(boolean isPolledEvent) throws IOException {
        startCenter(isPolledEvent);
        publishDocument(createStandingDocument(NOW, 500, 0));
        awaitShed(500);
        advanceClock(11);

        publishDocument(createShortenedDocument(500, 0));
        awaitDeliveries();
        awaitShed(0);
        advanceClock(60);
        publishDocument(createShortenedDocument(500, 0).put("eventName", "renamed"));
        awaitDeliveries();
        awaitShed(0);
    }

    @Test
    void runsOnlyTheShedThatAShorteningRevisionAppends() throws IOException {
        startCenter(/* isPolledEvent= */ false);
        publishDocument(createStandingDocument(NOW, 500, 0));
        advanceClock(11);

        publishDocument(createShortenedDocument(500, 0, 600, 0));
        awaitDeliveries();
        awaitShed(0);
        advanceClock(7);
        awaitShed(600);
    }

    @ParameterizedTest
    @CsvSource({"16, 500", "11, 400", "11, 600"})
    void dispatchesAShorterShedThatIsLaterOrHasAnotherValue(int elapsedMinutes, int kilowatts) throws IOException {
        startCenter(/* isPolledEvent= */ false);
        publishDocument(createStandingDocument(NOW, 500, 0));
        advanceClock(elapsedMinutes);

        publishDocument(createShortenedDocument(kilowatts, 0));

        awaitShed(kilowatts);
    }

    @Test
    void dispatchesAShedThatStartsEarlierInItsDocumentThanThePreviousOne() throws IOException {
        startCenter(/* isPolledEvent= */ false);
        publishDocument(createStandingDocument(NOW, 0, 500, 0));
        advanceClock(21);

        publishDocument(createStandingDocument(NOW, 500, 0));

        awaitShed(500);
    }

    @Test
    void dispatchesAShorterShedWhoseSuccessorWouldAlreadyHaveBegun() throws IOException {
        startCenter(/* isPolledEvent= */ false);
        publishDocument(createStandingDocument(NOW, 500, 0));
        advanceClock(11);

        publishDocument(createShortenedDocument(500, 600, 0));

        awaitShed(500);
    }

    /** Returns a standing document from "now" whose first interval has 8 minutes. */
    private ObjectNode createShortenedDocument(double... kilowatts) {
        ObjectNode document = createStandingDocument(NOW, kilowatts);
        document.withObject("/intervals/0/intervalPeriod").put("duration", "PT8M");
        return document;
    }

    private void startCenter(boolean isPolledEvent) throws IOException {
        isPolled = isPolledEvent;
        center = closer.register(new TestCenter(directory.resolve("served"), "client_name: gridshed", 2));
        if (isPolled) {
            ClusterSecrets secrets = center.context.secrets();
            server = closer.register(new MockVtn(secrets));
            center = closer.register(new TestCenter(
                    directory.resolve("polling"), PollingTest.formatSettings(server.getBaseUrl(), secrets), 2));
        } else {
            programId = center.createProgram("emergency");
        }
        north = center.attachCell(center.region);
        south = center.attachCell(center.secondRegion);
        awaitReadyRegions();
    }

    private void awaitReadyRegions() {
        waitUntil().until(() -> center.services.regions().getCellHealth("south").state() == CellState.READY);
    }

    /** Returns intervals of 10 minutes, of which the last never ends. */
    private ObjectNode createStandingDocument(Object start, double... kilowatts) {
        ObjectNode document = createEventDocument(programId, start, kilowatts);
        document.withObject("/intervals/" + (kilowatts.length - 1) + "/intervalPeriod")
                .put("duration", "P9999Y");
        return document;
    }

    private void publishDocument(ObjectNode document) {
        history.add(document.get("intervalPeriod").get("start") + " " + document.findValues("values"));
        if (isPolled) {
            server.putEvent("e1", now, document);
            center.awaitRun("poll", "success");
            assertThat(PollingTest.getRefusedCount(center)).as("%s", history).isZero();
        } else if (servedId.isEmpty()) {
            servedId = center.sendRequest("POST", "/events", document).getId();
        } else {
            TestCenter.Response response = center.sendRequest("PUT", "/events/" + servedId, document);
            assertThat(response.status()).as("%s %s", history, response.body()).isIn(200, 503);
        }
    }

    private void interruptEvents(List<EventCell> cells) {
        history.add("interrupted_count=" + cells.size());
        cells.forEach(EventCell::interruptEvents);
        waitUntil().until(() -> isMerged("north", north) && isMerged("south", south));
    }

    private boolean isMerged(String region, EventCell cell) {
        int actionCount = cell.listLocalActions(0).size();
        return center.replica.readState(
                state -> state.getCells().getCell(region).getLocalActionSequence() == actionCount);
    }

    private void amendLastEvent(AmendRequest request) {
        history.add("operator's end=" + request.end());
        center.services
                .events()
                .amendEvent(
                        new Caller("admin", "amend-" + history.size()),
                        getLastEvent().getEventId(),
                        request);
        awaitDeliveries();
    }

    private void awaitDeliveries() {
        waitUntil()
                .until(() -> center.replica.readState(
                        state -> state.getEvents().listDeliveries().isEmpty()));
    }

    /** Waits until the regions shed {@code kilowatts} together, and each at least 40% of it. */
    private void awaitShed(int kilowatts) {
        waitUntil().pollInterval(Duration.ofMillis(10)).untilAsserted(() -> {
            assertThat(getWatts(north) + getWatts(south)).as("%s", history).isEqualTo(kilowatts * 1000L);
            assertThat(getWatts(north)).as("%s", history).isBetween(kilowatts * 400L, kilowatts * 600L);
        });
    }

    private long getWatts(EventCell cell) {
        return cell.listRunningEvents().stream()
                .filter(spec -> spec.getStartMillis() <= now.toEpochMilli())
                .mapToLong(EventSpec::getTargetWatts)
                .sum();
    }

    private EventRecord getLastEvent() {
        return center.replica.readState(state -> state.getEvents()
                .findEvent(state.getOpenAdr()
                        .listObjects(OpenAdrObject.Type.TYPE_EVENT)
                        .getFirst()
                        .getLink()
                        .getEventIdsList()
                        .getLast())
                .orElseThrow());
    }

    private void advanceClock(int minutes) {
        now = now.plus(Duration.ofMinutes(minutes));
        history.add("now=" + now);
        center.advanceMinutes(minutes);
    }
}
