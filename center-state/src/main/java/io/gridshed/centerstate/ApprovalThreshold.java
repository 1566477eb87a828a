package io.gridshed.centerstate;

import io.gridshed.proto.center.EventRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Computes the total that the approval threshold applies to, for one creation or amend. */
public final class ApprovalThreshold {
    private ApprovalThreshold() {}

    /**
     * Returns the highest {@link CurtailedLoad} of all events at a time at which {@code revised} raises it, or else 0.
     *
     * @param isScopeNarrowed whether the proposer has found the scope of {@code revised} within the present one
     */
    static long computeRaisedWatts(EventTable events, EventRecord revised, boolean isScopeNarrowed, long nowMillis) {
        Optional<EventRecord> current = events.findEvent(revised.getEventId());
        if (current.isPresent() && isReduction(current.get(), revised, isScopeNarrowed, nowMillis)) {
            return 0;
        }
        return computeTotalWatts(
                events,
                revised,
                current.filter(event -> !isWidened(event, revised, isScopeNarrowed)).stream()
                        .toList(),
                nowMillis);
    }

    /**
     * Returns {@code revised}, which needs no approval, as it is stored. A region can be cut off unnoticed and keep its share, so
     * above {@code thresholdWatts} the others take that share over only once it has confirmed.
     */
    public static EventRecord deferIncreases(
            EventTable events, EventRecord revised, boolean isScopeNarrowed, long thresholdWatts, long nowMillis) {
        return events.findEvent(revised.getEventId())
                .filter(current -> DeferredIncreases.hasDeferredIncrease(current)
                        || isReduction(current, revised, isScopeNarrowed, nowMillis))
                .filter(_ -> computeTotalWatts(events, revised, List.of(), nowMillis) > thresholdWatts)
                .map(current -> DeferredIncreases.deferIncreases(current, revised))
                .orElse(revised);
    }

    /** Returns the highest load of all events at a time at which {@code revised} has more than {@code replaced}, or else 0. */
    private static long computeTotalWatts(
            EventTable events, EventRecord revised, List<EventRecord> replaced, long nowMillis) {
        CurtailedLoad after = CurtailedLoad.sumEvents(List.of(revised));
        CurtailedLoad before = CurtailedLoad.sumEvents(replaced);
        CurtailedLoad total = CurtailedLoad.sumEvents(Stream.concat(
                        Stream.of(revised),
                        events.listUnsealedEvents().stream()
                                .filter(event -> !event.getEventId().equals(revised.getEventId())))
                .toList());
        // Each share is rounded to a watt.
        long toleranceWatts = revised.getRevision() == 1 ? 0 : revised.getSharesCount();
        Predicate<Long> isRaised =
                timeMillis -> after.getWatts(timeMillis) > before.getWatts(timeMillis) + toleranceWatts;
        return Stream.concat(total.streamTimes(nowMillis), before.streamTimes(nowMillis))
                .filter(isRaised)
                .mapToLong(total::getWatts)
                .max()
                .orElse(0);
    }

    /** Returns whether the amend can reach further homes or times, or act more strongly. It then counts as a new event. */
    private static boolean isWidened(EventRecord current, EventRecord revised, boolean isScopeNarrowed) {
        return revised.getStartMillis() - revised.getRampInMillis()
                        < current.getStartMillis() - current.getRampInMillis()
                || revised.getEndMillis() > current.getEndMillis()
                || EventTable.computeScheduledHardEndMillis(revised) > EventTable.computeScheduledHardEndMillis(current)
                || revised.getPrecoolMillis() > current.getPrecoolMillis()
                || revised.getCommandLimitPercent() > current.getCommandLimitPercent()
                || !revised.getActions().equals(current.getActions())
                || !(isScopeNarrowed || EventGuards.hasScopeWithin(revised, current));
    }

    private static boolean isReduction(
            EventRecord current, EventRecord revised, boolean isScopeNarrowed, long nowMillis) {
        return !isWidened(current, revised, isScopeNarrowed)
                && revised.getRestoreWindowMillis() <= current.getRestoreWindowMillis()
                && revised.getStartMillis() >= current.getStartMillis()
                && !EventSchedules.hasHigherTarget(revised, current, nowMillis);
    }
}
