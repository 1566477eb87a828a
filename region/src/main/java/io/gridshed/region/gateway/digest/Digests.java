package io.gridshed.region.gateway.digest;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.api.gateway.proto.Digest;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.PowerMeasurement;

/** Converts between observations and digests. A digest holds whole observations, so each one repairs earlier losses. */
public final class Digests {
    /** A writer starts a new digest at this many devices, about 200 kB. */
    public static final int TARGET_DEVICE_COUNT = 8192;

    private Digests() {}

    public static void addDevice(Digest.Builder digest, DeviceObservations observations, int deviceIndex) {
        digest.addDeviceIndex(deviceIndex)
                .addConfirmedIndex(observations.getConfirmedIndex(deviceIndex))
                .addHeardMillis(observations.getLastHeardMillis(deviceIndex))
                .addMeasuredIndex(observations.getMeasuredIndex(deviceIndex))
                .addMeasurement(observations.getMeasurement(deviceIndex));
    }

    /** Merges {@code digest} into {@code observations}. Any thread may call this. */
    public static void applyDigest(Digest digest, DeviceObservations observations) {
        int rowCount = digest.getDeviceIndexCount();
        checkArgument(
                digest.getConfirmedIndexCount() == rowCount
                        && digest.getHeardMillisCount() == rowCount
                        && digest.getMeasuredIndexCount() == rowCount
                        && digest.getMeasurementCount() == rowCount,
                "A column of the digest does not have rowCount=%s values",
                rowCount);
        for (int row = 0; row < rowCount; row++) {
            int deviceIndex = digest.getDeviceIndex(row);
            observations.recordConfirmation(deviceIndex, digest.getConfirmedIndex(row));
            observations.recordContact(deviceIndex, digest.getHeardMillis(row));
            if (digest.getMeasurement(row) != PowerMeasurement.UNKNOWN) {
                observations.recordMeasurement(deviceIndex, digest.getMeasurement(row), digest.getMeasuredIndex(row));
            }
        }
    }
}
