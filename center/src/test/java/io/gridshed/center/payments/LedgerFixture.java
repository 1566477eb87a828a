package io.gridshed.center.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.PaymentRunRequest;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.proto.premises.MeterBatch;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TimedWaiter;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A center on an in-memory log, with scripted result rows. */
final class LedgerFixture implements ResultSource {
    static final Instant FIRST_DAY = Instant.parse("2026-07-01T17:00:00Z");

    static final BackgroundWorkers WORKERS =
            BackgroundWorkers.createPool(Runtime.getRuntime().availableProcessors());
    private static final ObjectMapper LENIENT_MAPPER = new ObjectMapper().findAndRegisterModules();

    final CenterReplica replica;
    final PaymentService payments;
    final List<Duration> applyTimes = new ArrayList<>();

    /** Runs before each step of a payment run is appended. */
    Runnable stepListener = () -> {};

    final Set<String> unreachableRegions = new HashSet<>();

    /** The window of the next versions. */
    Instant windowStart = FIRST_DAY;

    Duration windowLength = Duration.ofHours(1);

    /** Of each of the regions' next versions. */
    int pageCount = 1;

    /** That of the regions' next versions. */
    ResultStage stage = ResultStage.FINAL;

    private final ListMultimap<String, ResultVersion> versions = ArrayListMultimap.create();
    private final Map<String, List<ResultRow>> rowsByHash = new HashMap<>();
    private final CenterStateMachine stateMachine;

    /** The buffer holds a few rows, so most runs use their file. */
    RunResources resources = new RunResources(WORKERS, /* bufferBytes= */ 100, LedgerFixture::openTemporaryFile);

    record RegionalRows(VerificationParameters parameters, List<ResultRow> rows) {}

    LedgerFixture() {
        this(RecordStorage.IN_MEMORY);
    }

