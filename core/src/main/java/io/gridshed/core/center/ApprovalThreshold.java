package io.gridshed.core.center;

import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.region.EventScopes;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Computes the total that the approval threshold applies to, for one creation or amend. */
final class ApprovalThreshold {
    private ApprovalThreshold() {}

    /**
     * Returns the highest {@link CurtailedLoad} of all events at a time at which {@code revised} raises it, or else 0.
     *
     * @param cutOffRegions the regions that an amend is not expected to reach
     */
    static long computeRaisedWatts(
            EventTable events, EventRecord revised, Collection<String> cutOffRegions, long nowMillis) {
        EventRecord current = events.findEvent(revised.getEventId()).orElse(null);
        CurtailedLoad after = CurtailedLoad.sumEvents(List.of(revised));
        CurtailedLoad before =
                CurtailedLoad.sumEvents(current == null || isWidened(current, revised) ? List.of() : List.of(current));
        if (current != null
                && !isWidened(current, revised)
                && isReduction(current, revised, cutOffRegions, nowMillis)) {
            return 0;
        }
        CurtailedLoad total = CurtailedLoad.sumEvents(Stream.concat(
                        Stream.of(revised),
                        events.listUnsealedEvents().stream()
                                .filter(event -> !event.getEventId().equals(revised.getEventId())))
                .toList());
        // Each share is rounded to a watt.
        long toleranceWatts = current == null ? 0 : revised.getSharesCount();
        Predicate<Long> isRaised =
                timeMillis -> after.getWatts(timeMillis) > before.getWatts(timeMillis) + toleranceWatts;
        return Stream.concat(total.streamTimes(nowMillis), before.streamTimes(nowMillis))
                .filter(isRaised)
                .mapToLong(total::getWatts)
                .max()
                .orElse(0);
    }

    /** Returns whether the amend can reach further homes or times, or act more strongly. It then counts as a new event. */
    private static boolean isWidened(EventRecord current, EventRecord revised) {
        return revised.getStartMillis() - revised.getRampInMillis()
                        < current.getStartMillis() - current.getRampInMillis()
                || revised.getEndMillis() > current.getEndMillis()
                || EventTable.computeScheduledHardEndMillis(revised) > EventTable.computeScheduledHardEndMillis(current)
                || revised.getPrecoolMillis() > current.getPrecoolMillis()
                || revised.getCommandLimitPercent() > current.getCommandLimitPercent()
                || !revised.getActions().equals(current.getActions())
                || !EventScopes.isWithin(revised.getScope(), current.getScope())
                || !EventScopes.isSubset(revised.getNamedRegionsList(), current.getNamedRegionsList());
    }

    /** A share that moves between regions counts twice until both have confirmed, which matters only if one cannot. */
    private static boolean isReduction(
            EventRecord current, EventRecord revised, Collection<String> cutOffRegions, long nowMillis) {
        boolean mayDuplicateShare = current.getSharesMap().entrySet().stream()
                        .anyMatch(share ->
                                (cutOffRegions.contains(share.getKey()) || EventTable.isUndelivered(share.getValue()))
                                        && !EventTable.isClosed(share.getValue()))
                && !(revised.getScope().equals(current.getScope())
                        && revised.getNamedRegionsList().equals(current.getNamedRegionsList()));
        return !mayDuplicateShare
                && revised.getRestoreWindowMillis() <= current.getRestoreWindowMillis()
                && revised.getStartMillis() >= current.getStartMillis()
                && !EventSchedules.hasHigherTarget(revised, current, nowMillis);
    }
}
