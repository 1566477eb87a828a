package io.gridshed.cell.readings;

import com.google.protobuf.ByteString;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;

/** One row of a readings file, on the grid of {@link InMemoryCluster}. */
record FileRow(String deviceId, long startMillis, int intervalCount, int wattHours, boolean isEstimate) {
    ReadingFileBatch.Builder createBatch(String region) {
        ReadingGrid grid = InMemoryCluster.GRID;
        long marker = ReadingMarkers.createRowMarker(grid.getInterval(startMillis), intervalCount, isEstimate);
        var chunk = new ReadingChunk.Builder(grid.getIntervalSeconds());
        for (int offset = 0; offset < intervalCount; offset++) {
            chunk.tryAdd(startMillis + grid.getStartMillis(offset), wattHours, 0, 0, marker);
        }
        ReadingFileBatch.Builder batch = ReadingFileBatch.newBuilder().setRegion(region);
        batch.addRunsBuilder()
                .setDeviceId(deviceId)
                .setReadingsPerRow(intervalCount)
                .setChunk(ByteString.copyFrom(chunk.build().getEncoded()));
        return batch;
    }
}
