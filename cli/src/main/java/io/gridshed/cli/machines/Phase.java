package io.gridshed.cli.machines;

import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.scenario.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A period of a run whose time is explained: an operator's request and what follows from it.
 *
 * @param step null for the computation of a result
 */
record Phase(String name, long startMicros, long endMicros, Report.@Nullable Step step) {
    private static final double MIN_STEP_SECONDS = 3;
    private static final double MAX_STEP_SECONDS = 120;

    /** A step lasts until half as long again as its slowest region's p99, or until the next step. */
    static List<Phase> listPhases(HistoryReader history, Report report) {
        List<OperatorRecord> attempts = history.readRecords(HistoryFile.OPERATOR);
        List<Phase> phases = new ArrayList<>();
        long nextMicros = Long.MAX_VALUE;
        for (Report.Step step : report.steps().reversed()) {
            Double p99Seconds = step.worstRegionReachP99Seconds();
            OptionalLong sentMicros = attempts.stream()
                    .filter(attempt -> attempt.action().equals(step.action())
                            && step.eventId().equals(attempt.eventId())
                            && Objects.equals(
                                    attempt.atSeconds(), step.atSeconds().doubleValue()))
                    .mapToLong(OperatorRecord::sentMicros)
                    .min();
            if (p99Seconds != null && sentMicros.isPresent()) {
                long startMicros = sentMicros.getAsLong();
                long endMicros = startMicros
                        + Timeline.toMicros(Math.clamp(1.5 * p99Seconds, MIN_STEP_SECONDS, MAX_STEP_SECONDS));
                long earliestEndMicros = startMicros + Timeline.toMicros(MIN_STEP_SECONDS);
                phases.add(new Phase(
                        step.action() + " " + step.eventId(),
                        startMicros,
                        Math.clamp(nextMicros, earliestEndMicros, endMicros),
                        step));
                nextMicros = startMicros;
            }
        }
        for (ResultRecord result : history.readRecords(HistoryFile.RESULTS)) {
            if (result.region() == null && result.requestedMicros() != null) {
                phases.add(new Phase(
                        "request_results " + result.eventId(), result.requestedMicros(), result.readMicros(), null));
            }
        }
        phases.sort(Comparator.comparingLong(Phase::startMicros));
        return phases;
    }
}
