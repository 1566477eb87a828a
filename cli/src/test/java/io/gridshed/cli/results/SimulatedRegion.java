package io.gridshed.cli.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.SealPlanner;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierResults;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.TimePeriod;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.proto.results.AddPart;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** A region with the real control and result state machines, hourly readings in memory, and a simulated clock. */
final class SimulatedRegion implements ReadOnlyControlPlane, ReadingSource, PremisesSource {
    /** A reading whose device index is this plus the number of a home is that of its premises meter. */
    static final int FIRST_HOME_SERIES = 100_000;

    static final int MIN_VERSION_AFTER_LOSS = 200_000_000;
    /** A Friday at 16:00 in UTC, the region's time zone. */
    static final Instant START = Instant.parse("2026-08-14T16:00:00Z");

    static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    /** The candidates of every event: one stratum of thermostats, on both sides of a page boundary. */
    static final List<Integer> CANDIDATES = IntStream.range(Verifier.PAGE_SIZE - 12, Verifier.PAGE_SIZE + 12)
            .boxed()
            .toList();

    /** Every third candidate. */
    static final List<Integer> TREATED =
            CANDIDATES.stream().filter(index -> index % 3 == 0).toList();

    enum Kind {
        SPLIT,
        UPLOAD,
        IMPOSSIBLE,
        /** Replaces the interval's earlier values and sets no flag, as a premises meter's higher revision does. */
        REVISION,
        CORRECTION
    }

    /** @param hour counts from {@link #START} */
    record Reading(int deviceIndex, int hour, int wattHours, Kind kind) {
        Reading(int deviceIndex, int hour, int wattHours) {
            this(deviceIndex, hour, wattHours, Kind.UPLOAD);
        }

        long computeStartMillis() {
            return START.toEpochMilli() + hour * HOUR_MILLIS;
        }
    }

    private record LoggedReading(long logIndex, Reading reading) {
        boolean isReplacedBy(LoggedReading revision) {
            return logIndex < revision.logIndex
                    && reading.deviceIndex == revision.reading.deviceIndex
                    && reading.hour == revision.reading.hour;
        }
    }

    final String name;
    final ResultStore store;
    final InMemoryLog log;
    final AtomicLong loadedReadingCount = new AtomicLong();

    /** Applies to the next enrollment. */
    MeteringKind metering = MeteringKind.METERED;

    /** The part of each new event that precedes its start. */
    Duration rampIn = Duration.ZERO;

    /** The survey cell of the stratum of each new event. */
    int maxHomeNumber = Integer.MAX_VALUE;

    int stratumCell;

    private final CellStateMachine state = new CellStateMachine();
    private final Queue<LoggedReading> readings = new ConcurrentLinkedQueue<>();
    volatile boolean isClockConfirmed = true;
    private volatile long nowMillis = START.toEpochMilli();
    private final Set<Long> expiredStartMillis = ConcurrentHashMap.newKeySet();
    private long centerSequence;

    SimulatedRegion(String name, ResultStore store) {
        this.name = name;
        this.store = store;
        log = new InMemoryLog(new ResultsOnlyStateMachine(store));
        applyEntry(entry -> entry.setInitializeCellId(name));
        applyChange(change ->
                change.setSetEpoch(SetEpoch.newBuilder().setCellId(name).setEpoch(1)));
        enrollDevices("home");
    }

    String getDeviceId(int deviceIndex) {
        return name + deviceIndex;
    }

