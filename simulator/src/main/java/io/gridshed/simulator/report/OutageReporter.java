package io.gridshed.simulator.report;

import io.gridshed.simulator.history.ReconnectRow;

/** Measures how fast devices recovered from random outages, which may end at any time up to the end of the run. */
final class OutageReporter {
    /** A device that had its link for less at the end of the run is cut short, not unfinished. */
    private static final long CONNECT_LIMIT_MICROS = 60_000_000;

    private static final long DURABLE_LIMIT_MICROS = 120_000_000;

    private final RecoveryTimes reachableTimes = new RecoveryTimes();
    private final RecoveryTimes connectTimes = new RecoveryTimes();
    private final RecoveryTimes durableTimes = new RecoveryTimes();
    private int cutShortCount;

    /** @param linkDownMicros when the link next went down, or {@link Long#MAX_VALUE} */
    void recordRow(ReconnectRow row, long linkDownMicros, long runEndMicros) {
        var period = new LinkPeriod(row.linkUpMicros(), linkDownMicros, runEndMicros);
        boolean isMeasured = period.tryAddDevice(reachableTimes, row.firstContactMicros(), CONNECT_LIMIT_MICROS);
        isMeasured &= period.tryAddDevice(connectTimes, row.currentStateMicros(), CONNECT_LIMIT_MICROS);
        isMeasured &= period.tryAddDevice(durableTimes, row.drainedMicros(), DURABLE_LIMIT_MICROS);
        cutShortCount += isMeasured ? 0 : 1;
    }

    void addReturns(OutageReporter other) {
        reachableTimes.addTimes(other.reachableTimes);
        connectTimes.addTimes(other.connectTimes);
        durableTimes.addTimes(other.durableTimes);
        cutShortCount += other.cutShortCount;
    }

    Report.OutageReturns buildReturns() {
        return new Report.OutageReturns(
                reachableTimes.buildRecovery(),
                connectTimes.buildRecovery(),
                durableTimes.buildRecovery(),
                cutShortCount);
    }

    private record LinkPeriod(long upMicros, long downMicros, long runEndMicros) {
        boolean tryAddDevice(RecoveryTimes times, long finishedMicros, long limitMicros) {
            if (finishedMicros == 0 && runEndMicros - upMicros < limitMicros) {
                return false;
            }
            times.addDevice(upMicros, downMicros, finishedMicros, runEndMicros);
            return true;
        }
    }
}
