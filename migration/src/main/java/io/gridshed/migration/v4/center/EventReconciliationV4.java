package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.EventRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.Share;
import io.gridshed.migration.v4.proto.RegionModelV4.PastEvent;
import java.util.Map;
import java.util.TreeMap;

/** Computes the event messages that bring a cell to the center's state. */
public final class EventReconciliationV4 {
    /** Bounds the size of one message. The newest events are those that a backup may lack. */
    private static final int MAX_PAST_EVENT_COUNT = 2000;

    private EventReconciliationV4() {}

    /** Returns the {@code past_events} of a {@code FinishRebuild}, which the center would otherwise never deliver again. */
    static Map<String, PastEvent> findPastEvents(EventTableV4 events, String region, long nowMillis) {
        Map<String, PastEvent> pastEvents = new TreeMap<>();
        for (EventRecord event : events.listEvents().reversed()) {
            Share share = event.getSharesMap().get(region);
            if (share != null
                    && pastEvents.size() < MAX_PAST_EVENT_COUNT
                    && (event.getIsCancelled() || event.getEndMillis() <= nowMillis || EventTableV4.isClosed(share))) {
                pastEvents.put(
                        event.getEventId(),
                        PastEvent.newBuilder()
                                .setSpec(EventTableV4.createSpec(event, share))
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
    static Map<String, Boolean> findClosedEvents(EventTableV4 events, String region, long nowMillis) {
        Map<String, Boolean> closedEvents = new TreeMap<>();
        for (EventRecord event : events.listEvents()) {
            Share share = event.getSharesMap().get(region);
            if (share != null
                    && nowMillis < event.getEndMillis() + EventTableV4.MAX_DURATION_MILLIS
                    && (event.getIsCancelled()
                            || EventTableV4.isClosed(share)
                            || (event.getEndMillis() <= nowMillis && !EventTableV4.isUndelivered(share)))) {
                closedEvents.put(event.getEventId(), event.getIsCancelled());
            }
        }
        return closedEvents;
    }
}
