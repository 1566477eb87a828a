package io.gridshed.cellstate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.dispatch.ConfirmationPlanner;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Drives a state machine with consecutive log indexes and a simulated region time. */
final class CellFixture {
    static final long START_MILLIS = 1_800_000_000_000L;
    static final long END_MILLIS = START_MILLIS + Duration.ofHours(1).toMillis();
    static final long RESTORE_WINDOW_MILLIS = Duration.ofMinutes(20).toMillis();
    static final String CELL_ID = "cell";

    final CellStateMachine state = new CellStateMachine();
    long nowMillis = START_MILLIS;
    long centerSequence;
    int formatVersion = CellStateMachine.FORMAT.currentVersion();

    /** Whether a moved or removed device confirms its release before its ownership period gets an end. */
    boolean confirmsDepartures = true;

    int intervalSeconds = 1;

    /** Enrolls the devices {@code d0} to {@code d<deviceCount - 1>}, whose indexes equal their numbers. */
    static CellFixture createRegion(long epoch, int deviceCount) {
        return createRegion(epoch, deviceCount, ClusterVersion.NEWEST);
    }

    /** A state's version never falls, so a test of version 6 must start at it. */
    static CellFixture createRegion(long epoch, int deviceCount, int formatVersion) {
        var region = new CellFixture();
        region.formatVersion = formatVersion;
        region.applyEntry(entry -> entry.setInitializeCellId(CELL_ID));
        region.applyChange(change -> change.setSetEpoch(createEpoch(epoch)));
        region.enrollDevices(IntStream.range(0, deviceCount)
                .mapToObj(number -> createDevice(number).build())
                .toList());
        return region;
    }

    static SetEpoch.Builder createEpoch(long epoch) {
        return SetEpoch.newBuilder().setCellId(CELL_ID).setEpoch(epoch);
    }

    /** Types repeat every 4 devices, a home has 2 consecutive devices, and feeders alternate. */
    static DeviceRecord.Builder createDevice(int number) {
        return DeviceRecord.newBuilder()
                .setDeviceId("d" + number)
                .setDeviceType(number % 4)
                .setRatedWatts(1000)
                .setHomeId("h" + number / 2)
                .setFeeder("f" + number % 2)
                .setProgram("standard");
    }

    static EventSpec.Builder createSpec(String eventId, int revision) {
        return EventSpec.newBuilder()
                .setEventId(eventId)
                .setRevision(revision)
                .setTargetWatts(1_000_000)
                .setStartMillis(START_MILLIS)
                .setEndMillis(END_MILLIS)
                .setRestoreWindowMillis(RESTORE_WINDOW_MILLIS);
    }

    static Restriction.Builder createExemption(String restrictionId, String... deviceIds) {
        return Restriction.newBuilder().setRestrictionId(restrictionId).addAllDeviceIds(Arrays.asList(deviceIds));
    }

    @CanIgnoreReturnValue
    ControlResult applyEntry(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(nowMillis).setFormatVersion(formatVersion);
        setContent.accept(entry);
        return state.applyEntry(state.getAppliedIndex() + 1, entry.build());
    }

    @CanIgnoreReturnValue
    ControlResult applyChange(Consumer<RegistryChange.Builder> setContent) {
        RegistryChange.Builder change = RegistryChange.newBuilder().setCenterSequence(++centerSequence);
        setContent.accept(change);
        ControlResult result = applyEntry(entry -> entry.setRegistryChange(change));
        var ends = new OwnershipEnds(state, change.build());
        ends.planEntry(devices -> confirmsDepartures ? devices : new RoaringBitmap(), () -> nowMillis, intervalSeconds)
                .ifPresent(close -> applyEntry(entry -> entry.setCloseOwnership(close)));
        ControlResult.Builder answer = ends.addTransferRecords(result).toBuilder();
        answer.getTransferRecordsBuilderList()
                .forEach(record -> record.setOwnership(createAdoptedList(record.getTransferMillis())));
        return answer.build();
    }

    /** Returns the periods of a device that another region has owned until {@code startMillis}. */
    static OwnershipList.Builder createAdoptedList(long startMillis) {
        return OwnershipList.newBuilder()
                .addPeriods(OwnershipPeriod.newBuilder().setRegion("source"))
                .addPeriods(OwnershipPeriod.newBuilder().setStartMillis(startMillis));
    }

    @CanIgnoreReturnValue
    ControlResult enrollDevices(List<DeviceRecord> devices) {
        return applyChange(
                change -> change.setEnrollDevices(EnrollDevices.newBuilder().addAllDevices(devices)));
    }

    @CanIgnoreReturnValue
    ControlResult deliverEvent(EventSpec.Builder spec) {
        return applyEntry(entry -> entry.setEventSpec(spec));
    }

