package io.gridshed.core.device;

import java.util.BitSet;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Counts the homes of a set of devices. A device without a {@code home_id} counts as a home of its own. */
public final class HomeCounts {
    private HomeCounts() {}

    /** Returns the number of distinct homes of {@code devices}. */
    public static int countHomes(DeviceTable table, RoaringBitmap devices) {
        var homes = new BitSet();
        int unnamedHomeCount = 0;
        for (IntIterator iterator = devices.getIntIterator(); iterator.hasNext(); ) {
            int home = table.getValue(DeviceField.HOME, iterator.next());
            if (home == 0) {
                unnamedHomeCount++;
            } else {
                homes.set(home);
            }
        }
        return homes.cardinality() + unnamedHomeCount;
    }

    /**
     * Returns the expected number of distinct homes among {@code sampleCount} devices, drawn uniformly from
     * {@code candidateCount} of {@code devices}. The candidates are taken to be whole homes, since a home has one link.
     */
    public static long estimateHomes(DeviceTable table, RoaringBitmap devices, long candidateCount, long sampleCount) {
        double fraction = Math.min(1, sampleCount / Math.max(1.0, (double) candidateCount));
        var coveredProbabilities = new IntColumn();
        double homeCount = 0;
        for (IntIterator iterator = devices.getIntIterator(); iterator.hasNext(); ) {
            int home = table.getValue(DeviceField.HOME, iterator.next());
            // A device adds its home if it is drawn and no earlier device of that home was.
            float covered = home == 0 ? 0 : Float.intBitsToFloat(coveredProbabilities.getValue(home));
            double added = fraction * (1 - covered);
            coveredProbabilities.setValue(home, Float.floatToRawIntBits((float) (covered + added)));
            homeCount += added;
        }
        return Math.round(homeCount * candidateCount / Math.max(1, devices.getCardinality()));
    }
}
