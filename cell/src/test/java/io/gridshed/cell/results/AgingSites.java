package io.gridshed.cell.results;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cell.control.ControlStateMachine;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.centerstate.CellTable;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventReconciliation;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.SealPlanner;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.RequestBatch;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.proto.results.AddPart;
import io.gridshed.proto.results.BeginAttempt;
import io.gridshed.proto.results.PublishVersion;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.SignedDocument;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.replication.MessageFiles;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.ResultSettings;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * One replica of the center and of a region, with their stores on disk, in simulated time. Each event runs for 20 minutes on one
 * feeder, takes single opt-outs, is cancelled, and gets a result. There is no network, Raft log or reading store.
 */
final class AgingSites implements AutoCloseable {
    /** Ten years have 250,000 of these. */
    private static final long EVENT_INTERVAL_MILLIS = Duration.ofDays(3650).toMillis() / 250_000;

    private static final int FEEDER_COUNT = 200;
    private static final int FEEDER_DEVICE_COUNT = 500;
    private static final int SELECTED_DEVICE_COUNT = 100;
    private static final int INTERVAL_SECONDS = 300;
    private static final String REGION = "north";
    private static final CellIdentity CELL =
            CellIdentity.newBuilder().setRegion(REGION).setCellId("cell").build();

    /** Durations in microseconds, by operation. */
    final ListMultimap<String, Double> samples =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    private final List<RecordStorage> storages = new ArrayList<>();
    private final CellStateMachine region = new CellStateMachine();
    private final ResultVersionChains chains = new ResultVersionChains();
    private final ControlStateMachine control;
    private final ResultStore results;
    private final VersionCalculator calculator;
    private CenterState center;
    private Random random = new Random(0);
    private long nowMillis;
    private boolean isMeasuring;

    AgingSites(Path directory) {
        Stream.of("center", "control", "results")
                .forEach(name -> storages.add(RecordStorage.createOnDisk(directory.resolve(name), _ -> {})));
        center = new CenterState(chains, storages.get(0).createStore());
        control = new ControlStateMachine(region, storages.get(1));
        results = new ResultStore(storages.get(2));
        ControlPlane plane = Reflection.newProxy(
                ControlPlane.class, (_, method, _) -> method.getName().equals("getState") ? region : nowMillis);
        calculator = new VersionCalculator(
                NodeRuntime.SYSTEM,
                new RegionConfig(REGION, ZoneOffset.UTC, List.of()),
                ResultSettings.DEFAULT,
                plane,
                INTERVAL_SECONDS);
    }

    void enrollDevices() {
        nowMillis = computeStartMillis(0);
        applyAtRegion(entry -> entry.setInitializeCellId(CELL.getCellId()));
        applyAtCenter(entry -> entry.setRegisterCell(CELL));
        applyAtRegion(entry -> entry.setRegistryChange(
                CellTable.createEpochChange(center.getCells().getCell(REGION))));
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion(REGION);
        for (int index = 0; index < FEEDER_COUNT * FEEDER_DEVICE_COUNT; index++) {
            batch.addDevicesBuilder()
                    .setDeviceId("d" + index)
                    .setHomeId("h" + index)
                    .setFeeder("f" + index / FEEDER_DEVICE_COUNT)
                    .setRatedWatts(3000);
        }
        applyAtCenter(entry -> entry.setImportDevices(batch));
        deliverChanges();
    }

    int getEventCount() {
        return Math.toIntExact(region.getEventHistory().getEventCount());
    }

