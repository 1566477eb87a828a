package io.gridshed.core.center;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;
import io.gridshed.core.dispatch.RegionShares;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Divides the target of {@code amended}, the next revision of {@code current}. No region takes over the part of a closed share. */
record AmendedShares(EventRecord current, EventRecord.Builder amended) {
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
                    RegionShares.splitTarget(increaseWatts, Maps.transformValues(confirmed, _ -> 1.0));
            openShares.forEach((region, share) ->
                    EventTable.reviseShare(current, amended, region, increases.getOrDefault(region, share.getWatts())));
            return;
        }
        long openWatts = openShares.values().stream().mapToLong(Share::getWatts).sum();
        long newOpenWatts = Math.round((double) openWatts / current.getTargetWatts() * amended.getTargetWatts());
        RegionShares.splitTarget(newOpenWatts, Maps.transformValues(openShares, share -> 1.0 * share.getWatts()))
                .forEach((region, watts) -> EventTable.reviseShare(current, amended, region, watts));
    }

    /**
     * Moves the event to the scope of {@code quote}. A region that is cut off or has cancelled keeps its watts if it stays in the
     * scope, and the regions that have quoted divide the rest. A cut-off region cannot join.
     *
     * @return why the amend is refused, if it is
     */
    Optional<String> changeScope(CreateEvent quote) {
        EventRecord quoted = quote.getEvent();
        Map<Boolean, List<String>> unreachable = quote.getUnreachableRegionsList().stream()
                .collect(Collectors.partitioningBy(region ->
                        current.containsShares(region) && !getShare(region).getIsOutOfScope()));
        List<String> cutOffRegions = requireNonNull(unreachable.get(true));
        List<String> leftOutRegions = requireNonNull(unreachable.get(false));
        if (!leftOutRegions.isEmpty() && (quoted.getNamedRegionsCount() > 0 || quote.getRequiresEveryRegion())) {
            return Optional.of(
                    "Cannot add regions=%s to the event: they are cut off or have no quorum".formatted(leftOutRegions));
        }

        // A quote rests on the present load, which lacks what the event itself sheds.
        boolean isDisjoint = EventGuards.hasDisjointScope(current, quoted);
        Map<String, Double> weights = new TreeMap<>(Maps.transformEntries(
                quote.getCapacityWattsMap(),
                (region, watts) -> watts + (isDisjoint ? 0 : getShare(region).getWatts())));
        weights.keySet().removeIf(region -> EventTable.isClosed(getShare(region)));
        if (weights.isEmpty()) {
            cutOffRegions.stream()
                    .filter(getOpenShares()::containsKey)
                    .forEach(region ->
                            weights.put(region, (double) getShare(region).getWatts()));
        }
        if (weights.isEmpty()) {
            return Optional.of("Every region of the new scope is cut off, or has cancelled or ended the event");
        }

        Set<String> regions = new TreeSet<>(quote.getCapacityWattsMap().keySet());
        regions.addAll(cutOffRegions);
        Map<String, Long> shareWatts = new TreeMap<>();
        long remainingWatts = amended.getTargetWatts();
        for (String region : Sets.difference(regions, weights.keySet())) {
            long keptWatts = Math.min(remainingWatts, getShare(region).getWatts());
            shareWatts.put(region, keptWatts);
            remainingWatts -= keptWatts;
        }
        shareWatts.putAll(RegionShares.splitTarget(remainingWatts, weights));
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
        return Optional.empty();
    }

    private Map<String, Share> getOpenShares() {
        return Maps.filterValues(current.getSharesMap(), share -> !EventTable.isClosed(share));
    }

    private Share getShare(String region) {
        return current.getSharesOrDefault(region, Share.getDefaultInstance());
    }
}
