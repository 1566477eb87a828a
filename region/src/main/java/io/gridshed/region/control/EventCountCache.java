package io.gridshed.region.control;

import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.observation.proto.EventCounts;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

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

    record Figures(EventCounts counts, int assignedHomeCount, int optedOutCount) {}

    private record Scan(
            RegionEvent event, long operatorChangeCount, long timeMillis, Figures figures, AtomicBoolean isReused) {
        long getLifetimeMillis() {
            return Math.min(
                    MAX_LIFETIME_MILLIS,
                    event.selectedDevices().getCardinality() / DEVICES_PER_MILLISECOND_OF_LIFETIME);
        }
    }

    private final RegionStateMachine state;
    private final RegionObservations observations;
    private final LongSupplier regionTimeMillis;
    private final Map<String, Scan> scansByEventId = new ConcurrentHashMap<>();

    EventCountCache(RegionStateMachine state, RegionObservations observations, LongSupplier regionTimeMillis) {
        this.state = state;
        this.observations = observations;
        this.regionTimeMillis = regionTimeMillis;
    }

    Figures getFigures(RegionEvent event) {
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

    private Optional<Figures> reuseScan(Scan scan, RegionEvent event) {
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
                Math.min(
                        scan.figures().assignedHomeCount(),
                        event.assignedDevices().getCardinality()),
                scan.figures().optedOutCount()));
    }

    private Figures scanEvent(RegionEvent event) {
        long operatorChangeCount = countOperatorChanges();
        long nowMillis = regionTimeMillis.getAsLong();
        var figures = new Figures(
                observations.countEventDevices(event, nowMillis),
                state.getRegistry().countHomes(event.assignedDevices()),
                state.findOptedOutDevices(event.getEventId(), event.selectedDevices())
                        .getCardinality());
        scansByEventId.put(
                event.getEventId(), new Scan(event, operatorChangeCount, nowMillis, figures, new AtomicBoolean()));
        return figures;
    }

    private long getAgeMillis(Scan scan) {
        return Math.abs(regionTimeMillis.getAsLong() - scan.timeMillis());
    }

    private long countOperatorChanges() {
        return state.getHeader().getLastCenterSequence() + state.getLastAuditSequence();
    }
}
