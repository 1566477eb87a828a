package io.gridshed.region.results;

import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.readings.ReadingsExpiredException;
import io.gridshed.core.results.proto.TimeRange;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.ReadingLoader;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.core.verification.Verifier;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The reading store as of one index, addressed by the interval offsets of one event. */
record StoredReadings(ReadingSource source, long readingsIndex, VerificationParameters parameters)
        implements ReadingLoader {

    /** Returns the times of all readings that a result with {@code parameters} can depend on. */
    static List<TimeRange> listInputRanges(VerificationParameters parameters) {
        return new Verifier(parameters)
                .listInputRanges().stream()
                        .map(intervals -> convertRange(parameters, intervals))
                        .toList();
    }

    @Override
    public @Nullable ReadingBlock loadReadings(int firstDeviceIndex, int endDeviceIndex, IntervalRange intervals) {
        return loadReadings(firstDeviceIndex, endDeviceIndex, /* selectedDevices= */ null, intervals);
    }

    /** @param selectedDevices see {@link ReadingQuery} */
    @Nullable
    ReadingBlock loadReadings(
            int firstDeviceIndex,
            int endDeviceIndex,
            @Nullable RoaringBitmap selectedDevices,
            IntervalRange intervals) {
        TimeRange range = convertRange(parameters, intervals);
        if (source.getLastChangeIndex(range.getStartMillis(), range.getEndMillis()) == 0) {
            return null;
        }
        return readRange(firstDeviceIndex, endDeviceIndex, selectedDevices, range);
    }

    /**
     * Shortens the look-back to the days that retention has kept.
     *
     * @throws ReadingsExpiredException if the event day itself has expired
     */
    StoredReadings limitLookBack() {
        try {
            listInputRanges(parameters).forEach(range -> readRange(0, 0, /* selectedDevices= */ null, range));
            return this;
        } catch (ReadingsExpiredException e) {
            if (parameters.lookBackDays() == 0) {
                throw e;
            }
            return new StoredReadings(source, readingsIndex, parameters.withLookBackDays(parameters.lookBackDays() - 1))
                    .limitLookBack();
        }
    }

    private ReadingBlock readRange(
            int firstDeviceIndex, int endDeviceIndex, @Nullable RoaringBitmap selectedDevices, TimeRange range) {
        return source.readBlock(new ReadingQuery(
                readingsIndex,
                firstDeviceIndex,
                endDeviceIndex,
                range.getStartMillis(),
                range.getEndMillis(),
                selectedDevices));
    }

    private static TimeRange convertRange(VerificationParameters parameters, IntervalRange intervals) {
        return TimeRange.newBuilder()
                .setStartMillis(
                        parameters.computeIntervalStart(intervals.start()).toEpochMilli())
                .setEndMillis(parameters.computeIntervalStart(intervals.end()).toEpochMilli())
                .build();
    }
}
