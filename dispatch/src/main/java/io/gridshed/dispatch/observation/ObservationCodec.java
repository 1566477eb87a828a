package io.gridshed.dispatch.observation;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.proto.observation.ObservationRows;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Copies observations between nodes. A row holds a device's whole observation, so it supersedes all earlier rows. */
public final class ObservationCodec {
    private ObservationCodec() {}

    public static ObservationRows encodeRows(DeviceObservations observations, int[] deviceIndexes) {
        var rows = ObservationRows.newBuilder();
        int previousDeviceIndex = 0;
        long previousConfirmedIndex = 0;
        long previousHeardMillis = 0;
        long previousMeasuredIndex = 0;
        long previousMeasurement = 0;
        for (int row = 0; row < deviceIndexes.length; row++) {
            observations.prefetchBatchAt(deviceIndexes, row);
            int deviceIndex = deviceIndexes[row];
            long confirmedIndex = observations.getConfirmedIndex(deviceIndex);
            long heardMillis = observations.getLastHeardMillis(deviceIndex);
            long measuredIndex = observations.getMeasuredIndex(deviceIndex);
            long measurement = observations.getMeasurement(deviceIndex);
            rows.addDeviceIndex(deviceIndex - previousDeviceIndex)
                    .addConfirmedIndex(confirmedIndex - previousConfirmedIndex)
                    .addHeardMillis(heardMillis - previousHeardMillis)
                    .addMeasuredIndex(measuredIndex - previousMeasuredIndex)
                    .addMeasurement(measurement - previousMeasurement);
            previousDeviceIndex = deviceIndex;
            previousConfirmedIndex = confirmedIndex;
            previousHeardMillis = heardMillis;
            previousMeasuredIndex = measuredIndex;
            previousMeasurement = measurement;
        }
        if (IntStream.of(deviceIndexes)
                .anyMatch(index -> observations.getPowerTimeMillis(index) != DeviceObservations.NONE)) {
            long previousSeconds = 0;
            for (int deviceIndex : deviceIndexes) {
                long seconds = observations.getPowerTimeMillis(deviceIndex) / 1000;
                rows.addPowerTimeSeconds(seconds - previousSeconds);
                previousSeconds = seconds;
            }
        }
        return rows.build();
    }

    /** Merges {@code rows} into {@code observations}, and passes the index of each merged device to {@code listener}. */
    public static void applyRows(ObservationRows rows, DeviceObservations observations, IntConsumer listener) {
        int rowCount = rows.getDeviceIndexCount();
        checkArgument(
                rows.getConfirmedIndexCount() == rowCount
                        && rows.getHeardMillisCount() == rowCount
                        && rows.getMeasuredIndexCount() == rowCount
                        && rows.getMeasurementCount() == rowCount
                        && (rows.getPowerTimeSecondsCount() == rowCount || rows.getPowerTimeSecondsCount() == 0),
                "A column of the observations does not have rowCount=%s values",
                rowCount);
        var deviceIndexes = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            deviceIndexes[row] = (row == 0 ? 0 : deviceIndexes[row - 1]) + rows.getDeviceIndex(row);
        }
        long confirmedIndex = 0;
        long heardMillis = 0;
        long measurement = 0;
        long measuredIndex = 0;
        long powerTimeSeconds = 0;
        for (int row = 0; row < rowCount; row++) {
            observations.prefetchBatchAt(deviceIndexes, row);
            int deviceIndex = deviceIndexes[row];
            confirmedIndex += rows.getConfirmedIndex(row);
            heardMillis += rows.getHeardMillis(row);
            measurement += rows.getMeasurement(row);
            measuredIndex += rows.getMeasuredIndex(row);
            observations.recordConfirmation(deviceIndex, confirmedIndex);
            observations.recordContact(deviceIndex, heardMillis);
            if (measurement != PowerMeasurement.UNKNOWN) {
                observations.recordMeasurement(deviceIndex, measurement, measuredIndex);
            }
            powerTimeSeconds += row < rows.getPowerTimeSecondsCount() ? rows.getPowerTimeSeconds(row) : 0;
            if (powerTimeSeconds != 0) {
                observations.recordPowerTime(deviceIndex, 1000 * powerTimeSeconds);
            }
            listener.accept(deviceIndex);
        }
    }
}
