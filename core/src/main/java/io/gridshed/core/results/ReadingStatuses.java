package io.gridshed.core.results;

import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.readings.ReadingsExpiredException;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.ReadingLoader;
import org.jspecify.annotations.Nullable;

/** What devices report about their commands in their readings, loaded on demand for a few devices at a time. Not thread-safe. */
final class ReadingStatuses {
    /** The size of a block of the reading store. */
    private static final int SLICE_DEVICE_COUNT = 256;

    private final ReadingLoader loader;
    private final IntervalRange measured;
    private IntervalRange intervals;
    private int sliceStartIndex = -1;
    private @Nullable ReadingBlock block;

    /**
     * @param loader returns blocks that include applied indexes
     * @param measured results do not pin the other readings of {@code intervals}. Once expired, they count as missing.
     */
    ReadingStatuses(ReadingLoader loader, IntervalRange intervals, IntervalRange measured) {
        this.measured = measured;
        this.loader = loader;
        this.intervals = intervals;
    }

    /** Returns the index that the device had applied at the end of an interval, or {@link Long#MAX_VALUE} if that is unknown. */
    long getAppliedIndex(int deviceIndex, int intervalOffset) {
        long appliedIndex = getStoredIndex(deviceIndex, intervalOffset);
        return appliedIndex == 0 || ReadingMarkers.isMarker(appliedIndex) ? Long.MAX_VALUE : appliedIndex;
    }

    /** Returns a reading's applied index or {@linkplain ReadingMarkers marker}, or 0. */
    long getStoredIndex(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        return slice == null ? 0 : slice.getAppliedIndex(deviceIndex, intervalOffset - intervals.start());
    }

    boolean reportsCurtailment(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        return slice != null && slice.getCurtailedSeconds(deviceIndex, intervalOffset - intervals.start()) > 0;
    }

    /** Returns the index of the log entry that stored a reading, or 0 if the reading is missing. */
    long getReadingsIndex(int deviceIndex, int intervalOffset) {
        ReadingBlock slice = loadSlice(deviceIndex);
        return slice == null || intervalOffset < intervals.start() || intervalOffset >= intervals.end()
                ? 0
                : slice.getReadingsIndex(deviceIndex, intervalOffset - intervals.start());
    }

    boolean isLastOfUpload(int deviceIndex, int intervalOffset) {
        long readingsIndex = getReadingsIndex(deviceIndex, intervalOffset);
        return readingsIndex != 0 && readingsIndex != getReadingsIndex(deviceIndex, intervalOffset + 1);
    }

    /** Returns how many consecutive readings, at most {@code maxCount}, one log entry stored with this one. 1 if it is missing. */
    int countUploadedReadings(int deviceIndex, int intervalOffset, int maxCount) {
        long readingsIndex = getReadingsIndex(deviceIndex, intervalOffset);
        int start = intervalOffset;
        int end = intervalOffset + 1;
        while (readingsIndex != 0
                && end - start < maxCount
                && getReadingsIndex(deviceIndex, start - 1) == readingsIndex) {
            start--;
        }
        while (readingsIndex != 0 && end - start < maxCount && getReadingsIndex(deviceIndex, end) == readingsIndex) {
            end++;
        }
        return end - start;
    }

    private @Nullable ReadingBlock loadSlice(int deviceIndex) {
        int startIndex = deviceIndex / SLICE_DEVICE_COUNT * SLICE_DEVICE_COUNT;
        if (startIndex != sliceStartIndex) {
            sliceStartIndex = startIndex;
            try {
                block = loader.loadReadings(startIndex, startIndex + SLICE_DEVICE_COUNT, intervals);
            } catch (ReadingsExpiredException _) {
                intervals = measured;
                block = loader.loadReadings(startIndex, startIndex + SLICE_DEVICE_COUNT, intervals);
            }
        }
        return block;
    }
}
