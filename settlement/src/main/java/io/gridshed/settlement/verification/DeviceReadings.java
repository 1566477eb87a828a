package io.gridshed.settlement.verification;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Readings of one device, in parallel arrays.
 *
 * @param intervalOffsets the first interval of each reading, where 0 is the event window's first interval
 * @param flags the {@link io.gridshed.settlement.readings.ReadingFlags} of each reading, which include the length of a long row
 */
public record DeviceReadings(int deviceIndex, int[] intervalOffsets, int[] energyWh, int[] flags) {
    public DeviceReadings {
        if (energyWh.length != intervalOffsets.length || flags.length != intervalOffsets.length) {
            throw new IllegalArgumentException(
                    "The reading arrays of device_index=" + deviceIndex + " differ in length");
        }
    }

    /** Returns what {@link ResultRow#inputHash} is for a row that depends on exactly these readings. */
    public String computeInputHash() {
        InputHasher hasher = new InputHasher();
        for (int index = 0; index < intervalOffsets.length; index++) {
            hasher.acceptReading(intervalOffsets[index], energyWh[index], flags[index]);
        }
        return hasher.finishHash();
    }

    /** Collects readings in the order of the calls. */
    public static final class Builder implements ReadingConsumer {
        private final IntArrayList intervalOffsets = new IntArrayList();
        private final IntArrayList energyWh = new IntArrayList();
        private final IntArrayList flags = new IntArrayList();

        @Override
        public void acceptReading(int intervalOffset, int wattHours, int readingFlags) {
            intervalOffsets.add(intervalOffset);
            energyWh.add(wattHours);
            flags.add(readingFlags);
        }

        public DeviceReadings buildReadings(int deviceIndex) {
            return new DeviceReadings(
                    deviceIndex, intervalOffsets.toIntArray(), energyWh.toIntArray(), flags.toIntArray());
        }
    }
}
