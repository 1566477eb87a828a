package io.gridshed.center.events;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.centerstate.EventAmendment;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.EventRecord;
import java.util.Optional;
import java.util.Set;

/** Derives the event whose return the regions plan for an amend. */
final class AmendedReturns {
    private AmendedReturns() {}

    /** Returns {@code current} with the values and the scope of {@code amend}. */
    static EventRecord previewAmend(EventRecord current, AmendEvent.Builder amend, long nowMillis) {
        EventRecord amended = EventAmendment.previewAmend(current, amend.build(), nowMillis);
        return amend.hasScopeQuote()
                ? amended.toBuilder()
                        .setScope(amend.getScopeQuote().getEvent().getScope())
                        .build()
                : amended;
    }

    /** Returns false for a lower target, an earlier end, a longer restore window and a narrower scope. */
    static boolean mayRaiseReturn(EventRecord current, EventRecord amended, AmendEvent.Builder amend, long nowMillis) {
        return amended.getRestoreWindowMillis() < current.getRestoreWindowMillis()
                || !amended.getActions().equals(current.getActions())
                || (amend.hasScopeQuote() && !amend.getIsScopeNarrowed())
                || EventSchedules.hasHigherTarget(amended, current, nowMillis);
    }

    /** Returns the regions that can shed after {@code amend}. */
    static Set<String> listRegions(EventRecord current, AmendEvent.Builder amend) {
        CreateEvent quote = amend.getScopeQuote();
        Set<String> inScope = amend.hasScopeQuote()
                ? Sets.union(quote.getCapacityWattsMap().keySet(), Set.copyOf(quote.getUnreachableRegionsList()))
                : Maps.filterValues(current.getSharesMap(), share -> !share.getIsOutOfScope())
                        .keySet();
        return Sets.difference(
                        inScope,
                        Sets.union(
                                Maps.filterValues(current.getSharesMap(), EventTable::isClosed)
                                        .keySet(),
                                Set.copyOf(current.getLeftOutRegionsList())))
                .immutableCopy();
    }

    /**
     * Returns the occurrences that have not ended, if any, as a new event. One that is running starts again at {@code nowMillis}, so
     * that it ends with as much deferred energy.
     */
    static Optional<EventRecord> createRemainder(EventRecord event, long nowMillis) {
        return EventSteps.listOccurrences(EventSchedules.listSteps(event), nowMillis).stream()
                .findFirst()
                .map(occurrence -> {
                    long startMillis = Math.max(event.getStartMillis(), occurrence.getStartMillis());
                    long offsetMillis = Math.max(0, nowMillis - startMillis);
                    EventRecord.Builder remainder = event.toBuilder().setStartMillis(startMillis);
                    var steps = EventSchedules.shiftSteps(remainder, offsetMillis);
                    remainder
                            .setStartMillis(startMillis + offsetMillis)
                            .setEndMillis(event.getEndMillis() + offsetMillis);
                    if (event.getStepsCount() > 0) {
                        EventSchedules.setSteps(remainder, steps, /* hasBegun= */ false, nowMillis);
                    }
                    return remainder.build();
                })
                .filter(remainder -> remainder.getStartMillis() < remainder.getEndMillis());
    }
}
