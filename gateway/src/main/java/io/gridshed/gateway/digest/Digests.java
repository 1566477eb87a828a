package io.gridshed.gateway.digest;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.gateway.proto.Digest;

/** Reads the digests that a {@link DigestWriter} builds. */
public final class Digests {
    private Digests() {}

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
        int deviceIndex = 0;
        long confirmedIndex = 0;
        long heardMillis = 0;
        long measurement = 0;
        long measuredIndex = 0;
        for (int row = 0; row < rowCount; row++) {
            deviceIndex += digest.getDeviceIndex(row);
            confirmedIndex += digest.getConfirmedIndex(row);
            heardMillis += digest.getHeardMillis(row);
            measurement += digest.getMeasurement(row);
            measuredIndex += digest.getMeasuredIndex(row);
            observations.recordConfirmation(deviceIndex, confirmedIndex);
            observations.recordContact(deviceIndex, heardMillis);
            if (measurement != PowerMeasurement.UNKNOWN) {
                observations.recordMeasurement(deviceIndex, measurement, measuredIndex);
            }
        }
    }
}
