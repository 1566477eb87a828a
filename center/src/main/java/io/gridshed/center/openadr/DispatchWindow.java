package io.gridshed.center.openadr;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.centerstate.EventTable;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.TimePeriod;
import java.util.List;

/**
 * The part of an OpenADR event's steps that one event can hold. A later event takes the occurrences that end beyond its maximum
 * duration.
 *
 * @param nextShedMillis the start of the first occurrence that is left out, or 0 if none is
 */
record DispatchWindow(List<EventStep> steps, long endMillis, long nextShedMillis) {
    /** Returns the end of the last shed, or {@code nowMillis} if none remains. Final steps of 0 do not count. */
    long computeShedEndMillis(long nowMillis) {
        return steps.stream()
                .filter(step -> step.getWatts() > 0)
                .mapToLong(EventStep::getEndMillis)
                .reduce(nowMillis, Math::max);
    }

    /**
     * Never leaves out an occurrence that has begun, or the first of the event, so one that is too long makes the event invalid.
     *
     * @param steps not empty
     * @param startMillis the event's start
     */
    static DispatchWindow selectSteps(List<EventStep> steps, long startMillis, long nowMillis) {
        long maxEndMillis = startMillis + EventTable.MAX_DURATION_MILLIS;
        long endMillis = nowMillis;
        for (TimePeriod occurrence : EventSteps.listOccurrences(steps, nowMillis)) {
            if (occurrence.getEndMillis() > maxEndMillis
                    && occurrence.getStartMillis() > Math.max(startMillis, nowMillis)) {
                return new DispatchWindow(
                        steps.stream()
                                .filter(step -> step.getStartMillis() < occurrence.getStartMillis())
                                .toList(),
                        endMillis,
                        occurrence.getStartMillis());
            }
            endMillis = occurrence.getEndMillis();
        }
        // Final steps of 0 keep the event amendable, as far as its maximum duration allows.
        return new DispatchWindow(
                steps,
                steps.stream()
                        .mapToLong(step ->
                                step.getWatts() > 0 ? step.getEndMillis() : Math.min(step.getEndMillis(), maxEndMillis))
                        .max()
                        .orElseThrow(),
                0);
    }
}
