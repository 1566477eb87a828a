package io.gridshed.centerstate;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.cellstate.EventScopes;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Divides the target of {@code amended}, the next revision of {@code current}. The open shares keep their fraction of the target
 * together, so no region takes over the part of a closed share.
 */
record AmendedShares(EventRecord current, EventRecord.Builder amended, boolean isVersion5) {
    /** Scales every open share by the same factor. Added regions with 0 W divide an increase that no other region can take at present. */
    void scaleShares() {
        Map<String, Share> openShares = getOpenShares();
        Map<String, Share> confirmed =
                Maps.filterValues(openShares, share -> !EventTable.isUndelivered(share) && !share.getIsOutOfScope());
        long increaseWatts = amended.getTargetWatts() - current.getTargetWatts();
        if (increaseWatts > 0
                && !confirmed.isEmpty()
                && confirmed.values().stream().allMatch(share -> share.getIsAdded() && share.getWatts() == 0)) {
            Map<String, Long> increases =
                    CellShares.splitTarget(increaseWatts, Maps.transformValues(confirmed, _ -> 1.0));
            openShares.forEach((region, share) ->
                    EventTable.reviseShare(current, amended, region, increases.getOrDefault(region, share.getWatts())));
            return;
        }
        CellShares.splitTarget(scaleOpenWatts(), Maps.transformValues(openShares, share -> 1.0 * share.getWatts()))
                .forEach((region, watts) -> EventTable.reviseShare(current, amended, region, watts));
    }

    /**
     * Moves the event to the scope of {@code quote}. A region that is cut off keeps its share if it stays in the
     * scope, and the regions that have quoted divide the rest. A region joins only if the scope is widened to it, and it has quoted.
     *
     * @return why the amend is refused, if it is
     */
    Optional<String> changeScope(CreateEvent quote) {
        EventRecord quoted = quote.getEvent();
        List<String> cutOffRegions = quote.getUnreachableRegionsList().stream()
                .filter(this::isInScope)
                .toList();
        List<String> unreachableNewRegions = quote.getUnreachableRegionsList().stream()
                .filter(region -> !isInScope(region) && !staysLeftOut(region, quoted))
                .toList();
        if (!unreachableNewRegions.isEmpty() && (quoted.getNamedRegionsCount() > 0 || quote.getRequiresEveryRegion())) {
            return Optional.of("Cannot add regions=%s to the event: they are cut off or have no quorum"
                    .formatted(unreachableNewRegions));
        }
        Map<String, Double> capacities =
                Maps.filterKeys(quote.getCapacityWattsMap(), region -> !staysLeftOut(region, quoted));
        List<String> leftOutRegions = Stream.concat(
                        quote.getUnreachableRegionsList().stream().filter(region -> !isInScope(region)),
                        Sets.difference(quote.getCapacityWattsMap().keySet(), capacities.keySet()).stream()
                                .sorted())
                .toList();
        // A quote rests on the present load, which lacks what the event itself sheds.
        boolean isDisjoint = EventGuards.hasDisjointScope(current, quoted);
        Map<String, Double> weights = new TreeMap<>(Maps.transformEntries(
                capacities,
                (region, watts) -> watts + (isDisjoint ? 0 : getShare(region).getWatts())));
        weights.keySet().removeIf(region -> EventTable.isClosed(getShare(region)));
        if (weights.isEmpty()) {
            cutOffRegions.stream()
                    .filter(getOpenShares()::containsKey)
                    .forEach(region ->
                            weights.put(region, (double) getShare(region).getWatts()));
        }
        if (weights.isEmpty()) {
            return Optional.of(
                    isVersion5 || leftOutRegions.isEmpty()
                            ? "Every region of the new scope is cut off, or has cancelled or ended the event"
                            : "No region of the new scope runs the event: regions=%s were left out of it"
                                    .formatted(leftOutRegions));
        }

        Set<String> regions = new TreeSet<>(capacities.keySet());
        regions.addAll(cutOffRegions);
        Map<String, Long> shareWatts = new TreeMap<>();
        long remainingWatts = isVersion5 ? amended.getTargetWatts() : scaleOpenWatts();
        for (String region : Sets.difference(regions, weights.keySet())) {
            long keptWatts = Math.min(remainingWatts, computeKeptWatts(getShare(region)));
            shareWatts.put(region, keptWatts);
            remainingWatts -= keptWatts;
        }
        shareWatts.putAll(CellShares.splitTarget(remainingWatts, weights));
        for (String region : new TreeSet<>(Sets.union(getOpenShares().keySet(), weights.keySet()))) {
            EventTable.reviseShare(current, amended, region, shareWatts.getOrDefault(region, 0L));
            amended.putShares(
                    region,
                    amended.getSharesOrThrow(region).toBuilder()
                            .setIsOutOfScope(!regions.contains(region))
                            .setIsAdded(getShare(region).getIsAdded() || !current.containsShares(region))
                            .build());
        }
        amended.setScope(quoted.getScope())
                .clearNamedRegions()
                .addAllNamedRegions(quoted.getNamedRegionsList())
                .clearLeftOutRegions()
                .addAllLeftOutRegions(leftOutRegions)
                .setQuotedCapacityWatts(
                        Math.max(quoted.getQuotedCapacityWatts(), isDisjoint ? 0 : current.getQuotedCapacityWatts()))
                .setUnreportedRatedWatts(quoted.getUnreportedRatedWatts());
        if (current.hasSustainedCapacityWatts()) {
            amended.setSustainedCapacityWatts(
                    Math.max(quoted.getSustainedCapacityWatts(), isDisjoint ? 0 : current.getSustainedCapacityWatts()));
        }
        return Optional.empty();
    }

    private boolean isInScope(String region) {
        return current.containsShares(region) && !getShare(region).getIsOutOfScope();
    }

    /** Returns whether {@code region} has no part in the event, although the present scope already covers it. */
    private boolean staysLeftOut(String region, EventRecord quoted) {
        if (isVersion5 || isInScope(region)) {
            return false;
        }
        boolean isWidened = current.containsShares(region)
                || !EventScopes.isSubset(List.of(region), current.getNamedRegionsList())
                || !EventScopes.hasNoFurtherLabels(quoted.getScope(), current.getScope());
        return !isWidened || current.getLeftOutRegionsList().contains(region);
    }

    /** Returns the part of the open shares that a region without a quote holds. It falls with the target, and does not rise. */
    private long computeKeptWatts(Share share) {
        if (isVersion5) {
            return share.getWatts();
        }
        return EventTable.isClosed(share) ? 0 : Math.min(share.getWatts(), scaleWatts(share.getWatts()));
    }

    private long scaleOpenWatts() {
        return scaleWatts(
                getOpenShares().values().stream().mapToLong(Share::getWatts).sum());
    }

    private long scaleWatts(long watts) {
        return Math.round((double) watts / current.getTargetWatts() * amended.getTargetWatts());
    }

    private Map<String, Share> getOpenShares() {
        return Maps.filterValues(current.getSharesMap(), share -> !EventTable.isClosed(share));
    }

    private Share getShare(String region) {
        return current.getSharesOrDefault(region, Share.getDefaultInstance());
    }
}
