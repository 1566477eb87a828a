package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * How the devices of one simulator process started. The slowest times count from a device's first boot, and leave out
 * devices whose link went down before they had finished.
 *
 * @param unconnectedAtStartCount devices without a completed sync at time 0
 * @param historyPendingAtStartCount devices whose history was not yet acknowledged at time 0
 * @param neverConnectedCount devices without a completed sync at the end of the run
 * @param historyNeverUploadedCount devices whose history was not acknowledged at the end of the run
 */
public record StartupRecord(
        int unconnectedAtStartCount,
        int historyPendingAtStartCount,
        int neverConnectedCount,
        int historyNeverUploadedCount,
        @JsonProperty("slowest_connect_s") double slowestConnectSeconds,
        @JsonProperty("slowest_history_s") double slowestHistorySeconds) {
    public StartupRecord addShard(StartupRecord other) {
        return new StartupRecord(
                unconnectedAtStartCount + other.unconnectedAtStartCount,
                historyPendingAtStartCount + other.historyPendingAtStartCount,
                neverConnectedCount + other.neverConnectedCount,
                historyNeverUploadedCount + other.historyNeverUploadedCount,
                Math.max(slowestConnectSeconds, other.slowestConnectSeconds),
                Math.max(slowestHistorySeconds, other.slowestHistorySeconds));
    }
}
