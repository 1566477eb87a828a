package io.gridshed.simulator.fleet;

import java.util.Locale;

/**
 * How far a fleet is from ready.
 *
 * @param runningCount the devices of this shard that are not permanently offline
 * @param connectedCount those that have completed a sync
 * @param historyUploadedCount those whose {@code history_h} readings are acknowledged
 */
public record FleetProgress(int runningCount, int connectedCount, int historyUploadedCount) {
    public boolean isReady() {
        return connectedCount == runningCount && historyUploadedCount == runningCount;
    }

    public FleetProgress addProgress(FleetProgress other) {
        return new FleetProgress(
                runningCount + other.runningCount,
                connectedCount + other.connectedCount,
                historyUploadedCount + other.historyUploadedCount);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%,d of %,d devices connected, %,d with history uploaded",
                connectedCount,
                runningCount,
                historyUploadedCount);
    }
}
