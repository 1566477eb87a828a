package io.gridshed.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** A count per device, stored as bit planes. Adding or removing a set costs time linear in that set. Not thread-safe. */
final class DeviceCounts {
    /** Plane b holds the devices whose count has bit b set. */
    private final List<RoaringBitmap> planes = new ArrayList<>();

    void incrementCounts(RoaringBitmap devices) {
        RoaringBitmap carry = devices;
        for (int bit = 0; !carry.isEmpty(); bit++) {
            if (bit == planes.size()) {
                planes.add(new RoaringBitmap());
            }
            RoaringBitmap nextCarry = RoaringBitmap.and(carry, planes.get(bit));
            planes.get(bit).xor(carry.clone());
            carry = nextCarry;
        }
    }

    /** Every one of {@code devices} must have a positive count. */
    void decrementCounts(RoaringBitmap devices) {
        RoaringBitmap borrow = devices;
        for (int bit = 0; !borrow.isEmpty(); bit++) {
            RoaringBitmap nextBorrow = RoaringBitmap.andNot(borrow, planes.get(bit));
            planes.get(bit).xor(borrow.clone());
            borrow = nextBorrow;
        }
        while (!planes.isEmpty() && planes.getLast().isEmpty()) {
            planes.removeLast();
        }
    }

    /** Returns an independent copy of the counts of {@code devices}. */
    DeviceCounts copyCounts(RoaringBitmap devices) {
        var copy = new DeviceCounts();
        planes.forEach(plane -> copy.planes.add(RoaringBitmap.and(plane, devices)));
        return copy;
    }

    /** Returns a new bitmap of the devices whose count is not 0. */
    RoaringBitmap findPositive() {
        return RoaringBitmap.or(planes.iterator());
    }

    /** Returns a function from a device index to its present count, for a pass over many devices. */
    IntUnaryOperator createLookup() {
        long[][] words = planes.stream().map(BitSetUtil::toLongArray).toArray(long[][]::new);
        return deviceIndex -> {
            int count = 0;
            for (int bit = 0; bit < words.length; bit++) {
                if (deviceIndex >>> 6 < words[bit].length) {
                    count |= (int) (words[bit][deviceIndex >>> 6] >>> deviceIndex & 1) << bit;
                }
            }
            return count;
        };
    }
}
