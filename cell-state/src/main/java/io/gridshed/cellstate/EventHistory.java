package io.gridshed.cellstate;

import io.gridshed.proto.cell.SealedTotals;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Queries over all events of a region, whose answers do not depend on which are sealed. An instance keeps the events that were
 * unsealed at its creation, so one that is sealed during a query counts once. Thread-safe.
 */
public final class EventHistory {
    /** @param number from 1, in the order in which the region received its events */
    record NumberedEvent(long number, TrackedEvent tracked, EventRamp ramp) {
        NumberedEvent(long number, TrackedEvent tracked) {
            this(number, tracked, new EventRamp(tracked.event()));
        }
    }

    private final UnsealedEvents unsealed;
    private final SealedEvents sealed;
    private final SealedTotals sealedTotals;

    EventHistory(UnsealedEvents unsealed, SealedEvents sealed) {
        this.unsealed = unsealed;
        this.sealed = sealed;
        sealedTotals = sealed.getTotals();
    }

    public SealedEvents getSealedEvents() {
        return sealed;
    }

    /** Returns the sums over exactly the events that {@link #indexUnsealedEvents} lacks. */
    public SealedTotals getSealedTotals() {
        return sealedTotals;
    }

    public long getEventCount() {
        return unsealed.getEventCount() + sealedTotals.getEventCount();
    }

    public Optional<CellEvent> findEvent(String eventId) {
        NumberedEvent event = unsealed.findEvent(eventId);
        return event != null
                ? Optional.of(event.tracked.event())
                : sealed.findKey(eventId).map(sealed::loadEvent);
    }

    /** Returns an event of which only the revisions and times are certain to be complete. */
    public Optional<CellEvent> findSummary(String eventId) {
        return unsealed.findEvent(eventId) != null
                ? findEvent(eventId)
                : sealed.findKey(eventId).map(key -> sealed.loadSummary(key.getEventNumber()));
    }

    /** Returns a new map of the unsealed events by number. */
    public NavigableMap<Long, CellEvent> indexUnsealedEvents() {
        NavigableMap<Long, CellEvent> eventsByNumber = new TreeMap<>();
        unsealed.streamMembers().forEach(event -> eventsByNumber.put(event.number, event.tracked.event()));
        return eventsByNumber;
    }

    /** Lazily streams each number from {@code maxNumber} down, with its event as in {@link #findSummary}. */
    public Stream<Map.Entry<Long, CellEvent>> streamSummaries(long maxNumber) {
        Map<Long, CellEvent> eventsByNumber = indexUnsealedEvents();
        return Stream.iterate(Math.min(maxNumber, getEventCount()), number -> number > 0, number -> number - 1)
                .map(number -> Map.entry(
                        number,
                        Objects.requireNonNullElseGet(eventsByNumber.get(number), () -> sealed.loadSummary(number))));
    }

    /** Returns at least the events with a window, ramp, period or hard end from {@code startMillis} to {@code endMillis}, oldest first. */
    public List<CellEvent> listEvents(long startMillis, long endMillis) {
        Map<Long, CellEvent> eventsByNumber = indexUnsealedEvents();
        sealed.streamKeys(startMillis, endMillis)
                .forEach(key -> eventsByNumber.computeIfAbsent(key.getEventNumber(), _ -> sealed.loadEvent(key)));
        return List.copyOf(eventsByNumber.values());
    }

    /**
     * Returns at least the events that selected one of {@code devices}, and have a period or their hard end at {@code sinceMillis} or
     * later. Only their revisions, and the selection, changes and periods of {@code devices}, are certain to be complete.
     */
    public List<CellEvent> listDeviceEvents(RoaringBitmap devices, long sinceMillis) {
        return Stream.concat(
                        sealed.projectEvents(devices, sinceMillis)
                                .filter(event -> unsealed.findEvent(event.getEventId()) == null),
                        unsealed.getEvents().stream())
                .toList();
    }

    /** Returns the unsealed events, oldest first. */
    public List<EventChunk> getUnsealedChunks() {
        return unsealed.getChunks();
    }

    UnsealedEvents getUnsealedEvents() {
        return unsealed;
    }
}
