package io.gridshed.center.devices;

import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.device.PackedRecords;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** Collects packed records into full batches, one series for each cell or region. */
final class BatchCollector {
    /** A valid record is packed in at most 360 bytes, so a batch is below the limit of a log entry. */
    static final int MAX_BATCH_DEVICE_COUNT = 8000;

    /** @param content has a region and packed devices */
    record Batch(DeviceBatch content, int deviceCount) {}

    /** Receives each complete batch. */
    @FunctionalInterface
    interface Sink {
        void acceptBatch(Batch batch) throws IOException;
    }

    private final Sink sink;
    private final Map<String, Batch> partialBatches = new TreeMap<>();

    BatchCollector(Sink sink) {
        this.sink = sink;
    }

    void addRows(String name, DeviceRows.RowGroup rows) throws IOException {
        for (PackedRecords.Encoder records : rows.changedRecords) {
            var empty = new Batch(DeviceBatch.newBuilder().setRegion(name).build(), 0);
            Batch batch = partialBatches.getOrDefault(name, empty);
            if (batch.deviceCount() + records.getRecordCount() > MAX_BATCH_DEVICE_COUNT) {
                sink.acceptBatch(batch);
                batch = empty;
            }
            partialBatches.put(
                    name,
                    new Batch(
                            batch.content().toBuilder()
                                    .addPackedDevices(records.toByteString())
                                    .build(),
                            batch.deviceCount() + records.getRecordCount()));
        }
    }

    void flushBatches() throws IOException {
        for (Batch batch : partialBatches.values()) {
            sink.acceptBatch(batch);
        }
        partialBatches.clear();
    }
}
