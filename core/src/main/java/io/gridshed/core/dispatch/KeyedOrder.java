package io.gridshed.core.dispatch;

import java.util.SplittableRandom;
import org.roaringbitmap.RoaringBitmap;

/**
 * The members of one stratum in a uniformly random order that depends only on the members and the key.
 *
 * <p>This is a Fisher-Yates shuffle that runs only as far as it is read, so selecting a prefix costs one swap per
 * selected device and no sort. Not thread-safe.
 */
final class KeyedOrder {
    private final int[] deviceIndexes;
    private final SplittableRandom random;
    private int shuffledCount;

    KeyedOrder(RoaringBitmap members, long orderKey, int stratumIndex) {
        deviceIndexes = members.toArray();
        random = new SplittableRandom(new SplittableRandom(orderKey + stratumIndex).nextLong());
    }

    int getDeviceCount() {
        return deviceIndexes.length;
    }

    int getDeviceIndex(int position) {
        for (; shuffledCount <= position; shuffledCount++) {
            int otherPosition = random.nextInt(shuffledCount, deviceIndexes.length);
            int deviceIndex = deviceIndexes[otherPosition];
            deviceIndexes[otherPosition] = deviceIndexes[shuffledCount];
            deviceIndexes[shuffledCount] = deviceIndex;
        }
        return deviceIndexes[position];
    }
}
