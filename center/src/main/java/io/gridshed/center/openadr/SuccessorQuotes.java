package io.gridshed.center.openadr;

import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.EventRecordOrBuilder;
import io.gridshed.core.center.proto.Share;
import io.gridshed.core.dispatch.RoundSchedule;
import io.gridshed.core.dispatch.proto.CapacityQuote;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Corrects the quotes for a dispatch event that follows others of its OpenADR event. They decide its shares. */
final class SuccessorQuotes {
    private SuccessorQuotes() {}

    /**
     * Adds the devices of {@code previous} that a quote omits, because they are held when the new event selects its own.
     * It also lets a replaced event run to its end, and omits the devices that would rest after that.
     *
     * @param replacesPrevious whether {@code previous} is cancelled with this creation
     */
    static void addHeldCapacity(
            CreateEvent.Builder creation,
            Map<String, CapacityQuote> quotes,
            EventRecord previous,
            boolean replacesPrevious,
            long nowMillis) {
        EventRecord event = creation.getEvent();
        long selectionMillis =
                RoundSchedule.getSelectionMillis(EventTable.createSpec(event, Share.getDefaultInstance()));
        boolean mayHoldDevices = nowMillis >= previous.getStartMillis() - previous.getRampInMillis()
                && Math.max(nowMillis, selectionMillis) < EventTable.getHardEndMillis(previous)
                && event.getPriority() <= previous.getPriority()
                && !hasDisjointScope(previous, event);
        if (!mayHoldDevices && !replacesPrevious) {
            return;
        }
        double coveredFraction = Math.min(1, previous.getQuotedCapacityWatts() / previous.getTargetWatts());
        // A standing quote has no fraction, nor has that of an earlier release.
        double defaultFraction = mayHoldDevices ? 1 : 0;
        previous.getSharesMap().forEach((region, share) -> {
            CapacityQuote quote = quotes.get(region);
            if (quote != null) {
                double omittedFraction =
                        quote.hasOmittedPredecessorFraction() ? quote.getOmittedPredecessorFraction() : defaultFraction;
                creation.putCapacityWatts(
                        region, quote.getCapacityWatts() + share.getWatts() * coveredFraction * omittedFraction);
            }
        });
    }

    /**
     * Keeps a share for each unreachable region that has cancelled an earlier event or may go on shedding for one, so that
     * no other region takes it over. In the same scope that is its fraction of the target, as after an amend. A fraction
     * of another scope's target means nothing, so there it is the watts that the region sheds.
     *
     * @param earlierEvents oldest first
     * @param replacesLast whether the last of {@code earlierEvents} is cancelled with this creation
     */
    static void keepUnreachableShares(
            CreateEvent.Builder creation, List<EventRecord> earlierEvents, boolean replacesLast) {
        EventRecord replaced = earlierEvents.getLast();
        EventRecord.Builder event = creation.getEventBuilder();
        if (!(replacesLast && hasSameScope(event, replaced)) && creation.getCapacityWattsCount() == 0) {
            return;
        }
        Map<String, Double> fractions = new TreeMap<>();
        for (EventRecord earlier : earlierEvents) {
            for (String region : creation.getUnreachableRegionsList()) {
                Share share = earlier.getSharesMap().get(region);
                if (share == null) {
                    continue;
                }
                boolean isReplaced = replacesLast && earlier.equals(replaced);
                // A region sheds its share only until the end, which precedes the hard end by the restore window.
                boolean missesChange = EventTable.isUndelivered(share)
                        && event.getStartMillis() < share.getHardEndMillis() - earlier.getRestoreWindowMillis();
                if (share.getIsCancelledLocally() || isReplaced || missesChange) {
                    double fraction = (double) share.getWatts()
                            / (share.getIsCancelledLocally() || hasSameScope(event, earlier)
                                    ? earlier.getTargetWatts()
                                    : event.getTargetWatts());
                    // A region sheds for the last event that it has confirmed, not for an undelivered replacement.
                    if (share.getDeliveredRevision() > 0 || !fractions.containsKey(region)) {
                        fractions.put(region, Math.min(1, fraction));
                    }
                }
            }
        }
        if (fractions.isEmpty()) {
            return;
        }
        double reachableWatts = sumValues(creation.getCapacityWattsMap());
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

    /** Returns true only if no device is in the scope of both events. */
    static boolean hasDisjointScope(EventRecord first, EventRecord second) {
        return areDisjoint(first.getNamedRegionsList(), second.getNamedRegionsList())
                || areDisjoint(
                        first.getScope().getSubstationsList(), second.getScope().getSubstationsList())
                || areDisjoint(
                        first.getScope().getFeedersList(), second.getScope().getFeedersList())
                || areDisjoint(
                        first.getScope().getDeviceTypesList(), second.getScope().getDeviceTypesList());
    }

    /** An empty list of a scope matches every device. */
    private static <T> boolean areDisjoint(List<T> first, List<T> second) {
        return !first.isEmpty() && !second.isEmpty() && Collections.disjoint(first, Set.copyOf(second));
    }

    static boolean hasSameScope(EventRecordOrBuilder first, EventRecord second) {
        return first.getScope().equals(second.getScope())
                && first.getNamedRegionsList().equals(second.getNamedRegionsList());
    }

    static double sumValues(Map<String, Double> valuesByRegion) {
        return valuesByRegion.values().stream().reduce(0.0, Double::sum);
    }
}
