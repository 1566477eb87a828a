package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.RecordedDevices;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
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

    /** For each step, the times at which its devices had lost their links. */
    private final Map<Long, Samples> linkDownSecondsByStep = new HashMap<>();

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

    /** A storm starts when its devices are disconnected. The earliest of them were in random outages before that. */
    void excludeStorms(IdlePeriods idlePeriods) {
        drainMicrosByStep.forEach((stepMicros, times) -> {
            Double startSeconds =
                    requireNonNull(linkDownSecondsByStep.get(stepMicros)).getPercentile(5);
            idlePeriods.addActivity(
                    (long) (1e6 * requireNonNull(startSeconds)), Math.min((long) times.getMax(), runEndMicros));
        });
    }

    void recordRow(ReconnectRow row) {
        int device = devices.getIndex(row.deviceId());
        connectTimes.addDevice(device, row.linkUpMicros(), row.currentStateMicros());
        durableTimes.addDevice(device, row.linkUpMicros(), row.drainedMicros());
        long linkDownMicros =
                Math.min(row.linkUpMicros(), outages.findOutageStartMicros(device, row.linkUpMicros() - 1));
        linkDownSecondsByStep
                .computeIfAbsent(row.stepMicros(), _ -> new Samples())
                .addValue(linkDownMicros / 1e6);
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
    }

    private static double toTimeOrInfinity(long micros) {
        return micros == 0 ? Double.POSITIVE_INFINITY : (double) micros;
    }
}