    LedgerFixture(RecordStorage storage) {
        stateMachine = new CenterStateMachine(new ResultVersionChains(), TimedWaiter.SYSTEM, storage);
        var log = new InMemoryLog(stateMachine);
        ReplicatedLog observedLog = Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
            if (method.getName().equals("appendEntry")
                    && CenterEntry.parseFrom((byte[]) arguments[0]).hasRunStep()) {
                stepListener.run();
            }
            Stopwatch stopwatch = Stopwatch.createStarted();
            Object result = method.invoke(log, arguments);
            if (method.getName().equals("appendEntry")) {
                applyTimes.add(stopwatch.elapsed());
            }
            return result;
        });
        replica = CenterReplica.createReplica(stateMachine, observedLog, SystemTimeSource.INSTANCE, List.of("north"));
        await().until(replica::isLeader);
        payments = new PaymentService(replica);
    }

    static Caller createCaller() {
        return new Caller("admin", UUID.randomUUID().toString());
    }

    static Instant getDay(int dayOffset) {
        return FIRST_DAY.plus(Duration.ofDays(dayOffset));
    }

    void setRate(String program, int dayOffset, String usdPerKwh, String usdPerEvent, String usdPerSeason) {
        payments.putRate(
                createCaller(),
                new ProgramRate(
                        program,
                        getDay(dayOffset),
                        new BigDecimal(usdPerKwh),
                        new BigDecimal(usdPerEvent),
                        new BigDecimal(usdPerSeason),
                        null,
                        null));
    }

    void enrollDevice(String deviceId, String program) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRequestId(deviceId)
                        .setRegion("north")
                        .addDevices(DeviceRecord.newBuilder()
                                .setDeviceId(deviceId)
                                .setRatedWatts(1000)
                                .setProgram(program))));
    }

    void setAccount(String homeId, String accountId, int dayOffset) {
        setAccountFrom(homeId, accountId, getDay(dayOffset).toEpochMilli());
    }

    void setAccountFrom(String homeId, String accountId, long startMillis) {
        replica.readState(CenterState::getMeters)
                .applyBatch(
                        MeterBatch.newBuilder()
                                .addPeriods(MeterPeriod.newBuilder()
                                        .setMeterId(homeId)
                                        .setHomeId(homeId)
                                        .setAccountId(accountId)
                                        .setStartMillis(startMillis)
                                        .setEndMillis(Long.MAX_VALUE))
                                .build(),
                        0);
    }

    void createEvent(String eventId, int dayOffset) {
        long startMillis = getDay(dayOffset).toEpochMilli();
        CreateEvent.Builder creation = CreateEvent.newBuilder()
                .putCapacityWatts("north", 1e6)
                .setEvent(EventRecord.newBuilder()
                        .setEventId(eventId)
                        .setTargetWatts(1000)
                        .setStartMillis(startMillis)
                        .setEndMillis(startMillis + 3_600_000));
        stateMachine.readState(state -> state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(CenterState.FORMAT.currentVersion())
                .setTimeMillis(startMillis)
                .addRegions("north")
                .setRequest(OperatorRequest.newBuilder().setRequestId(eventId).setCreateEvent(creation))
                .build()));
    }

    /** Each row is "DEVICE HOME WH", where WH can be "control", "missing" or "ineligible". A fourth field is the number of the 12 intervals that are missing, and further ones are the commands. A device whose name starts with "south" is in that region. It has no program, like a row of an earlier release. */
    void publishResult(String eventId, BaselineMethod method, String... rows) {
        publishVersion(eventId, method, MeterSource.DEVICES, rows);
    }

    void publishResult(String eventId, String... rows) {
        publishResult(eventId, BaselineMethod.CONTROL_GROUP, rows);
    }

    void publishPremisesResult(String eventId, String... rows) {
        publishVersion(eventId, BaselineMethod.CONTROL_GROUP, MeterSource.PREMISES, rows);
    }

    long startRun(int endDayOffset) {
        return payments.startRun(createCaller(), new PaymentRunRequest(getDay(endDayOffset), null))
                .run();
    }

    void processRuns() {
        new PaymentWorker(replica, this, resources).processRuns();
    }

    PaymentRun completeAndApproveRun(int endDayOffset) {
        long runNumber = startRun(endDayOffset);
        processRuns();
        return payments.approveRun(createCaller(), runNumber);
    }

    /** Returns the rows as "account_id,home_id,program,amount_cents". */
    List<String> readBilling(PaymentRun run) throws IOException {
        var output = new ByteArrayOutputStream();
        payments.exportBilling(run.run(), output);
        return output.toString(UTF_8)
                .lines()
                .skip(1)
                .map(line -> line.replaceFirst("^R\\d+-\\d+,\\d+,", ""))
                .toList();
    }

    @Override
    public List<ResultVersion> listVersions(String eventId) {
        return versions.get(eventId);
    }

    @Override
    public Supplier<List<ResultRow>> readRows(PublishedManifest<RegionalManifest> version, int pageIndex) {
        if (unreachableRegions.contains(version.manifest().region())) {
            throw Status.UNAVAILABLE.asRuntimeException();
        }
        return () -> requireNonNull(rowsByHash.get(version.hash()));
    }

    @Override
    public boolean hasMeasuredRows(PublishedManifest<RegionalManifest> version) {
        return false;
    }

    @Override
    public Supplier<List<MeasuredRow>> readMeasuredRows(
            PublishedManifest<RegionalManifest> version,
            int firstPageIndex,
            int endPageIndex,
            boolean hasCurrentDeviceRows) {
        throw new UnsupportedOperationException();
    }

    static SeekableByteChannel openTemporaryFile() {
        try {
            return Files.newByteChannel(
                    Files.createTempFile("ledger", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void publishVersion(String eventId, BaselineMethod method, MeterSource source, String... rows) {
        var parameters = new VerificationParameters(
                method,
                windowStart,
                windowStart.plus(windowLength),
                300,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                45,
                1,
                VerificationParameters.METHOD_VERSION,
                EventFacts.NONE,
                source);
        publishRows(
                eventId,
                Maps.transformValues(
                        Stream.of(rows)
                                .collect(groupingBy(
                                        row -> row.startsWith("south") ? "south" : "north", TreeMap::new, toList())),
                        regionRows ->
                                new RegionalRows(parameters, Lists.transform(regionRows, LedgerFixture::parseRow))));
    }

    void publishRows(String eventId, Map<String, RegionalRows> rowsByRegion) {
        int version = versions.get(eventId).size() + 1;
        EventManifest manifest = LENIENT_MAPPER.convertValue(
                Map.of(
                        "eventId",
                        eventId,
                        "version",
                        version,
                        "stage",
                        "FINAL",
                        "missingRegions",
                        List.of(),
                        "totals",
                        Map.of("treatedCount", 1, "flagCounts", Map.of())),
                EventManifest.class);
        List<PublishedManifest<RegionalManifest>> regions = new ArrayList<>();
        rowsByRegion.forEach((region, regional) -> {
            var signed = new SignedManifest("document " + rowsByHash.size(), "");
            rowsByHash.put(signed.computeHash(), regional.rows());
            regions.add(new PublishedManifest<>(
                    signed.computeHash(),
                    LENIENT_MAPPER.convertValue(
                            Map.of(
                                    "region",
                                    region,
                                    "version",
                                    version,
                                    "stage",
                                    stage,
                                    "pageCount",
                                    pageCount,
                                    "parameters",
                                    regional.parameters()),
                            RegionalManifest.class),
                    signed));
        });
        var signed = new SignedManifest(eventId + " " + version, "");
        versions.put(
                eventId, new ResultVersion(new PublishedManifest<>(signed.computeHash(), manifest, signed), regions));
    }

    private static ResultRow parseRow(String row) {
        List<String> fields = Splitter.on(' ').splitToList(row);
        boolean isTreated = !fields.get(2).equals("control");
        boolean isMissing = fields.get(2).equals("missing");
        boolean isIneligible = fields.get(2).equals("ineligible");
        return LENIENT_MAPPER.convertValue(
                Map.of(
                        "participant",
                        Map.of(
                                "deviceId",
                                fields.get(0),
                                "homeId",
                                fields.get(1),
                                "treated",
                                isTreated,
                                "ineligible",
                                isIneligible,
                                "commands",
                                fields.size() > 4
                                        ? String.join(" ", fields.subList(4, fields.size()))
                                        : "curtail@" + FIRST_DAY + "#1",
                                "excludedIntervals",
                                List.of()),
                        "shedWh",
                        isTreated && !isMissing && !isIneligible ? fields.get(2) : "0",
                        "missingIntervalCount",
                        isMissing ? "12" : Iterables.get(fields, 3, "0"),
                        "flags",
                        List.of()),
                ResultRow.class);
    }
}
