package io.gridshed.region.readings.store;

import java.util.Map;

/**
 * The readings of one log entry.
 *
 * @param packedChunks chunks on the interval grid, packed as by {@code ReadingBatch}
 * @param limitWattHours by device index: the magnitude above which a value is physically impossible
 */
public record LoggedBatch(
        long logIndex, boolean isCorrection, byte[] packedChunks, Map<Integer, Integer> limitWattHours) {}
