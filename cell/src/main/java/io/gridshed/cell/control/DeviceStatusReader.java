package io.gridshed.cell.control;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventPeriods;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.PeriodCohort;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.observation.DeviceObservation;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.server.cell.proto.DeviceCommand;
import io.gridshed.server.cell.proto.DeviceCurtailment;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Describes one device from committed state and observations. */
public final class DeviceStatusReader {
    /** The region keeps an action only while it is desired, or a cancel's ramp ends it. */
    private static final String EARLIER_ACTION = "the one that it was sent before the release";

    private static final String UNKNOWN_ACTION = "any that it holds from a former region or a lost cell";

    private final CellStateMachine state;
    private final CellObservations observations;

    public DeviceStatusReader(CellStateMachine state, CellObservations observations) {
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
                .setExclusion(findExclusion(deviceIndex, observation))
                .setIsDisqualified(state.getCandidateTable()
                        .presence()
                        .disqualifiedDevices()
                        .contains(deviceIndex))
                .setIsOptedOutLocally(state.isOptedOutLocally(deviceIndex))
                .addAllRestrictions(state.findRestrictions(deviceIndex))
                .setSeasonEventCount(registry.getSeasonEventCount(deviceIndex))
                .addAllCommands(findCommands(deviceIndex))
                .setOwnershipStartMillis(registry.getOwnershipStartMillis(deviceIndex))
                .addAllFormerRegions(registry.listFormerRegions(deviceIndex));
        Optional<DeviceCurtailment> known = findCurtailment(deviceIndex, observation, desired, nowMillis);
        coverUnknownLease(known, deviceIndex, observation, status.getCommandsList(), nowMillis)
                .ifPresent(status::setCurtailment);
        long measurement = observation.getMeasurement();
        if (measurement != PowerMeasurement.UNKNOWN && registry.getMeteringKind(deviceIndex) != MeteringKind.NONE) {
            status.setPowerWatts(PowerMeasurement.getPowerWatts(measurement));
        }
        return Optional.of(status.build());
    }

