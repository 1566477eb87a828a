package io.gridshed.cell.readings.store;

import io.gridshed.proto.readings.EnergyRange;
import java.util.Map;

/**
 * The readings of one log entry.
 *
 * @param packedChunks chunks on the interval grid, packed as by {@code ReadingBatch}
 * @param plausibleRanges by device index: the range outside which a value is impossible
 */
public record LoggedBatch(
        long logIndex, boolean isCorrection, byte[] packedChunks, Map<Integer, EnergyRange> plausibleRanges) {}
