package io.gridshed.cli.interoperability;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.List;

/** A device that uses none of Gridshed's protocol code. Each method fails after a timeout. */
interface IndependentDevice extends Closeable {
    int READING_INTERVAL_S = 2;

    /** Returns once a node has answered a sync with the current state. */
    void awaitSync() throws Exception;

    /** Returns once the device has received a curtailment by {@code eventId}, and confirmed it. */
    void awaitCurtailment(String eventId) throws Exception;

    void awaitRelease() throws Exception;

    /** Returns once a node has acknowledged the reading of an interval in which the device was curtailed. */
    UploadedReading awaitStoredReading() throws Exception;

    record UploadedReading(long startMillis, int energyWattHours) {
        /** Returns a reading for the interval that contains the present time. */
        static UploadedReading createCurrent(int energyWattHours) {
            long intervalMillis = READING_INTERVAL_S * 1000L;
            return new UploadedReading(System.currentTimeMillis() / intervalMillis * intervalMillis, energyWattHours);
        }
    }

    /** One row of {@code credentialsFile}, with the address of its only bootstrap node. */
    record Provisioning(
            String deviceId, String key, String host, int devicePort, int mqttPort, Path credentialsFile, Path caFile) {
        static Provisioning parseRow(String row, Path credentialsFile, Path caFile) {
            List<String> fields = Splitter.on(CharMatcher.anyOf(",:/")).splitToList(row);
            return new Provisioning(
                    fields.get(0),
                    fields.get(1),
                    fields.get(2),
                    Integer.parseInt(fields.get(3)),
                    Integer.parseInt(fields.get(5)),
                    credentialsFile,
                    caFile);
        }
    }
}