    /** Enrolls or updates all devices. A home has six consecutive devices, and one feeder's name is a formula. */
    void enrollDevices(String homePrefix) {
        EnrollDevices.Builder enrollment = EnrollDevices.newBuilder();
        for (int index = 0; index <= CANDIDATES.getLast(); index++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId(getDeviceId(index))
                    .setRatedWatts(3000)
                    .setMeteringKind(metering.ordinal())
                    .setHomeId(homePrefix + "-" + name + Math.min(index / 6, maxHomeNumber))
                    .setFeeder(index % 2 == 0 ? "harbor" : "=A1"));
        }
        applyChange(change -> change.setEnrollDevices(enrollment));
    }

    /** Enrolls a device at the next free index, which it returns. */
    int enrollDevice(String deviceId) {
        applyChange(change -> change.setEnrollDevices(EnrollDevices.newBuilder()
                .addDevices(DeviceRecord.newBuilder().setDeviceId(deviceId).setRatedWatts(3000))));
        return state.getRegistry().findDeviceIndex(deviceId);
    }

    /** Starts an event now, and commands {@code deviceIndexes} in its first round. */
    void startEvent(String eventId, Duration length, int priority, List<Integer> deviceIndexes) {
        Instant now = Instant.ofEpochMilli(nowMillis);
        startEvent(eventId, now.plus(rampIn), now.plus(length), priority, deviceIndexes);
    }

    void startEvent(String eventId, Instant start, Instant end, int priority, List<Integer> deviceIndexes) {
        applyEntry(entry -> entry.setEventSpec(EventSpec.newBuilder()
                .setEventId(eventId)
                .setRevision(1)
                .setTargetWatts(1000)
                .setPriority(priority)
                .setStartMillis(start.toEpochMilli())
                .setRampInMillis(rampIn.toMillis())
                .setEndMillis(end.toEpochMilli())));
        addDevices(eventId, deviceIndexes);
    }

    void addDevices(String eventId, List<Integer> deviceIndexes) {
        CellEvent event = state.findEvent(eventId).orElseThrow();
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(eventId)
                .setEventRevision(1)
                .setPreviousRoundNumber(event.getRoundNumber())
                .setAddedDevices(Bitmaps.encodeBitmap(createBitmap(deviceIndexes)));
        if (event.getRoundNumber() == 0) {
            round.setDesign(EventDesign.newBuilder()
                    .setSurveyMillis(nowMillis)
                    .addStrata(StratumDesign.newBuilder()
                            .setDeviceType("THERMOSTAT")
                            .setFirstCell(stratumCell)
                            .setLastCell(stratumCell))
                    .addStratumBitPlanes(Bitmaps.encodeBitmap(createBitmap(CANDIDATES))));
        }
        applyEntry(entry -> entry.setRound(round));
    }

    void cancelEvent(String eventId) {
        cancelEvent(eventId, Duration.ZERO);
    }

    void cancelEvent(String eventId, Duration ramp) {
        applyEntry(entry -> entry.setEventSpec(state.findEvent(eventId).orElseThrow().getSpec().toBuilder()
                .setRevision(2)
                .setCancelRampMillis(ramp.toMillis())
                .setIsCancelled(true)));
    }

    /** Treats the present state as a backup that was taken now. {@link #finishRebuild} completes its restore. */
    void detachFromCell() {
        state.detachFromCell(state.getAppliedIndex() + 1, nowMillis);
        applyEntry(entry -> entry.setInitializeCellId(name));
    }

    /** Gives the cell the state that an earlier release's rebuild leaves, with a center that knows {@code eventIds} and lists {@code listedResults}. */
    void finishRebuild(List<String> eventIds, List<RegionalManifest> listedResults) {
        FinishRebuild.Builder finish = FinishRebuild.newBuilder();
        EarlierResults.Builder earlier = EarlierResults.newBuilder().setMinVersion(MIN_VERSION_AFTER_LOSS);
        eventIds.forEach(eventId -> earlier.putListedPeriods(eventId, TimePeriod.getDefaultInstance()));
        for (RegionalManifest manifest : listedResults) {
            VerificationParameters parameters = manifest.parameters();
            IntervalRange measured = parameters.computeMeasuredRange();
            earlier.putListedPeriods(
                    manifest.eventId(),
                    TimePeriod.newBuilder()
                            .setStartMillis(parameters
                                    .computeIntervalStart(measured.start())
                                    .toEpochMilli())
                            .setEndMillis(parameters
                                    .computeIntervalStart(measured.end() - parameters.countReboundIntervals())
                                    .toEpochMilli())
                            .build());
        }
        List<SnapshotPart> parts = new ArrayList<>(state.captureSnapshot().toList());
        parts.set(
                0,
                SnapshotPart.newBuilder()
                        .setHeader(parts.getFirst().getHeader().toBuilder().setEarlierResults(earlier))
                        .build());
        state.restoreSnapshot(parts.iterator());
        listedResults.forEach(manifest -> finish.putListedResultVersions(manifest.eventId(), manifest.version()));
        applyChange(change -> change.setSetEpoch(
                SetEpoch.newBuilder().setCellId(name).setEpoch(2).setIsRebuild(true)));
        applyChange(change -> change.setFinishRebuild(finish));
    }

    synchronized void advanceTime(Duration duration) {
        RoaringBitmap unconfirmed = state.findUnconfirmedDevices();
        if (!unconfirmed.isEmpty()) {
            applyEntry(entry -> entry.getConfirmationsBuilder()
                    .setDevices(Bitmaps.encodeBitmap(unconfirmed))
                    .setObservedLogIndex(state.getAppliedIndex()));
        }
        long endMillis = nowMillis + duration.toMillis();
        long renewalMillis = ControlTiming.RENEWAL_INTERVAL.toMillis();
        while (nowMillis + renewalMillis < endMillis && state.isWorkDue(nowMillis + renewalMillis)) {
            nowMillis += renewalMillis;
            applyEntry(entry -> entry.setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        }
        nowMillis = endMillis;
        applyEntry(entry -> entry.setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        applyEntry(entry -> entry.getSealEventsBuilder()
                .addAllEventIds(SealPlanner.selectEventIds(state, nowMillis, DispatchSettings.DEFAULT))
                .setReadingIntervalSeconds(getIntervalSeconds()));
    }

    /** Returns the entry's log index. */
    long appendResultEntry(RegionResultEntry.Builder entry) {
        return log.appendEntry(ReadingsStateMachine.createEntry()
                        .setResult(entry)
                        .build()
                        .toByteArray())
                .join()
                .index();
    }

    /** Takes a log index for the readings, with an entry that the result store rejects. */
    synchronized void addReadings(List<Reading> batch) {
        long logIndex = appendResultEntry(
                RegionResultEntry.newBuilder().setAddPart(AddPart.newBuilder().setAttemptId(-1)));
        batch.forEach(reading -> readings.add(new LoggedReading(logIndex, reading)));
    }

    /** Applies retention to everything before {@code hour} that the result store has not pinned. */
    void expireReadings(int hour) {
        for (LoggedReading logged : readings) {
            long startMillis = logged.reading.computeStartMillis();
            if (logged.reading.hour < hour && !store.isPinned(startMillis, startMillis + HOUR_MILLIS)) {
                expiredStartMillis.add(startMillis);
            }
        }
    }

    @Override
    public int getIntervalSeconds() {
        return 3600;
    }

    @Override
    public Set<String> findSharedHomes(List<String> homeIds, long readingsIndex, long startMillis, long endMillis) {
        return Set.of();
    }

    @Override
    public ReadingSource createHomeSource(int intervalSeconds, IntFunction<String> getHomeId) {
        return new ReadingSource() {
            @Override
            public int getIntervalSeconds() {
                return intervalSeconds;
            }

            @Override
            public ReadingBlock readBlock(ReadingQuery query) {
                return readSeries(
                        query,
                        series -> IntStream.range(query.firstDeviceIndex(), query.endDeviceIndex())
                                .filter(index ->
                                        getHomeId.apply(index).equals("home-" + name + (series - FIRST_HOME_SERIES)))
                                .findFirst()
                                .orElse(Integer.MAX_VALUE));
            }

            @Override
            public long getLastChangeIndex(long startMillis, long endMillis) {
                return SimulatedRegion.this.getLastChangeIndex(startMillis, endMillis);
            }
        };
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        return readSeries(query, IntUnaryOperator.identity());
    }

    private synchronized ReadingBlock readSeries(ReadingQuery query, IntUnaryOperator findQueryIndex) {
        ReadingBlock block = new ReadingBlock(query, getIntervalSeconds());
        loadedReadingCount.addAndGet((long) query.countDevices() * block.getIntervalCount());
        List<LoggedReading> revisions = readings.stream()
                .filter(logged -> logged.reading.kind == Kind.REVISION && logged.logIndex <= query.readingsIndex())
                .toList();
        for (LoggedReading logged : readings) {
            var reading = new Reading(
                    findQueryIndex.applyAsInt(logged.reading.deviceIndex),
                    logged.reading.hour,
                    logged.reading.wattHours,
                    logged.reading.kind);
            long startMillis = reading.computeStartMillis();
            if (logged.logIndex > query.readingsIndex()
                    || revisions.stream().anyMatch(logged::isReplacedBy)
                    || !query.containsDevice(reading.deviceIndex)
                    || startMillis < query.startMillis()
                    || startMillis >= query.endMillis()) {
                continue;
            }
            int column = (int) ((startMillis - query.startMillis()) / HOUR_MILLIS);
            if (reading.kind == Kind.CORRECTION) {
                block.addCorrection(reading.deviceIndex, column, reading.wattHours);
            } else {
                block.addReading(reading.deviceIndex, column, reading.wattHours, 0, reading.kind == Kind.IMPOSSIBLE);
            }
            if (reading.kind == Kind.SPLIT) {
                block.markSplit(reading.deviceIndex, column);
            }
        }
        if (expiredStartMillis.stream().anyMatch(start -> start >= query.startMillis() && start < query.endMillis())) {
            throw new ReadingsExpiredException(query.startMillis(), query.endMillis());
        }
        return block;
    }

    @Override
    public synchronized long getLastChangeIndex(long startMillis, long endMillis) {
        return readings.stream()
                .filter(logged -> logged.reading.computeStartMillis() >= startMillis
                        && logged.reading.computeStartMillis() < endMillis)
                .mapToLong(LoggedReading::logIndex)
                .max()
                .orElse(0);
    }

    @Override
    public CellState getState() {
        return state;
    }

    @Override
    public boolean isClockConfirmed() {
        return isClockConfirmed;
    }

    @Override
    public long getRegionTimeMillis() {
        return nowMillis;
    }

    private void applyChange(Consumer<RegistryChange.Builder> setContent) {
        RegistryChange.Builder change = RegistryChange.newBuilder().setCenterSequence(++centerSequence);
        setContent.accept(change);
        applyEntry(entry -> entry.setRegistryChange(change));
    }

    private void applyEntry(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(nowMillis);
        setContent.accept(entry);
        ControlResult result = state.applyEntry(state.getAppliedIndex() + 1, entry.build());
        assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
    }

    private static RoaringBitmap createBitmap(List<Integer> deviceIndexes) {
        return RoaringBitmap.bitmapOf(
                deviceIndexes.stream().mapToInt(Integer::intValue).toArray());
    }
}
