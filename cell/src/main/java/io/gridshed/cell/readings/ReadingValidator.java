package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.proto.readings.EnergyRange;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * The checks that need the clock or the device registry. They run before a reading enters the log, so that the state
 * machine depends on neither. Thread-safe.
 *
 * @param meterRanges maps a device index to its enrolled range
 */
public record ReadingValidator(
        ReadingGrid grid,
        ReadingSettings settings,
        IntFunction<MeterRange> meterRanges,
        LongSupplier regionTimeMillis) {
    /** A reading may end this far in the future, which allows for every valid clock error. */
    private static final Duration FUTURE_TOLERANCE = Duration.ofMinutes(5);

    long getRetentionStartMillis() {
        return regionTimeMillis.getAsLong()
                - Duration.ofDays(settings.retentionDays()).toMillis();
    }

    long getArchiveRetentionStartMillis() {
        return regionTimeMillis.getAsLong()
                - Duration.ofDays(settings.archiveRetentionDays()).toMillis();
    }

    /** An interval must also have begun, since a later release could otherwise give it to another region. */
    long getMaxEndMillis() {
        return regionTimeMillis.getAsLong() + Math.min(FUTURE_TOLERANCE.toMillis(), grid.getIntervalSeconds() * 1000L);
    }

    /** Returns why readings from {@code startMillis} to {@code endMillis} cannot be stored, if they cannot. */
    UploadRejection findRejection(int intervalSeconds, long startMillis, long endMillis) {
        if (!grid.isAligned(startMillis, intervalSeconds)) {
            return UploadRejection.OFF_GRID;
        }
        if (endMillis > getMaxEndMillis()) {
            return UploadRejection.FUTURE;
        }
        return endMillis <= getRetentionStartMillis() ? UploadRejection.EXPIRED : UploadRejection.NONE;
    }

    /** Describes the result of {@link #findRejection} for an operator. */
    Optional<String> findDefect(int intervalSeconds, long startMillis, long endMillis) {
        return switch (findRejection(intervalSeconds, startMillis, endMillis)) {
            case NONE -> Optional.empty();
            case OFF_GRID ->
                Optional.of("interval_start=" + Instant.ofEpochMilli(startMillis) + " with interval_seconds="
                        + intervalSeconds + " is not on the grid of reading_interval_s=" + grid.getIntervalSeconds());
            case FUTURE ->
                Optional.of("the interval that ends at " + Instant.ofEpochMilli(endMillis) + " is in the future");
            case EXPIRED ->
                Optional.of("interval_start=" + Instant.ofEpochMilli(startMillis) + " is older than retention_days="
                        + settings.retentionDays());
        };
    }

    /**
     * Decodes all of {@code batch}, since a malformed chunk in the log would stop every replica. Returns the
     * plausible range of each device that has a value outside it.
     */
    Map<Integer, EnergyRange> findExceededRanges(ReadingBatch batch) {
        Map<Integer, EnergyRange> ranges = new HashMap<>();
        var cursor = new ReadingCursor();
        batch.forEachChunk((deviceIndex, bytes, offset, length) -> {
            cursor.openChunk(bytes, offset, length);
            checkArgument(
                    grid.isAligned(cursor.getFirstIntervalStartMillis(), cursor.getIntervalSeconds()),
                    "A chunk of deviceIndex=%s is not on the grid of intervalSeconds=%s",
                    deviceIndex,
                    grid.getIntervalSeconds());
            cursor.validateRemaining();
            MeterRange range = meterRanges.apply(deviceIndex);
            int minimum = range.getMinimumWattHours(grid.getIntervalSeconds());
            int maximum = range.getMaximumWattHours(grid.getIntervalSeconds());
            if (cursor.getLowestWattHours() < minimum || cursor.getHighestWattHours() > maximum) {
                ranges.put(
                        deviceIndex,
                        EnergyRange.newBuilder()
                                .setMinimumWattHours(minimum)
                                .setMaximumWattHours(maximum)
                                .build());
            }
        });
        return ranges;
    }
}
