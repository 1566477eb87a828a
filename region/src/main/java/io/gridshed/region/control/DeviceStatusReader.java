package io.gridshed.region.control;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.observation.proto.DeviceObservation;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.ShadowTable;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.server.region.proto.DeviceCommand;
import io.gridshed.server.region.proto.DeviceCurtailment;
import io.gridshed.server.region.proto.RegionDeviceStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Describes one device from committed state and observations. */
final class DeviceStatusReader {
    private static final long MAX_LEASE_MILLIS =
            ControlTiming.MIN_LEASE.plus(ControlTiming.LEASE_STAGGER).toMillis();

    private final RegionStateMachine state;
    private final RegionObservations observations;

    DeviceStatusReader(RegionStateMachine state, RegionObservations observations) {
        this.state = state;
        this.observations = observations;
    }

    Optional<RegionDeviceStatus> findDeviceStatus(String deviceId, long nowMillis) {
        DeviceRegistry registry = state.getRegistry();
        int deviceIndex = registry.findDeviceIndex(deviceId);
        if (deviceIndex == DeviceIdTable.NOT_FOUND) {
            return Optional.empty();
        }
        DeviceObservation observation = observations.getObservation(deviceIndex, nowMillis);
        DesiredState desired = state.getShadows().getDesiredState(deviceIndex);
        RegionDeviceStatus.Builder status = RegionDeviceStatus.newBuilder()
                .setDevice(registry.getDeviceRecord(deviceIndex))
                .setIsOwned(registry.isOwned(deviceIndex))
                .setDestinationRegion(registry.getDestinationRegion(deviceIndex))
                .setEpoch(desired.sequenceNumber().epoch())
                .setIndex(desired.sequenceNumber().index())
                .setIsCurtailment(desired.isCurtailment())
                .setEventId(desired.eventId())
                .setExpiresAtMillis(desired.expiresAtMillis())
                .setIsConfirmed(isConfirmed(deviceIndex, observation))
                .setLastHeardMillis(observation.getHeardMillis())
                .setIsOptedOutLocally(state.isOptedOutLocally(deviceIndex))
                .addAllRestrictions(state.findRestrictions(deviceIndex))
                .setSeasonEventCount(registry.getSeasonEventCount(deviceIndex))
                .addAllCommands(findCommands(deviceIndex))
                .addAllFormerRegions(registry.listFormerRegions(deviceIndex));
        findCurtailment(deviceIndex, observation, desired, status.getCommandsList(), nowMillis)
                .ifPresent(status::setCurtailment);
        long measurement = observation.getMeasurement();
        if (measurement != PowerMeasurement.UNKNOWN) {
            status.setPowerWatts(PowerMeasurement.getPowerWatts(measurement));
        }
        return Optional.of(status.build());
    }

    private List<DeviceCommand> findCommands(int deviceIndex) {
        List<DeviceCommand> commands = new ArrayList<>();
        for (RegionEvent event : state.getEvents()) {
            if (!event.selectedDevices().contains(deviceIndex)) {
                continue;
            }
            for (AssignmentChange change : event.changes()) {
                boolean isAdded = change.addedDevices().contains(deviceIndex);
                if (isAdded || change.releasedDevices().contains(deviceIndex)) {
                    commands.add(DeviceCommand.newBuilder()
                            .setEpoch(change.epoch())
                            .setIndex(change.logIndex())
                            .setTimeMillis(change.timeMillis())
                            .setEventId(event.getEventId())
                            .setIsCurtailment(isAdded)
                            .setNotBeforeMillis(isAdded ? change.notBeforeMillis() : 0)
                            .setCause(change.cause())
                            .build());
                }
            }
        }
        // A displacement leaves one event and joins another at the same index.
        commands.sort(Comparator.comparingLong(DeviceCommand::getIndex).thenComparing(DeviceCommand::getIsCurtailment));
        return commands;
    }

    private boolean isConfirmed(int deviceIndex, DeviceObservation observation) {
        return observation.getConfirmedIndex() >= state.getShadows().getCommandIndex(deviceIndex);
    }

    private static boolean isCurtailed(DeviceObservation observation) {
        long measurement = observation.getMeasurement();
        return measurement != PowerMeasurement.UNKNOWN && PowerMeasurement.isCurtailed(measurement);
    }

