package io.gridshed.cell.control;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventRound;
import io.gridshed.dispatch.Measurements;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.RegionHeader;
import io.gridshed.proto.observation.EventCounts;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.TelemetryValue;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import io.gridshed.server.cell.proto.RegionEventStatus;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.cell.proto.RoundStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Describes the region, an event or a device from committed state and observations. Callers take a barrier first. */
public final class StatusReader {
    private static final Duration ONLINE_TIMEOUT = Duration.ofSeconds(90);

    /** Counting scans every device and each center node asks every second, so a larger region reuses counts longer. */
    private static final int DEVICES_PER_MILLISECOND_OF_AGE = 100;

    private static final long MAX_COUNT_AGE_MILLIS = 10_000;

    /** An operator's change makes the counts expire this much sooner, but not at once, since thousands may come a second. */
    private static final int CHANGED_AGE_DIVISOR = 10;

    /** @param changeCount the changes that operators had made, at the center and at the region */
    private record DeviceCounts(
            long changeCount, long timeMillis, int ownedCount, ObservationAnswer online, int optedOutCount) {
        private static final double MIN_REPORTING_FRACTION = 0.8;

        TelemetryValue getLoad() {
            return ownedCount > 0 && online.getReportingCount() == 0
                    ? TelemetryValue.getDefaultInstance()
                    : TelemetryValue.newBuilder()
                            .setWatts((double) online.getPowerWatts())
                            .setTimeMillis(timeMillis)
                            .setIsUncertain(online.getReportingCount() < MIN_REPORTING_FRACTION * ownedCount)
                            .build();
        }

        boolean isCurrent(long currentChangeCount, long nowMillis) {
            long maxAgeMillis = Math.min(ownedCount / DEVICES_PER_MILLISECOND_OF_AGE, MAX_COUNT_AGE_MILLIS);
            return Math.abs(nowMillis - timeMillis)
                    < maxAgeMillis / (currentChangeCount == changeCount ? 1 : CHANGED_AGE_DIVISOR);
        }
    }

    private volatile @Nullable DeviceCounts deviceCounts;
    private final AtomicBoolean isCounting = new AtomicBoolean();

    private final String nodeId;
    private final ControlLog control;
    private final CellStateMachine state;
    private final CellObservations observations;
    private final DeviceStatusReader devices;
    private final EventCountCache eventCounts;
    private final UnaryOperator<String> getConnectorKind;

    public StatusReader(String nodeId, ControlLog control, CellObservations observations) {
        this(nodeId, control, observations, _ -> "");
    }

    StatusReader(
            String nodeId, ControlLog control, CellObservations observations, UnaryOperator<String> getConnectorKind) {
        this.getConnectorKind = getConnectorKind;
        this.nodeId = nodeId;
        this.control = control;
        this.state = control.getState();
        this.observations = observations;
        devices = new DeviceStatusReader(state, observations);
        eventCounts = new EventCountCache(state, observations, control::getRegionTimeMillis);
    }

    void refreshEventCounts() {
        eventCounts.refreshScans();
    }

    RegionStatus getRegionStatus() {
        RegionHeader header = state.getHeader();
        long nowMillis = control.getRegionTimeMillis();
        DeviceCounts counts = getDeviceCounts(header.getLastCenterSequence() + state.getLastAuditSequence(), nowMillis);
        List<String> interruptedIds = state.listInterruptedEventIds();
        return RegionStatus.newBuilder()
                .setCellId(header.getCellId())
                .setEpoch(header.getEpoch())
                .setClusterVersion(state.getClusterVersion())
                .setIsRebuilding(header.getIsRebuilding())
                .setIsRestored(header.getIsRestored())
                .setConflictsWithArchive(control.conflictsWithArchive())
                .setIsArchiveBehind(control.isArchiveBehind())
                .putAllRunningEventRevisions(state.getEvents().stream()
                        .filter(event -> event.isOpen() && !interruptedIds.contains(event.getEventId()))
                        .collect(Collectors.toMap(
                                CellEvent::getEventId, event -> event.getSpec().getRevision())))
                .addAllUnfinishedEventIds(state.listUnfinishedEventIds())
                .setLastCenterSequence(header.getLastCenterSequence())
                .setLastLocalActionSequence(state.getLastAuditSequence())
                .setAppliedIndex(header.getAppliedIndex())
                .setRegionTimeMillis(nowMillis)
                .setNodeId(nodeId)
                .setDeviceCount(counts.ownedCount())
                .setOnlineCount(counts.online().getDeviceCount())
                .setReportingCount(counts.online().getReportingCount())
                .setLoad(counts.getLoad())
                .setExemptCount(state.getExemptDevices().getCardinality())
                .setOptedOutCount(counts.optedOutCount())
                .build();
    }

