package io.gridshed.centerstate;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventHistory;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Gives a restored center the newest revision of each event that any cell has. */
record EventRecovery(EventTable events) {
    /** A share is rounded at the center, and again when it is scaled here. */
    private static final long ROUNDING_WATTS = 2;

    void mergeEvents(Map<String, CellStateMachine> cells) {
        Map<String, Map<String, CellEvent>> copiesByEventId = new LinkedHashMap<>();
        cells.forEach((region, cell) -> listUnsettledEvents(cell)
                .forEach(event -> copiesByEventId
                        .computeIfAbsent(event.getEventId(), _ -> new TreeMap<>())
                        .put(region, event)));
        copiesByEventId.forEach(this::mergeEvent);
        copiesByEventId.forEach((eventId, copies) -> Maps.filterValues(copies, CellEvent::isCancelledLocally)
                .forEach((region, copy) -> events.recordLocalCancel(eventId, region, copy.getHardEndMillis())));
    }

    /** Returns the cell's events, oldest first, without the sealed ones that the center knows to be final. */
    private Collection<CellEvent> listUnsettledEvents(CellStateMachine cell) {
        EventHistory history = cell.getEventHistory();
        Map<Long, CellEvent> eventsByNumber = history.indexUnsealedEvents();
        history.getSealedEvents()
                .streamKeys(0, Long.MAX_VALUE)
                .filter(key -> events.findEvent(key.getEventId())
                        .filter(EventTable::isFinal)
                        .isEmpty())
                .forEach(key -> eventsByNumber.put(
                        key.getEventNumber(), history.getSealedEvents().loadEvent(key)));
        return eventsByNumber.values();
    }

    /** Returns the revision whose fields {@code copy} holds. A cancel raises its revision past amends that it ignored. */
    private static int findContentRevision(CellEvent copy) {
        return copy.revisions().reversed().stream()
                .filter(revision -> !revision.spec().getIsCancelled())
                .findFirst()
                .orElseGet(copy.revisions()::getFirst)
                .spec()
                .getRevision();
    }

    /** Takes over the highest revision, and delivers it to the regions that lack it. */
    private void mergeEvent(String eventId, Map<String, CellEvent> copiesByRegion) {

        EventRecord.Builder event = events.findEvent(eventId)
                .map(EventRecord::toBuilder)
                .orElseGet(
                        () -> EventRecord.newBuilder().setEventId(eventId).setEventNumber(events.getNextEventNumber()));
        EventSpec newest = EventSteps.getWholeSpec(Collections.max(
                                copiesByRegion.values(), Comparator.comparingInt(EventRecovery::findContentRevision))
                        .getSpec())
                .toBuilder()
                .setRevision(copiesByRegion.values().stream()
                        .mapToInt(copy -> copy.getSpec().getRevision())
                        .max()
                        .orElseThrow())
                .build();
        if (newest.getRevision() <= event.getRevision()) {
            return;
        }
        event.setRevision(newest.getRevision())
                .setScope(newest.getScope())
                .clearSteps()
                .addAllSteps(newest.getStepsList())
                .setStartMillis(newest.getStartMillis())
                .setEndMillis(newest.getEndMillis())
                .setRestoreWindowMillis(newest.getRestoreWindowMillis())
                .setRampInMillis(newest.getRampInMillis())
                .setCommandLimitPercent(newest.getCommandLimitPercent())
                .setPriority(newest.getPriority())
                .setPrecoolMillis(newest.getPrecoolMillis());
        if (newest.hasReturnLimits()) {
            event.setReturnLimits(newest.getReturnLimits());
        }
        if (newest.hasActions()) {
            event.setActions(newest.getActions());
        }
        Map<String, Share> shares = new TreeMap<>(event.getSharesMap());
        // An open share follows the amends of the target that its region has missed.
        shares.replaceAll((_, share) -> EventTable.isClosed(share)
                ? share
                : share.toBuilder()
                        .setWatts(scaleWatts(share.getWatts(), event.getTargetWatts(), newest.getTotalTargetWatts()))
                        .build());
        Map<String, Share> knownShares = Map.copyOf(shares);
        copiesByRegion.forEach((region, copy) -> {
            EventSpec spec = copy.getSpec();
            EventSpec whole = EventSteps.getWholeSpec(spec);
            if (spec.getIsCancelled() && !copy.isCancelledLocally()) {
                event.setIsCancelled(true)
                        .setCancelMillis(copy.getCancelMillis())
                        .setCancelRampMillis(spec.getCancelRampMillis());
            }
            if (whole.getRampShareWattsPerMinute() != 0) {
                event.putRampShareWattsPerMinute(region, whole.getRampShareWattsPerMinute());
            }
            Share known = shares.getOrDefault(region, Share.getDefaultInstance());
            if (spec.getRevision() > known.getRevision()) {
                shares.put(
                        region,
                        known.toBuilder()
                                .clearHardEndMillis()
                                .clearMaxTargetFraction()
                                .setLocalHardEndMillis(
                                        copy.isCancelledLocally()
                                                ? copy.getHardEndMillis()
                                                : known.getLocalHardEndMillis())
                                .setWatts(
                                        copy.isOpen()
                                                ? scaleWatts(
                                                        whole.getTargetWatts(),
                                                        whole.getTotalTargetWatts(),
                                                        newest.getTotalTargetWatts())
                                                : whole.getTargetWatts())
                                .setIsOutOfScope(whole.getIsOutOfScope())
                                .setDeliveredRevision(spec.getRevision())
                                .setAppliedRevision(spec.getRevision())
                                .setIsCancelledLocally(known.getIsCancelledLocally() || copy.isCancelledLocally())
                                .build());
            }
        });
        restoreDeferredParts(knownShares, shares, newest.getTotalTargetWatts());
        completeRebalance(knownShares, shares, newest.getRevision());
        shares.forEach((region, share) -> event.putShares(
                region, share.toBuilder().setRevision(newest.getRevision()).build()));
        // The shares need not add up to the target, since a closed one misses later amends.
        long targetWatts = newest.getTotalTargetWatts() > 0 ? newest.getTotalTargetWatts() : sumWatts(shares);
        EventRecord merged = event.setTargetWatts(targetWatts)
                .setQuotedCapacityWatts(Math.max(event.getQuotedCapacityWatts(), (double) targetWatts))
                .build();
        // No delivery follows if every region has the newest revision.
        events.putEvent(DeferredIncreases.grantIncreases(merged, merged.getAmendedValuesList()));
    }

