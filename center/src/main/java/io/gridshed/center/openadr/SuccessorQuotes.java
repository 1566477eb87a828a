package io.gridshed.center.openadr;

import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Corrects the quotes for a dispatch event that follows others of its OpenADR event. They decide its shares. */
final class SuccessorQuotes {
    private SuccessorQuotes() {}

    /** A quote omits the devices that {@code previous} holds, unless the new event's priority is higher. */
    static void addHeldCapacity(CreateEvent.Builder creation, EventRecord previous, long nowMillis) {
        if (nowMillis < previous.getStartMillis() - previous.getRampInMillis()
                || nowMillis >= EventTable.getHardEndMillis(previous)
                || creation.getEvent().getPriority() > previous.getPriority()) {
            return;
        }
        double coveredFraction = Math.min(1, previous.getQuotedCapacityWatts() / previous.getTargetWatts());
        previous.getSharesMap().forEach((region, share) -> {
            if (creation.containsCapacityWatts(region)) {
                creation.putCapacityWatts(
                        region, creation.getCapacityWattsOrThrow(region) + share.getWatts() * coveredFraction);
            }
        });
    }

    /**
     * Gives each unreachable region the fraction of the target that it has in the replaced event. It goes on shedding
     * that share, so no other region may take it over. A fraction of another scope's target means nothing, so there the
     * region gets at most the watts that it sheds, and at most its fraction of the capacity.
     *
     * @param earlierEvents oldest first; the last is the replaced event
     */
    static void keepUnreachableShares(CreateEvent.Builder creation, List<EventRecord> earlierEvents) {
        EventRecord replaced = earlierEvents.getLast();
        EventRecord.Builder event = creation.getEventBuilder();
        boolean hasSameScope = event.getScope().equals(replaced.getScope())
                && event.getNamedRegionsList().equals(replaced.getNamedRegionsList());
        if (!hasSameScope && creation.getCapacityWattsCount() == 0) {
            return;
        }
        Map<String, Double> fractions = new TreeMap<>();
        for (EventRecord earlier : earlierEvents) {
            for (String region : creation.getUnreachableRegionsList()) {
                Share share = earlier.getSharesMap().get(region);
                if (share != null && (share.getIsCancelledLocally() || earlier.equals(replaced))) {
                    fractions.put(region, (double) share.getWatts() / earlier.getTargetWatts());
                }
            }
        }
        if (fractions.isEmpty()) {
            return;
        }
        double reachableWatts = sumValues(creation.getCapacityWattsMap());
        if (!hasSameScope) {
            double earlierCapacityWatts = replaced.getQuotedCapacityWatts();
            double capacityWatts = Math.max(1, reachableWatts + sumValues(fractions) * earlierCapacityWatts);
            double scale = Math.min(
                    (double) replaced.getTargetWatts() / event.getTargetWatts(), earlierCapacityWatts / capacityWatts);
            fractions.replaceAll((_, fraction) -> fraction * scale);
        }
        double reachableFraction = Math.max(0, 1 - sumValues(fractions));
        double totalWatts = Math.max(1, Math.max(reachableWatts, replaced.getQuotedCapacityWatts()));
        Map<String, Double> quotes = Map.copyOf(creation.getCapacityWattsMap());
        quotes.forEach((region, watts) -> fractions.put(
                region, reachableFraction * (reachableWatts > 0 ? watts / reachableWatts : 1.0 / quotes.size())));
        fractions.forEach((region, fraction) -> creation.putCapacityWatts(region, fraction * totalWatts));
        List<String> leftOutRegions = creation.getUnreachableRegionsList().stream()
                .filter(region -> !fractions.containsKey(region))
                .toList();
        creation.clearUnreachableRegions().addAllUnreachableRegions(leftOutRegions);
        event.clearLeftOutRegions().addAllLeftOutRegions(leftOutRegions);
    }

    static double sumValues(Map<String, Double> valuesByRegion) {
        return valuesByRegion.values().stream().reduce(0.0, Double::sum);
    }
}
