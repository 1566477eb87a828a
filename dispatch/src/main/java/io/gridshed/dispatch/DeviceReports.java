package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.Partition;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.function.IntPredicate;

/**
 * One node's latest power reports, judged at {@code nowMillis}.
 *
 * @param isReplica see {@link Partition}
 */
record DeviceReports(
        DeviceRegistry registry,
        DeviceObservations observations,
        IntPredicate isReplica,
        long nowMillis,
        long timeoutMillis) {
    /** By default 16.5 s, which spans the 12.5 s between the keepalives of two sessions, and one repetition. */
    private static final double RECENT_TIMEOUT_FRACTION = 0.275;

    /** Returns whether the node would know of a recent message of the device. */
    boolean isCovered(int deviceIndex) {
        return isReplica.test(deviceIndex) || nowMillis - observations.getLastHeardMillis(deviceIndex) <= timeoutMillis;
    }

    /** Returns whether the device has missed a keepalive. The timeout spans two of them, with their repetitions. */
    boolean isSilent(int deviceIndex) {
        return isOverdue(deviceIndex, getHeardMillis(deviceIndex) + timeoutMillis / 2, timeoutMillis / 2);
    }

    boolean isHeardRecently(int deviceIndex) {
        return nowMillis - getHeardMillis(deviceIndex) <= RECENT_TIMEOUT_FRACTION * timeoutMillis;
    }

    private long getHeardMillis(int deviceIndex) {
        long measurement = observations.getMeasurement(deviceIndex);
        return Math.max(
                observations.getLastHeardMillis(deviceIndex),
                measurement == PowerMeasurement.UNKNOWN
                        ? DeviceObservations.NONE
                        : PowerMeasurement.getTimeMillis(measurement));
    }

    /**
     * Returns the device's newest measurement, with its power clamped to the enrolled range. Both arms are clamped
     * alike: discarding such reports would depend on treatment, because a curtailed faulty meter reads a valid 0.
     *
     * @return {@link PowerMeasurement#UNKNOWN} if the device reported no power within the timeout plus its refresh
     *     interval. The power of a device without a meter has no meaning.
     */
    long getMeasurement(int deviceIndex) {
        long measurement = observations.getMeasurement(deviceIndex);
        return isUsable(deviceIndex, measurement) ? clampPower(deviceIndex, measurement) : PowerMeasurement.UNKNOWN;
    }

    /** Like {@link #getMeasurement}, but of any age. It tells whether a silent device was last curtailed. */
    long getLastMeasurement(int deviceIndex) {
        long measurement = observations.getMeasurement(deviceIndex);
        return measurement == PowerMeasurement.UNKNOWN ? measurement : clampPower(deviceIndex, measurement);
    }

    /** Returns whether {@link #getMeasurement} is known. */
    boolean isReporting(int deviceIndex) {
        return isUsable(deviceIndex, observations.getMeasurement(deviceIndex));
    }

    /** Returns the age of a reporting device's power. If the device does not state it, it is half of the refresh interval. */
    long getPowerAgeMillis(int deviceIndex) {
        long timeMillis = observations.getPowerTimeMillis(deviceIndex);
        return timeMillis == DeviceObservations.NONE
                ? 500L * registry.getRefreshSeconds(deviceIndex)
                : nowMillis - timeMillis;
    }

    private long clampPower(int deviceIndex, long measurement) {
        int powerWatts = registry.getMeterRange(deviceIndex).clampWatts(PowerMeasurement.getPowerWatts(measurement));
        return PowerMeasurement.replacePower(measurement, powerWatts);
    }

    private boolean isUsable(int deviceIndex, long measurement) {
        return measurement != PowerMeasurement.UNKNOWN
                && !isOverdue(deviceIndex, PowerMeasurement.getTimeMillis(measurement) + timeoutMillis, timeoutMillis);
    }

    /**
     * A slow meter may report its power later than {@code dueMillis}, but its device still sends keepalives, unless a connector speaks
     * for it. A late device that states the age of its power repeats that power at every keepalive.
     */
    private boolean isOverdue(int deviceIndex, long dueMillis, long maxSilenceMillis) {
        return nowMillis > dueMillis
                && (nowMillis > dueMillis + 1000L * registry.getRefreshSeconds(deviceIndex)
                        || (nowMillis - getHeardMillis(deviceIndex) > maxSilenceMillis
                                && registry.getConnector(deviceIndex).isEmpty())
                        || (Telemetry.findTelemetry(registry, deviceIndex) == Telemetry.LATE
                                && observations.getPowerTimeMillis(deviceIndex) != DeviceObservations.NONE));
    }
}
