package io.gridshed.cellstate;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import io.gridshed.cellstate.EventHistory.NumberedEvent;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.SealEventsEntry;
import io.gridshed.proto.cell.SealedEventKey;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredEvent;
import io.gridshed.registry.store.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * All events of a region, and the release of their devices. A sealed event is found and changed like any other.
 *
 * <p>The apply thread stages changes with {@link #putEvent}. They become visible to every reader, that thread included,
 * with {@link #publishEvents}, so nobody observes a half-applied entry. An entry stages each event at most once.
 */
final class EventStore {

    private final ShadowStore shadows;

    private final Map<String, TrackedEvent> stagedEvents = new LinkedHashMap<>();
    private final Map<Release, RoaringBitmap> stagedReleases = new LinkedHashMap<>();
    private final Map<String, NumberedEvent> restoredEvents = new LinkedHashMap<>();
    private final SealedEvents sealed;

    /** Of the unsealed events that have groups. An entry publishes these before the shadows that are read with them. */
    private final Map<String, DeviceOffsets> offsetsByEventId = new ConcurrentHashMap<>();

    private volatile EventHistory history;

    /** The changes of a batch that release devices for one cause share one record in the history. */
    private record Release(String eventId, AssignmentCause cause, EntryContext context) {}

    EventStore(ShadowStore shadows, RecordStore store) {
        sealed = new SealedEvents(store);
        history = new EventHistory(UnsealedEvents.fromList(List.of()), sealed);
        this.shadows = shadows;
    }

    Optional<TrackedEvent> findEvent(String eventId) {
        NumberedEvent event = history.getUnsealedEvents().findEvent(eventId);
        return event != null
                ? Optional.of(event.tracked())
                : sealed.findKey(eventId).map(sealed::loadTrackedEvent);
    }

    DeviceOffsets getOffsets(String eventId) {
        return offsetsByEventId.getOrDefault(eventId, DeviceOffsets.UNGROUPED);
    }

    void publishOffsets(CellEvent event) {
        if (event.periods().offsets().groupCount() > 0) {
            offsetsByEventId.put(event.getEventId(), event.periods().offsets());
        }
    }

    EventHistory getHistory() {
        return history;
    }

    /** Returns the unsealed events, oldest first. */
    ImmutableList<CellEvent> getEvents() {
        return history.getUnsealedEvents().getEvents();
    }

    ImmutableList<TrackedEvent> getUnfinishedEvents() {
        return history.getUnsealedEvents().getUnfinishedEvents();
    }

    ImmutableList<TrackedEvent> getEventsWithOpenPeriods() {
        return history.getUnsealedEvents().getEventsWithOpenPeriods();
    }

    /** Returns at least those of {@link #getEventsWithOpenPeriods} that have commanded one of {@code devices}, in the same order. */
    List<TrackedEvent> findEventsWithOpenPeriods(RoaringBitmap devices) {
        return history.getUnsealedEvents().findEventsWithOpenPeriods(devices);
    }

    void putEvent(TrackedEvent tracked) {
        String eventId = tracked.event().getEventId();
        if (stagedEvents.put(eventId, tracked) != null) {
            throw new IllegalStateException("One entry staged event_id=" + eventId + " twice");
        }
    }

    /** Returns a known event with the changes that the entry has staged. */
    TrackedEvent getStagedEvent(String eventId) {
        return stagedEvents.getOrDefault(eventId, findEvent(eventId).orElseThrow());
    }

    /** Stages a further change of a known event. An entry may call this repeatedly. */
    void updateEvent(String eventId, UnaryOperator<TrackedEvent> change) {
        stagedEvents.put(eventId, change.apply(getStagedEvent(eventId)));
    }

    /** Returns the events that were staged. */
    ImmutableList<CellEvent> publishEvents() {
        stagedReleases.forEach((release, released) -> {
            TrackedEvent tracked = stagedEvents.getOrDefault(
                    release.eventId(), findEvent(release.eventId()).orElseThrow());
            stagedEvents.put(release.eventId(), recordRelease(tracked, released, release.cause(), release.context()));
        });
        stagedReleases.clear();
        if (stagedEvents.isEmpty()) {
            return ImmutableList.of();
        }
        UnsealedEvents unsealed = history.getUnsealedEvents();
        long eventCount = history.getEventCount();
        for (TrackedEvent tracked : stagedEvents.values()) {
            String eventId = tracked.event().getEventId();
            NumberedEvent known = unsealed.findEvent(eventId);
            Optional<SealedEventKey> key = known == null ? sealed.findKey(eventId) : Optional.empty();
            if (key.isPresent()) {
                sealed.replaceEvent(key.get(), tracked);
            } else {
                unsealed =
                        unsealed.withEvent(new NumberedEvent(known == null ? ++eventCount : known.number(), tracked));
            }
        }
        history = new EventHistory(unsealed, sealed);
        ImmutableList<CellEvent> published =
                stagedEvents.values().stream().map(TrackedEvent::event).collect(toImmutableList());
        stagedEvents.clear();
        return published;
    }

    /** Moves the sealable ones of the entry's events out of the heap, and returns them. */
    List<CellEvent> sealEvents(SealEventsEntry entry) {
        Map<String, NumberedEvent> unsealed = new LinkedHashMap<>();
        history.getUnsealedEvents()
                .streamMembers()
                .forEach(event -> unsealed.put(event.tracked().event().getEventId(), event));
        List<CellEvent> moved = new ArrayList<>();
        for (String eventId : entry.getEventIdsList()) {
            NumberedEvent event = unsealed.get(eventId);
            if (event != null && event.tracked().event().isSealable()) {
                sealed.addEvent(event.tracked(), event.number(), entry.getReadingIntervalSeconds());
                unsealed.remove(eventId);
                offsetsByEventId.remove(eventId);
                moved.add(event.tracked().event());
            }
        }
        publishUnsealedEvents(unsealed);
        return moved;
    }

    /** Releases {@code candidates} from whichever events hold them, and returns the devices that were released. */
    RoaringBitmap releaseFromAllEvents(RoaringBitmap candidates, AssignmentCause cause, EntryContext context) {
        var released = new RoaringBitmap();
        for (TrackedEvent tracked : getUnfinishedEvents()) {
            if (RoaringBitmap.intersects(candidates, tracked.event().assignedDevices())) {
                released.or(stageRelease(tracked.event(), candidates, cause, context));
            }
        }
        return released;
    }

    /** Releases and returns those of {@code candidates} that {@code event} still holds. An entry may call this repeatedly. */
    RoaringBitmap stageRelease(CellEvent event, RoaringBitmap candidates, AssignmentCause cause, EntryContext context) {
        RoaringBitmap released = RoaringBitmap.bitmapOf(RoaringBitmap.and(candidates, event.assignedDevices()).stream()
                .filter(deviceIndex -> shadows.getShadow(deviceIndex).getIndex() < context.logIndex())
                .toArray());
        if (!released.isEmpty()) {
            commandRelease(event, released, context);
            stagedReleases
                    .computeIfAbsent(new Release(event.getEventId(), cause, context), _ -> new RoaringBitmap())
                    .or(released);
        }
        return released;
    }

    /** Releases those of {@code candidates} that the event holds, and returns the event for the caller to stage. */
    TrackedEvent releaseDevices(
            TrackedEvent tracked, RoaringBitmap candidates, AssignmentCause cause, EntryContext context) {
        RoaringBitmap released = RoaringBitmap.and(candidates, tracked.event().assignedDevices());
        if (released.isEmpty()) {
            return tracked;
        }
        commandRelease(tracked.event(), released, context);
        return recordRelease(tracked, released, cause, context);
    }

    /** Writes the shadows of a release, but not the event's history. */
    void commandRelease(CellEvent event, RoaringBitmap released, EntryContext context) {
        shadows.commandDevices(
                released,
                context.createShadow(ShadowKind.SHADOW_KIND_RELEASE)
                        .setEventId(event.getEventId())
                        .setEventRevision(event.getSpec().getRevision())
                        .setRestoreStartMillis(context.timeMillis())
                        .setLimitEndMillis(RoundApplier.NO_LIMIT)
                        .build());
    }

    /** Adds a release to the event's history, and leaves the shadows to the caller. */
    static TrackedEvent recordRelease(
            TrackedEvent tracked, RoaringBitmap released, AssignmentCause cause, EntryContext context) {
        return tracked.withChange(new AssignmentChange(
                context.epoch(), context.logIndex(), context.timeMillis(), cause, 0, new RoaringBitmap(), released));
    }

    Stream<SnapshotPart> captureParts() {
        return history.getUnsealedEvents()
                .streamMembers()
                .map(event -> SnapshotPart.newBuilder()
                        .setEvent(EventCodec.encodeEvent(event.tracked()).toBuilder()
                                .setEventNumber(event.number()))
                        .build());
    }

    /** Call {@link #finishRestore} after the last part. The events of a converted snapshot have no numbers, and none is sealed. */
    void restoreEvent(StoredEvent stored) {
        TrackedEvent tracked = EventCodec.decodeEvent(stored);
        publishOffsets(tracked.event());
        restoredEvents.put(
                tracked.event().getEventId(),
                new NumberedEvent(Math.max(stored.getEventNumber(), restoredEvents.size() + 1L), tracked));
    }

    void finishRestore() {
        sealed.restoreTotals();
        publishUnsealedEvents(restoredEvents);
        restoredEvents.clear();
    }

    private void publishUnsealedEvents(Map<String, NumberedEvent> unsealed) {
        history = new EventHistory(UnsealedEvents.fromList(List.copyOf(unsealed.values())), sealed);
    }
}