    /**
     * Returns the curtailment that the device holds. The desired state alone does not say: a release in a cancel ramp
     * takes effect later, an unconfirmed release may not have arrived, and a curtailment stays desired after its expiry.
     */
    private Optional<DeviceCurtailment> findCurtailment(
            int deviceIndex,
            DeviceObservation observation,
            DesiredState desired,
            List<DeviceCommand> commands,
            long nowMillis) {
        if (commands.isEmpty() || state.isOptedOutLocally(deviceIndex)) {
            return Optional.empty();
        }
        DeviceCommand lastCommand = commands.getLast();
        RegionEvent event = state.findEvent(lastCommand.getEventId()).orElseThrow();
        DeviceCurtailment.Builder curtailment = DeviceCurtailment.newBuilder()
                .setEventId(event.getEventId())
                .setAction(describeAction(ShadowTable.createAction(
                        event.getSpec().getActions(), state.getRegistry().getDeviceType(deviceIndex))));
        if (desired.isCurtailment()) {
            curtailment
                    .setPhase(getPhase(desired, event, nowMillis))
                    .setEndMillis(
                            desired.expiresAtMillis() > nowMillis
                                    ? state.getShadows().getCurtailmentEndMillis(deviceIndex)
                                    : desired.expiresAtMillis());
        } else if (desired.action() instanceof Action.Release release
                && release.releaseAtMillis() > nowMillis
                && !hasReportedRelease(deviceIndex, observation)) {
            curtailment
                    .setPhase(DeviceCurtailment.Phase.PHASE_CANCEL_RAMP)
                    .setEndMillis(Math.min(release.releaseAtMillis(), event.getCancelMillis() + MAX_LEASE_MILLIS));
        } else if (!isConfirmed(deviceIndex, observation) && wasLastKnownCurtailed(observation, commands, nowMillis)) {
            long releaseMillis = lastCommand.getIsCurtailment() ? event.getCancelMillis() : lastCommand.getTimeMillis();
            // The device may have missed an amend that shortened the event.
            long scheduledEndMillis = event.revisions().stream()
                    .mapToLong(revision -> RegionEvent.computeScheduledHardEndMillis(revision.spec()))
                    .max()
                    .orElseThrow();
            curtailment
                    .setPhase(DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED)
                    .setEndMillis(Math.min(releaseMillis + MAX_LEASE_MILLIS, scheduledEndMillis));
        }
        return curtailment.getEndMillis() > nowMillis ? Optional.of(curtailment.build()) : Optional.empty();
    }

    /**
     * A device reports no curtailment if it has no meter, or went offline before a scheduled start. An uncovered device may
     * hold any curtailment that has begun.
     */
    private static boolean wasLastKnownCurtailed(
            DeviceObservation observation, List<DeviceCommand> commands, long nowMillis) {
        if (!observation.getIsCovered()) {
            return commands.stream()
                    .anyMatch(command -> command.getIsCurtailment() && command.getNotBeforeMillis() <= nowMillis);
        }
        return isCurtailed(observation)
                || commands.reversed().stream()
                        .filter(command -> command.getIndex() <= observation.getConfirmedIndex())
                        .findFirst()
                        .filter(command -> command.getIsCurtailment() && command.getNotBeforeMillis() <= nowMillis)
                        .isPresent();
    }

    private boolean hasReportedRelease(int deviceIndex, DeviceObservation observation) {
        return observation.getMeasurement() != PowerMeasurement.UNKNOWN
                && isConfirmed(deviceIndex, observation)
                && !isCurtailed(observation);
    }

    private static DeviceCurtailment.Phase getPhase(DesiredState desired, RegionEvent event, long nowMillis) {
        if (nowMillis < desired.notBeforeMillis()) {
            return DeviceCurtailment.Phase.PHASE_SCHEDULED;
        }
        return nowMillis < event.getSpec().getEndMillis()
                ? DeviceCurtailment.Phase.PHASE_ACTIVE
                : DeviceCurtailment.Phase.PHASE_RESTORE_WINDOW;
    }

    private static String describeAction(Action action) {
        return switch (action) {
            case Action.Release _ -> "release";
            case Action.SetpointOffset offset ->
                "move the setpoint by " + offset.offsetTenthsCelsius() / 10.0 + " degrees Celsius";
            case Action.Cycling cycling -> "keep the compressor off " + cycling.offPercent() + "% of the time";
            case Action.WaterHeaterShed _ -> "heat water only to the comfort limit";
            case Action.BatteryDischarge discharge ->
                discharge.powerWatts() == Integer.MAX_VALUE
                        ? "discharge at the rated power"
                        : "discharge at up to " + discharge.powerWatts() / 1e3 + " kW";
            case Action.ChargingLimit limit ->
                limit.limitWatts() == 0 ? "pause charging" : "limit charging to " + limit.limitWatts() / 1e3 + " kW";
        };
    }
}
