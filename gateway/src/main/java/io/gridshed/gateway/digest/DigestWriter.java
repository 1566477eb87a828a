package io.gridshed.gateway.digest;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.gateway.proto.Digest;

/** Collects the rows of one digest. A row holds a whole observation, so it repairs earlier losses. Not thread-safe. */
public final class DigestWriter {
    /** About 80 kB. */
    private static final int TARGET_ROW_COUNT = 8192;

    private final Digest.Builder digest = Digest.newBuilder();
    private int deviceIndex;
    private long confirmedIndex;
    private long heardMillis;
    private long measurement;
    private long measuredIndex;

    public void addDevice(DeviceObservations observations, int nextDeviceIndex) {
        long nextConfirmedIndex = observations.getConfirmedIndex(nextDeviceIndex);
        long nextHeardMillis = observations.getLastHeardMillis(nextDeviceIndex);
        long nextMeasuredIndex = observations.getMeasuredIndex(nextDeviceIndex);
        long nextMeasurement = observations.getMeasurement(nextDeviceIndex);
        digest.addDeviceIndex(nextDeviceIndex - deviceIndex)
                .addConfirmedIndex(nextConfirmedIndex - confirmedIndex)
                .addHeardMillis(nextHeardMillis - heardMillis)
                .addMeasuredIndex(nextMeasuredIndex - measuredIndex)
                .addMeasurement(nextMeasurement - measurement);
        deviceIndex = nextDeviceIndex;
        confirmedIndex = nextConfirmedIndex;
        heardMillis = nextHeardMillis;
        measuredIndex = nextMeasuredIndex;
        measurement = nextMeasurement;
    }

    public boolean isEmpty() {
        return digest.getDeviceIndexCount() == 0;
    }

    public boolean isFull() {
        return digest.getDeviceIndexCount() >= TARGET_ROW_COUNT;
    }

    public Digest buildDigest() {
        return digest.build();
    }
}
