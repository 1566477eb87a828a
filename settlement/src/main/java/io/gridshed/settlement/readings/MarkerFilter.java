package io.gridshed.settlement.readings;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.List;

/** Keeps the sender of an upload from setting {@link ReadingMarkers}, which decide how a reading counts. Not thread-safe. */
public final class MarkerFilter {
    private final ReadingCursor cursor = new ReadingCursor();
    private final DeviceRegistry registry;

    public MarkerFilter(DeviceRegistry registry) {
        this.registry = registry;
    }

    /** Returns {@code chunk} with sequence number 0 in place of each that no command can have had. The values stay. */
    public ChunkView removeMarkers(int deviceIndex, ChunkView chunk) {
        cursor.openChunk(chunk.getArray(), chunk.getOffset(), chunk.getLength());
        while (cursor.advanceRun(null, Integer.MAX_VALUE) > 0) {
            if (!isPermitted(cursor.getIndex(), deviceIndex)) {
                List<Reading> readings = chunk.toReadings().stream()
                        .map(reading -> removeMarker(reading, deviceIndex))
                        .toList();
                // No reading gains a status, so they still fit into one chunk.
                return ReadingChunk.encodeAll(chunk.getIntervalSeconds(), readings)
                        .getFirst();
            }
        }
        return chunk;
    }

    private Reading removeMarker(Reading reading, int deviceIndex) {
        return isPermitted(reading.appliedSequenceNumber().index(), deviceIndex)
                ? reading
                : new Reading(
                        reading.intervalStartMillis(),
                        reading.energyWattHours(),
                        reading.curtailedSeconds(),
                        SequenceNumber.ZERO);
    }

    /** A connector marks the readings that it has interpolated. */
    private boolean isPermitted(long appliedIndex, int deviceIndex) {
        return !ReadingMarkers.isMarker(appliedIndex)
                || (appliedIndex == ReadingMarkers.ESTIMATE_INDEX
                        && !registry.getConnector(deviceIndex).isEmpty());
    }
}
