package io.gridshed.core.device;

import io.gridshed.core.format.Bitmaps;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sets of devices that an event selects, holds out and releases only together. The owned devices of one
 * {@code vendor_group} are a unit, and any other device is its own. Thread-safe. Each method takes time linear in the
 * devices of larger units, besides copying its argument.
 */
public final class RandomizationUnits {
    private final DeviceTable table;
    private final SharedHomes homes;

    RandomizationUnits(DeviceTable table) {
        this.table = table;
        homes = new SharedHomes(table);
    }

    /** Returns the homes, whose devices share a rank and an arm, but need not be commanded together. */
    public SharedHomes getHomes() {
        return homes;
    }

    /** Returns what a device's rank is a hash of: a negative number for a group or a shared home, or else its index. */
    public int getRankKey(int deviceIndex) {
        int group = table.getValue(DeviceField.VENDOR_GROUP, deviceIndex);
        if (group != 0) {
            return Integer.MIN_VALUE + group;
        }
        int homeKey = -homes.getHomeNumber(deviceIndex);
        return homeKey | (deviceIndex & ~(homeKey >> 31));
    }

    public boolean isGrouped(int deviceIndex) {
        return table.getValue(DeviceField.VENDOR_GROUP, deviceIndex) != 0;
    }

    /** Returns the unit's first device, whose stratum and rank the whole unit has. */
    public int findRepresentative(int deviceIndex) {
        return isGrouped(deviceIndex) ? table.findFirstDevice(DeviceField.VENDOR_GROUP, deviceIndex) : deviceIndex;
    }

    /** Returns a new bitmap of a device and the others that have its group, owned or not. */
    public RoaringBitmap findGroupDevices(int deviceIndex) {
        int connector = table.getValue(DeviceField.CONNECTOR, deviceIndex);
        RoaringBitmap members = Bitmaps.filterBitmap(
                table.findLabelledDevices(
                        DeviceField.VENDOR_GROUP, List.of(table.getName(DeviceField.VENDOR_GROUP, deviceIndex))),
                member -> table.getValue(DeviceField.CONNECTOR, member) == connector);
        members.add(deviceIndex);
        return members;
    }

    /** Returns a new bitmap of the units that are entirely in {@code devices}. */
    public RoaringBitmap keepWholeUnits(RoaringBitmap devices) {
        return filterUnits(devices, devices::contains);
    }

    /** Returns a new bitmap of the units that have a member in {@code devices}. */
    public RoaringBitmap expandToUnits(RoaringBitmap devices) {
        return filterUnits(devices, _ -> true);
    }

    /** Returns a new bitmap of the units that have most members in {@code devices}. */
    public RoaringBitmap roundToUnits(RoaringBitmap devices) {
        return filterUnits(
                devices, members -> 2 * RoaringBitmap.andCardinality(members, devices) > members.getCardinality());
    }

    /** Returns a new bitmap of the representatives among {@code devices}. */
    public RoaringBitmap keepRepresentatives(RoaringBitmap devices) {
        RoaringBitmap representatives = filterUnits(devices, _ -> false);
        forEachGroup(devices, members -> representatives.add(members.first()));
        representatives.and(devices);
        return representatives;
    }

    /** Returns the mean number of devices per unit of {@code devices}, and 1 if there is none. */
    public double computeMeanSize(RoaringBitmap devices) {
        return Math.max(
                1,
                (double) devices.getCardinality()
                        / Math.max(1, keepRepresentatives(devices).getCardinality()));
    }

    private RoaringBitmap filterUnits(RoaringBitmap devices, Predicate<RoaringBitmap> isIncluded) {
        RoaringBitmap included =
                RoaringBitmap.andNot(devices, table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices));
        forEachGroup(devices, members -> {
            if (isIncluded.test(members)) {
                included.add(members.toArray());
            }
        });
        return included;
    }

    private void forEachGroup(RoaringBitmap devices, Consumer<RoaringBitmap> consumer) {
        var values = new RoaringBitmap();
        table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices)
                .forEach((int deviceIndex) -> values.add(table.getValue(DeviceField.VENDOR_GROUP, deviceIndex)));
        values.stream()
                .mapToObj(value ->
                        table.findOwnedLabelledDevices(DeviceField.VENDOR_GROUP, RoaringBitmap.bitmapOf(value)))
                .filter(members -> !members.isEmpty())
                .forEach(consumer);
    }
}
