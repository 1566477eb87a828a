package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;

/**
 * An event's specification and phase from {@code logIndex} on. Each delivery, step, cancel, phase change and renewal adds
 * one.
 *
 * @param cancelMillis when the event was first cancelled, or 0
 */
public record EventRevision(
        long logIndex,
        long timeMillis,
        EventSpec spec,
        EventPhase phase,
        long cancelMillis,
        boolean isCancelledLocally) {
    /** Returns whether the event accepts rounds, or is in a gap after which it can resume. */
    public boolean isOpen() {
        return phase == EventPhase.EVENT_PHASE_RUNNING
                || (phase != EventPhase.EVENT_PHASE_FINISHED
                        && cancelMillis == 0
                        && timeMillis < EventSteps.getWholeSpec(spec).getEndMillis());
    }

    /** Returns this revision as the history keeps it. A copy of all steps for each step would be quadratic. */
    EventRevision withoutSteps() {
        if (!spec.hasPosition()) {
            return this;
        }
        EventSpec.Builder reduced = spec.toBuilder();
        reduced.getPositionBuilder().getWholeSpecBuilder().clearSteps();
        return new EventRevision(logIndex, timeMillis, reduced.build(), phase, cancelMillis, isCancelledLocally);
    }
}
