package io.gridshed.centerstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RestoreEvents;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import io.gridshed.registry.format.MessageLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes the event messages that bring a cell to the center's state. */
public final class EventReconciliation {
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    private EventReconciliation() {}

    /** Returns the event states that regions have yet to confirm, each with the fence of its region. */
    public static List<EventTable.Delivery> listDeliveries(CenterState state) {
        return state.getEvents().listDeliveries().stream()
                .map(delivery -> new EventTable.Delivery(
                        delivery.region(),
                        delivery.spec().toBuilder()
                                .setOrigin(new PolledOrigins(state.getOpenAdr())
                                        .encodeOrigin(delivery.spec().getEventId()))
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
                corrections.add(EventTable.createSpec(event, region, share).toBuilder()
                        .setIsCancelled(isCancelled)
                        .setFence(state.getCells().getFence(region))
                        .build());
            }
        });
        return corrections;
    }

    /** Returns the newest revisions of the events that a restored cell may lack, or that a delayed amend could revive. */
    static List<RestoreEvents> listRestoredEvents(EventTable events, String region, long nowMillis) {
        List<RestoreEvents> singles = new ArrayList<>();
        for (EventRecord event : events.listEventsSince(nowMillis - EventTable.MAX_DURATION_MILLIS)) {
            Share share = event.getSharesMap().get(region);
            if (share != null && nowMillis < event.getEndMillis() + EventTable.MAX_DURATION_MILLIS) {
                boolean isClosed = event.getIsCancelled()
                        || EventTable.isClosed(share)
                        || (event.getEndMillis() <= nowMillis && !EventTable.isUndelivered(share));
                EventSpec spec = EventTable.createSpec(event, region, share);
                RestoreEvents.Builder single = RestoreEvents.newBuilder();
                singles.add((isClosed ? single.addClosedEvents(spec) : single.addOpenEvents(spec)).build());
            }
        }
        return MessageLists.partitionBySize(singles, MAX_MESSAGE_BYTES).stream()
                .map(part -> {
                    RestoreEvents.Builder merged = RestoreEvents.newBuilder();
                    part.forEach(merged::mergeFrom);
                    return merged.build();
                })
                .toList();
    }
}
