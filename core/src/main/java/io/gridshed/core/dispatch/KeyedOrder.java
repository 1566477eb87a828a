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
    /** The swaps of one block are independent cache misses, which the processor overlaps. */
    private static final int SHUFFLE_BLOCK_SIZE = 1024;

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
        if (position >= shuffledCount) {
            shuffleUpTo(Math.min(deviceIndexes.length, position + SHUFFLE_BLOCK_SIZE));
        }
        return deviceIndexes[position];
    }

    private void shuffleUpTo(int endPosition) {
        for (int position = shuffledCount; position < endPosition; position++) {
            int otherPosition = random.nextInt(position, deviceIndexes.length);
            int deviceIndex = deviceIndexes[otherPosition];
            deviceIndexes[otherPosition] = deviceIndexes[position];
            deviceIndexes[position] = deviceIndex;
        }
        shuffledCount = endPosition;
    }
}
