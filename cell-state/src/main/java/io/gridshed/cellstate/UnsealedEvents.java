package io.gridshed.cellstate;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.gridshed.cellstate.EventHistory.NumberedEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The events in the heap, oldest first. Changing one costs a chunk, so a pass over thousands of events stays linear. Immutable. */
final class UnsealedEvents {
    private final List<EventChunk> chunks;
    private final Map<String, Integer> positionsByEventId;
    private final Supplier<ImmutableList<CellEvent>> events = concatenateChunks(EventChunk::getEvents);
    private final Supplier<ImmutableList<TrackedEvent>> unfinishedEvents =
            concatenateChunks(chunk -> chunk.unfinishedEvents);
    private final Supplier<ImmutableList<TrackedEvent>> eventsWithOpenPeriods =
            concatenateChunks(chunk -> chunk.eventsWithOpenPeriods);
    private final Supplier<ImmutableList<EventRamp>> ramps = concatenateChunks(chunk -> chunk.ramps);

    private UnsealedEvents(List<EventChunk> chunks, Map<String, Integer> positionsByEventId) {
        this.chunks = List.copyOf(chunks);
        this.positionsByEventId = positionsByEventId;
    }

    static UnsealedEvents fromList(List<NumberedEvent> events) {
        Map<String, Integer> positionsByEventId = new HashMap<>();
        events.forEach(
                event -> positionsByEventId.put(event.tracked().event().getEventId(), positionsByEventId.size()));
        return new UnsealedEvents(
                Lists.partition(events, EventChunk.MAX_EVENT_COUNT).stream()
                        .map(EventChunk::new)
                        .toList(),
                positionsByEventId);
    }

    int getEventCount() {
        return positionsByEventId.size();
    }

    @Nullable
    NumberedEvent findEvent(String eventId) {
        Integer position = positionsByEventId.get(eventId);
        return position == null
                ? null
                : chunks.get(position / EventChunk.MAX_EVENT_COUNT).members.get(position % EventChunk.MAX_EVENT_COUNT);
    }

    /** Replaces the event that has the identifier of {@code event}, or else appends it. */
    UnsealedEvents withEvent(NumberedEvent event) {
        String eventId = event.tracked().event().getEventId();
        int position = positionsByEventId.getOrDefault(eventId, getEventCount());
        Map<String, Integer> positions = positionsByEventId;
        if (position == getEventCount()) {
            positions = new HashMap<>(positionsByEventId);
            positions.put(eventId, position);
        }
        List<EventChunk> changed = new ArrayList<>(chunks);
        int chunkIndex = position / EventChunk.MAX_EVENT_COUNT;
        if (chunkIndex == chunks.size()) {
            changed.add(new EventChunk(List.of(event)));
        } else {
            changed.set(chunkIndex, chunks.get(chunkIndex).withMember(position % EventChunk.MAX_EVENT_COUNT, event));
        }
        return new UnsealedEvents(changed, positions);
    }

    List<EventChunk> getChunks() {
        return chunks;
    }

    Stream<NumberedEvent> streamMembers() {
        return chunks.stream().flatMap(chunk -> chunk.members.stream());
    }

    ImmutableList<CellEvent> getEvents() {
        return events.get();
    }

    ImmutableList<TrackedEvent> getUnfinishedEvents() {
        return unfinishedEvents.get();
    }

    ImmutableList<TrackedEvent> getEventsWithOpenPeriods() {
        return eventsWithOpenPeriods.get();
    }

    ImmutableList<EventRamp> getRamps() {
        return ramps.get();
    }

    /** Returns at least those events with open periods that have commanded one of {@code devices}, oldest first. */
    List<TrackedEvent> findEventsWithOpenPeriods(RoaringBitmap devices) {
        List<TrackedEvent> found = new ArrayList<>();
        for (EventChunk chunk : chunks) {
            if (!chunk.eventsWithOpenPeriods.isEmpty() && (chunks.size() == 1 || chunk.mayHaveCommanded(devices))) {
                found.addAll(chunk.eventsWithOpenPeriods);
            }
        }
        return found;
    }

    private <T> Supplier<ImmutableList<T>> concatenateChunks(Function<EventChunk, ImmutableList<T>> getPart) {
        return Suppliers.memoize(() -> {
            ImmutableList.Builder<T> parts = ImmutableList.builderWithExpectedSize(getEventCount());
            chunks.forEach(chunk -> parts.addAll(getPart.apply(chunk)));
            return parts.build();
        });
    }
}
