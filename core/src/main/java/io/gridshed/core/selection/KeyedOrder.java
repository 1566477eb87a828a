package io.gridshed.core.selection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** A pseudo-random order of all device indexes: ascending by a hash of the key and the index. */
public record KeyedOrder(long key) {
    /** Logged rounds depend on {@link #getRank}. Another hash needs another version, and this one must stay. */
    static final int HASH_VERSION = 1;

    private static final int BATCH_SIZE = 256;

    /** Returns the order of an event's additions and releases. It is independent of other uses of {@code orderKey}. */
    public static KeyedOrder fromOrderKey(long orderKey) {
        return new KeyedOrder(mixBits(~orderKey));
    }

    /** Returns a value that is uniform over the non-negative longs. */
    long getRank(int deviceIndex) {
        return mixBits(key + deviceIndex) >>> 1;
    }

    /** Returns a new bitmap of the first {@code count} of {@code devices}, or all if there are fewer. */
    public RoaringBitmap takeFirst(RoaringBitmap devices, int count) {
        int deviceCount = devices.getCardinality();
        if (count == 0 || count >= deviceCount) {
            return count == 0 ? new RoaringBitmap() : devices.clone();
        }
        // Only the ranks within six standard deviations of the expected boundary are sorted.
        double ranksPerDevice = 0x1p63 / deviceCount;
        for (double margin = 6 * Math.sqrt(count) + 36; ; margin *= 2) {
            var nearBoundary = new IntArrayList();
            RoaringBitmap taken = splitDevices(
                    devices,
                    (long) (Math.max(0, count - margin) * ranksPerDevice),
                    (long) ((count + margin) * ranksPerDevice),
                    nearBoundary);
            int missingCount = count - taken.getCardinality();
            if (missingCount >= 0 && missingCount <= nearBoundary.size()) {
                nearBoundary.unstableSort((int first, int second) -> Long.compare(getRank(first), getRank(second)));
                taken.addN(nearBoundary.elements(), 0, missingCount);
                return taken;
            }
        }
    }

    /** Returns the devices below {@code lowRank}, and adds those from there to {@code highRank} to {@code between}. */
    private RoaringBitmap splitDevices(RoaringBitmap devices, long lowRank, long highRank, IntArrayList between) {
        var below = new RoaringBitmap();
        var batch = new int[BATCH_SIZE];
        for (BatchIterator iterator = devices.getBatchIterator(); iterator.hasNext(); ) {
            below.addN(batch, 0, splitBatch(batch, iterator.nextBatch(batch), lowRank, highRank, between));
        }
        return below;
    }

    private int splitBatch(int[] batch, int deviceCount, long lowRank, long highRank, IntArrayList between) {
        int belowCount = 0;
        for (int i = 0; i < deviceCount; i++) {
            int deviceIndex = batch[i];
            long offset = getRank(deviceIndex) - lowRank;
            if (Long.compareUnsigned(offset, highRank - lowRank) <= 0) {
                between.add(deviceIndex);
            }
            // A branch on a random rank would be mispredicted.
            batch[belowCount] = deviceIndex;
            belowCount += (int) (offset >>> 63);
        }
        return belowCount;
    }

    /** The finalizer of MurmurHash3. It is written out so that no library upgrade can change a logged round. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
        mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return mixed ^ (mixed >>> 33);
    }
}
