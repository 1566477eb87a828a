package io.gridshed.core.dispatch;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.protocol.message.DeviceType;

/** The devices' latest power reports, judged at {@code nowMillis}. */
record DeviceReports(DeviceRegistry registry, DeviceObservations observations, long nowMillis, long timeoutMillis) {
    /** Returns whether {@code measurement} is known and recent enough to describe the present. */
    boolean isRecent(long measurement) {
        return measurement != PowerMeasurement.UNKNOWN
                && nowMillis - PowerMeasurement.getTimeMillis(measurement) <= timeoutMillis;
    }

    boolean isReporting(int deviceIndex) {
        return isRecent(observations.getMeasurement(deviceIndex));
    }

    /**
     * Returns the most that a device drawing {@code powerWatts} could shed at once. A load cannot shed more than it
     * draws, whereas a battery can discharge at its rated power.
     */
    static int getControllableWatts(DeviceType type, int ratedWatts, int powerWatts) {
        return type == DeviceType.BATTERY
                ? Math.max(0, ratedWatts + powerWatts)
                : Math.clamp(powerWatts, 0, ratedWatts);
    }
}
