package io.gridshed.registry.device;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Counts the homes of a set of devices. A device without a {@code home_id} counts as a home of its own. */
public final class HomeCounts {
    /** Homes are scattered, so a bit set for fewer devices would be mostly empty, and 200 kB in a large region. */
    private static final int MAX_HASHED_DEVICE_COUNT = 4096;

    private HomeCounts() {}

    /** Returns the number of distinct homes of {@code devices}. */
    public static int countHomes(DeviceTable table, RoaringBitmap devices) {
        IntPredicate addHome = devices.cardinalityExceeds(MAX_HASHED_DEVICE_COUNT)
                ? createBitSetAdder()
                : new IntOpenHashSet(devices.getCardinality())::add;
        int homeCount = 0;
        for (IntIterator iterator = devices.getIntIterator(); iterator.hasNext(); ) {
            int home = table.getValue(DeviceField.HOME, iterator.next());
            if (home == 0 || addHome.test(home)) {
                homeCount++;
            }
        }
        return homeCount;
    }

    /** Returns a function that adds a value to a new set, and returns whether it was absent. */
    private static IntPredicate createBitSetAdder() {
        var values = new BitSet();
        return value -> {
            boolean isAbsent = !values.get(value);
            values.set(value);
            return isAbsent;
        };
    }
}
