package io.gridshed.cellstate;

import com.google.common.primitives.Longs;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.StepPosition;
import io.gridshed.proto.cell.TimePeriod;
import java.util.Optional;

/** Derives the specification of an event's present step from its whole specification, for one log entry. */
record StepSelector(EventSpec whole, long logIndex, long timeMillis) {
    /** The center dates "now" by its own clock, so an amended step that starts this soon is taken to have started. */
    private static final long START_TOLERANCE_MILLIS =
            ControlTiming.MAX_SERVER_SKEW.multipliedBy(2).toMillis();

    /** Returns the first step of a new event, or nothing if a gap precedes its next occurrence. */
    Optional<EventSpec> selectFirstStep() {
        if (EventSteps.isConstant(whole)) {
            return Optional.of(whole);
        }
        return findOccurrence()
                .filter(occurrence -> occurrence.getStartMillis() <= whole.getStartMillis())
                .map(_ -> createStepSpec(whole.getStartMillis(), StepPosition.getDefaultInstance()));
    }

    /** Returns the first step of a new occurrence. One must be left. */
    EventSpec selectResumedStep() {
        return createStepSpec(
                Math.max(timeMillis, findOccurrence().orElseThrow().getStartMillis()),
                StepPosition.newBuilder().setOccurrenceLogIndex(logIndex).build());
    }

    /** Returns the next step of an event that has stopped at {@code stopped}. Only a gap of the schedule begins a new occurrence. */
    EventSpec selectResumedStep(EventSpec stopped) {
        long startMillis = findOccurrence().orElseThrow().getStartMillis();
        boolean wasInterrupted = startMillis <= whole.getStartMillis()
                || startMillis < stopped.getEndMillis()
                || stopped.getEndMillis() <= stopped.getStartMillis();
        if (!wasInterrupted) {
            return selectResumedStep();
        }
        return createStepSpec(
                Longs.max(timeMillis, startMillis, whole.getStartMillis()),
                StepPosition.newBuilder()
                        .setOccurrenceLogIndex(logIndex)
                        .setContinuedLogIndex(EventSteps.getLimitLogIndex(stopped))
                        .build());
    }

    /** Returns the step that continues the running occurrence of {@code present}, or nothing if that has to stop. */
    Optional<EventSpec> selectContinuedStep(EventSpec present) {
        boolean hasStarted = present.getStartMillis() <= timeMillis;
        // A later occurrence is not postponed in place, but pauses until it is near.
        long latestStartMillis = hasStarted
                ? timeMillis + START_TOLERANCE_MILLIS
                : Math.max(present.getStartMillis(), EventSteps.hasFirstStart(present) ? whole.getStartMillis() : 0);
        return findOccurrence()
                .filter(occurrence ->
                        timeMillis < present.getEndMillis() && occurrence.getStartMillis() <= latestStartMillis)
                .map(occurrence -> createStepSpec(
                        hasStarted
                                ? present.getStartMillis()
                                : Math.max(occurrence.getStartMillis(), whole.getStartMillis()),
                        present.getPosition()));
    }

    /** Returns whether {@code step} would give a later occurrence the ramp-in and the pre-cooling of the first. */
    boolean skipsFirstStart(EventSpec step) {
        return EventSteps.hasFirstStart(step) && Math.max(timeMillis, whole.getStartMillis()) < step.getStartMillis();
    }

    /** Returns {@code present} with an occurrence that ends now at the latest. No device's return moves later. */
    EventSpec stopOccurrence(EventSpec present) {
        long endMillis = Math.min(present.getEndMillis(), timeMillis);
        boolean isPostponed = timeMillis < present.getEndMillis()
                && (timeMillis < present.getStartMillis()
                        || timeMillis + START_TOLERANCE_MILLIS
                                < EventSteps.listSteps(whole).getFirst().getStartMillis());
        return createSpec(present.getPosition())
                .setTargetWatts(present.getTargetWatts())
                .setStartMillis(present.getStartMillis())
                .setRampInMillis(present.getRampInMillis())
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(
                        isPostponed || whole.getIsOutOfScope()
                                ? 0
                                : Math.min(
                                        present.getRestoreWindowMillis(),
                                        EventSteps.computeRestoreWindowMillis(whole, endMillis, timeMillis)))
                .build();
    }

    private EventSpec createStepSpec(long startMillis, StepPosition position) {
        long endMillis = findOccurrence().orElseThrow().getEndMillis();
        EventSpec.Builder step = createSpec(position).setStartMillis(startMillis);
        return step.setTargetWatts(getNextShareWatts(whole, timeMillis))
                .setRampInMillis(EventSteps.hasFirstStart(step) ? whole.getRampInMillis() : 0)
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(EventSteps.computeRestoreWindowMillis(whole, endMillis, timeMillis))
                .build();
    }

    /** Returns whether a step with another target has begun within the occurrence of {@code present}. */
    static boolean isStepDue(EventSpec present, long timeMillis) {
        return present.hasPosition()
                && timeMillis < present.getEndMillis()
                && getNextShareWatts(present, timeMillis) != present.getTargetWatts();
    }

    private static long getNextShareWatts(EventSpec spec, long timeMillis) {
        return EventSteps.getShareWatts(
                spec,
                EventSteps.findShedStep(EventSteps.listSteps(spec), timeMillis).orElseThrow());
    }

    private EventSpec.Builder createSpec(StepPosition position) {
        return whole.toBuilder()
                .clearSteps()
                .setPosition(position.toBuilder().setWholeSpec(whole).setStepLogIndex(logIndex));
    }

    private Optional<TimePeriod> findOccurrence() {
        return EventSteps.listOccurrences(EventSteps.listSteps(whole), timeMillis).stream()
                .findFirst();
    }
}
