package io.gridshed.registry.device;

import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The homes that have several devices, which an event draws together. Unlike a vendor's group, a home takes part with whichever
 * of its devices are available. A grouped device is drawn with its group, and so is no member of a shared home. Thread-safe.
 */
public final class SharedHomes {
    /** A larger site, or a placeholder ID that many devices have, would be too coarse a step toward a target. */
    public static final int MAX_DEVICE_COUNT = 32;

    /** For each device, the position of its home in the array that was asked for. */
    public record Members(int[] positions, int[] deviceIndexes) {}

    private final DeviceTable table;
    private final HomeIndex index;

    SharedHomes(DeviceTable table) {
        this.table = table;
        index = table.getHomeIndex();
    }

    /** Returns a positive number that identifies the device's shared home, or 0 if it is a member of none. */
    public int getHomeNumber(int deviceIndex) {
        int home = table.getValue(DeviceField.HOME, deviceIndex);
        return toHomeNumber(home, index.countDevices(home), table.getValue(DeviceField.VENDOR_GROUP, deviceIndex));
    }

    /** Returns {@link #getHomeNumber} of each device. */
    public int[] getHomeNumbers(int[] deviceIndexes) {
        int[] homes = table.getValues(DeviceField.HOME, deviceIndexes);
        int[] deviceCounts = index.countDevices(homes);
        int[] groups = table.getValues(DeviceField.VENDOR_GROUP, deviceIndexes);
        for (int i = 0; i < homes.length; i++) {
            homes[i] = toHomeNumber(homes[i], deviceCounts[i], groups[i]);
        }
        return homes;
    }

    private static int toHomeNumber(int home, int deviceCount, int group) {
        // A branch on the size of a home would be mispredicted.
        int outOfRangeMask = ((deviceCount - 2) | (MAX_DEVICE_COUNT - deviceCount)) >> 31;
        return group == 0 ? home & ~outOfRangeMask : 0;
    }

    /** Returns the owned members of {@code homeNumbers}, all of which must be positive. */
    public Members listOwnedMembers(int[] homeNumbers) {
        HomeIndex.HomeMembers listed = index.listDevices(homeNumbers, MAX_DEVICE_COUNT);
        int[] positions = listed.positions().elements();
        int[] deviceIndexes = listed.deviceIndexes().toIntArray();
        int[] groups = table.getValues(DeviceField.VENDOR_GROUP, deviceIndexes);
        int[] ownedFlags = table.getValues(DeviceField.IS_OWNED, deviceIndexes);
        int count = 0;
        for (int i = 0; i < deviceIndexes.length; i++) {
            positions[count] = positions[i];
            deviceIndexes[count] = deviceIndexes[i];
            count += groups[i] == 0 && ownedFlags[i] != 0 ? 1 : 0;
        }
        return new Members(Arrays.copyOf(positions, count), Arrays.copyOf(deviceIndexes, count));
    }

    /** Returns whether the device's {@code home_id} has too many devices to be drawn together. */
    public boolean isInLargeSite(int deviceIndex) {
        return index.countDevices(table.getValue(DeviceField.HOME, deviceIndex)) > MAX_DEVICE_COUNT;
    }

    /** Visits the members of a shared home, owned or not. The number 0 has none. */
    public void forEachMember(int homeNumber, IntConsumer action) {
        if (homeNumber != 0) {
            index.forEachDevice(homeNumber, deviceIndex -> {
                if (table.getValue(DeviceField.VENDOR_GROUP, deviceIndex) == 0) {
                    action.accept(deviceIndex);
                }
            });
        }
    }

    /** Returns a new bitmap of {@code devices} and the other members of their homes. */
    public RoaringBitmap expandToHomes(RoaringBitmap devices) {
        var members = new IntArrayList();
        devices.forEach((int deviceIndex) -> forEachMember(getHomeNumber(deviceIndex), members::add));
        return RoaringBitmap.or(devices, RoaringBitmap.bitmapOfUnordered(members.toIntArray()));
    }

    /** Returns a test of whether a device is a member of the shared home of one of {@code devices}. */
    public IntPredicate createMemberFilter(RoaringBitmap devices) {
        var homeNumbers = new BitSet();
        Bitmaps.forEachBatch(devices, batch -> {
            for (int homeNumber : getHomeNumbers(batch)) {
                homeNumbers.set(homeNumber);
            }
        });
        homeNumbers.clear(0);
        return deviceIndex -> homeNumbers.get(getHomeNumber(deviceIndex));
    }

    /** Returns a new bitmap of those {@code devices} that no earlier one shares a home with. */
    public RoaringBitmap keepFirstMembers(RoaringBitmap devices) {
        var seen = new BitSet();
        return Bitmaps.filterBatches(devices, batch -> {
            int[] homeNumbers = getHomeNumbers(batch);
            int keptCount = 0;
            for (int i = 0; i < batch.length; i++) {
                batch[keptCount] = batch[i];
                keptCount += homeNumbers[i] == 0 || !seen.get(homeNumbers[i]) ? 1 : 0;
                seen.set(homeNumbers[i]);
            }
            return keptCount;
        });
    }
}
