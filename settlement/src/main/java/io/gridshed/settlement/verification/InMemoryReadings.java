package io.gridshed.settlement.verification;

import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Readings from a file or a proof. Of two readings for one interval the first counts, as in the reading store. */
public final class InMemoryReadings implements ReadingLoader {
    private final NavigableMap<Integer, DeviceReadings> readingsByDeviceIndex = new TreeMap<>();

    public InMemoryReadings(List<DeviceReadings> devices) {
        devices.forEach(device -> readingsByDeviceIndex.put(device.deviceIndex(), device));
    }

    @Override
    public @Nullable ReadingBlock loadReadings(int firstDeviceIndex, int endDeviceIndex, IntervalRange intervals) {
        ReadingBlock block = null;
        for (DeviceReadings device :
                readingsByDeviceIndex.subMap(firstDeviceIndex, endDeviceIndex).values()) {
            int[] offsets = device.intervalOffsets();
            for (int index = 0; index < offsets.length; index++) {
                int intervalCount = ReadingFlags.getIntervalCount(device.flags()[index]);
                if (offsets[index] + intervalCount <= intervals.start() || offsets[index] >= intervals.end()) {
                    continue;
                }
                if (block == null) {
                    // The verifier addresses columns only, so the block's own time axis is arbitrary.
                    long endMillis = intervals.countIntervals() * 1000L;
                    block = new ReadingBlock(new ReadingQuery(0, firstDeviceIndex, endDeviceIndex, 0, endMillis), 1);
                }
                int column = offsets[index] - intervals.start();
                if (intervalCount > 1) {
                    block.setCountingRow(
                            device.deviceIndex(),
                            new LongRow(column, intervalCount, device.energyWh()[index], device.flags()[index], 0));
                    continue;
                }
                boolean isCounted = block.acceptsValue(
                        device.deviceIndex(), column, (device.flags()[index] & ReadingFlags.ESTIMATED) != 0);
                addReading(block, device.deviceIndex(), column, device.energyWh()[index], device.flags()[index]);
                if (isCounted && (device.flags()[index] & ReadingFlags.SPLIT) != 0) {
                    block.markSplit(device.deviceIndex(), column);
                }
            }
        }
        return block;
    }

    private static void addReading(ReadingBlock block, int deviceIndex, int column, int wattHours, int flags) {
        if ((flags & ReadingFlags.CORRECTED) != 0) {
            block.addCorrection(deviceIndex, column, wattHours);
            return;
        }
        block.addValue(deviceIndex, column, wattHours, 0, flags);
        if ((flags & ReadingFlags.CONFLICT) != 0) {
            // A second, different value is the only way to set the conflict flag of a block.
            block.addValue(deviceIndex, column, ~wattHours, 0, flags);
        }
    }
}