    /** @param isMeasured also computes the result, and runs the queries. Otherwise the result has only its usual size. */
    void runEvent(int optOutCount, boolean isMeasured) {
        isMeasuring = isMeasured;
        int eventIndex = getEventCount();
        String eventId = formatEventId(eventIndex);
        random = new Random(Hashing.murmur3_128().hashInt(eventIndex).asLong());
        nowMillis = computeStartMillis(eventIndex);
        int feederIndex = random.nextInt(FEEDER_COUNT);
        int firstDevice = feederIndex * FEEDER_DEVICE_COUNT;
        ByteString selected =
                Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(random.ints(firstDevice, firstDevice + FEEDER_DEVICE_COUNT)
                        .distinct()
                        .limit(SELECTED_DEVICE_COUNT)
                        .toArray()));
        timeOperation("create", () -> createEvent(eventId, feederIndex, selected));
        nowMillis += 60_000;
        RequestBatch.Builder optOuts = RequestBatch.newBuilder();
        random.ints(optOutCount, firstDevice, firstDevice + FEEDER_DEVICE_COUNT)
                .forEach(device -> optOuts.addRequests(createOptOut(eventId, "d" + device)));
        timeOperation("opt_out_batch", () -> {
            applyAtCenter(entry -> entry.setRequestBatch(optOuts));
            deliverChanges();
        });
        nowMillis += 19 * 60_000;
        timeOperation("cancel", () -> {
            applyAtCenter(entry -> entry.setRequest(createRequest("cancel_event", eventId)
                    .setCancelEvents(CancelEvents.newBuilder().setEventId(eventId))));
            deliverChanges();
        });
        applyAtRegion(entry ->
                entry.getConfirmationsBuilder().setDevices(selected).setObservedLogIndex(region.getAppliedIndex()));
        timeOperation("seal", () -> {
            applyAtCenter(
                    entry -> entry.getEventsFinishedBuilder().setCell(CELL).addEventIds(eventId));
            applyAtRegion(entry -> entry.getSealEventsBuilder()
                    .addAllEventIds(SealPlanner.selectEventIds(region, nowMillis, DispatchSettings.DEFAULT))
                    .setReadingIntervalSeconds(INTERVAL_SECONDS));
        });
        checkState(region.getEvents().isEmpty(), "event_id=%s is not sealed", eventId);
        timeOperation("publish_version", () -> publishVersion(eventId, eventIndex + 1L));
        if (isMeasured) {
            runQueries(eventId, firstDevice);
        }
    }

    void writeSnapshot(Path directory) throws IOException {
        Path centerDirectory = Files.createDirectories(directory.resolve("center"));
        storages.get(0).captureSnapshot().writeTo(centerDirectory);
        MessageFiles.writeMessages(centerDirectory.resolve("center.pb"), center.captureSnapshot());
        control.captureSnapshot().writeTo(Files.createDirectory(directory.resolve("control")));
        results.captureSnapshot().writeTo(Files.createDirectory(directory.resolve("results")));
    }

    void restoreSnapshot(Path directory) throws IOException {
        center = new CenterState(chains, storages.get(0).restoreStore(directory.resolve("center")));
        MessageFiles.readMessages(
                directory.resolve("center/center.pb"),
                SnapshotRecord.parser(),
                records -> records.forEachRemaining(center::restoreRecord));
        control.restoreSnapshot(directory.resolve("control"));
        results.restoreSnapshot(directory.resolve("results"));
    }

    @Override
    public void close() {

        storages.forEach(RecordStorage::close);
    }

    private void runQueries(String eventId, int deviceIndex) {
        String oldEventId = formatEventId(random.nextInt(getEventCount()));
        timeOperation("result", () -> computeResult(eventId));
        timeOperation("old_result", () -> computeResult(oldEventId));
        String otherEventId = formatEventId(random.nextInt(getEventCount()));
        timeOperation(
                "old_status",
                () -> checkState(
                        center.getEvents().findEvent(otherEventId).orElseThrow().getIsCancelled()
                                && region.findEvent(otherEventId)
                                                .orElseThrow()
                                                .selectedDevices()
                                                .getCardinality()
                                        == SELECTED_DEVICE_COUNT));
        timeOperation(
                "old_version",
                () -> checkState(chains.getVersions(otherEventId).size() == 1
                        && !results.getVersions(otherEventId)
                                .getFirst()
                                .readPart(0)
                                .isEmpty()));
        timeOperation(
                "list_events",
                () -> checkState(center.getEvents()
                        .listNewestEvents(Long.MAX_VALUE, 20)
                        .getFirst()
                        .getEventId()
                        .equals(eventId)));
        timeOperation(
                "list_unfinished",
                () -> checkState(center.getEvents()
                        .listEventIdsSince(nowMillis - ControlTiming.MAX_LEASE.toMillis())
                        .contains(eventId)));
        timeOperation(
                "list_exemptions",
                () -> checkState(!center.getRestrictions()
                        .streamActiveRestrictions(0)
                        .limit(100)
                        .toList()
                        .isEmpty()));
        timeOperation(
                "list_audit",
                () -> checkState(center.getAuditLog()
                                .streamEarlierRecords(Long.MAX_VALUE)
                                .limit(100)
                                .toList()
                                .size()
                        == 100));
        timeOperation(
                "device_history",
                () -> region.getEventHistory().listDeviceEvents(RoaringBitmap.bitmapOf(deviceIndex), 0));
    }

    private void createEvent(String eventId, int feederIndex, ByteString selected) {
        EventRecord.Builder event = EventRecord.newBuilder()
                .setEventId(eventId)
                .setTargetWatts(100_000)
                .setStartMillis(nowMillis)
                .setEndMillis(nowMillis + 3_600_000)
                .setScope(EventScope.newBuilder().addFeeders("f" + feederIndex));
        applyAtCenter(entry -> entry.setRequest(createRequest("create_event", eventId)
                .setCreateEvent(CreateEvent.newBuilder().setEvent(event).putCapacityWatts(REGION, 1e6))));
        deliverChanges();
        long firstDevice = (long) feederIndex * FEEDER_DEVICE_COUNT;
        applyAtRegion(entry -> entry.getRoundBuilder()
                .setEventId(eventId)
                .setEventRevision(1)
                .setAddedDevices(selected)
                .setDesign(EventDesign.newBuilder()
                        .setSurveyMillis(nowMillis)
                        .addStrata(StratumDesign.newBuilder().setDeviceType("THERMOSTAT"))
                        .addStratumBitPlanes(Bitmaps.encodeBitmap(
                                RoaringBitmap.bitmapOfRange(firstDevice, firstDevice + FEEDER_DEVICE_COUNT)))));
    }

    private OperatorRequest.Builder createOptOut(String eventId, String deviceId) {
        return createRequest(
                        "add_exemption",
                        "{\"kind\":\"opt_out\",\"device_ids\":[\"" + deviceId + "\"],\"event_id\":\"" + eventId + "\"}")
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("x-" + Long.toHexString(random.nextLong()))
                        .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                        .setEventId(eventId)
                        .addDeviceIds(deviceId));
    }

    private OperatorRequest.Builder createRequest(String action, String detail) {
        return OperatorRequest.newBuilder()
                .setRequestId(new UUID(random.nextLong(), random.nextLong()).toString())
                .setFingerprint(createRandomBytes(32))
                .setPrincipal("operator")
                .setAction(action)
                .setDetail(detail);
    }

    private void computeResult(String eventId) {
        VersionCalculator.ControlCut cut = calculator.captureCut(eventId, _ -> false);
        ReadingSource emptySource =
                Reflection.newProxy(ReadingSource.class, (_, method, arguments) -> switch (method.getName()) {
                    case "readBlock" -> new ReadingBlock((ReadingQuery) arguments[0], INTERVAL_SECONDS);
                    case "getLastChangeIndex" -> Long.valueOf(0);
                    default -> INTERVAL_SECONDS;
                });
        var readings = new StoredReadings(
                emptySource,
                /* premises= */ null,
                Long.MAX_VALUE,
                calculator.createParameters(
                        cut, SettlementMethod.parseName("control_group"), emptySource.getIntervalSeconds(), List.of()));
        checkState(calculator
                        .computeVersion(
                                calculator.createInputs(cut, readings, null),
                                List.of(),
                                new ComputationProgress(),
                                _ -> {})
                        .summary()
                        .computeTotals()
                        .treatedCount()
                == SELECTED_DEVICE_COUNT);
    }

    private void publishVersion(String eventId, long attemptId) {
        SignedDocument manifest = new SignedManifest(
                        "{\"format_version\":1,\"version\":1}",
                        HexFormat.of().formatHex(createRandomBytes(200).toByteArray()))
                .toProto();
        for (RegionResultEntry.Builder entry : List.of(
                RegionResultEntry.newBuilder().setBeginAttempt(BeginAttempt.getDefaultInstance()),
                RegionResultEntry.newBuilder()
                        .setAddPart(AddPart.newBuilder().setAttemptId(attemptId).setContent(createRandomBytes(2000))),
                RegionResultEntry.newBuilder()
                        .setPublishVersion(PublishVersion.newBuilder()
                                .setAttemptId(attemptId)
                                .setEventId(eventId)
                                .setPartCount(1)
                                .setManifest(manifest)))) {
            checkState(
                    results.applyEntry(attemptId, entry.build()).getRejection().isEmpty());
        }
        applyAtCenter(
                entry -> entry.getResultVersionBuilder().setEventId(eventId).setManifest(manifest));
    }

    private void deliverChanges() {
        for (EventTable.Delivery delivery : EventReconciliation.listDeliveries(center)) {
            EventSpec spec = delivery.spec();
            applyAtRegion(entry -> entry.setEventSpec(spec));
            applyAtCenter(entry -> entry.getEventDeliveredBuilder()
                    .setEventId(spec.getEventId())
                    .setRegion(REGION)
                    .setCellId(CELL.getCellId())
                    .setDeliveredRevision(spec.getRevision())
                    .setAppliedRevision(spec.getRevision()));
        }
        while (center.getOutbox().findNextItem(REGION, 0).isPresent()) {
            List<OutboxItem> items = center.getOutbox().listNextBatch(REGION, 0);
            applyAtRegion(entry -> entry.setRegistryChange(
                    center.getMessages().createMessage(items, center.getCells().getFence(REGION))));
            applyAtCenter(entry -> entry.getItemDeliveredBuilder()
                    .setRegion(REGION)
                    .setCellId(CELL.getCellId())
                    .setSequence(items.getLast().getSequence()));
        }
    }

    private void applyAtCenter(Consumer<CenterEntry.Builder> setContent) {
        CenterEntry.Builder entry = CenterEntry.newBuilder()
                .setFormatVersion(CenterState.FORMAT.currentVersion())
                .setTimeMillis(nowMillis)
                .addRegions(REGION);
        setContent.accept(entry);
        center.applyEntry(entry.build());
    }

    private void applyAtRegion(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(nowMillis);
        setContent.accept(entry);
        ControlResult result = region.applyEntry(region.getAppliedIndex() + 1, entry.build());
        checkState(result.getRejection() == Rejection.REJECTION_NONE, result.getDetail());
    }

    private void timeOperation(String name, Runnable operation) {
        long startNanos = System.nanoTime();
        operation.run();
        if (isMeasuring) {
            samples.put(name, (System.nanoTime() - startNanos) / 1000.0);
        }
    }

    private ByteString createRandomBytes(int byteCount) {
        var bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private static long computeStartMillis(int eventIndex) {
        return 1_500_000_000_000L + eventIndex * EVENT_INTERVAL_MILLIS;
    }

    private static String formatEventId(int eventIndex) {
        return "e-" + Hashing.murmur3_128().hashInt(eventIndex).toString().substring(0, 16);
    }
}
