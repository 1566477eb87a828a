package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createCancelDocument;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import io.gridshed.center.EventCell;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the regions' targets with the newest document, after random changes, cancels, partitions and failovers. An odd
 * seed is served and an even one is polled. The properties {@code openadr.firstSeed} and {@code openadr.seedCount} select others.
 */
class RandomRevisionsTest {
    private static final int ROUND_COUNT = 25;
    private static final int STEP_SECONDS = 600;
    private static final String NARROWING_TARGET = "device_type:water_heater";

    private final Closer closer = Closer.create();
    private final List<String> history = new ArrayList<>();
    private TestCenter center;
    private List<EventCell> cells;
    private MockVtn server;
    private Random random;
    private boolean isPolled;
    private String programId = "p1";
    private Instant now = START;
    private int requestCount;

    private String remoteId;
    private String objectId;
    private String eventId;
    private Instant start;
    private double[] kilowatts;
    private boolean isNarrowed;
    private boolean isCancelled = true;
    private boolean wasPartitioned;

    /** The dispatch events that each cell had started when a cancel of the present OpenADR event was in effect there. */
    private final Map<EventCell, List<String>> startedIdsAtCancel = new HashMap<>();

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("openadr.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("openadr.seedCount", 2));
    }

    @AfterEach
    void stopAll() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void followsTheNewestDocumentUntilACancel(long seed, @TempDir Path directory) throws IOException {
        isPolled = seed % 2 == 0;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        history.add("seed=" + seed);
        startCenter(directory);
        for (int round = 0; round < ROUND_COUNT; round++) {
            boolean isCutOff = random.nextInt(3) == 0;
            center.secondRegion.setCutOff(isCutOff);
            history.add("\nis_cut_off=" + isCutOff);
            if (isCancelled) {
                createEvent();
            }
            wasPartitioned |= isCutOff;
            for (int count = 1 + random.nextInt(2); count > 0 && !isCancelled; count--) {
                switch (random.nextInt(10)) {
                    case 0 -> cancelEvent();
                    case 1, 2 -> cancelInRegion(cells.get(random.nextInt(2)));
                    case 3, 4 -> history.add("no change");
                    default -> amendEvent();
                }
                advanceClock(random.nextInt(13));
            }
            if (random.nextInt(8) == 0) {
                history.add("failover");
                center.failOver();
                cells.forEach(EventCell::restartFromSnapshot);
            }
            waitUntil().pollInterval(Duration.ofMillis(10)).untilAsserted(this::checkNorthShare);
            center.secondRegion.setCutOff(false);

            waitUntil().pollInterval(Duration.ofMillis(10)).untilAsserted(this::checkTargets);
            checkCancels();
        }
    }

    private long getExpectedWatts() {
        long index = Math.floorDiv(now.getEpochSecond() - start.getEpochSecond(), STEP_SECONDS);
        return isCancelled || index < 0 || index >= kilowatts.length ? 0 : Math.round(kilowatts[(int) index] * 1000);
    }

    /** North is never cut off, so it has its share during a partition and after a cancel in south. */
    private void checkNorthShare() {
        if (startedIdsAtCancel.containsKey(cells.getFirst())) {
            return;
        }
        long watts = cells.getFirst().listRunningEvents().stream()
                .filter(spec -> spec.getStartMillis() <= now.toEpochMilli())
                .mapToLong(EventSpec::getTargetWatts)
                .sum();
        assertThat(watts).as("%s", history).isBetween(getExpectedWatts() * 4 / 10, getExpectedWatts());
    }

