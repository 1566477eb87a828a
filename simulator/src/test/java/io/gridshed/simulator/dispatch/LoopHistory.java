package io.gridshed.simulator.dispatch;

import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.simulator.appliance.Appliance;
import java.util.BitSet;
import java.util.function.IntFunction;

/** The readings that a closed loop's devices uploaded before its origin. */
record LoopHistory(IntFunction<Appliance> getAppliance, BitSet zeroMeterDevices) implements ReadingSource {
    private static final int INTERVAL_SECONDS = 300;

    @Override
    public int getIntervalSeconds() {
        return INTERVAL_SECONDS;
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        var block = new ReadingBlock(query, INTERVAL_SECONDS);
        for (int deviceIndex = query.findNextDevice(0);
                deviceIndex < query.endDeviceIndex();
                deviceIndex = query.findNextDevice(deviceIndex + 1)) {
            var wattHours = new int[block.getIntervalCount()];
            if (!zeroMeterDevices.get(deviceIndex)) {
                getAppliance
                        .apply(deviceIndex)
                        .fillHistory(query.startMillis(), INTERVAL_SECONDS, wattHours, wattHours.length);
            }
            block.addReadings(deviceIndex, 0, wattHours, 0, wattHours.length, 0);
        }
        return block;
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return 1;
    }
}
