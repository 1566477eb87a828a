package io.gridshed.core.center;

import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.PastEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes the event messages that bring a cell to the center's state. */
public final class EventReconciliation {
    /** Bounds the size of one message. The newest events are those that a backup may lack. */
    private static final int MAX_PAST_EVENT_COUNT = 2000;

    private EventReconciliation() {}

    /** Returns the event states that regions have yet to confirm, each with the fence of its region. */
    public static List<EventTable.Delivery> listDeliveries(CenterState state) {
        return state.getEvents().listDeliveries().stream()
                .map(delivery -> new EventTable.Delivery(
                        delivery.region(),
                        delivery.spec().toBuilder()
                                .setFence(state.getCells().getFence(delivery.region()))
                                .build()))
                .toList();
    }

    /**
     * Returns the confirmed states that a cell contradicts, because it runs a cancelled event or an older revision.
     *
     * @param runningRevisions by event identifier, as the cell reports them
     */
    public static List<EventSpec> findCorrections(
            CenterState state, String region, Map<String, Integer> runningRevisions) {
        List<EventSpec> corrections = new ArrayList<>();
        new TreeMap<>(runningRevisions).forEach((eventId, runningRevision) -> {
            EventRecord event = state.getEvents().findEvent(eventId).orElse(EventRecord.getDefaultInstance());
            Share share = event.getSharesMap().get(region);
            if (share == null || EventTable.isUndelivered(share)) {
                return;
            }
            boolean isCancelled = event.getIsCancelled() || share.getIsCancelledLocally();
            if (isCancelled || runningRevision < share.getAppliedRevision()) {
                corrections.add(EventTable.createSpec(event, share).toBuilder()
                        .setIsCancelled(isCancelled)
                        .setFence(state.getCells().getFence(region))
                        .build());
            }
        });
        return corrections;
    }

    /**
     * Returns the states that let {@code eventIds} resume in {@code region}; see {@link io.gridshed.core.region.ResumeRule}.
     *
     * @param regionTimeMillis read before the barrier that made {@code state} current
     */
    public static List<EventSpec> listConfirmations(
            CenterState state, String region, List<String> eventIds, long regionTimeMillis) {
        return eventIds.stream()
                .flatMap(eventId -> state.getEvents().findEvent(eventId).stream())
                .filter(event -> event.containsShares(region)
                        && !event.getIsCancelled()
                        && !EventTable.isClosed(event.getSharesOrThrow(region)))
                .map(event -> EventTable.createSpec(event, event.getSharesOrThrow(region)).toBuilder()
                        .setConfirmedMillis(regionTimeMillis)
                        .setFence(state.getCells().getFence(region))
                        .build())
                .toList();
    }

    /** Returns the {@code past_events} of a {@code FinishRebuild}, which the center would otherwise never deliver again. */
    static Map<String, PastEvent> findPastEvents(EventTable events, String region, long nowMillis) {
        Map<String, PastEvent> pastEvents = new TreeMap<>();
        for (EventRecord event : events.listEvents().reversed()) {
            Share share = event.getSharesMap().get(region);
            if (share != null
                    && pastEvents.size() < MAX_PAST_EVENT_COUNT
                    && (event.getIsCancelled() || event.getEndMillis() <= nowMillis || EventTable.isClosed(share))) {
                pastEvents.put(
                        event.getEventId(),
                        PastEvent.newBuilder()
                                .setSpec(EventTable.createSpec(event, share))
                                .setCancelMillis(event.getCancelMillis())
                                .build());
            }
        }
        return pastEvents;
    }

    /**
     * Returns the {@code closed_events} of a {@code FinishRebuild}. They stand in for the tombstones of the lost cell, against
     * a pending amend and for a later restore of the center.
     */
    static Map<String, Boolean> findClosedEvents(EventTable events, String region, long nowMillis) {
        Map<String, Boolean> closedEvents = new TreeMap<>();
        for (EventRecord event : events.listEvents()) {
            Share share = event.getSharesMap().get(region);
            if (share != null
                    && nowMillis < event.getEndMillis() + EventTable.MAX_DURATION_MILLIS
                    && (event.getIsCancelled()
                            || EventTable.isClosed(share)
                            || share.getIsFinished()
                            || (event.getEndMillis() <= nowMillis && !EventTable.isUndelivered(share)))) {
                closedEvents.put(event.getEventId(), event.getIsCancelled());
            }
        }
        return closedEvents;
    }
}
