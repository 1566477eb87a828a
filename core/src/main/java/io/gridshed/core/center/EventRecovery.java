package io.gridshed.core.center;

import com.google.common.collect.Maps;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;
import io.gridshed.core.region.EventHistory;
import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.EventSpec;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Gives a restored center the newest revision of each event that any cell has. */
record EventRecovery(EventTable events) {
    void mergeEvents(Map<String, RegionStateMachine> cells) {
        Map<String, Map<String, RegionEvent>> copiesByEventId = new LinkedHashMap<>();
        cells.forEach((region, cell) -> listUnsettledEvents(cell)
                .forEach(event -> copiesByEventId
                        .computeIfAbsent(event.getEventId(), _ -> new TreeMap<>())
                        .put(region, event)));
        copiesByEventId.forEach(this::mergeEvent);
        copiesByEventId.forEach((eventId, copies) -> Maps.filterValues(copies, RegionEvent::isCancelledLocally)
                .forEach((region, copy) -> events.recordLocalCancel(eventId, region, copy.getHardEndMillis())));
    }

    /** Returns the cell's events, oldest first, without the sealed ones that the center knows to be final. */
    private Collection<RegionEvent> listUnsettledEvents(RegionStateMachine cell) {
        EventHistory history = cell.getEventHistory();
        Map<Long, RegionEvent> eventsByNumber = history.indexUnsealedEvents();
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
    private static int findContentRevision(RegionEvent copy) {
        return copy.revisions().reversed().stream()
                .filter(revision -> !revision.spec().getIsCancelled())
                .findFirst()
                .orElseGet(copy.revisions()::getFirst)
                .spec()
                .getRevision();
    }

    /** Takes over the highest revision, and delivers it to the regions that lack it. */
    private void mergeEvent(String eventId, Map<String, RegionEvent> copiesByRegion) {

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
        shares.forEach((region, share) -> event.putShares(
                region, share.toBuilder().setRevision(newest.getRevision()).build()));
        // The shares need not add up to the target, since a closed one misses later amends.
        long targetWatts = newest.getTotalTargetWatts() > 0
                ? newest.getTotalTargetWatts()
                : shares.values().stream().mapToLong(Share::getWatts).sum();
        events.putEvent(event.setTargetWatts(targetWatts)
                .setQuotedCapacityWatts(Math.max(event.getQuotedCapacityWatts(), (double) targetWatts))
                .build());
    }

    /** Returns a share of {@code oldTargetWatts} as an amend to {@code newTargetWatts} leaves it. A target of 0 is unknown. */
    private static long scaleWatts(long shareWatts, long oldTargetWatts, long newTargetWatts) {
        return oldTargetWatts == 0 || newTargetWatts == 0
                ? shareWatts
                : Math.round((double) shareWatts / oldTargetWatts * newTargetWatts);
    }
}
