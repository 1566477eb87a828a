package io.gridshed.core.device;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.roaringbitmap.RoaringBitmap;

/** The devices that have each value of one column, so that a narrow scope needs no scan. Thread-safe. */
final class LabelIndex {
    private final Int2ObjectMap<RoaringBitmap> devicesByValue = new Int2ObjectOpenHashMap<>();

    /** The value 0 means no label, and is not indexed. */
    synchronized void moveDevice(int deviceIndex, int oldValue, int newValue) {
        if (oldValue != 0) {
            devicesByValue.get(oldValue).remove(deviceIndex);
        }
        if (newValue != 0) {
            devicesByValue
                    .computeIfAbsent(newValue, (int _) -> new RoaringBitmap())
                    .add(deviceIndex);
        }
    }

    /** Returns a new bitmap of the devices that have one of {@code values}. */
    synchronized RoaringBitmap findDevices(RoaringBitmap values) {
        return RoaringBitmap.or(values.stream()
                .filter(devicesByValue::containsKey)
                .mapToObj(devicesByValue::get)
                .iterator());
    }
}
