package io.gridshed.simulator.fleet.runtime;

import io.gridshed.registry.time.TimerWheel;
import io.gridshed.simulator.fleet.readings.ReadingContext;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.fleet.truth.ShedLedgers;

/**
 * What the devices of one group share.
 *
 * @param wakeups one timer per device slot
 * @param overrideMicros how long a resident who overrides a curtailment stays opted out
 */
record GroupContext(
        EventLoop loop,
        TimerWheel wakeups,
        GroupAgents agents,
        AccessNetwork network,
        GroupLog log,
        ReadingContext readings,
        ShedLedgers ledgers,
        ReadinessCounts readiness,
        long overrideMicros) {

    /** How many devices have passed each stage of their start. */
    static final class ReadinessCounts {
        int connectedCount;
        int historyUploadedCount;
        long slowestConnectMicros;
        long slowestHistoryMicros;

        void addConnected(long elapsedMicros) {
            connectedCount++;
            slowestConnectMicros = Math.max(slowestConnectMicros, elapsedMicros);
        }

        void addHistoryUploaded(long elapsedMicros) {
            historyUploadedCount++;
            slowestHistoryMicros = Math.max(slowestHistoryMicros, elapsedMicros);
        }
    }
}
