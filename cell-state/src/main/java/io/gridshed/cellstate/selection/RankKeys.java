package io.gridshed.cellstate.selection;

import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.format.Bitmaps;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** The rank keys of a {@link KeyedOrder} in one array, for passes over a region. A later device's key is its index. Immutable. */
public final class RankKeys implements IntUnaryOperator {
    /** Empty if each key is the device's index. */
    private int[] keys = {};

    private RankKeys() {}

    /** Returns the keys of {@code devices}, and its index for any other device. */
    static RankKeys copyKeys(RoaringBitmap devices, RandomizationUnits units) {
        var copy = new RankKeys();
        Bitmaps.forEachBatch(devices, batch -> {
            int[] keys = units.getRankKeys(batch);
            if (!Arrays.equals(keys, batch)) {
                if (copy.keys.length == 0) {
                    copy.keys = new int[devices.last() + 1];
                    Arrays.setAll(copy.keys, deviceIndex -> deviceIndex);
                }
                for (int i = 0; i < batch.length; i++) {
                    copy.keys[batch[i]] = keys[i];
                }
            }
        });
        return copy;
    }

    @Override
    public int applyAsInt(int deviceIndex) {
        return deviceIndex < keys.length ? keys[deviceIndex] : deviceIndex;
    }
}
