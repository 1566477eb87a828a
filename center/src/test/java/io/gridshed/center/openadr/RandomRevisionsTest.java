package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import io.gridshed.center.ScriptedRegion;
import io.gridshed.center.service.Caller;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the regions' targets with the newest document, after random changes, cancels, partitions and failovers. */
class RandomRevisionsTest {
    private static final int ROUND_COUNT = 25;
    private static final int STEP_SECONDS = 600;

    private final Closer closer = Closer.create();
    private TestCenter center;
    private MockVtn server;
    private Random random;
    private boolean isPolled;
    private String programId = "p1";
    private Instant now = START;
    private int requestCount;

    private String remoteId;
    private String eventId;
    private Instant start;
    private double[] kilowatts;
    private boolean isCancelled = true;

    @AfterEach
    void stopAll() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void followsTheNewestDocumentUntilACancel(long seed, boolean isPolled, @TempDir Path directory) throws IOException {
        this.isPolled = isPolled;
        random = new Random(seed);
        startCenter(directory);
        for (int round = 0; round < ROUND_COUNT; round++) {
            center.secondRegion.setCutOff(random.nextInt(4) == 0);
            if (isCancelled) {
                createEvent();
            } else if (random.nextInt(5) > 0) {
                amendEvent();
            } else {
                cancelEvent();
            }
            advanceClock(random.nextInt(16));
            if (random.nextInt(8) == 0) {
                center.failOver();
            }
            center.secondRegion.setCutOff(false);
            if (isCancelled) {
                center.awaitRun("steps", "success");
            }
            long index = (now.getEpochSecond() - start.getEpochSecond()) / STEP_SECONDS;
            long expectedWatts =
                    isCancelled || index >= kilowatts.length ? 0 : Math.round(kilowatts[(int) index] * 1000);
            String description = "round=" + round;
            waitUntil().untilAsserted(() -> {
                assertThat(streamUnfinishedEvents()
                                .filter(spec -> spec.getStartMillis() <= now.toEpochMilli())
                                .mapToLong(EventSpec::getTargetWatts)
                                .sum())
                        .as(description)
                        .isEqualTo(expectedWatts);
                assertThat(streamUnfinishedEvents())
                        .as(description)
                        .allMatch(spec -> !isCancelled && spec.getEventId().startsWith(eventId));
            });
        }
    }

    private void startCenter(Path directory) throws IOException {
        center = closer.register(new TestCenter(directory.resolve("served"), "client_name: gridshed", 2));
        if (!isPolled) {
            programId = center.createProgram("emergency");
            return;
        }
        ClusterSecrets secrets = center.context.secrets();
        server = closer.register(new MockVtn(secrets));
        center = closer.register(new TestCenter(
                directory.resolve("polling"), PollingTest.formatSettings(server.getBaseUrl(), secrets), 2));
    }

    private void createEvent() {
        start = now;
        isCancelled = false;
        remoteId = "e" + ++requestCount;
        ObjectNode document = drawDocument(100);
        if (isPolled) {
            eventId = RegionViews.deriveId("oe-", "iso/" + remoteId);
            publishDocument(document);
        } else {
            eventId = center.sendRequest("POST", "/events", document).getId();
        }
        center.awaitEvent(eventId, _ -> true);
    }

    private void amendEvent() {
        ObjectNode document = drawDocument(100 * random.nextInt(3));
        if (isPolled) {
            publishDocument(document);
        } else {
            assertThat(center.sendRequest("PUT", "/events/" + eventId, document).status())
                    .isIn(isCancelled ? List.of(409, 503) : List.of(200, 503));
        }
    }

    private void cancelEvent() {
        isCancelled = true;
        if (random.nextBoolean()) {
            List<String> dispatchIds = center.region.events.keySet().stream()
                    .filter(id -> id.startsWith(eventId))
                    .sorted()
                    .toList();
            String dispatchId = random.nextBoolean() ? dispatchIds.getFirst() : dispatchIds.getLast();
            center.services
                    .events()
                    .cancelEvent(new Caller("admin", "cancel-" + ++requestCount), dispatchId, CancelRequest.IMMEDIATE);
            amendEvent();
        } else if (isPolled) {
            server.events.remove(remoteId);
            center.awaitRun("poll", "success");
        } else {
            assertThat(center.sendRequest("DELETE", "/events/" + eventId, "").status())
                    .isIn(200, 503);
        }
    }

    /** Returns steps of which up to four follow the present one. */
    private ObjectNode drawDocument(int presentKilowatts) {
        int presentIndex = (int) (now.getEpochSecond() - start.getEpochSecond()) / STEP_SECONDS;
        kilowatts = random.ints(presentIndex + 1L + random.nextInt(5), 0, 4)
                .mapToDouble(value -> 100 * value)
                .toArray();
        kilowatts[presentIndex] = presentKilowatts;
        return createEventDocument(programId, start, kilowatts).put("priority", random.nextInt(4) == 0 ? 40 : 50);
    }

    private void publishDocument(ObjectNode document) {
        server.putEvent(remoteId, now.plusMillis(++requestCount), document);
        center.awaitRun("poll", "success");
    }

    private void advanceClock(int minutes) {
        now = now.plusSeconds(minutes * 60L);
        for (ScriptedRegion region : List.of(center.region, center.secondRegion)) {
            region.events.values().stream()
                    .filter(spec -> spec.getEndMillis() <= now.toEpochMilli())
                    .forEach(spec -> region.endedEventIds.add(spec.getEventId()));
        }
        center.advanceMinutes(minutes);
    }

    private Stream<EventSpec> streamUnfinishedEvents() {
        return Stream.of(center.region, center.secondRegion)
                .flatMap(region -> region.events.values().stream()
                        .filter(spec -> !region.endedEventIds.contains(spec.getEventId())))
                .filter(spec -> !spec.getIsCancelled() && now.toEpochMilli() < spec.getEndMillis());
    }
}
