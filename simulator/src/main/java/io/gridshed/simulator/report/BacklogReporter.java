package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.RecordedDevices;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Measures how fast reconnected devices got their state and uploaded their buffers. */
final class BacklogReporter {
    private final RecordedDevices devices;
    private final LinkOutages outages;
    private final long runEndMicros;
    private final RecoveryTimes connectTimes;
    private final RecoveryTimes durableTimes;
    private final Samples currentStateLatencies = new Samples();
    /** For each step, the times of its reconnects and last acknowledgements. */
    private final Map<Long, DoubleSummaryStatistics> drainMicrosByStep = new HashMap<>();

    /** For each step, the times at which its devices lost their links and finished. */
    private final Map<Long, LongSummaryStatistics> activityMicrosByStep = new HashMap<>();

    private long readingCount;
    private int deviceCount;
    private int interruptedCount;

    BacklogReporter(RecordedDevices devices, LinkOutages outages, long runEndMicros) {
        this.devices = devices;
        this.outages = outages;
        this.runEndMicros = runEndMicros;
        connectTimes = new RecoveryTimes(outages, runEndMicros);
        durableTimes = new RecoveryTimes(outages, runEndMicros);
    }

    Report.Backlog buildBacklog() {
        return new Report.Backlog(
                readingCount,
                drainMicrosByStep.values().stream()
                        .mapToDouble(times -> (times.getMax() - times.getMin()) / 1e6)
                        .max()
                        .orElse(0),
                requireNonNullElse(currentStateLatencies.getPercentile(95), 0.0),
                deviceCount,
                interruptedCount,
                connectTimes.buildRecovery(),
                durableTimes.buildRecovery());
    }

    void excludeStorms(IdlePeriods idlePeriods) {
        activityMicrosByStep.values().forEach(times -> idlePeriods.addActivity(times.getMin(), times.getMax()));
    }

    void recordRow(ReconnectRow row) {
        int device = devices.getIndex(row.deviceId());
        connectTimes.addDevice(device, row.linkUpMicros(), row.currentStateMicros());
        durableTimes.addDevice(device, row.linkUpMicros(), row.drainedMicros());
        var activity = activityMicrosByStep.computeIfAbsent(row.stepMicros(), _ -> new LongSummaryStatistics());
        activity.accept(Math.min(row.linkUpMicros(), outages.findOutageStartMicros(device, row.linkUpMicros() - 1)));
        deviceCount++;
        readingCount += row.drainedMicros() == 0 ? 0 : row.backlogReadingCount();
        double currentStateMicros = toTimeOrInfinity(row.currentStateMicros());
        double drainedMicros = toTimeOrInfinity(row.drainedMicros());
        long finishedMicros = (long) Math.max(currentStateMicros, drainedMicros);
        if (!outages.isUpThroughout(device, row.linkUpMicros(), finishedMicros)) {
            interruptedCount++;
            return;
        }
        currentStateLatencies.addValue((currentStateMicros - row.linkUpMicros()) / 1e6);
        var times = drainMicrosByStep.computeIfAbsent(row.stepMicros(), _ -> new DoubleSummaryStatistics());
        times.accept((double) row.linkUpMicros());
        times.accept(drainedMicros);
        activity.accept(Math.min(finishedMicros, runEndMicros));
    }

    private static double toTimeOrInfinity(long micros) {
        return micros == 0 ? Double.POSITIVE_INFINITY : (double) micros;
    }
}