    /** Plans the event's next round from its present state. */
    RoundEntry.Builder planRound(String eventId, RoaringBitmap added, RoaringBitmap released) {
        CellEvent event = getEvent(eventId);
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(eventId)
                .setEventRevision(event.getSpec().getRevision())
                .setStepLogIndex(event.getSpec().getPosition().getStepLogIndex())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released));
        return event.getRoundNumber() == 0
                ? round.setDesign(EventDesign.newBuilder().setOrderKey(1))
                : round;
    }

    @CanIgnoreReturnValue
    ControlResult applyRound(RoundEntry.Builder round) {
        return applyEntry(entry -> entry.setRound(round));
    }

    @CanIgnoreReturnValue
    ControlResult addDevices(String eventId, int... deviceIndexes) {
        return applyRound(planRound(eventId, RoaringBitmap.bitmapOf(deviceIndexes), new RoaringBitmap()));
    }

    void releaseDevices(String eventId, int... deviceIndexes) {
        applyRound(planRound(eventId, new RoaringBitmap(), RoaringBitmap.bitmapOf(deviceIndexes)));
    }

    /** Logs that {@code deviceIndexes} have confirmed their present states. */
    void confirmStates(int... deviceIndexes) {
        var observations = new DeviceObservations();
        for (int deviceIndex : deviceIndexes) {
            observations.recordConfirmation(deviceIndex, state.getShadows().getIndex(deviceIndex));
        }
        CellObservations reader = PartitionReader.readWholeRegion(state, observations, DispatchSettings.DEFAULT);
        ConfirmationPlanner.planEntry(reader, nowMillis)
                .ifPresent(confirmations -> applyEntry(entry -> entry.setConfirmations(confirmations)));
    }

    /** Delivers revision 1 of an event, and requests the devices in its first round. */
    void startEvent(String eventId, int... deviceIndexes) {
        deliverEvent(createSpec(eventId, 1));
        addDevices(eventId, deviceIndexes);
    }

    @CanIgnoreReturnValue
    ControlResult addRestriction(Restriction.Builder restriction) {
        return applyChange(change -> change.setAddRestriction(restriction));
    }

    void reportOptOut(int deviceIndex, int counter, boolean isOptedOut) {
        applyEntry(entry -> entry.setLocalOptOuts(LocalOptOutEntry.newBuilder()
                .addDeviceIndexes(deviceIndex)
                .addCounters(counter)
                .addIsOptedOut(isOptedOut)));
    }

    /** Moves time forward and, as a leader does, appends an entry only if work is due. */
    void advanceTo(long timeMillis) {
        nowMillis = timeMillis;
        if (state.isWorkDue(nowMillis)) {
            applyEntry(entry -> entry.setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        }
    }

    void advanceBy(Duration duration) {
        advanceTo(nowMillis + duration.toMillis());
    }

    CellEvent getEvent(String eventId) {
        return state.findEvent(eventId).orElseThrow();
    }

    DesiredState getDesiredState(int deviceIndex) {
        return state.getShadows().getDesiredState(deviceIndex);
    }

    List<DesiredState> getDesiredStates() {
        return streamDeviceIndexes().mapToObj(this::getDesiredState).toList();
    }

    List<Integer> getCurtailedDevices() {
        return streamDeviceIndexes()
                .filter(deviceIndex -> getDesiredState(deviceIndex).isCurtailment())
                .boxed()
                .toList();
    }

    IntStream streamDeviceIndexes() {
        return IntStream.range(0, state.getRegistry().getDeviceCount());
    }

    /** Returns the first page of the participants of an event's result. */
    List<Participant> listParticipants(String eventId, BaselineMethod method, int readingIntervalSeconds) {
        return listParticipants(eventId, method, readingIntervalSeconds, List.of());
    }

    List<Participant> listParticipants(
            String eventId, BaselineMethod method, int readingIntervalSeconds, List<ResultRow> previousRows) {
        CellEvent event = getEvent(eventId);
        VerificationParameters parameters = createParameters(eventId, method, readingIntervalSeconds);
        List<CellEvent> otherEvents = state.getEvents().stream()
                .filter(other -> !other.getEventId().equals(eventId))
                .toList();
        return new EventParticipants(event, otherEvents, state.getRegistry(), parameters)
                .listParticipants(0, previousRows);
    }

    VerificationParameters createParameters(String eventId, BaselineMethod method, int readingIntervalSeconds) {
        CellEvent event = getEvent(eventId);
        EventWindow window = EventWindow.computeWindow(event, readingIntervalSeconds);
        return new VerificationParameters(
                        method,
                        Instant.ofEpochMilli(window.startMillis()),
                        Instant.ofEpochMilli(window.endMillis()),
                        readingIntervalSeconds,
                        ZoneOffset.UTC,
                        List.of(),
                        List.of(),
                        0,
                        1)
                .withEventFacts(EventParticipants.describeEvent(
                        event, readingIntervalSeconds, nowMillis, VerificationParameters.METHOD_VERSION));
    }
}
