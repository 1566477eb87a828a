package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import java.time.Duration;

/** A paused event resumes by its schedule alone, so a region that is cut off runs every occurrence. */
final class ResumeRule {
    /** An event accepts rounds this long before a later occurrence, for the selection and the lead of slow appliances. */
    private static final long RESUME_LEAD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** In version 5, an occurrence had to start within this time after a confirmation of the center. */
    private static final long MAX_CONFIRMATION_AGE_MILLIS =
            Duration.ofMinutes(15).toMillis();

    private ResumeRule() {}

    static boolean isResumeDue(TrackedEvent tracked, long timeMillis, boolean isVersion5) {
        if (tracked.event().getPhase() != EventPhase.EVENT_PHASE_PAUSED
                || tracked.schedule().getIsRenewalSuspended()) {
            return false;
        }
        EventSpec whole = EventSteps.getWholeSpec(tracked.event().getSpec());
        long startMillis = EventSteps.findShedStep(EventSteps.listSteps(whole), timeMillis)
                .map(EventStep::getStartMillis)
                .orElse(Long.MAX_VALUE);
        boolean isNear = startMillis <= timeMillis + RESUME_LEAD_MILLIS;
        if (isVersion5) {
            return isNear
                    && Math.max(timeMillis, startMillis)
                            <= tracked.schedule().getConfirmedMillis() + MAX_CONFIRMATION_AGE_MILLIS;
        }
        // The first occurrence accepts rounds at once, as in a new event.
        return isNear || startMillis <= whole.getStartMillis();
    }
}
