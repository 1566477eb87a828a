package io.gridshed.dispatch;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.StoredMessages;

/**
 * Quotes, plans, applies and cancels events in a private region of synthetic devices, so that a node's first real event
 * waits neither for class loading nor for the JIT compiler.
 */
public final class DispatchWarmUp {
    private static final String CELL_ID = "warm-up";
    private static final int EVENT_COUNT = 8;
    private static final int POWER_WATTS = 1000;

    private final CellStateMachine state = new CellStateMachine();
    private final DeviceObservations observations = new DeviceObservations();
    private final RoundPlanner planner;
    private final PresencePlanner presencePlanner;
    private final long nowMillis;

    private DispatchWarmUp(DispatchSettings settings, long nowMillis) {
        CellObservations region = PartitionReader.readWholeRegion(state, observations, settings);
        planner = new RoundPlanner(region, settings);
        presencePlanner = new PresencePlanner(state, new ObservedPresence(region, settings));
        this.nowMillis = nowMillis;
    }

    /** Returns the number of devices that the events selected. */
    public static int runEvents(DispatchSettings settings, int deviceCount, long nowMillis) {
        var warmUp = new DispatchWarmUp(settings, nowMillis);
        warmUp.enrollDevices(deviceCount);
        int selectedCount = 0;
        for (int eventNumber = 0; eventNumber < EVENT_COUNT; eventNumber++) {
            selectedCount += warmUp.runEvent("event-" + eventNumber);
        }
        return selectedCount;
    }

    private void enrollDevices(int deviceCount) {
        var enrollment = EnrollDevices.newBuilder();
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId(Integer.toString(deviceIndex))
                    .setDeviceType(deviceIndex % DeviceType.ALL.size())
                    .setRatedWatts(POWER_WATTS << deviceIndex % 3));
            observations.recordMeasurement(
                    deviceIndex, PowerMeasurement.packMeasurement(nowMillis, POWER_WATTS, false), 0);
        }
        applyEntry(createEntry().setInitializeCellId(CELL_ID));
        applyEntry(createEntry()
                .setRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(1)
                        .setSetEpoch(SetEpoch.newBuilder().setCellId(CELL_ID).setEpoch(1))));
        applyEntry(createEntry()
                .setRegistryChange(
                        RegistryChange.newBuilder().setCenterSequence(2).setEnrollDevices(enrollment)));
    }

    private int runEvent(String eventId) {
        presencePlanner.commitAllChanges(
                nowMillis, entry -> applyEntry(createEntry().setPresence(entry)));
        EventSpec.Builder spec = EventSpec.newBuilder()
                .setEventId(eventId)
                .setRevision(1)
                .setStartMillis(nowMillis)
                .setEndMillis(nowMillis + 3_600_000);
        spec.setTargetWatts(
                (long) planner.quoteCapacity(spec.build(), nowMillis).getCapacityWatts() / 3);
        applyEntry(createEntry().setEventSpec(spec));
        CellEvent event = state.findEvent(eventId).orElseThrow();
        RoundEntry round = RoundCompactor.compactRound(
                event.createRoundBasis(state.getCandidateTable()), planner.planRound(event, nowMillis, 1));
        int selectedCount = applyEntry(createEntry().setRound(round)).getAddedCount();
        applyEntry(createEntry().setEventSpec(spec.setRevision(2).setIsCancelled(true)));
        return selectedCount;
    }

    private ControlEntry.Builder createEntry() {
        return CellStateMachine.createEntry(nowMillis);
    }

    /** Serializes and parses the entry, as the log does. */
    private ControlResult applyEntry(ControlEntry.Builder entry) {
        ControlResult result = state.applyEntry(
                state.getAppliedIndex() + 1,
                StoredMessages.parseMessage(ControlEntry.parser(), entry.build().toByteArray(), "A warm-up entry"));
        checkState(result.getRejection() == Rejection.REJECTION_NONE, "%s", result.getDetail());
        return result;
    }
}
