package io.gridshed.cell.control;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.dispatch.RoundSchedule;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.observation.EventCounts;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps the figures of an event's status that need a scan of its devices, so that frequent reads of a large event share
 * one scan and do not wait for it. No figure predates a revision or another change by an operator. Thread-safe.
 */
final class EventCountCache {
    /** The lifetime of a scan grows with its cost, so a small event is in effect scanned for every read. */
    private static final int DEVICES_PER_MILLISECOND_OF_LIFETIME = 100;

    private static final long MAX_LIFETIME_MILLIS = 1000;

    /** A scan is not used once rounds and opt-outs have added or released this share of the selected devices. */
    private static final double MAX_CHANGED_FRACTION = 0.01;

    /** @param returnedCount the assigned devices whose time in a restore window or ramp has passed. The homes omit them. */
    record Figures(EventCounts counts, int returnedCount, int assignedHomeCount, int optedOutCount) {}

    private record Scan(
            CellEvent event, long operatorChangeCount, long timeMillis, Figures figures, AtomicBoolean isReused) {
        long getLifetimeMillis() {
            return Math.min(
                    MAX_LIFETIME_MILLIS,
                    event.selectedDevices().getCardinality() / DEVICES_PER_MILLISECOND_OF_LIFETIME);
        }
    }

    private final CellStateMachine state;
    private final CellObservations observations;
    private final LongSupplier regionTimeMillis;
    private final Map<String, Scan> scansByEventId = new ConcurrentHashMap<>();

    EventCountCache(CellStateMachine state, CellObservations observations, LongSupplier regionTimeMillis) {
        this.state = state;
        this.observations = observations;
        this.regionTimeMillis = regionTimeMillis;
    }

    Figures getFigures(CellEvent event) {
        return Optional.ofNullable(scansByEventId.get(event.getEventId()))
                .flatMap(scan -> reuseScan(scan, event))
                .orElseGet(() -> scanEvent(event));
    }

    /** Repeats the reused scans before they expire, and discards the expired ones. It blocks until the nodes answer. */
    void refreshScans() {
        scansByEventId.forEach((eventId, scan) -> {
            if (getAgeMillis(scan) >= scan.getLifetimeMillis()) {
                scansByEventId.remove(eventId);
            } else if (scan.isReused().get() && getAgeMillis(scan) >= scan.getLifetimeMillis() / 3) {
                var _ = scanEvent(state.findEvent(eventId).orElseThrow());
            }
        });
    }

    private Optional<Figures> reuseScan(Scan scan, CellEvent event) {
        List<AssignmentChange> laterChanges =
                event.changes().stream().skip(scan.event().changes().size()).toList();
        int addedCount = laterChanges.stream()
                .mapToInt(change -> change.addedDevices().getCardinality())
                .sum();
        int releasedCount = laterChanges.stream()
                .mapToInt(change -> change.releasedDevices().getCardinality())
                .sum();
        if (getAgeMillis(scan) >= scan.getLifetimeMillis()
                || scan.operatorChangeCount() != countOperatorChanges()
                || scan.event().revisions().size() != event.revisions().size()
                || scan.event().changes().size() > event.changes().size()
                || addedCount + releasedCount
                        > MAX_CHANGED_FRACTION * event.selectedDevices().getCardinality()) {
            return Optional.empty();
        }
        scan.isReused().set(true);
        // A device that was released since the scan counts as not having confirmed that.
        EventCounts counts = scan.figures().counts();
        return Optional.of(new Figures(
                counts.toBuilder()
                        .setConfirmedCount(Math.max(0, counts.getConfirmedCount() - releasedCount))
                        .setUnconfirmedReleaseCount(counts.getUnconfirmedReleaseCount() + releasedCount)
                        .build(),
                scan.figures().returnedCount(),
                Math.min(
                        scan.figures().assignedHomeCount(),
                        event.assignedDevices().getCardinality()),
                scan.figures().optedOutCount()));
    }

