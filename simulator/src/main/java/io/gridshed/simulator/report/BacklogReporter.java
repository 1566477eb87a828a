package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.RecordedDevices;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;

/** Measures how fast reconnected devices got their state and uploaded their buffers. */
final class BacklogReporter {
    private final RecordedDevices devices;
    private final LinkOutages outages;
    private final Samples currentStateLatencies = new Samples();
    /** For each step, the times of its reconnects and last acknowledgements. */
    private final Map<Long, DoubleSummaryStatistics> drainMicrosByStep = new HashMap<>();

    private long readingCount;
    private int deviceCount;
    private int interruptedCount;

    private BacklogReporter(RecordedDevices devices, LinkOutages outages) {
        this.devices = devices;
        this.outages = outages;
    }

    static Report.Backlog buildBacklog(HistoryReader history, RecordedDevices devices, LinkOutages outages) {
        var reporter = new BacklogReporter(devices, outages);
        history.forEachRow(HistoryTables.RECONNECTS, reporter::recordRow);
        return new Report.Backlog(
                reporter.readingCount,
                reporter.drainMicrosByStep.values().stream()
                        .mapToDouble(times -> (times.getMax() - times.getMin()) / 1e6)
                        .max()
                        .orElse(0),
                requireNonNullElse(reporter.currentStateLatencies.getPercentile(95), 0.0),
                reporter.deviceCount,
                reporter.interruptedCount);
    }

    private void recordRow(ReconnectRow row) {
        deviceCount++;
        readingCount += row.drainedMicros() == 0 ? 0 : row.backlogReadingCount();
        double currentStateMicros = toTimeOrInfinity(row.currentStateMicros());
        double drainedMicros = toTimeOrInfinity(row.drainedMicros());
        long finishedMicros = (long) Math.max(currentStateMicros, drainedMicros);
        if (!outages.isUpThroughout(devices.getIndex(row.deviceId()), row.linkUpMicros(), finishedMicros)) {
            interruptedCount++;
            return;
        }
        currentStateLatencies.addValue((currentStateMicros - row.linkUpMicros()) / 1e6);
        var times = drainMicrosByStep.computeIfAbsent(row.stepMicros(), _ -> new DoubleSummaryStatistics());
        times.accept((double) row.linkUpMicros());
        times.accept(drainedMicros);
    }

    private static double toTimeOrInfinity(long micros) {
        return micros == 0 ? Double.POSITIVE_INFINITY : (double) micros;
    }
}
