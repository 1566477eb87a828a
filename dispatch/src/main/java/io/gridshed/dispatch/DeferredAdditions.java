package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CommandTimes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that scheduled events count on, but leave with other events until their begin. No second event counts them
 * as capacity unless it could take them. A new leader learns them from each event's next round. Thread-safe.
 */
final class DeferredAdditions {
    private record Deferral(int roundNumber, RoaringBitmap devices) {}

    private final CellState state;
    private final Map<String, Deferral> deferralsByEventId = new ConcurrentHashMap<>();

    DeferredAdditions(CellState state) {
        this.state = state;
    }

    /** Records what the next round of {@code event} defers. It counts once that round is committed. */
    void recordRound(CellEvent event, RoaringBitmap deferred) {
        if (deferred.isEmpty()) {
            deferralsByEventId.remove(event.getEventId());
        } else {
            deferralsByEventId.put(event.getEventId(), new Deferral(event.getRoundNumber() + 1, deferred));
        }
    }

    /** Returns the devices that events of at least the priority of {@code event} will hold when it begins. */
    RoaringBitmap findReservedDevices(CellEvent event, long nowMillis) {
        deferralsByEventId
                .keySet()
                .removeIf(eventId ->
                        state.findEvent(eventId).filter(CellEvent::isRunning).isEmpty());
        long startMillis = Math.max(nowMillis, event.getSpec().getStartMillis());
        var reserved = new RoaringBitmap();
        deferralsByEventId.forEach((eventId, deferral) -> state.findEvent(eventId)
                .filter(other -> !eventId.equals(event.getEventId())
                        && other.getRoundNumber() == deferral.roundNumber()
                        && other.getSpec().getPriority() >= event.getSpec().getPriority()
                        && CommandTimes.getPlannedBeginMillis(other) <= startMillis
                        && startMillis < other.getSpec().getEndMillis())
                .ifPresent(_ -> reserved.or(deferral.devices())));
        return reserved;
    }
}