    private Figures scanEvent(CellEvent event) {
        long operatorChangeCount = countOperatorChanges();
        long nowMillis = regionTimeMillis.getAsLong();
        EventCounts counts = observations.countEventDevices(event, nowMillis);
        RoaringBitmap commanded = event.isRunning()
                ? event.assignedDevices()
                : Bitmaps.filterBitmap(
                        event.assignedDevices(),
                        deviceIndex -> state.getShadows().getCurtailmentEndMillis(deviceIndex) > nowMillis);
        RoaringBitmap returned = RoaringBitmap.andNot(event.assignedDevices(), commanded);
        // A device that has missed a ramp or an earlier end stays curtailed until its lease expires.
        int unconfirmedCount =
                RoaringBitmap.andCardinality(returned, event.periods().findUnconfirmedDevices());
        var figures = new Figures(
                counts.toBuilder()
                        .setUnconfirmedReleaseCount(counts.getUnconfirmedReleaseCount()
                                + unconfirmedCount
                                + countUnknownLeases(event, nowMillis))
                        .setConfirmedCount(
                                Math.max(0, counts.getConfirmedCount() - returned.getCardinality() + unconfirmedCount))
                        .build(),
                returned.getCardinality(),
                state.getRegistry().countHomes(commanded),
                state.findOptedOutDevices(event.getEventId(), event.selectedDevices())
                        .getCardinality());
        scansByEventId.put(
                event.getEventId(), new Scan(event, operatorChangeCount, nowMillis, figures, new AtomicBoolean()));
        return figures;
    }

    /** Returns an upper bound, since any device in scope that has not confirmed its present command may hold one. */
    private int countUnknownLeases(CellEvent event, long nowMillis) {
        if (!mayHaveUnknownLeases(event, nowMillis)) {
            return 0;
        }
        RoaringBitmap unselected = state.findDevicesInScope(event.getSpec().getScope(), event.selectedDevices());
        unselected.and(state.findOwnedDevices());
        return RoaringBitmap.andNotCardinality(unselected, observations.filterConfirmedDevices(unselected));
    }

    /** Returns whether {@code event} has stopped, and a lease that a lost cell granted for it may not have expired. */
    boolean mayHaveUnknownLeases(CellEvent event, long nowMillis) {
        return !event.isRunning()
                && state.getLogGaps().stream().anyMatch(gap -> mayHaveLeasesFromGap(event, gap, nowMillis));
    }

    private static boolean mayHaveLeasesFromGap(CellEvent event, LogGap gap, long nowMillis) {
        // A gap has no end until the rebuild has finished.
        long gapEndMillis = gap.getEndMillis() == 0 ? nowMillis : gap.getEndMillis();
        if (nowMillis >= gapEndMillis + ControlTiming.MAX_LEASE.toMillis()
                || event.wasFinishedBy(gap.getStartMillis())) {
            return false;
        }
        List<EventSpec> specs =
                event.revisions().stream().map(EventRevision::spec).toList();
        long hardEndMillis = specs.stream()
                .mapToLong(CellEvent::computeScheduledHardEndMillis)
                .reduce(0, Math::max);
        if (specs.stream().mapToInt(EventSpec::getRevision).distinct().count()
                < event.getSpec().getRevision()) {
            // A revision that this log lacks may have had an earlier start or a later end.
            return nowMillis < hardEndMillis + ControlTiming.MAX_LEASE.toMillis();
        }
        return nowMillis < hardEndMillis
                && specs.stream().anyMatch(spec -> RoundSchedule.getSelectionMillis(spec) <= gapEndMillis);
    }

    private long getAgeMillis(Scan scan) {
        return Math.abs(regionTimeMillis.getAsLong() - scan.timeMillis());
    }

    private long countOperatorChanges() {
        return state.getHeader().getLastCenterSequence() + state.getLastAuditSequence();
    }
}
