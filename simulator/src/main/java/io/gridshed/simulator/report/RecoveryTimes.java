package io.gridshed.simulator.report;

/** Collects one {@link Report.Recovery}. Every device counts as finished, unfinished or interrupted. */
final class RecoveryTimes {

    private final Samples latencies = new Samples();
    private double slowestFinishedSeconds;
    private double longestUnfinishedSeconds;
    private int unfinishedCount;
    private int interruptedCount;

    void addTimes(RecoveryTimes other) {
        latencies.addSamples(other.latencies);
        slowestFinishedSeconds = Math.max(slowestFinishedSeconds, other.slowestFinishedSeconds);
        longestUnfinishedSeconds = Math.max(longestUnfinishedSeconds, other.longestUnfinishedSeconds);
        unfinishedCount += other.unfinishedCount;
        interruptedCount += other.interruptedCount;
    }

    /**
     * @param linkDownMicros when the link next went down, or {@link Long#MAX_VALUE}
     * @param finishedMicros 0 if the device never finished
     */
    void addDevice(long linkUpMicros, long linkDownMicros, long finishedMicros, long runEndMicros) {
        if (finishedMicros != 0 && finishedMicros <= linkDownMicros) {
            double seconds = (finishedMicros - linkUpMicros) / 1e6;
            latencies.addValue(seconds);
            slowestFinishedSeconds = Math.max(slowestFinishedSeconds, seconds);
            return;
        }
        longestUnfinishedSeconds =
                Math.max(longestUnfinishedSeconds, (Math.min(linkDownMicros, runEndMicros) - linkUpMicros) / 1e6);
        if (linkDownMicros == Long.MAX_VALUE) {
            unfinishedCount++;
            latencies.addValue(Double.POSITIVE_INFINITY);
        } else {
            interruptedCount++;
        }
    }

    Report.Recovery buildRecovery() {
        return new Report.Recovery(
                latencies.getCount() - unfinishedCount,
                latencies.getPercentile(95),
                slowestFinishedSeconds,
                unfinishedCount,
                interruptedCount,
                longestUnfinishedSeconds);
    }
}
