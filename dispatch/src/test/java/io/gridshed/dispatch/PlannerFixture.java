package io.gridshed.dispatch;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.CapacityQuote;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;

/** A region with the real planner and state machine, whose devices draw their rated power and obey at once. */
final class PlannerFixture {
    static final int RATED_WATTS = 4000;

    final CellStateMachine state = new CellStateMachine();
    final DeviceObservations observations = new DeviceObservations();
    RoundPlanner planner = new RoundPlanner(readObservations(), DispatchSettings.DEFAULT);
    long nowMillis = 1_800_000_000_000L;
    int formatVersion;

    private final SplittableRandom random = new SplittableRandom(1);
    private long centerSequence;

    PlannerFixture() {
        this(CellStateMachine.FORMAT.currentVersion());
    }

    PlannerFixture(int formatVersion) {
        this.formatVersion = formatVersion;
        applyEntry(createEntry().setInitializeCellId("cell"));
        applyChange(RegistryChange.newBuilder()
                .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1)));
    }

    /** Enrolls further thermostats, which take turns on the feeders {@code f0} to {@code f<feederCount - 1>}. */
    void enrollDevices(int deviceCount, int feederCount) {
        enrollDevices(deviceCount, (device, deviceIndex) -> device.setFeeder("f" + deviceIndex % feederCount));
    }

    void enrollDevices(int deviceCount, ObjIntConsumer<DeviceRecord.Builder> customizeDevice) {
        int firstIndex = state.getRegistry().getDeviceCount();
        var enrollment = EnrollDevices.newBuilder();
        for (int deviceIndex = firstIndex; deviceIndex < firstIndex + deviceCount; deviceIndex++) {
            var device = DeviceRecord.newBuilder()
                    .setIsMeterRangeKnown(true)
                    .setDeviceId("d" + deviceIndex)
                    .setRatedWatts(RATED_WATTS);
            customizeDevice.accept(device, deviceIndex);
            enrollment.addDevices(device);
        }
        applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
    }

    /** Advances time by one round interval, in which the first {@code reportingCount} devices report. */
    void advanceRound(int reportingCount) {
        nowMillis += DispatchSettings.DEFAULT.roundInterval().toMillis();
        applyEntry(createEntry().setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        for (int deviceIndex = 0; deviceIndex < reportingCount; deviceIndex++) {
            reportPower(
                    deviceIndex,
                    isCurtailed(deviceIndex) ? 0 : state.getRegistry().getRatedWatts(deviceIndex));
        }
    }

    /** Returns whether the device's desired state is a curtailment that has begun. */
    boolean isCurtailed(int deviceIndex) {
        return state.getShadows().isCurtailment(deviceIndex)
                && state.getShadows().getDesiredState(deviceIndex).notBeforeMillis() <= nowMillis;
    }

    void reportPower(int deviceIndex, int powerWatts) {
        long appliedIndex = state.getShadows().getIndex(deviceIndex);
        observations.recordConfirmation(deviceIndex, appliedIndex);
        observations.recordMeasurement(
                deviceIndex,
                PowerMeasurement.packMeasurement(nowMillis, powerWatts, isCurtailed(deviceIndex)),
                appliedIndex);
    }

    /** Returns an event of one hour whose target needs {@code deviceCount} devices. */
    EventSpec.Builder createSpec(String eventId, int deviceCount, int priority) {
        return EventSpec.newBuilder()
                .setEventId(eventId)
                .setRevision(1)
                .setTargetWatts((long) deviceCount * RATED_WATTS)
                .setPriority(priority)
                .setStartMillis(nowMillis)
                .setEndMillis(nowMillis + 3_600_000);
    }

    void deliverSpec(EventSpec.Builder spec) {
        applyEntry(createEntry().setEventSpec(spec));
    }

    /** Delivers {@code spec}, runs one round, and returns the number of assigned devices. */
    @CanIgnoreReturnValue
    int dispatchEvent(EventSpec.Builder spec) {
        deliverSpec(spec);
        return runRound(spec.getEventId());
    }

    /** Returns the number of assigned devices after the round. */
    @CanIgnoreReturnValue
    int runRound(String eventId) {
        applyRound(compactRound(planRound(eventId)));
        return getEvent(eventId).assignedDevices().getCardinality();
    }

    RoundEntry planRound(String eventId) {
        commitPresence();
        return planner.planRound(getEvent(eventId), nowMillis, random.nextLong());
    }

    void commitPresence() {
        new PresencePlanner(state, new ObservedPresence(readObservations(), DispatchSettings.DEFAULT))
                .commitAllChanges(nowMillis, this::applyPresence);
    }

    void applyPresence(PresenceEntry entry) {
        applyEntry(createEntry().setPresence(entry));
    }

    RoundEntry compactRound(RoundEntry planned) {
        return RoundCompactor.compactRound(
                getEvent(planned.getEventId()).createRoundBasis(state.getCandidateTable()), planned);
    }

    void applyRound(RoundEntry round) {
        applyEntry(createEntry().setRound(round));
    }

    CellObservations readObservations() {
        return PartitionReader.readWholeRegion(state, observations, DispatchSettings.DEFAULT);
    }

    void commitConfirmations() {
        ConfirmationPlanner.planEntry(readObservations(), nowMillis)
                .ifPresent(entry -> applyEntry(createEntry().setConfirmations(entry)));
    }

    CapacityQuote quoteCapacity(EventSpec.Builder spec) {
        commitPresence();
        return planner.quoteCapacity(spec.build(), nowMillis);
    }

    CellEvent getEvent(String eventId) {
        return state.findEvent(eventId).orElseThrow();
    }

    Strata getStrata(String eventId) {
        return Strata.fromDesign(getEvent(eventId).design());
    }

    void applyChange(RegistryChange.Builder change) {
        applyEntry(createEntry().setRegistryChange(change.setCenterSequence(++centerSequence)));
    }

    private ControlEntry.Builder createEntry() {
        return CellStateMachine.createEntry(nowMillis).setFormatVersion(formatVersion);
    }

    private void applyEntry(ControlEntry.Builder entry) {
        ControlResult result = state.applyEntry(state.getAppliedIndex() + 1, entry.build());
        checkState(result.getRejection() == Rejection.REJECTION_NONE, "%s", result.getDetail());
    }
}
