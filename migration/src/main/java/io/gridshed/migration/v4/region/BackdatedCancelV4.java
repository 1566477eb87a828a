package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventPhase;
import java.util.List;

/**
 * Cancels events as of a time that precedes their last entries, because those entries have a wrong time or reached no
 * device. It appends a revision and rewrites none, so published results keep their inputs.
 */
final class BackdatedCancelV4 {
    private final RegionDataV4 data;
    private final long cancelMillis;
    private final List<String> eventIds;

    /** Selects the events that were not over at {@code cancelMillis}. */
    BackdatedCancelV4(RegionDataV4 data, long cancelMillis) {
        this.data = data;
        this.cancelMillis = cancelMillis;
        eventIds = data.events.getEvents().stream()
                .filter(event -> event.getHardEndMillis() > cancelMillis && !event.wasFinishedBy(cancelMillis))
                .map(RegionEventV4::getEventId)
                .toList();
    }

    List<String> getEventIds() {
        return eventIds;
    }

    /** Call this once an ordinary cancel has released the events' devices. */
    void stageRevisions(long logIndex) {
        data.events.publishEvents();
        for (String eventId : eventIds) {
            TrackedEventV4 tracked = data.events.findEvent(eventId).orElseThrow();
            long earlierCancelMillis = tracked.event().getCancelMillis();
            data.events.putEvent(tracked.withRevision(new EventRevisionV4(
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
