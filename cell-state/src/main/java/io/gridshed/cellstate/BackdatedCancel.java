package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventPhase;
import java.util.List;

/**
 * Cancels events as of a time that precedes their last entries, because those entries have a wrong time.
 * It appends a revision and rewrites none, so published results keep their inputs.
 */
final class BackdatedCancel {
    private final CellData data;
    private final long cancelMillis;
    private final List<String> eventIds;

    /** Selects the events that were not over at {@code cancelMillis}. */
    BackdatedCancel(CellData data, long cancelMillis) {
        this.data = data;
        this.cancelMillis = cancelMillis;
        eventIds = data.events.getHistory().listEvents(cancelMillis, Long.MAX_VALUE).stream()
                .filter(event -> event.getLastHardEndMillis() > cancelMillis && !event.wasFinishedBy(cancelMillis))
                .map(CellEvent::getEventId)
                .toList();
    }

    List<String> getEventIds() {
        return eventIds;
    }

    /** Call this once an ordinary cancel has released the events' devices. */
    void stageRevisions(long logIndex) {
        data.events.publishEvents();
        for (String eventId : eventIds) {
            TrackedEvent tracked = data.events.findEvent(eventId).orElseThrow();
            long earlierCancelMillis = tracked.event().getCancelMillis();
            data.events.putEvent(tracked.withRevision(new EventRevision(
                    logIndex,
                    cancelMillis,
                    tracked.event().getSpec().toBuilder()
                            .setIsCancelled(true)
                            .clearCancelRampMillis()
                            .build(),
                    EventPhase.EVENT_PHASE_FINISHED,
                    earlierCancelMillis == 0 ? cancelMillis : Math.min(earlierCancelMillis, cancelMillis),
                    /* isCancelledLocally= */ true)));
        }
    }
}
