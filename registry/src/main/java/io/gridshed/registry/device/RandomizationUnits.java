package io.gridshed.registry.device;

import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sets of devices that an event selects, holds out and releases only together. The owned devices of one
 * connector's {@code vendor_group} are a unit, and any other device is its own. Thread-safe. Each method takes time linear in the
 * devices of larger units, besides copying its argument.
 */
public final class RandomizationUnits {
    /** Above every label's value. */
    private static final int FIRST_SHARED_NAME_KEY = 1 << 30;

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
        return toRankKey(deviceIndex, isGrouped(deviceIndex), homes.getHomeNumber(deviceIndex));
    }

    /** Returns {@link #getRankKey} of each device. */
    public int[] getRankKeys(int[] deviceIndexes) {
        int[] groups = table.getValues(DeviceField.VENDOR_GROUP, deviceIndexes);
        int[] keys = homes.getHomeNumbers(deviceIndexes);
        for (int i = 0; i < keys.length; i++) {
            keys[i] = toRankKey(deviceIndexes[i], groups[i] != 0, keys[i]);
        }
        return keys;
    }

    private int toRankKey(int deviceIndex, boolean isGrouped, int homeNumber) {
        return isGrouped
                ? Integer.MIN_VALUE + getGroupKey(deviceIndex)
                : -homeNumber | (deviceIndex & ~(-homeNumber >> 31));
    }

    public boolean isGrouped(int deviceIndex) {
        return table.getValue(DeviceField.VENDOR_GROUP, deviceIndex) != 0;
    }

    /** Returns the unit's first device, whose stratum and rank the whole unit has. */
    public int findRepresentative(int deviceIndex) {
        return isGrouped(deviceIndex)
                ? table.findFirstDevice(
                        DeviceField.VENDOR_GROUP,
                        deviceIndex,
                        member -> table.isOwned(member) && getNamespace(member) == getNamespace(deviceIndex))
                : deviceIndex;
    }

    /** Returns a new bitmap of a device and the others that have its group, owned or not. */
    public RoaringBitmap findGroupDevices(int deviceIndex) {
        RoaringBitmap members = Bitmaps.filterBitmap(
                table.findLabelledDevices(
                        DeviceField.VENDOR_GROUP, List.of(table.getName(DeviceField.VENDOR_GROUP, deviceIndex))),
                member -> getNamespace(member) == getNamespace(deviceIndex));
        members.add(deviceIndex);
        return members;
    }

    /** Returns a new bitmap of the units that have a member in {@code devices}, and whose command may reach a device outside the unit. */
    public RoaringBitmap findDividedUnits(RoaringBitmap devices) {
        var groups = new VendorGroups(table);
        return filterUnits(
                table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices),
                members -> !members.contains(groups.findRecipients(groups.getGroup(members.first()))));
    }

    /** Divides the grouped ones of {@code devices} by their groups. */
    public List<RoaringBitmap> divideIntoGroups(RoaringBitmap devices) {
        return List.copyOf(Bitmaps.groupBitmap(
                        table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices),
                        deviceIndex -> (long) table.getValue(DeviceField.VENDOR_GROUP, deviceIndex) << Integer.SIZE
                                | getNamespace(deviceIndex))
                .values());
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
        for (RoaringBitmap part : divideIntoGroups(devices)) {
            RoaringBitmap members = Bitmaps.filterBitmap(findGroupDevices(part.first()), table::isOwned);
            if (!members.isEmpty()) {
                consumer.accept(members);
            }
        }
    }

    /** Returns the value of the group's name or, if an earlier device has that name at another connector, a value from its first member. */
    private int getGroupKey(int deviceIndex) {
        int namespace = getNamespace(deviceIndex);
        return getNamespace(table.findFirstDevice(DeviceField.VENDOR_GROUP, deviceIndex, _ -> true)) == namespace
                ? table.getValue(DeviceField.VENDOR_GROUP, deviceIndex)
                : FIRST_SHARED_NAME_KEY
                        + table.findFirstDevice(
                                DeviceField.VENDOR_GROUP, deviceIndex, member -> getNamespace(member) == namespace);
    }

    /** Each vendor names its own groups. Version 5 had one namespace for all. */
    private int getNamespace(int deviceIndex) {
        return table.isVersion5() ? 0 : table.getValue(DeviceField.CONNECTOR, deviceIndex);
    }
}
