package io.gridshed.simulator.report;

import io.gridshed.simulator.history.RecordedDevices;
import io.gridshed.simulator.history.RoundRecord;

/** A {@link RoundRecord} with device indexes in place of identifiers. It lists the devices of one partition. */
record Round(
        String eventId,
        String region,
        long eventRevision,
        long epoch,
        long index,
        long committedMicros,
        int addedCount,
        int[] addedDevices,
        int[] releasedDevices) {
    static Round fromRecord(RoundRecord record, RecordedDevices devices) {
        return new Round(
                record.eventId(),
                record.region(),
                record.eventRevision(),
                record.epoch(),
                record.index(),
                record.committedMicros(),
                record.addedCount(),
                record.addedDeviceIds().stream().mapToInt(devices::getIndex).toArray(),
                record.releasedDeviceIds().stream().mapToInt(devices::getIndex).toArray());
    }
}