    private void checkTargets() {
        checkNorthShare();
        long expectedWatts = getExpectedWatts();
        List<EventSpec> running = cells.stream()
                .flatMap(cell -> cell.listRunningEvents().stream())
                .toList();
        assertThat(running)
                .as("%s", history)
                .allMatch(spec -> !isCancelled && spec.getEventId().equals(eventId))
                .allMatch(spec -> spec.getScope()
                        .getDeviceTypesList()
                        .equals(isNarrowed ? List.of(DeviceType.WATER_HEATER.ordinal()) : List.of()));
        long watts = running.stream()
                .filter(spec -> spec.getStartMillis() <= now.toEpochMilli())
                .mapToLong(EventSpec::getTargetWatts)
                .sum();
        // An extension can reach a cut-off region after the end.
        if (startedIdsAtCancel.isEmpty() && !(wasPartitioned && cells.getLast().hasEnded(eventId))) {
            assertThat(watts).as("%s", history).isEqualTo(expectedWatts);
        } else if (wasPartitioned || startedIdsAtCancel.size() == cells.size()) {
            // A region that was left out has changed the split.
            assertThat(watts).as("%s", history).isLessThanOrEqualTo(expectedWatts);
        } else {
            // The quotes are equal but for the held capacity, which is at most 300 kW in 2 MW.
            assertThat(watts).as("%s", history).isBetween(expectedWatts / 2, expectedWatts * 6 / 10);
        }
    }

    /** Also finds an event that ran only between two checks. */
    private void checkCancels() {
        startedIdsAtCancel.forEach((cell, startedIds) -> {
            assertThat(listStartedIds(cell)).as("%s", history).isEqualTo(startedIds);
            assertThat(cell.listRunningEvents()).as("%s", history).isEmpty();
        });
    }

    private List<String> listStartedIds(EventCell cell) {
        return cell.listStartedEventIds().stream()
                .filter(id -> id.equals(eventId))
                .toList();
    }

    private void startCenter(Path directory) throws IOException {
        center = closer.register(new TestCenter(directory.resolve("served"), "client_name: gridshed", 2));
        if (isPolled) {
            ClusterSecrets secrets = center.context.secrets();
            server = closer.register(new MockVtn(secrets));
            server.grantedTargets.add(NARROWING_TARGET);
            center = closer.register(new TestCenter(
                    directory.resolve("polling"), PollingTest.formatSettings(server.getBaseUrl(), secrets), 2));
        } else {
            programId = center.createProgram("emergency");
        }
        cells = List.of(center.attachCell(center.region), center.attachCell(center.secondRegion));
    }

    private void createEvent() {
        start = now;
        isCancelled = false;
        wasPartitioned = false;
        startedIdsAtCancel.clear();
        remoteId = "e" + ++requestCount;
        history.add("create");
        ObjectNode document = drawDocument(100);
        if (isPolled) {
            eventId = RegionViews.deriveId("oe-", "iso/" + remoteId);
            publishDocument(document);
        } else {
            eventId = center.sendRequest("POST", "/events", document).getId();
        }
        objectId = eventId;
        awaitCreation();
    }

    /** A shed after the end is a new event, to which no cancel in a region and no earlier partition applies. */
    private void followNextEvent() {
        List<EventSummary> newest = center.services
                .events()
                .listEvents(new PageRequest(null, 2), false)
                .items();
        if (!newest.getFirst().eventId().equals(eventId)) {
            assertThat(isCancelled).as("%s", history).isFalse();
            assertThat(newest.getLast().end()).as("%s", history).isBeforeOrEqualTo(now);
            eventId = newest.getFirst().eventId();
            wasPartitioned = !center.secondRegion.isReachable;
            startedIdsAtCancel.clear();
            awaitCreation();
        }
    }

    private void awaitCreation() {
        center.awaitEvent(eventId, _ -> true);
        waitUntil().until(() -> !center.secondRegion.isReachable || center.secondRegion.events.containsKey(eventId));
    }

    private void amendEvent() {
        boolean hasEnded = !now.isBefore(start.plusSeconds((long) kilowatts.length * STEP_SECONDS));
        if (random.nextInt(6) == 0) {
            start = now.plusSeconds(60L * random.nextInt(-5, 15));
        }
        ObjectNode document = drawDocument(100 * random.nextInt(3));
        boolean isRefused = isPolled
                ? publishDocument(document)
                : sendChange("PUT", document, isCancelled ? List.of(409, 503) : List.of(200, 409, 503)) == 409;
        followNextEvent();
        if (isRefused && !isCancelled) {
            // The event has ended, or every region that it runs in has cancelled it.
            assertThat(startedIdsAtCancel)
                    .as("%s", history)
                    .hasSizeGreaterThanOrEqualTo(hasEnded ? 0 : wasPartitioned ? 1 : 2);
            deleteEvent();
        }
    }