    RegionEventStatus getEventStatus(CellEvent event, int afterRoundNumber) {
        EventCountCache.Figures figures = eventCounts.getFigures(event);
        int assignedCount = Math.max(0, event.assignedDevices().getCardinality() - figures.returnedCount());
        EventCounts counts = figures.counts();
        RegionEventStatus.Builder status = RegionEventStatus.newBuilder()
                .setSpec(event.getSpec())
                .setPhase(event.getPhase())
                .setIsCancelledLocally(event.isCancelledLocally())
                .setCancelMillis(event.getCancelMillis())
                .setSelectedCount(event.selectedDevices().getCardinality())
                .setAssignedCount(assignedCount)
                .setAssignedHomeCount(figures.assignedHomeCount())
                .setConfirmedCount(Math.min(assignedCount, counts.getConfirmedCount()))
                .setCurtailedCount(counts.getCurtailedCount())
                .setOptedOutCount(figures.optedOutCount())
                .setUnconfirmedReleaseCount(counts.getUnconfirmedReleaseCount())
                .setUnobservedCount(counts.getUncoveredCount())
                .setHasUnconfirmedLeases(mayHaveLeases(event) && counts.getUnconfirmedReleaseCount() > 0)
                .setRegionTimeMillis(control.getRegionTimeMillis());
        if (!event.isRunning()
                && (counts.getUnconfirmedReleaseCount() > 0 || counts.getConfirmedCount() < assignedCount)) {
            status.setUnconfirmedLeaseEndMillis(event.getLatestLeaseEndMillis());
        }
        if (!event.rounds().isEmpty()) {
            status.setLastRound(describeRound(event.rounds().getLast()));
        }
        Measurements.findCurrent(event, status.getRegionTimeMillis()).ifPresent(status::setCurrentMeasurement);
        status.addAllReboundMeasurements(event.controllerState().getReboundMeasurementsList());
        if (event.controllerState().hasReturnForecast()) {
            status.setReturnForecast(event.controllerState().getReturnForecast());
        }
        if (event.isRunning() && event.controllerState().hasPlan()) {
            status.setPlan(event.controllerState().getPlan());
        }
        event.rounds().stream()
                .skip(Integer.toUnsignedLong(afterRoundNumber))
                .forEach(round -> status.addRounds(describeRound(round)));
        return status.build();
    }

    /** Returns whether {@code event} may still curtail a device. */
    boolean isUnfinished(CellEvent event) {
        return event.getPhase() != EventPhase.EVENT_PHASE_FINISHED
                || (mayHaveLeases(event)
                        && eventCounts.getFigures(event).counts().getUnconfirmedReleaseCount() > 0);
    }

    private boolean mayHaveLeases(CellEvent finishedEvent) {
        long nowMillis = control.getRegionTimeMillis();
        return nowMillis < finishedEvent.getLatestLeaseEndMillis()
                || eventCounts.mayHaveUnknownLeases(finishedEvent, nowMillis);
    }

    Optional<RegionDeviceStatus> findDeviceStatus(String deviceId) {
        return devices.findDeviceStatus(deviceId, control.getRegionTimeMillis());
    }

    private DeviceCounts getDeviceCounts(long changeCount, long nowMillis) {
        DeviceCounts counts = deviceCounts;
        if (counts != null && (counts.isCurrent(changeCount, nowMillis) || !isCounting.compareAndSet(false, true))) {
            return counts;
        }
        try {
            long onlineSinceMillis = nowMillis - ONLINE_TIMEOUT.toMillis();
            RoaringBitmap owned = state.findOwnedDevices();
            counts = new DeviceCounts(
                    changeCount,
                    nowMillis,
                    owned.getCardinality(),
                    observations.sumHeardDevices(onlineSinceMillis, nowMillis),
                    state.findOptedOutDevices("", owned).getCardinality());
            deviceCounts = counts;
            return counts;
        } finally {
            isCounting.set(false);
        }
    }

    private static RoundStatus describeRound(EventRound round) {
        return RoundStatus.newBuilder()
                .setRoundNumber(round.roundNumber())
                .setEventRevision(round.eventRevision())
                .setEpoch(round.change().epoch())
                .setLogIndex(round.change().logIndex())
                .setTimeMillis(round.change().timeMillis())
                .setAddedCount(round.change().addedDevices().getCardinality())
                .setReleasedCount(round.change().releasedDevices().getCardinality())
                .setAssignedCount(round.assignedCount())
                .setMeasurement(round.measurement())
                .build();
    }

    EquipmentReleases createEquipmentReleases() {
        return new EquipmentReleases(state, observations, control, getConnectorKind);
    }
}
