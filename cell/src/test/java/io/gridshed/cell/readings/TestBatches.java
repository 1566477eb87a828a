package io.gridshed.cell.readings;

import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;

/** Builds readings on a grid of 300 s. */
public final class TestBatches {
    public static final ReadingGrid GRID = new ReadingGrid(300);

    /** The first interval of a partition in 2027. */
    public static final long FIRST_INTERVAL = GRID.getFirstInterval(83_300);

    private TestBatches() {}

    public static long toMillis(int intervalOffset) {
        return GRID.getStartMillis(FIRST_INTERVAL + intervalOffset);
    }

    public static ReadingChunk createChunk(int intervalOffset, int... wattHours) {
        var chunk = new ReadingChunk.Builder(GRID.getIntervalSeconds());
        for (int i = 0; i < wattHours.length; i++) {
            chunk.tryAdd(toMillis(intervalOffset + i), wattHours[i], 0, 0, 0);
        }
        return chunk.build();
    }

    public static ReadingBatch createBatch(int deviceIndex, ReadingChunk chunk) {
        var batch = new ReadingBatch();
        batch.addChunk(deviceIndex, chunk.getEncoded(), 0, chunk.getEncoded().length);
        return batch;
    }

    public static byte[] packBatch(ReadingBatch batch) {
        return batch.toByteArray();
    }
}
