package io.gridshed.core.results;

import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.ReadingLoader;
import org.jspecify.annotations.Nullable;

/** What devices report about their commands in their readings, loaded on demand for a few devices at a time. Not thread-safe. */
final class ReadingStatuses {
    /** The size of a block of the reading store. */
    private static final int SLICE_DEVICE_COUNT = 256;

    private final ReadingLoader loader;
    private final IntervalRange intervals;
    private int sliceStartIndex = -1;
    private @Nullable ReadingBlock block;

    /** @param loader returns blocks that include applied indexes */
    ReadingStatuses(ReadingLoader loader, IntervalRange intervals) {
        this.loader = loader;
        this.intervals = intervals;
    }

    /** Returns the index that the device had applied at the end of an interval, or {@link Long#MAX_VALUE} if that is unknown. */
    long getAppliedIndex(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        long appliedIndex = slice == null ? 0 : slice.getAppliedIndex(deviceIndex, intervalOffset - intervals.start());
        return appliedIndex == 0 ? Long.MAX_VALUE : appliedIndex;
    }

    /** Returns whether the interval has a reading that reports a curtailment, or that has no status. */
    boolean mayHaveCurtailed(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        int column = intervalOffset - intervals.start();
        return slice != null
                && slice.getFlags(deviceIndex, column) != 0
                && (slice.getCurtailedSeconds(deviceIndex, column) > 0
                        || slice.getAppliedIndex(deviceIndex, column) == 0);
    }

    private @Nullable ReadingBlock loadSlice(int deviceIndex) {
        int startIndex = deviceIndex / SLICE_DEVICE_COUNT * SLICE_DEVICE_COUNT;
        if (startIndex != sliceStartIndex) {
            sliceStartIndex = startIndex;
            block = loader.loadReadings(startIndex, startIndex + SLICE_DEVICE_COUNT, intervals);
        }
        return block;
    }
}
