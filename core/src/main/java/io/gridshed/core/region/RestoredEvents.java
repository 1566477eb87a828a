package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.RestoreEvents;

/** Brings the events of a restored or empty cell to the center's newest revisions, before the cell dispatches. */
record RestoredEvents(RegionData data, EntryContext context) {
    /** Returns whether a restore at {@code timeMillis} cancels the unfinished {@code event}, because its later commands are lost. */
    static boolean hasBegun(RegionEvent event, long timeMillis) {
        return event.getPhase() != EventPhase.EVENT_PHASE_PAUSED
                && (!event.isRunning() || CommandTimes.getPlannedBeginMillis(event) <= timeMillis);
    }

    void restoreEvents(RestoreEvents change) {
        var lifecycle = new EventLifecycle(data, context);
        for (EventSpec spec : change.getOpenEventsList()) {
            recordEvent(spec);
            lifecycle.deliverSpec(spec);
        }
        for (EventSpec spec : change.getClosedEventsList()) {
            recordEvent(spec);
            if (data.events
                    .findEvent(spec.getEventId())
                    .filter(tracked -> tracked.event().getPhase() == EventPhase.EVENT_PHASE_FINISHED)
                    .isEmpty()) {
                // Only the center's own cancel has a revision, or a restored center would cancel the event everywhere.
                lifecycle.cancelEvent(
                        spec.getIsCancelled()
                                ? spec
                                : spec.toBuilder()
                                        .setIsCancelled(true)
                                        .clearRevision()
                                        .build(),
                        /* isLocal= */ !spec.getIsCancelled());
            }
        }
    }

    private void recordEvent(EventSpec spec) {
        data.headerStore.recordPlannedPeriod(spec);
        if (!data.getHeader().getIsRestored()) {
            data.headerStore.skipResultVersions(spec.getEventId(), context.timeMillis());
        }
    }
}
