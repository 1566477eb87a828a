package io.gridshed.cellstate.selection;

import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** The rank keys of a {@link KeyedOrder} in one array, for passes over a region. A later device's key is its index. Immutable. */
public final class RankKeys implements IntUnaryOperator {
    private final int[] keys;

    private RankKeys(int deviceCount) {
        keys = new int[deviceCount];
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            keys[deviceIndex] = deviceIndex;
        }
    }

    /** Returns the keys of {@code devices}, and its index for any other device. */
    public static RankKeys copyKeys(RoaringBitmap devices, IntUnaryOperator getRankKey) {
        var copy = new RankKeys(devices.isEmpty() ? 0 : devices.last() + 1);
        devices.forEach((int deviceIndex) -> copy.keys[deviceIndex] = getRankKey.applyAsInt(deviceIndex));
        return copy;
    }

    @Override
    public int applyAsInt(int deviceIndex) {
        return deviceIndex < keys.length ? keys[deviceIndex] : deviceIndex;
    }
}
