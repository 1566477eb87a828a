package io.gridshed.settlement.results;

import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.results.DeviceTimeline.Period;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Proves from a device's readings that it had left one event for another before the log has its confirmation. A reading has the index
 * of the command that the device had at the interval's end. It loads an interval of a page only if two periods overlap at its end.
 */
final class AppliedCommands {
    private record BlockKey(int firstDeviceIndex, int offset) {}

    private final VerificationParameters parameters;
    private final ReadingLoader statusLoader;
    private final int blockDeviceCount;
    private final Map<BlockKey, Optional<ReadingBlock>> blocks = new HashMap<>();

    /**
     * @param statusLoader returns blocks with applied indexes, on the devices' grid
     * @param blockDeviceCount the number of devices to load at once
     */
    AppliedCommands(VerificationParameters parameters, ReadingLoader statusLoader, int blockDeviceCount) {
        this.parameters = parameters;
        this.statusLoader = statusLoader;
        this.blockDeviceCount = blockDeviceCount;
    }

    /** Returns the first end of an interval within {@code older} at which its device had the command of {@code newer}, or else its end. */
    long findEndMillis(Period older, Period newer) {
        // Both events must read the same intervals, and the newer one has none before its ramp-in.
        long overlapMillis = Math.max(newer.startMillis(), newer.extent().getRampInStartMillis());
        if (parameters.resolveMethodVersion() < 6 || overlapMillis >= older.endMillis()) {
            return older.endMillis();
        }
        IntervalRange measured = parameters.computeMeasuredRange();
        int firstOffset = parameters.computeIntervalOffset(Instant.ofEpochMilli(overlapMillis));
        for (int offset = Math.max(firstOffset, measured.start()); offset < measured.end(); offset++) {
            long endMillis = parameters.computeIntervalStart(offset + 1).toEpochMilli();
            if (endMillis >= older.endMillis()) {
                break;
            }
            if (readAppliedIndex(older.deviceIndex(), offset) >= newer.commandIndex()) {
                return endMillis;
            }
        }
        return older.endMillis();
    }

    /** Returns 0 if the interval's last reading is missing or has no status. */
    private long readAppliedIndex(int deviceIndex, int offset) {
        int firstIndex = deviceIndex - deviceIndex % blockDeviceCount;
        return blocks.computeIfAbsent(
                        new BlockKey(firstIndex, offset),
                        _ -> Optional.ofNullable(statusLoader.loadReadings(
                                firstIndex, firstIndex + blockDeviceCount, new IntervalRange(offset, offset + 1))))
                .map(block -> block.getAppliedIndex(deviceIndex, block.getIntervalCount() - 1))
                .filter(appliedIndex -> !ReadingMarkers.isMarker(appliedIndex))
                .orElse(0L);
    }
}
