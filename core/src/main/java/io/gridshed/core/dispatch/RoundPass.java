package io.gridshed.core.dispatch;

import io.gridshed.core.region.EventPriorities;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Orders the rounds of one pass over a region's events. The next round is chosen only after the previous one, so a new or
 * changed emergency waits for at most one other round. Each revision of an event gets one attempt per pass, so no event
 * starves another. Not thread-safe.
 */
public final class RoundPass {
    private static final Comparator<RegionEvent> BY_URGENCY = Comparator.comparing(
                    (RegionEvent event) -> EventPriorities.isEmergency(event.getSpec()))
            .thenComparing(RoundPass::isChanged)
            .thenComparingInt(event -> event.getSpec().getPriority());

    private final RegionState state;
    private final DispatchSettings settings;
    private final Predicate<RegionEvent> filter;
    private final Map<String, Integer> attemptedRevisionsByEventId = new HashMap<>();

    public RoundPass(RegionState state, DispatchSettings settings) {
        this(state, settings, _ -> true);
    }

    /** Creates a pass over only the events that match {@code filter}. */
    public RoundPass(RegionState state, DispatchSettings settings, Predicate<RegionEvent> filter) {
        this.filter = filter;
        this.state = state;
        this.settings = settings;
    }

    /** Returns the event whose round should run now, or nothing once the pass is complete. */
    public Optional<RegionEvent> takeNextEvent(long nowMillis) {
        Optional<RegionEvent> next = state.getEvents().stream()
                .filter(filter)
                .filter(event -> RoundSchedule.isRoundDue(event, nowMillis, settings))
                .filter(event -> attemptedRevisionsByEventId.getOrDefault(event.getEventId(), 0)
                        < event.getSpec().getRevision())
                .max(BY_URGENCY);
        next.ifPresent(event -> attemptedRevisionsByEventId.put(
                event.getEventId(), event.getSpec().getRevision()));
        return next;
    }

    /** Returns whether {@code event} is an emergency whose newest revision has had no round. */
    public static boolean isChangedEmergency(RegionEvent event) {
        return EventPriorities.isEmergency(event.getSpec()) && event.isRunning() && isChanged(event);
    }

    private static boolean isChanged(RegionEvent event) {
        return event.rounds().isEmpty()
                || event.rounds().getLast().eventRevision() != event.getSpec().getRevision();
    }
}
