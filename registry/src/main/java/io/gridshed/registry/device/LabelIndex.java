package io.gridshed.registry.device;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/** The devices that have each value of one column, so that a narrow scope needs no scan. Thread-safe. */
final class LabelIndex {
    private @Nullable DeviceSet[] devicesByValue = {};

    private final RoaringBitmap labelledDevices = new RoaringBitmap();

    /** A feeder's devices are scattered, so its bitmap takes far more time and memory than a list. It is built on first use. */
    private static final class DeviceSet {
        private final RoaringBitmap devices = new RoaringBitmap();
        private int[] additions = IntArrays.EMPTY_ARRAY;
        private int additionCount;

        void addDevice(int deviceIndex) {
            if (additionCount == additions.length) {
                additions = Arrays.copyOf(additions, additionCount + additionCount / 2 + 4);
            }
            additions[additionCount++] = deviceIndex;
        }

        RoaringBitmap getBitmap() {
            devices.addN(additions, 0, additionCount);
            additions = IntArrays.EMPTY_ARRAY;
            additionCount = 0;
            return devices;
        }
    }

    /** The value 0 means no label, and is not indexed. */
    synchronized void moveDevice(int deviceIndex, int oldValue, int newValue) {
        if (oldValue != 0) {
            getDevices(oldValue).getBitmap().remove(deviceIndex);
            labelledDevices.remove(deviceIndex);
        }
        if (newValue != 0) {
            getDevices(newValue).addDevice(deviceIndex);
            labelledDevices.add(deviceIndex);
        }
    }

    /** Adds the {@code count} devices from {@code firstIndex} on, which have had no label. */
    synchronized void addDevices(int firstIndex, int[] values, int count) {
        var labelled = new int[count];
        int labelledCount = 0;
        for (int position = 0; position < count; position++) {
            if (values[position] != 0) {
                getDevices(values[position]).addDevice(firstIndex + position);
                labelled[labelledCount++] = firstIndex + position;
            }
        }
        labelledDevices.addN(labelled, 0, labelledCount);
    }

    /** Fills an empty index from the first {@code deviceCount} values of {@code column}. */
    synchronized void addColumn(IntColumn column, int deviceCount) {
        int[] countsByValue = IntArrays.EMPTY_ARRAY;
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            int value = column.getValue(deviceIndex);
            countsByValue = IntArrays.grow(countsByValue, value + 1);
            countsByValue[value]++;
        }
        var sets = new DeviceSet[countsByValue.length];
        for (int value = 1; value < sets.length; value++) {
            if (countsByValue[value] > 0) {
                sets[value] = getDevices(value);
                sets[value].additions = new int[countsByValue[value]];
            }
        }
        RoaringBitmapWriter<RoaringBitmap> labelled =
                RoaringBitmapWriter.writer().constantMemory().runCompress(false).get();
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            int value = column.getValue(deviceIndex);
            if (value != 0) {
                sets[value].additions[sets[value].additionCount++] = deviceIndex;
                labelled.add(deviceIndex);
            }
        }
        labelledDevices.or(labelled.get());
    }

    synchronized RoaringBitmap filterLabelledDevices(RoaringBitmap devices) {
        return RoaringBitmap.and(devices, labelledDevices);
    }

    synchronized OptionalInt findFirstDevice(int value, IntPredicate filter) {
        return getDevices(value).getBitmap().stream().filter(filter).findFirst();
    }

    /** Returns a new bitmap of the devices that have one of {@code values}. */
    synchronized RoaringBitmap findDevices(RoaringBitmap values) {
        return RoaringBitmap.or(
                values.stream().mapToObj(value -> getDevices(value).getBitmap()).iterator());
    }

    private DeviceSet getDevices(int value) {
        if (value >= devicesByValue.length) {
            devicesByValue = Arrays.copyOf(devicesByValue, 2 * value + 1);
        }
        DeviceSet devices = devicesByValue[value];
        if (devices == null) {
            devices = new DeviceSet();
            devicesByValue[value] = devices;
        }
        return devices;
    }
}
