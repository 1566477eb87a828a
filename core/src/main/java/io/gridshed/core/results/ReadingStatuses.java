package io.gridshed.core.results;

import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingsExpiredException;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.ReadingLoader;
import org.jspecify.annotations.Nullable;

/** What devices report about their commands in their readings, loaded on demand for a few devices at a time. Not thread-safe. */
final class ReadingStatuses {
    /** The size of a block of the reading store. */
    private static final int SLICE_DEVICE_COUNT = 256;

    private final ReadingLoader loader;
    private final int measuredStart;
    private IntervalRange intervals;
    private int sliceStartIndex = -1;
    private @Nullable ReadingBlock block;

    /**
     * @param loader returns blocks that include applied indexes
     * @param measuredStart results do not pin the readings of {@code intervals} before this offset. Once expired, they count as missing.
     */
    ReadingStatuses(ReadingLoader loader, IntervalRange intervals, int measuredStart) {
        this.measuredStart = measuredStart;
        this.loader = loader;
        this.intervals = intervals;
    }

    /** Returns the index that the device had applied at the end of an interval, or {@link Long#MAX_VALUE} if that is unknown. */
    long getAppliedIndex(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        long appliedIndex = slice == null ? 0 : slice.getAppliedIndex(deviceIndex, intervalOffset - intervals.start());
        return appliedIndex == 0 ? Long.MAX_VALUE : appliedIndex;
    }

    boolean reportsCurtailment(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        return slice != null && slice.getCurtailedSeconds(deviceIndex, intervalOffset - intervals.start()) > 0;
    }

    /** Returns the index of the log entry that stored a reading, or 0 if the reading is missing. */
    long getReadingsIndex(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        return slice == null || intervalOffset < intervals.start()
                ? 0
                : slice.getReadingsIndex(deviceIndex, intervalOffset - intervals.start());
    }

    private @Nullable ReadingBlock loadSlice(int deviceIndex) {
        int startIndex = deviceIndex / SLICE_DEVICE_COUNT * SLICE_DEVICE_COUNT;
        if (startIndex != sliceStartIndex) {
            sliceStartIndex = startIndex;
            try {
                block = loader.loadReadings(startIndex, startIndex + SLICE_DEVICE_COUNT, intervals);
            } catch (ReadingsExpiredException _) {
                intervals = new IntervalRange(measuredStart, intervals.end());
                block = loader.loadReadings(startIndex, startIndex + SLICE_DEVICE_COUNT, intervals);
            }
        }
        return block;
    }
}
