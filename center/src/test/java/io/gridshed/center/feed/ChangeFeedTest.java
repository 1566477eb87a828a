package io.gridshed.center.feed;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.FeedTable;
import io.gridshed.client.feed.FeedChange;
import io.gridshed.client.feed.FeedPage;
import io.gridshed.client.feed.WebhookRequest;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.EventDelivered;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Share;
import io.gridshed.proto.feed.Audience;
import io.gridshed.proto.feed.ChangeRecord;
import io.gridshed.proto.feed.EventNotice;
import io.gridshed.proto.feed.FeedEntry;
import io.gridshed.proto.feed.WebhookRecord;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest {
    private static final int HOME_COUNT = 2500;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final byte[] SECRET = "a secret of the test".getBytes(UTF_8);

    private final ResultVersionChains resultChains = new ResultVersionChains();
    private final CenterStateMachine stateMachine = new CenterStateMachine(resultChains);
    private final InMemoryLog log = new InMemoryLog(stateMachine);
    private final CenterReplica replica =
            CenterReplica.createReplica(stateMachine, log, SystemTimeSource.INSTANCE, List.of("north", "south"));
    private final ChangePublisher publisher = new ChangePublisher(replica, resultChains);
    private final FeedTable feed = replica.readState(CenterState::getFeed);
    private final long nowMillis = replica.getEpochMillis();

    /** Each home of north has a device on feeder f0 or f1, and another on f2. */
    @BeforeEach
    void enrollDevices() {
        log.appendEntry(ClusterVersion.createEntry(7)).join();
        DeviceBatch.Builder batch =
                DeviceBatch.newBuilder().setRequestId("north").setRegion("north");
        for (int index = 0; index < 2 * HOME_COUNT; index++) {
            batch.addDevicesBuilder()
                    .setDeviceId("d" + index)
                    .setHomeId("h" + index % HOME_COUNT)
                    .setFeeder("f" + (index < HOME_COUNT ? index % 2 : 2));
        }
        replica.appendEntry(CenterEntry.newBuilder().setImportDevices(batch));
        replica.appendEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRequestId("south")
                        .setRegion("south")
                        .addDevices(DeviceRecord.newBuilder().setDeviceId("s"))));
        for (String region : List.of("north", "south")) {
            replica.appendEntry(CenterEntry.newBuilder()
                    .setRegisterCell(CellIdentity.newBuilder().setRegion(region).setCellId(region)));
        }
        await().until(replica::isLeader);
    }

    @Test
    void listsEachHomeOncePerChangeAcrossCursors() {
        createEvent("E1", nowMillis + HOUR_MILLIS);
        publisher.publishEventChanges();
        submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        confirmEvents("north", "south");
        publisher.publishEventChanges();
        publisher.publishEventChanges();

        assertThat(summarizeChanges(readFeed())).containsExactly("EVENT_SCHEDULED 2501", "EVENT_CANCELLED 2501");
    }

    @Test
    void announcesACancelToARegionsHomesOnlyOnceItHasConfirmed() {
        createEvent("E1", nowMillis + HOUR_MILLIS);
        publisher.publishEventChanges();
        submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        confirmEvents("south");
        publisher.publishEventChanges();
        assertThat(summarizeChanges(readFeed())).containsExactly("EVENT_SCHEDULED 2501", "EVENT_CANCELLED 1");

        publishTwice(getEvent("E1"), nowMillis + HOUR_MILLIS);
        confirmEvents("north");
        publisher.publishEventChanges();

        assertThat(summarizeChanges(readFeed()))
                .containsExactly(
                        "EVENT_SCHEDULED 2501", "EVENT_CANCELLED 1", "EVENT_STARTED 2500", "EVENT_CANCELLED 2500");
        assertThat(feed.listOpenNotices()).isEmpty();
    }

    @Test
    void announcesACancelWhoseFinishIsReportedBeforeItsConfirmation() {
        createEvent("E1", nowMillis + HOUR_MILLIS);
        publisher.publishEventChanges();
        submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        EventRecord.Builder event = getEvent("E1").toBuilder();
        getEvent("E1")
                .getSharesMap()
                .forEach((region, share) -> event.putShares(
                        region, share.toBuilder().setIsFinished(true).build()));

        publishTwice(event.build(), nowMillis);

        assertThat(summarizeChanges(readFeed())).containsExactly("EVENT_SCHEDULED 2501", "EVENT_CANCELLED 2501");
    }

    @Test
    void keepsTheEndOfARegionThatLacksAnEarlierOne() {
        createEvent("E1", nowMillis);
        publisher.publishEventChanges();
        submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setEndMillis(nowMillis + HOUR_MILLIS / 2)));
        confirmEvents("south");
        publishTwice(getEvent("E1"), nowMillis + HOUR_MILLIS / 2);
        assertThat(summarizeChanges(readFeed()))
                .containsExactly("EVENT_SCHEDULED 2501", "EVENT_STARTED 2501", "EVENT_RESCHEDULED 1", "EVENT_ENDED 1");

        publishTwice(getEvent("E1"), nowMillis + HOUR_MILLIS);

        assertThat(summarizeChanges(readFeed())).hasSize(5).endsWith("EVENT_ENDED 2500");
    }

    @Test
    void continuesANoticeOfFormatVersion5() {
        EventRecord event = createEvent("E1", nowMillis);
        replica.appendEntry(CenterEntry.newBuilder()
                .setFeedEntry(FeedEntry.newBuilder()
                        .setNotice(EventNotice.newBuilder()
                                .setEventNumber(event.getEventNumber())
                                .setEventId("E1")
                                .setRevision(1)
                                .setStartMillis(event.getStartMillis())
                                .setEndMillis(event.getEndMillis())
                                .setAudience(Audience.newBuilder()
                                        .addRegions("north")
                                        .addRegions("south"))
                                .setHasStarted(true))));

        publishTwice(event, event.getEndMillis());

        assertThat(summarizeChanges(readFeed())).containsExactly("EVENT_ENDED 2501");
    }

    @Test
    void announcesNothingToARegionWhoseLocalCancelPrecedesANoticeOfFormatVersion5() {
        EventRecord event = createEvent("E1", nowMillis).toBuilder()
                .putShares(
                        "south", Share.newBuilder().setIsCancelledLocally(true).build())
                .build();
        replica.appendEntry(CenterEntry.newBuilder()
                .setFeedEntry(FeedEntry.newBuilder()
                        .setNotice(EventNotice.newBuilder()
                                .setEventNumber(event.getEventNumber())
                                .setEventId("E1")
                                .setRevision(1)
                                .setStartMillis(event.getStartMillis())
                                .setEndMillis(event.getEndMillis())
                                .setAudience(Audience.newBuilder().addRegions("north"))
                                .setHasStarted(true))));

        publishTwice(
                event.toBuilder()
                        .setEndMillis(event.getEndMillis() + HOUR_MILLIS)
                        .build(),
                nowMillis);
        publishTwice(event, event.getEndMillis());

        assertThat(summarizeChanges(readFeed()))
                .containsExactly("EVENT_RESCHEDULED 2500", "EVENT_RESCHEDULED 2500", "EVENT_ENDED 2500");
        assertThat(feed.listOpenNotices()).isEmpty();
    }

    @Test
    void announcesAChangeOfScopeOnlyToTheHomesThatItAddsOrRemoves() {
        EventRecord event = createEvent("E1", nowMillis + HOUR_MILLIS).toBuilder()
                .setScope(EventScope.newBuilder().addFeeders("f0"))
                .build();
        publishTwice(event, nowMillis);
        event = event.toBuilder()
                .clearScope()
                .setEndMillis(nowMillis + 3 * HOUR_MILLIS)
                .build();
        publishTwice(event, nowMillis + HOUR_MILLIS);
        event = event.toBuilder()
                .putShares(
                        "south", Share.newBuilder().setIsCancelledLocally(true).build())
                .build();
        publishTwice(event, nowMillis + 2 * HOUR_MILLIS);
        publishTwice(event, nowMillis + 3 * HOUR_MILLIS);

        assertThat(summarizeChanges(readFeed()))
                .containsExactly(
                        "EVENT_SCHEDULED 1250",
                        "EVENT_SCHEDULED 1251",
                        "EVENT_RESCHEDULED 2501",
                        "EVENT_STARTED 2501",
                        "EVENT_CANCELLED 1",
                        "EVENT_ENDED 2500");
        assertThat(feed.listOpenNotices()).isEmpty();
    }

    @Test
    void announcesEveryEventOfABurst() {
        IntStream.range(0, 120).forEach(index -> createEvent("E" + index, nowMillis + HOUR_MILLIS));

        publisher.publishEventChanges();

        assertThat(feed.streamChanges(0).map(ChangeRecord::getEventId))
                .hasSize(120)
                .doesNotHaveDuplicates();
    }

    @Test
    void repeatsASignedRequestWhileAnotherReceiverDoesNotAnswer() throws IOException {
        List<FeedChange> received = new CopyOnWriteArrayList<>();
        var requestCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/blocked", _ -> {});
        server.createContext("/working", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                boolean isAccepted = requestCount.incrementAndGet() > 1 && hasValidSignature(exchange, body);
                if (isAccepted) {
                    received.addAll(Mappers.JSON.readValue(body, FeedPage.class).items());
                }
                exchange.sendResponseHeaders(isAccepted ? 204 : 503, -1);
            }
        });
        server.start();
        try (var tasks = new TaskRunner(NodeRuntime.SYSTEM, new SimpleMeterRegistry())) {
            for (String name : List.of("blocked", "working")) {
                submitRequest(OperatorRequest.newBuilder()
                        .setPutWebhook(WebhookRecord.newBuilder()
                                .setName(name)
                                .setUrl("http://127.0.0.1:"
                                        + server.getAddress().getPort() + "/" + name)
                                .setSecret(ByteString.copyFrom(SECRET))));
            }
            createEvent("E1", nowMillis);

            new FeedService(replica, NodeRuntime.SYSTEM.getRandom()).startTasks(tasks, resultChains);

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !received.isEmpty()
                            && feed.findWebhook("working")
                                    .orElseThrow()
                                    .getPosition()
                                    .equals(feed.getEndPosition()));
            assertThat(summarizeChanges(received)).containsExactly("EVENT_SCHEDULED 2501", "EVENT_STARTED 2501");
            assertThat(feed.findWebhook("blocked").orElseThrow().getPosition().getSequence())
                    .isOne();
        } finally {
            server.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "http://receiver.invalid/",
                "file:///tmp/x",
                "https://user:password@receiver.invalid/",
                "https://",
                "a b",
                "https://receiver.invalid:99999/"
            })
    void refusesAnUnsafeAddress(String url) {
        assertThatThrownBy(() -> new WebhookRequest(url)).isInstanceOf(InvalidInputException.class);
    }

    @Test
    void omitsAHomeThatWasEnrolledAfterTheEventEnded() {
        EventRecord event = createEvent("E1", nowMillis);
        publisher.publishEventChanges();
        publishTwice(event, event.getEndMillis());
        List<String> expectedChanges = summarizeChanges(readFeed());

        replica.appendEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRequestId("late")
                        .setRegion("north")
                        .addDevices(
                                DeviceRecord.newBuilder().setDeviceId("late").setHomeId("late"))));

        assertThat(summarizeChanges(readFeed())).isEqualTo(expectedChanges);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsADeviceByItsHomeLabelsAndRegionAtTheTimeOfAChange(boolean hasFeeder) {
        EventScope scope = EventScope.newBuilder()
                .addAllFeeders(hasFeeder ? List.of("f0") : List.of())
                .build();
        createEvent("E1", nowMillis + HOUR_MILLIS, scope);
        publisher.publishEventChanges();
        List<FeedChange> firstItems = readFeed();

        importDevice("d0", "new", "f0");
        importDevice("d1", "h1", "f0");
        importDevice("d2", "h2", "f1");
        importDevice("d0", "newer", "f0");
        submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(ReleaseDevices.newBuilder().addAllDeviceIds(List.of("s", "d4"))));

        assertThat(readFeed()).isEqualTo(firstItems);
        createEvent("E2", nowMillis + HOUR_MILLIS, scope);
        publisher.publishEventChanges();
        List<FeedChange> items = readFeed();
        assertThat(items.subList(firstItems.size(), items.size()))
                .flatExtracting(FeedChange::homeIds)
                .contains("newer", "h1")
                .doesNotContain("new", "s");

        importDevice("d0", "newest", "f1");

        assertThat(readFeed()).isEqualTo(items);
    }

    @Test
    void announcesTheEndToAHomeWhoseDeviceHasLeftTheScope() {
        EventRecord event = createEvent(
                "E1", nowMillis, EventScope.newBuilder().addFeeders("f0").build());
        publisher.publishEventChanges();
        verify(listHomeIds(FeedChange.Type.EVENT_STARTED).contains("h0"), "home_id=h0 got no start");

        importDevice("d0", "h0", "f1");
        publishTwice(getEvent("E1"), event.getEndMillis());

        verify(listHomeIds(FeedChange.Type.EVENT_ENDED).contains("h2"), "home_id=h2 got no end");
        assertThat(listHomeIds(FeedChange.Type.EVENT_ENDED)).contains("h0");
    }

    @Test
    void announcesTheEndOnceToEachHomeThatADeviceHadDuringTheEvent() {
        importDevice("d0", "before", "f0");
        EventRecord event = createEvent("E1", nowMillis + 1000);
        publisher.publishEventChanges();
        importDevice("d0", "during", "f0");
        publishTwice(event, event.getStartMillis());
        importDevice("d0", "after", "f0");

        publishTwice(event, event.getEndMillis());

        assertThat(listHomeIds(FeedChange.Type.EVENT_ENDED))
                .doesNotHaveDuplicates()
                .contains("before", "during", "after")
                .containsAll(listHomeIds(FeedChange.Type.EVENT_SCHEDULED));
    }

    @Test
    void announcesNoStartOfAnEventThatWasSetToZero() {
        long startMillis = nowMillis + HOUR_MILLIS;
        createEvent("E1", startMillis);
        publisher.publishEventChanges();
        submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder()
                        .setEventId("E1")
                        .setReplacesAllSteps(true)
                        .setEndMillis(startMillis + HOUR_MILLIS)
                        .addSteps(EventSteps.createStep(startMillis, startMillis + HOUR_MILLIS, 0))));
        confirmEvents("north", "south");
        verify(getEvent("E1").getRevision() == 2, "The amend of event_id=E1 was refused");

        publishTwice(getEvent("E1"), startMillis);

        assertThat(summarizeChanges(readFeed())).containsExactly("EVENT_SCHEDULED 2501", "EVENT_CANCELLED 2501");
    }

    @Test
    void announcesTheEndThatACutOffRegionFollowsAndCorrectsItIfTheRegionHadTheLaterOne() {
        EventRecord event = createEvent("E1", nowMillis);
        publisher.publishEventChanges();
        submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(
                        AmendEvent.newBuilder().setEventId("E1").setEndMillis(event.getEndMillis() + HOUR_MILLIS)));
        confirmEvents("south");

        publishTwice(getEvent("E1"), event.getEndMillis());
        assertThat(summarizeChanges(readFeed())).endsWith("EVENT_ENDED 2500");

        confirmEvents("north");
        publishTwice(getEvent("E1"), event.getEndMillis());
        publishTwice(getEvent("E1"), event.getEndMillis() + HOUR_MILLIS);
        assertThat(summarizeChanges(readFeed()))
                .endsWith("EVENT_ENDED 2500", "EVENT_SCHEDULED 2500", "EVENT_STARTED 2500", "EVENT_ENDED 2501");
    }

    private static boolean hasValidSignature(HttpExchange exchange, byte[] body) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(SECRET, "HmacSHA256"));
            mac.update((exchange.getRequestHeaders().getFirst("webhook-id") + "."
                            + exchange.getRequestHeaders().getFirst("webhook-timestamp") + ".")
                    .getBytes(UTF_8));
            return ("v1," + Base64.getEncoder().encodeToString(mac.doFinal(body)))
                    .equals(exchange.getRequestHeaders().getFirst("webhook-signature"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    @CanIgnoreReturnValue
    private EventRecord createEvent(String eventId, long startMillis) {
        return createEvent(eventId, startMillis, EventScope.getDefaultInstance());
    }

    @CanIgnoreReturnValue
    private EventRecord createEvent(String eventId, long startMillis, EventScope scope) {
        submitRequest(OperatorRequest.newBuilder()
                .setCreateEvent(CreateEvent.newBuilder()
                        .putCapacityWatts("north", 1e6)
                        .putCapacityWatts("south", 1e6)
                        .setEvent(EventRecord.newBuilder()
                                .setEventId(eventId)
                                .setScope(scope)
                                .setTargetWatts(1000)
                                .setStartMillis(startMillis)
                                .setEndMillis(startMillis + HOUR_MILLIS))));
        confirmEvents("north", "south");
        return getEvent(eventId);
    }

    private void importDevice(String deviceId, String homeId, String feeder) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRequestId(UUID.randomUUID().toString())
                        .setRegion("north")
                        .addDevices(DeviceRecord.newBuilder()
                                .setDeviceId(deviceId)
                                .setHomeId(homeId)
                                .setFeeder(feeder))));
    }

    private EventRecord getEvent(String eventId) {
        return replica.readState(state -> state.getEvents().findEvent(eventId)).orElseThrow();
    }

    private void confirmEvents(String... regions) {
        replica.readState(state -> state.getEvents().listDeliveries()).stream()
                .filter(delivery -> List.of(regions).contains(delivery.region()))
                .forEach(delivery -> replica.appendEntry(CenterEntry.newBuilder()
                        .setEventDelivered(EventDelivered.newBuilder()
                                .setEventId(delivery.spec().getEventId())
                                .setRegion(delivery.region())
                                .setCellId(delivery.region())
                                .setDeliveredRevision(delivery.spec().getRevision())
                                .setAppliedRevision(delivery.spec().getRevision()))));
    }

    private void submitRequest(OperatorRequest.Builder request) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setRequest(request.setRequestId(UUID.randomUUID().toString())));
    }

    /** A deposed leader and its successor can both append the same comparison. */
    private void publishTwice(EventRecord event, long timeMillis) {
        FeedEntry entry = EventChanges.compareEvent(
                        Iterables.getOnlyElement(feed.listOpenNotices(), EventNotice.getDefaultInstance()),
                        event,
                        replica.readState(CenterState::getDirectory).getDeviceCount(),
                        timeMillis)
                .orElseThrow();
        replica.appendEntry(CenterEntry.newBuilder().setFeedEntry(entry));
        replica.appendEntry(CenterEntry.newBuilder().setFeedEntry(entry));
    }

    private List<String> listHomeIds(FeedChange.Type type) {
        return readFeed().stream()
                .filter(item -> item.type() == type)
                .flatMap(item -> requireNonNull(item.homeIds()).stream())
                .toList();
    }

    private List<FeedChange> readFeed() {
        return Stream.iterate(readPage("0-0"), page -> !page.items().isEmpty(), page -> readPage(page.nextCursor()))
                .flatMap(page -> page.items().stream())
                .toList();
    }

    private FeedPage readPage(String cursor) {
        return replica.readState(state -> new FeedReader(state, FeedReader.parseCursor(cursor)))
                .readPage(2);
    }

    /** Returns the type and the number of homes of each change. */
    private static List<String> summarizeChanges(List<FeedChange> items) {
        return Multimaps.index(items, FeedChange::sequence).asMap().values().stream()
                .map(parts -> {
                    List<String> homeIds = parts.stream()
                            .flatMap(part -> requireNonNull(part.homeIds()).stream())
                            .toList();
                    assertThat(Set.copyOf(homeIds)).hasSameSizeAs(homeIds);
                    return Iterables.getLast(parts).type() + " " + homeIds.size();
                })
                .toList();
    }
}
