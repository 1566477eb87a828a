package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.history.ReconnectRow;
import java.util.HashMap;
import java.util.Map;

/** Measures how fast reconnected devices got their state and uploaded their buffers. */
final class BacklogReporter {
    private final RecoveryTimes connectTimes = new RecoveryTimes();
    private final RecoveryTimes durableTimes = new RecoveryTimes();
    private final Samples currentStateLatencies = new Samples();
    /** For each step, the time from its first reconnect to its last acknowledgement. */
    private final Map<Long, Drain> drainMicrosByStep = new HashMap<>();

    /** For each step, the times at which its devices had lost their links. */
    private final Map<Long, Samples> linkDownSecondsByStep = new HashMap<>();

    private long readingCount;
    private int deviceCount;
    private int interruptedCount;

    private record Drain(long startMicros, double endMicros) {
        Drain addDrain(Drain other) {
            return new Drain(Math.min(startMicros, other.startMicros), Math.max(endMicros, other.endMicros));
        }
    }

    void addBacklog(BacklogReporter other) {
        connectTimes.addTimes(other.connectTimes);
        durableTimes.addTimes(other.durableTimes);
        currentStateLatencies.addSamples(other.currentStateLatencies);
        other.drainMicrosByStep.forEach((step, drain) -> drainMicrosByStep.merge(step, drain, Drain::addDrain));
        other.linkDownSecondsByStep.forEach(
                (step, samples) -> linkDownSecondsByStep.merge(step, samples, Samples::addSamples));
        readingCount += other.readingCount;
        deviceCount += other.deviceCount;
        interruptedCount += other.interruptedCount;
    }

    Report.Backlog buildBacklog() {
        return new Report.Backlog(
                readingCount,
                drainMicrosByStep.values().stream()
                        .mapToDouble(drain -> (drain.endMicros() - (double) drain.startMicros()) / 1e6)
                        .max()
                        .orElse(0),
                requireNonNullElse(currentStateLatencies.getPercentile(95), 0.0),
                deviceCount,
                interruptedCount,
                connectTimes.buildRecovery(),
                durableTimes.buildRecovery());
    }

    /** A storm starts when its devices are disconnected. The earliest of them were in random outages before that. */
    void excludeStorms(IdlePeriods idlePeriods, long runEndMicros) {
        drainMicrosByStep.forEach((stepMicros, drain) -> {
            Double startSeconds =
                    requireNonNull(linkDownSecondsByStep.get(stepMicros)).getPercentile(5);
            idlePeriods.addActivity(
                    (long) (1e6 * requireNonNull(startSeconds)), Math.min((long) drain.endMicros(), runEndMicros));
        });
    }

    void recordRow(ReconnectRow row, int device, LinkOutages outages, long runEndMicros) {
        long nextDownMicros = outages.findNextDownMicros(device, row.linkUpMicros());
        connectTimes.addDevice(row.linkUpMicros(), nextDownMicros, row.currentStateMicros(), runEndMicros);
        durableTimes.addDevice(row.linkUpMicros(), nextDownMicros, row.drainedMicros(), runEndMicros);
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
        drainMicrosByStep.merge(row.stepMicros(), new Drain(row.linkUpMicros(), drainedMicros), Drain::addDrain);
    }

    private static double toTimeOrInfinity(long micros) {
        return micros == 0 ? Double.POSITIVE_INFINITY : (double) micros;
    }
}
