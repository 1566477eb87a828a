package io.gridshed.simulator.report;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RunRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the time of a run in which no event ran, and no request, server fault or storm had a recent effect. */
final class IdlePeriods {
    private static final long SETTLING_AFTER_START_MICROS = 5_000_000;
    private static final long SETTLING_MICROS = 30_000_000;
    private static final long MIN_LENGTH_MICROS = 10_000_000;
    /** The end of a longer period shows the steady state, with adapted keepalives. */
    private static final long MAX_LENGTH_MICROS = 600_000_000;

    private final RangeSet<Long> periods = TreeRangeSet.create();

    IdlePeriods(HistoryReader history, RunRecord run, long endMicros, List<RequestAttempts> requests) {
        periods.add(Range.closedOpen(Math.min(run.startMicros() + SETTLING_AFTER_START_MICROS, endMicros), endMicros));
        history.forEachRecord(
                HistoryFile.OPERATOR, attempt -> addActivity(attempt.sentMicros(), attempt.receivedMicros()));
        // A node may stay down or cut off, so no time after a fault is idle.
        history.forEachRecord(HistoryFile.SERVER_FAULTS, fault -> addActivity(fault.startedMicros(), endMicros));
        Map<String, Long> startByEventId = new HashMap<>();
        Map<String, Long> endByEventId = new HashMap<>();
        for (RequestAttempts request : requests) {
            if (request.mayHaveEffect()) {
                OperatorRecord answer = request.answer();
                startByEventId.putIfAbsent(request.getEventId(), request.getSentMicros());
                long restoreMicros = 1_000_000 * Objects.requireNonNullElse(answer.restoreWindowSeconds(), 0L);
                long defaultEndMicros = request.hasAction(OperatorRecord.CANCEL_EVENT)
                        ? answer.receivedMicros() + restoreMicros
                        : endMicros;
                endByEventId.put(
                        request.getEventId(),
                        Math.min(defaultEndMicros, Objects.requireNonNullElse(answer.hardEndMicros(), endMicros)));
            }
        }
        startByEventId.forEach(
                (eventId, startMicros) -> addActivity(startMicros, endByEventId.getOrDefault(eventId, endMicros)));
    }

    void addActivity(long startMicros, long endMicros) {
        periods.remove(Range.closedOpen(startMicros, Math.max(startMicros, endMicros) + SETTLING_MICROS));
    }

    @Nullable
    Range<Long> findLongestPeriod() {
        return periods.asRanges().stream()
                .filter(period -> getLength(period) >= MIN_LENGTH_MICROS)
                .max(comparingLong(IdlePeriods::getLength))
                .map(period -> period.intersection(Range.atLeast(period.upperEndpoint() - MAX_LENGTH_MICROS)))
                .orElse(null);
    }

    private static long getLength(Range<Long> period) {
        return period.upperEndpoint() - period.lowerEndpoint();
    }
}
