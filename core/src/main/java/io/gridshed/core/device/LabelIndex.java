package io.gridshed.core.device;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** The devices that have each value of one column, so that a narrow scope needs no scan. Thread-safe. */
final class LabelIndex {
    private static final int MAX_PENDING_COUNT = 1 << 16;

    private final Int2ObjectMap<RoaringBitmap> devicesByValue = new Int2ObjectOpenHashMap<>();
    private final RoaringBitmap labelledDevices = new RoaringBitmap();

    /**
     * Additions, as a value above a device index. An import visits thousands of bitmaps in random order, and sorting its additions
     * saves most of their cache misses.
     */
    private final LongArrayList pendingAdditions = new LongArrayList();

    /** The value 0 means no label, and is not indexed. */
    synchronized void moveDevice(int deviceIndex, int oldValue, int newValue) {
        if (oldValue != 0) {
            applyPendingAdditions();
            devicesByValue.get(oldValue).remove(deviceIndex);
            labelledDevices.remove(deviceIndex);
        }
        if (newValue != 0) {
            labelledDevices.add(deviceIndex);
            pendingAdditions.add((long) newValue << Integer.SIZE | deviceIndex);
        }
        if (pendingAdditions.size() == MAX_PENDING_COUNT) {
            applyPendingAdditions();
        }
    }

    private void applyPendingAdditions() {
        LongArrays.unstableSort(pendingAdditions.elements(), 0, pendingAdditions.size());
        for (int position = 0; position < pendingAdditions.size(); position++) {
            long addition = pendingAdditions.getLong(position);
            devicesByValue
                    .computeIfAbsent((int) (addition >>> Integer.SIZE), (int _) -> new RoaringBitmap())
                    .add((int) addition);
        }
        pendingAdditions.clear();
    }

    synchronized RoaringBitmap filterLabelledDevices(RoaringBitmap devices) {
        return RoaringBitmap.and(devices, labelledDevices);
    }

    synchronized OptionalInt findFirstDevice(int value, IntPredicate filter) {
        applyPendingAdditions();
        return devicesByValue.containsKey(value)
                ? devicesByValue.get(value).stream().filter(filter).findFirst()
                : OptionalInt.empty();
    }

    /** Returns a new bitmap of the devices that have one of {@code values}. */
    synchronized RoaringBitmap findDevices(RoaringBitmap values) {
        applyPendingAdditions();
        return RoaringBitmap.or(values.stream()
                .filter(devicesByValue::containsKey)
                .mapToObj(devicesByValue::get)
                .iterator());
    }
}