    private void cancelEvent() {
        if (random.nextBoolean()) {
            deleteEvent();
            return;
        }
        isCancelled = true;
        List<String> dispatchIds = listStartedIds(cells.getFirst());
        var caller = new Caller("admin", "cancel-" + ++requestCount);
        history.add("cancel at the center");
        if (hasRemainingStep() && random.nextBoolean()) {
            center.services.events().cancelAllEvents(caller, CancelRequest.DEFAULT);
        } else {
            center.services
                    .events()
                    .cancelEvent(
                            caller,
                            random.nextBoolean() ? dispatchIds.getFirst() : dispatchIds.getLast(),
                            CancelRequest.DEFAULT);
        }
        amendEvent();
    }

    private void deleteEvent() {
        isCancelled = true;
        history.add("delete");
        boolean isDeleted = random.nextBoolean();
        if (!isPolled) {
            sendChange(isDeleted ? "DELETE" : "PUT", createCancelDocument(programId), List.of(200, 503));
        } else if (isDeleted) {
            server.events.remove(remoteId);
            center.awaitRun("poll", "success");
        } else {
            publishDocument(createCancelDocument(programId));
        }
    }

    /** A {@code cancel-all} concerns only an event that has steps left, and a cancel by identifier one that the region has. */
    private void cancelInRegion(EventCell cell) {
        advanceClock(1);
        boolean isForAllEvents = random.nextInt(3) > 0;
        if (isForAllEvents ? hasRemainingStep() : listStartedIds(cell).contains(eventId)) {
            history.add("cancel region=%d is_for_all_events=%s".formatted(cells.indexOf(cell), isForAllEvents));
            cell.cancelEvents(isForAllEvents ? "" : eventId);
            startedIdsAtCancel.putIfAbsent(cell, listStartedIds(cell));
        }
    }

    private boolean hasRemainingStep() {
        return IntStream.range(0, kilowatts.length)
                .anyMatch(
                        index -> kilowatts[index] > 0 && now.isBefore(start.plusSeconds((index + 1L) * STEP_SECONDS)));
    }

    /** Returns steps of which up to four follow the present one. */
    private ObjectNode drawDocument(int presentKilowatts) {
        int presentIndex = (int) Math.max(0, now.getEpochSecond() - start.getEpochSecond()) / STEP_SECONDS;
        kilowatts = random.ints(presentIndex + 1L + random.nextInt(5), 0, 4)
                .mapToDouble(value -> 100 * value)
                .toArray();
        kilowatts[presentIndex] = presentKilowatts;
        isNarrowed = random.nextInt(5) == 0;
        int priority = random.nextInt(4) == 0 ? 40 : 50;
        history.add("start=%s kilowatts=%s priority=%d is_narrowed=%s"
                .formatted(start, Arrays.toString(kilowatts), priority, isNarrowed));
        ObjectNode document = createEventDocument(programId, start, kilowatts).put("priority", priority);
        if (isNarrowed) {
            document.putArray("targets").add(NARROWING_TARGET);
        }
        return document;
    }

    private int sendChange(String method, ObjectNode document, List<Integer> expectedStatuses) {
        JsonNode previous = center.sendGet("/events/" + objectId).body();
        TestCenter.Response response =
                center.sendRequest(method, "/events/" + objectId, method.equals("PUT") ? document : "");
        assertThat(response.status()).as("%s %s", history, response.body()).isIn(expectedStatuses);
        if (response.status() == 409) {
            assertThat(center.sendGet("/events/" + objectId).body())
                    .as("%s", history)
                    .isEqualTo(previous);
        }
        if (isCancelled && response.status() == 200) {
            cells.forEach(cell -> startedIdsAtCancel.putIfAbsent(cell, listStartedIds(cell)));
            checkCancels();
        }
        return response.status();
    }

    /** Returns whether the center has refused {@code document}. */
    private boolean publishDocument(ObjectNode document) {
        server.events.keySet().retainAll(List.of(remoteId));
        server.putEvent(remoteId, now.plusMillis(++requestCount), document);
        center.awaitRun("poll", "success");
        return PollingTest.getRefusedCount(center) > 0;
    }

    private void advanceClock(int minutes) {
        now = now.plusSeconds(minutes * 60L);
        history.add("now=" + now);
        center.advanceMinutes(minutes);
    }
}
