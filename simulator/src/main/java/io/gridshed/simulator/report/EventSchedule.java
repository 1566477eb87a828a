package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.history.OperatorRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An event as the operator's requests define it.
 *
 * @param endMicros the end, the cancel or the end of the run, whichever came first
 * @param targetMegawattsByMicros the target from each time on
 */
record EventSchedule(long startMicros, long endMicros, NavigableMap<Long, Double> targetMegawattsByMicros) {
    /** @param requests the event's requests that were not refused, in time order */
    static EventSchedule fromRequests(List<RequestAttempts> requests, long runEndMicros) {
        long startMicros = requests.getFirst().getSentMicros();
        long endMicros = runEndMicros;
        NavigableMap<Long, Double> targets = new TreeMap<>();
        for (RequestAttempts request : requests) {
            OperatorRecord answer = request.answer();
            if (request.hasAction(OperatorRecord.CANCEL_EVENT)) {
                endMicros = Math.min(endMicros, request.getSentMicros());
                break;
            }
            startMicros = requireNonNullElse(answer.startMicros(), startMicros);
            endMicros = requireNonNullElse(answer.endMicros(), endMicros);
            if (answer.targetMegawatts() != null) {
                targets.put(targets.isEmpty() ? Long.MIN_VALUE : request.getSentMicros(), answer.targetMegawatts());
            }
        }
        return new EventSchedule(startMicros, Math.min(endMicros, runEndMicros), targets);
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
