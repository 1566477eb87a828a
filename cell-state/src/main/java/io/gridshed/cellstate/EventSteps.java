package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventSpecOrBuilder;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.StepPosition;
import io.gridshed.proto.cell.TimePeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An event's target as a function of time. Consecutive steps above 0 W form an <i>occurrence</i>.
 *
 * <p>A <i>whole</i> specification, as in a quote or a delivery, spans all steps. A region stores the specification of the present
 * step, which rounds and commands treat as an event with a constant target. Every method accepts both.
 */
public final class EventSteps {
    /** Seven days in steps of five minutes. */
    public static final int MAX_STEP_COUNT = 2016;

    private EventSteps() {}

    public static EventStep createStep(long startMillis, long endMillis, long watts) {
        return EventStep.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .setWatts(watts)
                .build();
    }

    public static EventSpec getWholeSpec(EventSpec spec) {
        return spec.hasPosition() ? spec.getPosition().getWholeSpec() : spec;
    }

    /** Returns the log index that identifies the present occurrence for program limits. An interruption by an amend keeps it. */
    static long getLimitLogIndex(EventSpec spec) {
        StepPosition position = spec.getPosition();
        return position.hasContinuedLogIndex() ? position.getContinuedLogIndex() : position.getOccurrenceLogIndex();
    }

    /** Returns whether the present occurrence leads to the event's own start, which alone has a ramp-in and pre-cooling. */
    public static boolean hasFirstStart(EventSpecOrBuilder spec) {
        StepPosition position = spec.getPosition();
        return position.getOccurrenceLogIndex() == 0
                || (position.hasContinuedLogIndex()
                        && spec.getStartMillis() == position.getWholeSpec().getStartMillis());
    }

    /** Returns whether the region has one target from the start of {@code whole} to its end. */
    static boolean isConstant(EventSpec whole) {
        return whole.getStepsCount() == 0 && !whole.getIsOutOfScope();
    }

    /** Returns the region's target at {@code timeMillis}, without a ramp-in. It is 0 in a gap and outside the event. */
    public static long getTargetWatts(EventSpec spec, long timeMillis) {
        EventSpec whole = getWholeSpec(spec);
        if (timeMillis < whole.getStartMillis() || timeMillis >= whole.getEndMillis()) {
            return 0;
        }
        return findShedStep(listSteps(whole), timeMillis)
                .filter(step -> step.getStartMillis() <= timeMillis)
                .map(step -> getShareWatts(whole, step))
                .orElse(0L);
    }

    /** Returns the region's part of {@code step}. */
    public static long getShareWatts(EventSpec spec, EventStep step) {
        EventSpec whole = getWholeSpec(spec);
        return whole.getStepsCount() == 0
                ? whole.getTargetWatts()
                : Math.round(
                        (double) step.getWatts() / Math.max(1, whole.getTotalTargetWatts()) * whole.getTargetWatts());
    }

    /** Returns the region's part of the highest step that has not ended at {@code timeMillis}. Plans are in this unit. */
    public static long getPeakWatts(EventSpec spec, long timeMillis) {
        return getShareWatts(spec, createStep(0, 0, findPeakWatts(listSteps(spec), timeMillis)));
    }

    /** Returns the highest of the {@code steps} that have not ended at {@code timeMillis}, or 0. */
    public static long findPeakWatts(List<EventStep> steps, long timeMillis) {
        return steps.stream()
                .filter(step -> timeMillis < step.getEndMillis())
                .mapToLong(EventStep::getWatts)
                .max()
                .orElse(0);
    }

    /**
     * Returns the restore window of an occurrence that ends at {@code endMillis}, as of {@code timeMillis}. Devices return within the
     * first half of a gap, which leaves the second for the next selection.
     */
    public static long computeRestoreWindowMillis(EventSpec whole, long endMillis, long timeMillis) {
        long limitMillis = findShedStep(listSteps(whole), Math.max(endMillis, timeMillis))
                .map(next -> (next.getStartMillis() - endMillis) / 2)
                .orElse(CellEvent.computeScheduledHardEndMillis(whole) - endMillis);
        return Math.clamp(limitMillis, 0, whole.getRestoreWindowMillis());
    }

    /** Returns the step above 0 W that is in force at {@code timeMillis}, or else the next one. */
    public static Optional<EventStep> findShedStep(List<EventStep> steps, long timeMillis) {
        return steps.stream()
                .filter(step -> step.getWatts() > 0 && timeMillis < step.getEndMillis())
                .findFirst();
    }

    /** Returns the occurrences that end after {@code timeMillis}, in order of time. */
    public static List<TimePeriod> listOccurrences(List<EventStep> steps, long timeMillis) {
        List<TimePeriod> occurrences = new ArrayList<>();
        for (EventStep step : steps) {
            if (step.getWatts() > 0) {
                boolean isContinued =
                        !occurrences.isEmpty() && occurrences.getLast().getEndMillis() == step.getStartMillis();
                occurrences.add(TimePeriod.newBuilder()
                        .setStartMillis(isContinued ? occurrences.removeLast().getStartMillis() : step.getStartMillis())
                        .setEndMillis(step.getEndMillis())
                        .build());
            }
        }
        occurrences.removeIf(occurrence -> occurrence.getEndMillis() <= timeMillis);
        return occurrences;
    }

    /** Returns the steps over all regions. A constant target is one step, which is no gap even if the total is unknown. */
    public static List<EventStep> listSteps(EventSpec spec) {
        EventSpec whole = getWholeSpec(spec);
        if (whole.getIsOutOfScope()) {
            return List.of(createStep(whole.getStartMillis(), whole.getEndMillis(), 0));
        }
        return whole.getStepsCount() > 0
                ? whole.getStepsList()
                : List.of(createStep(
                        whole.getStartMillis(), whole.getEndMillis(), Math.max(1, whole.getTotalTargetWatts())));
    }
}
