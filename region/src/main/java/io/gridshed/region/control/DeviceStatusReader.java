package io.gridshed.region.control;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.observation.proto.DeviceObservation;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.CommandTimes;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.EventRevision;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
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
public final class DeviceStatusReader {
    /** The part of a lease that is left at least when its renewal is due. */
    private static final long MIN_REMAINING_LEASE_MILLIS =
            ControlTiming.MIN_LEASE.minus(ControlTiming.RENEWAL_INTERVAL).toMillis();

    private static final long MAX_LEASE_MILLIS =
            ControlTiming.MIN_LEASE.plus(ControlTiming.LEASE_STAGGER).toMillis();

    /** The region keeps an action only while it is desired. */
    private static final String EARLIER_ACTION = "the one that it was sent before the release";

    private static final String UNKNOWN_ACTION = "any that it holds from a former region or a lost cell";

    private final RegionStateMachine state;
    private final RegionObservations observations;

    public DeviceStatusReader(RegionStateMachine state, RegionObservations observations) {
        this.state = state;
        this.observations = observations;
    }

    public Optional<RegionDeviceStatus> findDeviceStatus(String deviceId, long nowMillis) {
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
                .setIsConfirmed(isConfirmed(deviceIndex, observation, desired, nowMillis))
                .setLastHeardMillis(observation.getHeardMillis())
                .setIsOptedOutLocally(state.isOptedOutLocally(deviceIndex))
                .addAllRestrictions(state.findRestrictions(deviceIndex))
                .setSeasonEventCount(registry.getSeasonEventCount(deviceIndex))
                .addAllCommands(findCommands(deviceIndex))
                .setOwnershipStartMillis(registry.getOwnershipStartMillis(deviceIndex))
                .addAllFormerRegions(registry.listFormerRegions(deviceIndex));
        Optional<DeviceCurtailment> known =
                findCurtailment(deviceIndex, observation, desired, status.getCommandsList(), nowMillis);
        coverUnknownLease(known, deviceIndex, observation, status.getCommandsList(), nowMillis)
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
            var times = new CommandTimes(event);
            for (AssignmentChange change : event.changes()) {
                boolean isAdded = change.addedDevices().contains(deviceIndex);
                if (isAdded || change.releasedDevices().contains(deviceIndex)) {
                    commands.add(DeviceCommand.newBuilder()
                            .setEpoch(change.epoch())
                            .setIndex(change.logIndex())
                            .setTimeMillis(change.timeMillis())
                            .setEventId(event.getEventId())
                            .setIsCurtailment(isAdded)
                            .setNotBeforeMillis(computeEffectMillis(times, change, deviceIndex))
                            .setCause(change.cause())
                            .build());
                }
            }
        }
        // A displacement leaves one event and joins another at the same index.
        commands.sort(Comparator.comparingLong(DeviceCommand::getIndex).thenComparing(DeviceCommand::getIsCurtailment));
        return commands;
    }

    /** Returns when the device begins after {@code change}, or returns. An amend or a ramp moves that time. */
    private static long computeEffectMillis(CommandTimes times, AssignmentChange change, int deviceIndex) {
        if (change.addedDevices().contains(deviceIndex)) {
            return times.getBeginMillis(change);
        }
        return times.getReturnMillis(change, deviceIndex);
    }

    private boolean hasConfirmedCommand(int deviceIndex, DeviceObservation observation) {
        return observation.getConfirmedIndex() >= state.getShadows().getCommandIndex(deviceIndex);
    }

    /** A device that has been silent since before a renewal may have returned at the end of its former lease. */
    private boolean isConfirmed(int deviceIndex, DeviceObservation observation, DesiredState desired, long nowMillis) {
        boolean mayHaveExpired = desired.isCurtailment()
                && observation.getConfirmedIndex() < desired.sequenceNumber().index()
                && nowMillis - observation.getHeardMillis() >= MIN_REMAINING_LEASE_MILLIS;
        return hasConfirmedCommand(deviceIndex, observation) && !mayHaveExpired;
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
        RegionEvent event = state.findEvent(commands.getLast().getEventId()).orElseThrow();
        DeviceCurtailment.Builder curtailment =
                DeviceCurtailment.newBuilder().setEventId(event.getEventId()).setAction(EARLIER_ACTION);
        if (desired.isCurtailment() && desired.expiresAtMillis() > nowMillis) {
            curtailment
                    .setAction(describeAction(desired.action()))
                    .setPhase(getPhase(desired, event, nowMillis))
                    .setEndMillis(state.getShadows().getCurtailmentEndMillis(deviceIndex));
            if (!hasConfirmedCommand(deviceIndex, observation)) {
                // The device may still hold the longer lease of a displaced event, or of an earlier revision.
                long confirmedIndex = observation.getConfirmedIndex();
                return findUnconfirmedRelease(
                                deviceIndex, confirmedIndex, commands, Long.MAX_VALUE, curtailment.getEndMillis())
                        .or(() -> Optional.of(coverEarlierBegin(
                                curtailment.build(), deviceIndex, confirmedIndex, commands, nowMillis)));
            }
        } else if (!hasConfirmedCommand(deviceIndex, observation)) {
            return findUnconfirmedRelease(
                    deviceIndex, observation.getConfirmedIndex(), commands, Long.MAX_VALUE, nowMillis);
        } else if (desired.action() instanceof Action.Release release && !hasReportedRelease(observation)) {
            // A ramp of format version 3 or earlier has no limit, which reads as 0.
            long limitedEndMillis = state.getShadows().getCurtailmentEndMillis(deviceIndex);
            long lastLeaseIndex = event.revisions().stream()
                    .filter(revision -> revision.cancelMillis() == 0)
                    .mapToLong(EventRevision::logIndex)
                    .reduce(commands.getLast().getIndex(), Math::max);
            curtailment
                    .setPhase(DeviceCurtailment.Phase.PHASE_CANCEL_RAMP)
                    .setEndMillis(Longs.min(
                            release.releaseAtMillis(),
                            limitedEndMillis == 0 ? Long.MAX_VALUE : limitedEndMillis,
                            event.getExpiryMillis(deviceIndex, lastLeaseIndex)));
        }
        return curtailment.getEndMillis() > nowMillis ? Optional.of(curtailment.build()) : Optional.empty();
    }

    /**
     * Replaces an unconfirmed {@code scheduled} phase if a replaced state may curtail the device at {@code nowMillis}.
     * The end stays that of {@code curtailment}, which the device may have applied too.
     */
    private DeviceCurtailment coverEarlierBegin(
            DeviceCurtailment curtailment,
            int deviceIndex,
            long confirmedIndex,
            List<DeviceCommand> commands,
            long nowMillis) {
        if (curtailment.getPhase() != DeviceCurtailment.Phase.PHASE_SCHEDULED) {
            return curtailment;
        }
        return findUnconfirmedRelease(deviceIndex, confirmedIndex, commands, nowMillis, nowMillis)
                .map(earlier -> earlier.toBuilder()
                        .setEndMillis(curtailment.getEndMillis())
                        .build())
                .orElse(curtailment);
    }

    /**
     * Returns the longest lease of a replaced state that the device may hold, if it may begin by {@code maxBeginMillis}
     * and ends after {@code afterMillis}. Only a confirmation rules one out: the observations are lost in a restart, and a
     * device may apply a command whose confirmation never arrives.
     */
    private Optional<DeviceCurtailment> findUnconfirmedRelease(
            int deviceIndex, long confirmedIndex, List<DeviceCommand> commands, long maxBeginMillis, long afterMillis) {
        DeviceCurtailment.Builder longest = DeviceCurtailment.newBuilder()
                .setPhase(DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED)
                .setAction(EARLIER_ACTION);
        for (int index = 0; index < commands.size(); index++) {
            DeviceCommand command = commands.get(index);
            long releaseIndex = index + 1 < commands.size()
                    ? commands.get(index + 1).getIndex()
                    : state.getShadows().getCommandIndex(deviceIndex);
            if (command.getIsCurtailment() && Math.max(confirmedIndex, command.getIndex()) < releaseIndex) {
                RegionEvent event = state.findEvent(command.getEventId()).orElseThrow();
                long endMillis =
                        computeLatestEndMillis(event, deviceIndex, command.getIndex(), releaseIndex, confirmedIndex);
                List<Long> beginsMillis = listPossibleBegins(event, command.getIndex(), releaseIndex, confirmedIndex);
                // The present limit bounds the assignment's earlier states, unless an advanced begin has lowered it.
                if (index == commands.size() - 1 && Comparators.isInOrder(beginsMillis, Comparator.naturalOrder())) {
                    endMillis = Math.min(endMillis, state.getShadows().getLimitEndMillis(deviceIndex));
                }
                if (endMillis > longest.getEndMillis()
                        && beginsMillis.stream().anyMatch(beginMillis -> beginMillis <= maxBeginMillis)) {
                    longest.setEventId(event.getEventId()).setEndMillis(endMillis);
                }
            }
        }
        return longest.getEndMillis() > afterMillis ? Optional.of(longest.build()) : Optional.empty();
    }

    /** Until the device confirms a command since its adoption or the rebuild, it may hold a lease that this log lacks. */
    private Optional<DeviceCurtailment> coverUnknownLease(
            Optional<DeviceCurtailment> known,
            int deviceIndex,
            DeviceObservation observation,
            List<DeviceCommand> commands,
            long nowMillis) {
        // A gap has no end until the rebuild has finished.
        long rebuildMillis = state.getHeader().getLogGapsList().stream()
                .mapToLong(gap -> gap.getEndMillis() == 0 ? nowMillis : gap.getEndMillis())
                .reduce(0, Math::max);
        long adoptionMillis = state.getRegistry().getOwnershipStartMillis(deviceIndex);
        long takeoverMillis = Math.max(rebuildMillis, adoptionMillis);
        long endMillis = takeoverMillis + MAX_LEASE_MILLIS;
        boolean isReplaced = hasConfirmedCommand(deviceIndex, observation)
                || commands.stream()
                        .anyMatch(command -> command.getTimeMillis() > takeoverMillis
                                && command.getIndex() <= observation.getConfirmedIndex());
        if (isReplaced || endMillis <= nowMillis || state.isOptedOutLocally(deviceIndex)) {
            return known;
        }
        if (known.isPresent()) {
            return known.map(curtailment -> curtailment.toBuilder()
                    .setEndMillis(Math.max(curtailment.getEndMillis(), endMillis))
                    .build());
        }
        // A device brings the time of its last release from its former region.
        long releaseMillis = Math.min(adoptionMillis, state.getRegistry().getLastReleaseMillis(deviceIndex));
        long leaseStartMillis = Math.max(releaseMillis, rebuildMillis);
        return Optional.of(DeviceCurtailment.newBuilder()
                        .setPhase(DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED)
                        .setAction(UNKNOWN_ACTION)
                        .setEndMillis(leaseStartMillis + MAX_LEASE_MILLIS)
                        .build())
                .filter(curtailment -> curtailment.getEndMillis() > nowMillis);
    }

    /** Returns the event's planned begin in each revision that the device may follow in one assignment, in log order. */
    private static List<Long> listPossibleBegins(
            RegionEvent event, long assignmentIndex, long releaseIndex, long confirmedIndex) {
        List<Long> beginsMillis = new ArrayList<>();
        for (EventRevision revision : event.revisions()) {
            if (revision.logIndex() <= Math.max(assignmentIndex, confirmedIndex)) {
                beginsMillis.clear();
            }
            // The revision at releaseIndex counts too, because it may have lowered the duration limit.
            if (revision.logIndex() <= releaseIndex) {
                beginsMillis.add(CommandTimes.getPlannedBeginMillis(event, revision));
            }
        }
        return beginsMillis;
    }

    /** Bounds the end of each state of one assignment, from the one that the device has confirmed on. */
    private static long computeLatestEndMillis(
            RegionEvent event, int deviceIndex, long assignmentIndex, long releaseIndex, long confirmedIndex) {
        long leaseEndMillis = event.getExpiryMillis(deviceIndex, assignmentIndex);
        long rampEndMillis = Long.MAX_VALUE;
        for (EventRevision revision : event.revisions()) {
            if (revision.logIndex() <= assignmentIndex || revision.logIndex() >= releaseIndex) {
                continue;
            }
            boolean isConfirmed = revision.logIndex() <= confirmedIndex;
            if (revision.cancelMillis() == 0) {
                long expiryMillis = event.getExpiryMillis(deviceIndex, revision.logIndex());
                leaseEndMillis = isConfirmed ? expiryMillis : Math.max(leaseEndMillis, expiryMillis);
            } else if (isConfirmed) {
                rampEndMillis = Math.min(
                        rampEndMillis, revision.timeMillis() + revision.spec().getCancelRampMillis());
            }
        }
        return Math.min(leaseEndMillis, rampEndMillis);
    }

    private static boolean hasReportedRelease(DeviceObservation observation) {
        long measurement = observation.getMeasurement();
        return measurement != PowerMeasurement.UNKNOWN && !PowerMeasurement.isCurtailed(measurement);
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
