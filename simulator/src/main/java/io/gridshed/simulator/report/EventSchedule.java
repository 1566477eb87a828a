package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.simulator.history.OperatorRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * An event as the operator's requests define it.
 *
 * @param endMicros the end, the cancel or the end of the run, whichever came first
 * @param selectionMicros when the regions choose the event's first devices
 * @param finishMicros when its last device has returned
 * @param targetMegawattsByMicros the target from each time on
 */
record EventSchedule(
        long startMicros,
        long endMicros,
        long selectionMicros,
        long finishMicros,
        NavigableMap<Long, Double> targetMegawattsByMicros) {
    private static final long SELECTION_LEAD_MICROS = 300_000_000;

    /** @param requests the event's requests that were not refused, in time order */
    static EventSchedule fromRequests(List<RequestAttempts> requests, long runEndMicros) {
        long startMicros = requests.getFirst().getSentMicros();
        long endMicros = runEndMicros;
        long finishMicros = runEndMicros;
        NavigableMap<Long, Double> targets = new TreeMap<>();
        for (RequestAttempts request : requests) {
            OperatorRecord answer = request.answer();
            if (request.hasAction(OperatorRecord.CANCEL_EVENT)) {
                endMicros = Math.min(endMicros, request.getSentMicros());
                finishMicros = Math.min(finishMicros, answer.receivedMicros());
                break;
            }
            startMicros = requireNonNullElse(answer.startMicros(), startMicros);
            endMicros = requireNonNullElse(answer.endMicros(), endMicros);
            finishMicros = requireNonNullElse(answer.hardEndMicros(), finishMicros);
            if (answer.targetMegawatts() != null) {
                targets.put(targets.isEmpty() ? Long.MIN_VALUE : request.getSentMicros(), answer.targetMegawatts());
            }
            List<OperatorRecord.RequestedStep> steps = answer.steps();
            if (steps != null) {
                targets.tailMap(steps.getFirst().startMicros()).clear();
                steps.forEach(step -> targets.put(step.startMicros(), step.targetMegawatts()));
            }
        }
        long selectionMicros =
                Math.max(requests.getFirst().answer().receivedMicros(), startMicros - SELECTION_LEAD_MICROS);
        return new EventSchedule(
                startMicros, Math.min(endMicros, runEndMicros), selectionMicros, finishMicros, targets);
    }

    /** Returns the periods after the start in which the target is 0. */
    Set<Range<Long>> listGaps() {
        RangeSet<Long> gaps = TreeRangeSet.create();
        Maps.filterValues(targetMegawattsByMicros.tailMap(startMicros), megawatts -> megawatts == 0)
                .keySet()
                .forEach(micros -> gaps.add(Range.closedOpen(
                        micros, requireNonNullElse(targetMegawattsByMicros.higherKey(micros), Long.MAX_VALUE))));
        return gaps.asRanges();
    }

    double computeMeanTargetMegawatts(long fromMicros, long toMicros) {
        double sum = 0;
        for (Map.Entry<Long, Double> entry : targetMegawattsByMicros.entrySet()) {
            long untilMicros = requireNonNullElse(targetMegawattsByMicros.higherKey(entry.getKey()), Long.MAX_VALUE);
            long overlapMicros = Math.min(toMicros, untilMicros) - Math.max(fromMicros, entry.getKey());
            sum += entry.getValue() * Math.max(0, overlapMicros);
        }
        return sum / (toMicros - fromMicros);
    }
}
