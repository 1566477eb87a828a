package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.StepPosition;
import io.gridshed.core.region.proto.TimePeriod;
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
                .map(_ -> createStepSpec(whole.getStartMillis(), 0));
    }

    /** Returns the first step after a gap. An occurrence must be left. */
    EventSpec selectResumedStep() {
        return createStepSpec(
                Math.max(timeMillis, findOccurrence().orElseThrow().getStartMillis()), logIndex);
    }

    /** Returns the step that continues the running occurrence of {@code present}, or nothing if that has to stop. */
    Optional<EventSpec> selectContinuedStep(EventSpec present) {
        long occurrenceLogIndex = present.getPosition().getOccurrenceLogIndex();
        boolean hasStarted = present.getStartMillis() <= timeMillis;
        // A resumed occurrence is never postponed in place, because its confirmation holds only for its present start.
        long latestStartMillis = hasStarted
                ? timeMillis + START_TOLERANCE_MILLIS
                : Math.max(present.getStartMillis(), occurrenceLogIndex == 0 ? whole.getStartMillis() : 0);
        return findOccurrence()
                .filter(occurrence ->
                        timeMillis < present.getEndMillis() && occurrence.getStartMillis() <= latestStartMillis)
                .map(occurrence -> createStepSpec(
                        hasStarted
                                ? present.getStartMillis()
                                : Math.max(occurrence.getStartMillis(), whole.getStartMillis()),
                        occurrenceLogIndex));
    }

    /** Returns {@code present} with an occurrence that ends now at the latest. No device's return moves later. */
    EventSpec stopOccurrence(EventSpec present) {
        long endMillis = Math.min(present.getEndMillis(), timeMillis);
        boolean isPostponed = timeMillis < present.getEndMillis()
                && (timeMillis < present.getStartMillis()
                        || timeMillis + START_TOLERANCE_MILLIS
                                < EventSteps.listSteps(whole).getFirst().getStartMillis());
        return createSpec(present.getPosition().getOccurrenceLogIndex())
                .setTargetWatts(present.getTargetWatts())
                .setStartMillis(present.getStartMillis())
                .setRampInMillis(present.getRampInMillis())
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(
                        isPostponed || whole.getIsOutOfScope()
                                ? 0
                                : Math.min(present.getRestoreWindowMillis(), computeRestoreWindowMillis(endMillis)))
                .build();
    }

    private EventSpec createStepSpec(long startMillis, long occurrenceLogIndex) {
        long endMillis = findOccurrence().orElseThrow().getEndMillis();
        return createSpec(occurrenceLogIndex)
                .setTargetWatts(getNextShareWatts(whole, timeMillis))
                .setStartMillis(startMillis)
                .setRampInMillis(occurrenceLogIndex == 0 ? whole.getRampInMillis() : 0)
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(computeRestoreWindowMillis(endMillis))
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

    /** Devices return within the first half of a gap, which leaves the second for the next selection. */
    private long computeRestoreWindowMillis(long endMillis) {
        long limitMillis = EventSteps.findShedStep(EventSteps.listSteps(whole), Math.max(endMillis, timeMillis))
                .map(next -> (next.getStartMillis() - endMillis) / 2)
                .orElse(RegionEvent.computeScheduledHardEndMillis(whole) - endMillis);
        return Math.clamp(limitMillis, 0, whole.getRestoreWindowMillis());
    }

    private EventSpec.Builder createSpec(long occurrenceLogIndex) {
        return whole.toBuilder()
                .clearSteps()
                .setPosition(StepPosition.newBuilder()
                        .setWholeSpec(whole)
                        .setStepLogIndex(logIndex)
                        .setOccurrenceLogIndex(occurrenceLogIndex));
    }

    private Optional<TimePeriod> findOccurrence() {
        return EventSteps.listOccurrences(EventSteps.listSteps(whole), timeMillis).stream()
                .findFirst();
    }
}
