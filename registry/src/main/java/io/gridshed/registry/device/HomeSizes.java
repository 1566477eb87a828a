package io.gridshed.registry.device;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/** How many homes have each number of devices, among a set of devices. Immutable. */
public final class HomeSizes {
    private final Int2IntOpenHashMap homeCountsBySize = new Int2IntOpenHashMap();
    private final int deviceCount;

    /**
     * A device without a {@code home_id} counts as a home of its own.
     *
     * @param weight how many homes each home of {@code devices} stands for
     */
    public HomeSizes(DeviceTable table, RoaringBitmap devices, int weight) {
        int[] homes = devices.toArray();
        Arrays.setAll(homes, i -> table.getValue(DeviceField.HOME, homes[i]));
        Arrays.sort(homes);
        deviceCount = weight * homes.length;
        int start = 0;
        for (int end = 1; end <= homes.length; end++) {
            if (end == homes.length || homes[start] == 0 || homes[end] != homes[start]) {
                homeCountsBySize.addTo(end - start, weight);
                start = end;
            }
        }
    }

    public int getDeviceCount() {
        return deviceCount;
    }

    /**
     * Returns the expected number of distinct homes among {@code sampleCount} devices, drawn uniformly from
     * {@code candidateCount} of the devices. The candidates are taken to be whole homes, since a home has one link.
     */
    public long estimateHomes(long candidateCount, long sampleCount) {
        double fraction = Math.min(1, sampleCount / Math.max(1.0, (double) candidateCount));
        double homeCount = homeCountsBySize.int2IntEntrySet().stream()
                .mapToDouble(entry -> entry.getIntValue() * (1 - Math.pow(1 - fraction, entry.getIntKey())))
                .sum();
        return Math.round(homeCount * candidateCount / Math.max(1, deviceCount));
    }
}
