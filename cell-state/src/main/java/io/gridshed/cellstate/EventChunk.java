package io.gridshed.cellstate;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import io.gridshed.cellstate.EventHistory.NumberedEvent;
import io.gridshed.proto.cell.EventPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/**
 * Up to {@link #MAX_EVENT_COUNT} consecutive unsealed events. An entry replaces only the chunks of the events that it changes, so a
 * reader that has seen a chunk can skip it. Immutable.
 */
public final class EventChunk {
    static final int MAX_EVENT_COUNT = 32;

    final ImmutableList<NumberedEvent> members;
    final ImmutableList<TrackedEvent> unfinishedEvents;
    final ImmutableList<TrackedEvent> eventsWithOpenPeriods;
    final ImmutableList<EventRamp> ramps;
    final boolean hasLimitCohorts;
    private final ImmutableList<CellEvent> events;
    private final Supplier<RoaringBitmap> commandedDevices;

    EventChunk(List<NumberedEvent> members) {
        this(members, Suppliers.memoize(createUnion(members)::get));
    }

    private EventChunk(List<NumberedEvent> members, Supplier<RoaringBitmap> commandedDevices) {
        this.members = ImmutableList.copyOf(members);
        this.commandedDevices = commandedDevices;
        events = members.stream().map(member -> member.tracked().event()).collect(toImmutableList());
        ramps = members.stream().map(NumberedEvent::ramp).collect(toImmutableList());
        unfinishedEvents = members.stream()
                .map(NumberedEvent::tracked)
                .filter(tracked -> tracked.event().getPhase() != EventPhase.EVENT_PHASE_FINISHED)
                .collect(toImmutableList());
        hasLimitCohorts = unfinishedEvents.stream()
                .anyMatch(tracked -> !tracked.limitCohorts().isEmpty());
        eventsWithOpenPeriods = members.stream()
                .map(NumberedEvent::tracked)
                .filter(tracked -> tracked.event().periods().hasOpenCohorts())
                .collect(toImmutableList());
    }

    /** Returns the events, oldest first. */
    public ImmutableList<CellEvent> getEvents() {
        return events;
    }

    /** Returns the number of the event at {@code position}, by the order in which the cell received its events. */
    public long getEventNumber(int position) {
        return members.get(position).number();
    }

    /** Returns false if no event of this chunk has commanded any of {@code devices}. */
    boolean mayHaveCommanded(RoaringBitmap devices) {
        return RoaringBitmap.intersects(commandedDevices.get(), devices);
    }

    /** @param position that of the event to replace, or the number of events to append one */
    @SuppressWarnings("ReferenceEquality") // The parts of an event are immutable, so identity shows no change.
    EventChunk withMember(int position, NumberedEvent member) {
        List<NumberedEvent> changed = new ArrayList<>(members);
        if (position == members.size()) {
            changed.add(member);
            return new EventChunk(changed);
        }
        changed.set(position, member);
        CellEvent event = member.tracked().event();
        return event.selectedDevices() == events.get(position).selectedDevices()
                        && event.periods().devices()
                                == events.get(position).periods().devices()
                ? new EventChunk(changed, commandedDevices)
                : new EventChunk(changed);
    }

    /** The supplier keeps only the bitmaps, and not the replaced events. */
    private static Supplier<RoaringBitmap> createUnion(List<NumberedEvent> members) {
        RoaringBitmap[] parts = members.stream()
                .map(member -> member.tracked().event())
                .flatMap(event ->
                        Stream.of(event.selectedDevices(), event.periods().devices()))
                .toArray(RoaringBitmap[]::new);
        return () -> FastAggregation.or(parts);
    }
}
