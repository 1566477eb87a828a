package io.gridshed.simulator.fleet;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Locale;

/**
 * How far a fleet is from ready.
 *
 * @param runningCount the devices of this shard that are not permanently offline
 * @param connectedCount those that have completed a sync
 * @param historyUploadedCount those whose {@code history_h} readings are acknowledged
 */
public record FleetProgress(int runningCount, int connectedCount, int historyUploadedCount) {
    private static final double MIN_READY_FRACTION = 0.95;
    private static final double MAX_TAIL_FRACTION = 0.002;

    /** Returns whether enough devices have finished for a run to start. The others keep trying. */
    @JsonIgnore
    public boolean isReady() {
        return getFinishedCount() >= MIN_READY_FRACTION * runningCount;
    }

    boolean isComplete() {
        return getFinishedCount() == runningCount;
    }

    /** Returns whether only slow devices remain: the fleet is ready, and hardly any have finished since {@code earlier}. */
    boolean hasOnlySlowDevicesLeft(FleetProgress earlier) {
        return isReady() && getFinishedCount() - earlier.getFinishedCount() <= MAX_TAIL_FRACTION * runningCount;
    }

    private int getFinishedCount() {
        return Math.min(connectedCount, historyUploadedCount);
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
