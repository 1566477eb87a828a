package io.gridshed.gateway.link;

import com.google.common.base.Ascii;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ShadowCursor;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** What the cell knows of equipment besides its command. A connector stores nothing, and gets this with each sync. Thread-safe. */
final class EquipmentStates {
    private static final int MAX_EXCLUSION_LENGTH = 200;

    private record GroupSizes(long appliedIndex, Map<VendorGroup, Integer> sizesByGroup) {}

    private final CellState state;
    private final DeviceRegistry registry;
    private final DeviceObservations observations;
    private volatile GroupSizes groupSizes = new GroupSizes(0, new ConcurrentHashMap<>());

    EquipmentStates(CellState state, DeviceObservations observations) {
        this.state = state;
        registry = state.getRegistry();
        this.observations = observations;
    }

    /** Returns the number of devices that a command of the group may reach, or 0 for a device without a group. */
    int getGroupSize(int deviceIndex) {
        String vendorGroup = registry.getVendorGroup(deviceIndex);
        if (vendorGroup.isEmpty()) {
            return 0;
        }
        long appliedIndex = state.getAppliedIndex();
        GroupSizes sizes = groupSizes;
        if (sizes.appliedIndex() != appliedIndex) {
            sizes = new GroupSizes(appliedIndex, new ConcurrentHashMap<>());
            groupSizes = sizes;
        }
        return sizes.sizesByGroup()
                .computeIfAbsent(
                        registry.getVendorGroups().getGroup(deviceIndex),
                        group ->
                                registry.getVendorGroups().findRecipients(group).getCardinality());
    }

    void recordExclusion(int deviceIndex, LinkStatus status) {
        observations.recordExclusion(deviceIndex, Ascii.truncate(status.getExclusion(), MAX_EXCLUSION_LENGTH, "..."));
    }

    /** Completes the answer, with {@code desired} as its command, to a sync that had {@code status}. */
    void describeEquipment(int deviceIndex, LinkStatus status, DesiredState desired, CurrentState.Builder answer) {
        answer.setIsOptedOut(state.isOptedOutLocally(deviceIndex))
                .setOptOutCounter(registry.getOptOutCounter(deviceIndex));
        if (status.getIndex() == 0) {
            answer.setConfirmedIndex(Math.min(observations.getConfirmedIndex(deviceIndex), desired.getIndex()))
                    .setHeardMs(observations.getLastHeardMillis(deviceIndex));
            findRunningState(deviceIndex, desired)
                    .ifPresent(
                            running -> answer.setRunningCommand(LinkCommands.encodeCommand(new Command(running, 0))));
        }
    }

    private Optional<DesiredState> findRunningState(int deviceIndex, DesiredState desired) {
        long measurement = observations.getMeasurement(deviceIndex);
        boolean isMeasured = measurement != PowerMeasurement.UNKNOWN;
        if (isMeasured && !PowerMeasurement.isCurtailed(measurement)) {
            return Optional.empty();
        }
        if (desired.isCurtailment()) {
            return Optional.of(desired)
                    .filter(_ -> observations.getConfirmedIndex(deviceIndex)
                            >= state.getShadows().getCommandIndex(deviceIndex));
        }
        return isMeasured ? findRampedState(deviceIndex, desired) : Optional.empty();
    }

    /** Returns the curtailment that {@code ramp} ends, unless the equipment may hold another event's instead. */
    private Optional<DesiredState> findRampedState(int deviceIndex, DesiredState ramp) {
        ShadowCursor shadow = state.getShadows().createCursor().readState(deviceIndex);
        Action.Curtailment action = shadow.findRampedAction();
        if (action == null
                || shadow.getIndex() != ramp.getIndex()
                || state.getEvents().stream()
                        .filter(event -> !event.getEventId().equals(ramp.eventId()))
                        .flatMap(event -> event.periods().superseded().stream())
                        .anyMatch(cohort -> cohort.devices().contains(deviceIndex))) {
            return Optional.empty();
        }
        return state.findEvent(ramp.eventId()).map(CellEvent::periods).stream()
                .flatMap(periods -> periods.current().stream())
                .filter(cohort -> cohort.devices().contains(deviceIndex))
                .findFirst()
                .map(cohort -> new DesiredState(
                        ramp.sequenceNumber(),
                        ramp.eventId(),
                        ramp.eventRevision(),
                        action,
                        ramp.comfortLimit(),
                        /* notBeforeMillis= */ 0,
                        cohort.getEndMillis(deviceIndex),
                        /* startByMillis= */ 0));
    }
}
