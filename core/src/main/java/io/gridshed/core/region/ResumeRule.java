package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventPhase;
import java.time.Duration;

/**
 * An event resumes after a gap only if the center has confirmed its revision recently. A cut-off region would otherwise start
 * every later occurrence of an event that the center has cancelled. See {@code model/resume.pml}.
 */
public final class ResumeRule {
    /** The longest time from a confirmation to the start of the occurrence that it allows. */
    public static final Duration MAX_CONFIRMATION_AGE = Duration.ofMinutes(15);

    /** An event accepts rounds this long before an occurrence, for the selection and the lead of slow appliances. */
    private static final long RESUME_LEAD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Each confirmation is a log entry. */
    private static final long CONFIRMATION_INTERVAL_MILLIS =
            Duration.ofSeconds(30).toMillis();

    private ResumeRule() {}

    static boolean isResumeDue(TrackedEvent tracked, long timeMillis) {
        if (tracked.event().getPhase() != EventPhase.EVENT_PHASE_PAUSED
                || tracked.schedule().getIsRenewalSuspended()) {
            return false;
        }
        long startMillis = getNextStartMillis(tracked.event(), timeMillis);
        return startMillis <= timeMillis + RESUME_LEAD_MILLIS
                && startMillis <= tracked.schedule().getConfirmedMillis() + MAX_CONFIRMATION_AGE.toMillis();
    }

    /** Returns whether a confirmation at {@code timeMillis} would allow the next occurrence, and the last one is not recent. */
    static boolean isConfirmationDue(TrackedEvent tracked, long timeMillis) {
        return tracked.event().isOpen()
                && timeMillis >= tracked.schedule().getConfirmedMillis() + CONFIRMATION_INTERVAL_MILLIS
                && getNextStartMillis(tracked.event(), timeMillis) <= timeMillis + MAX_CONFIRMATION_AGE.toMillis();
    }

    /** Returns when the occurrence after the present or the next gap can start, or {@link Long#MAX_VALUE} if there is none. */
    private static long getNextStartMillis(RegionEvent event, long timeMillis) {
        long earliestMillis =
                event.isRunning() ? Math.max(timeMillis, event.getSpec().getEndMillis()) : timeMillis;
        return EventSteps.findShedStep(EventSteps.listSteps(event.getSpec()), earliestMillis)
                .map(step -> Math.max(earliestMillis, step.getStartMillis()))
                .orElse(Long.MAX_VALUE);
    }
}