    private List<DeviceCommand> findCommands(int deviceIndex) {
        List<DeviceCommand> commands = new ArrayList<>();
        for (CellEvent event : state.getEventHistory().listDeviceEvents(RoaringBitmap.bitmapOf(deviceIndex), 0)) {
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

    /** A device that has not confirmed a renewal may have returned at the end of its former lease, even if it is still heard. */
    private boolean isConfirmed(int deviceIndex, DeviceObservation observation, DesiredState desired, long nowMillis) {
        long confirmedIndex = observation.getConfirmedIndex();
        return hasConfirmedCommand(deviceIndex, observation)
                && (!desired.isCurtailment()
                        || confirmedIndex >= desired.sequenceNumber().index()
                        || nowMillis < computeMinLeaseEndMillis(deviceIndex, desired.eventId(), confirmedIndex));
    }

    /** The state of {@code logIndex} was desired at or after each earlier entry, so its lease was not overdue for renewal then. */
    private long computeMinLeaseEndMillis(int deviceIndex, String eventId, long logIndex) {
        CellEvent event = state.findEvent(eventId).orElseThrow();
        long entryMillis = LongStream.concat(
                        event.revisions().stream()
                                .filter(revision -> revision.logIndex() <= logIndex)
                                .mapToLong(EventRevision::timeMillis),
                        event.changes().stream()
                                .filter(change -> change.logIndex() <= logIndex)
                                .mapToLong(AssignmentChange::timeMillis))
                .reduce(0, Math::max);
        return entryMillis
                - ControlTiming.RENEWAL_INTERVAL.toMillis()
                + state.getShadows().getLeaseMillis(deviceIndex);
    }

    /**
     * Returns the curtailment that the device holds, from its periods. The desired state alone does not say: a release in a cancel
     * ramp takes effect later, an unconfirmed release may not have arrived, and a curtailment stays desired after its expiry.
     */
    private Optional<DeviceCurtailment> findCurtailment(
            int deviceIndex, DeviceObservation observation, DesiredState desired, long nowMillis) {
        if (state.isOptedOutLocally(deviceIndex)) {
            return Optional.empty();
        }
        // An observed confirmation rules a period out up to a second before its entry does.
        List<PeriodCohort> superseded = listPeriods(EventPeriods::superseded, deviceIndex, nowMillis).stream()
                .filter(cohort -> cohort.period().getSupersededIndex() > observation.getConfirmedIndex())
                .toList();
        if (desired.isCurtailment() && desired.expiresAtMillis() > nowMillis) {
            return Optional.of(describeDesiredState(deviceIndex, desired, superseded, nowMillis));
        }
        Optional<PeriodCohort> ramp = listPeriods(EventPeriods::current, deviceIndex, nowMillis).stream()
                .filter(cohort -> cohort.isRamp() && !hasReportedRelease(observation))
                .findFirst();
        if (!superseded.isEmpty()) {
            return Optional.of(describePeriod(
                    superseded.getFirst(),
                    deviceIndex,
                    DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED,
                    ramp.map(cohort -> cohort.getEndMillis(deviceIndex)).orElse(0L)));
        }
        return ramp.map(cohort -> describePeriod(cohort, deviceIndex, DeviceCurtailment.Phase.PHASE_CANCEL_RAMP, 0));
    }

    /** A superseded period is shown instead if it ends later, or may curtail the device while {@code desired} is only scheduled. */
    private DeviceCurtailment describeDesiredState(
            int deviceIndex, DesiredState desired, List<PeriodCohort> superseded, long nowMillis) {
        long endMillis = state.getShadows().getCurtailmentEndMillis(deviceIndex);
        for (PeriodCohort cohort : superseded) {
            if (cohort.getEndMillis(deviceIndex) > endMillis
                    || (cohort.getStartMillis() <= nowMillis && nowMillis < desired.notBeforeMillis())) {
                return describePeriod(
                        cohort, deviceIndex, DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED, endMillis);
            }
        }
        return DeviceCurtailment.newBuilder()
                .setEventId(desired.eventId())
                .setAction(describeAction(desired.action()))
                .setPhase(getPhase(desired, state.findEvent(desired.eventId()).orElseThrow(), nowMillis))
                .setEndMillis(endMillis)
                .build();
    }

    /** Returns those of the device's periods that are neither empty nor over, latest end first. */
    private List<PeriodCohort> listPeriods(
            Function<EventPeriods, List<PeriodCohort>> getCohorts, int deviceIndex, long nowMillis) {
        return state.getEvents().stream()
                .flatMap(event -> getCohorts.apply(event.periods()).stream())
                .filter(cohort -> cohort.devices().contains(deviceIndex)
                        && cohort.getEndMillis(deviceIndex) > Math.max(nowMillis, cohort.getStartMillis()))
                .sorted(Comparator.comparingLong(cohort -> -cohort.getEndMillis(deviceIndex)))
                .toList();
    }

    private DeviceCurtailment describePeriod(
            PeriodCohort cohort, int deviceIndex, DeviceCurtailment.Phase phase, long minEndMillis) {
        Action rampedAction = phase == DeviceCurtailment.Phase.PHASE_CANCEL_RAMP
                ? state.getShadows().createCursor().readState(deviceIndex).findRampedAction()
                : null;
        return DeviceCurtailment.newBuilder()
                .setEventId(cohort.period().getEventId())
                .setAction(rampedAction == null ? EARLIER_ACTION : describeAction(rampedAction))
                .setPhase(phase)
                .setEndMillis(Math.max(minEndMillis, cohort.getEndMillis(deviceIndex)))
                .build();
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
        long endMillis = takeoverMillis + ControlTiming.MAX_LEASE.toMillis();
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
        // A device brings the end of its last period from its former region.

        return Optional.of(DeviceCurtailment.newBuilder()
                        .setPhase(DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED)
                        .setAction(UNKNOWN_ACTION)
                        .setEndMillis(Math.max(
                                state.getRegistry().getLastCurtailmentEndMillis(deviceIndex),
                                rebuildMillis + ControlTiming.MAX_LEASE.toMillis()))
                        .build())
                .filter(curtailment -> curtailment.getEndMillis() > nowMillis);
    }

    private static boolean hasReportedRelease(DeviceObservation observation) {
        long measurement = observation.getMeasurement();
        return measurement != PowerMeasurement.UNKNOWN && !PowerMeasurement.isCurtailed(measurement);
    }

    private static DeviceCurtailment.Phase getPhase(DesiredState desired, CellEvent event, long nowMillis) {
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
                "move the setpoint by " + offset.offsetTenthsCelsius() / 10.0
                        + " degrees Celsius, up for cooling and down for heating";
            case Action.Cycling cycling -> "keep the compressor off " + cycling.offPercent() + "% of the time";
            case Action.Precondition precondition ->
                "pre-cool or pre-heat by " + precondition.offsetTenthsCelsius() / 10.0
                        + " degrees Celsius until the event begins";
            case Action.WaterHeaterShed _ -> "heat water only to the comfort limit";
            case Action.BatteryDischarge discharge ->
                discharge.powerWatts() == Integer.MAX_VALUE
                        ? "discharge at the rated power"
                        : "discharge at up to " + discharge.powerWatts() / 1e3 + " kW";
            case Action.ChargingLimit limit ->
                limit.limitWatts() == 0 ? "pause charging" : "limit charging to " + limit.limitWatts() / 1e3 + " kW";
        };
    }

    private String findExclusion(int deviceIndex, DeviceObservation observation) {
        DeviceRegistry registry = state.getRegistry();
        if (state.isAtLeastVersion7()
                && !registry.getVendorGroups()
                        .filterSuspendedDevices(RoaringBitmap.bitmapOf(deviceIndex))
                        .isEmpty()) {
            return "its group is suspended until its members equal the vendor's list; see 'vendor-group list'";
        }
        return registry.getExpiryEnforcer(deviceIndex) == ExpiryEnforcer.DEVICE ? "" : observation.getExclusion();
    }
}
