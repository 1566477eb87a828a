package io.gridshed.simulator.report;

import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.RecordedDevices;

/** Measures how fast devices recovered from random outages, which may end at any time up to the end of the run. */
final class OutageReporter {
    /** A device that had its link for less at the end of the run is cut short, not unfinished. */
    private static final long CONNECT_LIMIT_MICROS = 60_000_000;

    private static final long DURABLE_LIMIT_MICROS = 120_000_000;

    private final RecordedDevices devices;
    private final long runEndMicros;
    private final RecoveryTimes reachableTimes;
    private final RecoveryTimes connectTimes;
    private final RecoveryTimes durableTimes;
    private int cutShortCount;

    OutageReporter(RecordedDevices devices, LinkOutages outages, long runEndMicros) {
        this.devices = devices;
        this.runEndMicros = runEndMicros;
        reachableTimes = new RecoveryTimes(outages, runEndMicros);
        connectTimes = new RecoveryTimes(outages, runEndMicros);
        durableTimes = new RecoveryTimes(outages, runEndMicros);
    }

    void recordRow(ReconnectRow row) {
        boolean isMeasured = tryAddDevice(reachableTimes, row, row.firstContactMicros(), CONNECT_LIMIT_MICROS);
        isMeasured &= tryAddDevice(connectTimes, row, row.currentStateMicros(), CONNECT_LIMIT_MICROS);
        isMeasured &= tryAddDevice(durableTimes, row, row.drainedMicros(), DURABLE_LIMIT_MICROS);
        cutShortCount += isMeasured ? 0 : 1;
    }

    Report.OutageReturns buildReturns() {
        return new Report.OutageReturns(
                reachableTimes.buildRecovery(),
                connectTimes.buildRecovery(),
                durableTimes.buildRecovery(),
                cutShortCount);
    }

    private boolean tryAddDevice(RecoveryTimes times, ReconnectRow row, long finishedMicros, long limitMicros) {
        if (finishedMicros == 0 && runEndMicros - row.linkUpMicros() < limitMicros) {
            return false;
        }
        times.addDevice(devices.getIndex(row.deviceId()), row.linkUpMicros(), finishedMicros);
        return true;
    }
}
