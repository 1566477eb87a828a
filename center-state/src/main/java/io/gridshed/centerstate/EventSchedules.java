package io.gridshed.centerstate;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.EventRecordOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Derives and edits the steps of the center's event records. */
public final class EventSchedules {
    private EventSchedules() {}

    /** Returns the steps of {@code event}. A constant target is one step. */
    public static List<EventStep> listSteps(EventRecordOrBuilder event) {
        return event.getStepsCount() > 0
                ? event.getStepsList()
                : List.of(EventSteps.createStep(event.getStartMillis(), event.getEndMillis(), event.getTargetWatts()));
    }

    /**
     * Gives {@code event} those of {@code steps} that start before its end, and the target and the start that follow from them.
     *
     * @param hasBegun whether the start is fixed
     */
    public static void setSteps(EventRecord.Builder event, List<EventStep> steps, boolean hasBegun, long nowMillis) {
        long endMillis = event.getEndMillis();
        List<EventStep> kept = new ArrayList<>(steps);
        kept.removeIf(step -> step.getStartMillis() >= endMillis);
        kept.add(
                kept.isEmpty()
                        ? EventSteps.createStep(Math.min(nowMillis, endMillis), endMillis, 0)
                        : kept.removeLast().toBuilder().setEndMillis(endMillis).build());
        event.clearSteps().addAllSteps(kept).setStartMillis(Math.min(event.getStartMillis(), endMillis));
        EventSteps.findShedStep(kept, nowMillis).ifPresent(next -> {
            event.setTargetWatts(EventSteps.findPeakWatts(kept, nowMillis));
            if (!hasBegun) {
                event.setStartMillis(Math.max(nowMillis, next.getStartMillis()));
            }
        });
    }

    /** Returns the steps of {@code event} from its start on, each {@code offsetMillis} later. */
    public static List<EventStep> shiftSteps(EventRecordOrBuilder event, long offsetMillis) {
        return listSteps(event).stream()
                .filter(step -> event.getStartMillis() < step.getEndMillis())
                .map(step -> EventSteps.createStep(
                        Math.max(event.getStartMillis(), step.getStartMillis()) + offsetMillis,
                        step.getEndMillis() + offsetMillis,
                        step.getWatts()))
                .toList();
    }

    /** Returns the target over all regions at {@code timeMillis}, without a ramp-in. It is 0 in a gap and outside the event. */
    public static long getTargetWatts(EventRecordOrBuilder event, long timeMillis) {
        return EventSteps.findShedStep(listSteps(event), timeMillis)
                .filter(step -> step.getStartMillis() <= timeMillis)
                .map(EventStep::getWatts)
                .orElse(0L);
    }

    /** Returns whether {@code event} asks for more than {@code other} at any time from {@code fromMillis} on. */
    public static boolean hasHigherTarget(EventRecord event, EventRecord other, long fromMillis) {
        return Stream.concat(listSteps(event).stream(), listSteps(other).stream())
                .flatMapToLong(step -> LongStream.of(step.getStartMillis(), step.getEndMillis()))
                .map(timeMillis -> Math.max(fromMillis, timeMillis))
                .distinct()
                .anyMatch(timeMillis -> getTargetWatts(event, timeMillis) > getTargetWatts(other, timeMillis));
    }

    /** Returns the duration of the longest occurrence, from the event's start on. */
    public static long computeLongestShedMillis(EventRecordOrBuilder event) {
        return EventSteps.listOccurrences(listSteps(event), event.getStartMillis()).stream()
                .mapToLong(occurrence ->
                        occurrence.getEndMillis() - Math.max(occurrence.getStartMillis(), event.getStartMillis()))
                .max()
                .orElse(0);
    }

    /** Returns the ordered {@code steps} with a step of 0 W between any two that are not contiguous. */
    public static List<EventStep> fillGaps(List<EventStep> steps) {
        List<EventStep> filled = new ArrayList<>();
        for (EventStep step : steps) {
            if (!filled.isEmpty() && filled.getLast().getEndMillis() < step.getStartMillis()) {
                filled.add(EventSteps.createStep(
                        /* startMillis= */ filled.getLast().getEndMillis(), /* endMillis= */ step.getStartMillis(), 0));
            }
            filled.add(step);
        }
        return filled;
    }
}