    /**
     * A cell holds only the granted part of a share. Defers the rest of each of {@code knownShares} again, as far as {@code shares} sum to
     * less than those do, since a later revision may have moved it to another region.
     */
    private static void restoreDeferredParts(
            Map<String, Share> knownShares, Map<String, Share> shares, long targetWatts) {
        long missingWatts = sumWatts(knownShares) - sumWatts(shares);
        for (var entry : shares.entrySet()) {
            Share share = entry.getValue();
            Share known = knownShares.getOrDefault(entry.getKey(), share);
            long deferredWatts = Math.min(missingWatts, known.getWatts() - share.getWatts());
            if (deferredWatts > 0
                    && known.hasMaxTargetFraction()
                    && !share.getIsOutOfScope()
                    && !EventTable.isClosed(share)) {
                entry.setValue(share.toBuilder()
                        .setWatts(share.getWatts() + deferredWatts)
                        .setMaxTargetFraction((double) share.getWatts() / Math.max(1, targetWatts))
                        .build());
                missingWatts -= deferredWatts;
            }
        }
    }

    /**
     * A lost rebalance may have reached only some of its regions. The shares that lack {@code revision} take the difference from the sum of
     * {@code knownShares}, in proportion. A closed share or a change of the regions in scope can explain a difference too, and prevents that.
     */
    private static void completeRebalance(Map<String, Share> knownShares, Map<String, Share> shares, int revision) {
        long missingWatts = sumWatts(knownShares) - sumWatts(shares);
        if (Math.abs(missingWatts) <= ROUNDING_WATTS * shares.size()
                || shares.values().stream().anyMatch(EventTable::isClosed)
                || !Maps.transformValues(knownShares, Share::getIsOutOfScope)
                        .equals(Maps.transformValues(shares, Share::getIsOutOfScope))) {
            return;
        }
        Map<String, Share> outdated = Map.copyOf(
                Maps.filterValues(shares, share -> share.getAppliedRevision() < revision && !share.getIsOutOfScope()));
        long outdatedWatts = sumWatts(outdated);
        outdated.forEach((region, share) -> {
            double fraction = outdatedWatts == 0 ? 1.0 / outdated.size() : (double) share.getWatts() / outdatedWatts;
            shares.put(
                    region,
                    share.toBuilder()
                            .setWatts(Math.max(0, share.getWatts() + Math.round(fraction * missingWatts)))
                            .build());
        });
    }

    private static long sumWatts(Map<String, Share> shares) {
        return shares.values().stream().mapToLong(Share::getWatts).sum();
    }

    /** Returns a share of {@code oldTargetWatts} as an amend to {@code newTargetWatts} leaves it. A target of 0 is unknown. */
    private static long scaleWatts(long shareWatts, long oldTargetWatts, long newTargetWatts) {
        return oldTargetWatts == 0 || newTargetWatts == 0
                ? shareWatts
                : Math.round((double) shareWatts / oldTargetWatts * newTargetWatts);
    }
}
