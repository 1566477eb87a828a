package io.gridshed.registry.device;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which devices a vendor's command of a fixed group may reach. Those are its <i>recipients</i>: the members, owned or not, and the devices
 * that were members when they left the connector. Thread-safe. Each bitmap that it returns is new.
 */
public final class VendorGroups {
    private final DeviceTable table;

    VendorGroups(DeviceTable table) {
        this.table = table;
    }

    public static VendorGroup createGroup(String connector, String name) {
        return VendorGroup.newBuilder().setConnector(connector).setName(name).build();
    }

    public static boolean haveDifferentGroups(DeviceRecord first, DeviceRecord second) {
        return !first.getVendorGroup().equals(second.getVendorGroup())
                || (!first.getVendorGroup().isEmpty() && !first.getConnector().equals(second.getConnector()))
                || !first.getFormerGroupsList().equals(second.getFormerGroupsList());
    }

    /** Returns the device's present group, whose name is empty if it has none. */
    public VendorGroup getGroup(int deviceIndex) {
        return createGroup(
                table.getName(DeviceField.CONNECTOR, deviceIndex),
                table.getName(DeviceField.VENDOR_GROUP, deviceIndex));
    }

    public RoaringBitmap findMembers(VendorGroup group) {
        RoaringBitmap connectors = table.findNameValues(DeviceField.CONNECTOR, List.of(group.getConnector()));
        if (group.getConnector().isEmpty()) {
            connectors.add(0);
        }
        return Bitmaps.filterBitmap(
                table.findLabelledDevices(DeviceField.VENDOR_GROUP, List.of(group.getName())),
                deviceIndex -> connectors.contains(table.getValue(DeviceField.CONNECTOR, deviceIndex)));
    }

    public RoaringBitmap findRecipients(VendorGroup group) {
        return RoaringBitmap.or(findMembers(group), table.getFormerGroups().findDevices(group));
    }

    /** Returns those of {@code devices} that may be in any connector's group of their group's name, because version 5 kept no former groups. */
    public RoaringBitmap filterAmbiguousDevices(RoaringBitmap devices) {
        return table.filterByFlag(DeviceField.HAS_AMBIGUOUS_GROUP, devices, /* isSet= */ true);
    }

    /** Returns those of {@code devices} whose group is suspended. Before version 7, the flag has the meaning of {@link #filterAmbiguousDevices}. */
    public RoaringBitmap filterSuspendedDevices(RoaringBitmap devices) {
        return filterAmbiguousDevices(table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices));
    }

    /** Returns the devices, of any connector, that have the group name of one of {@code devices}. */
    public RoaringBitmap findDevicesWithSameGroupName(RoaringBitmap devices) {
        var values = new RoaringBitmap();
        List<String> names = new ArrayList<>();
        for (int deviceIndex : table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices)) {
            if (values.checkedAdd(table.getValue(DeviceField.VENDOR_GROUP, deviceIndex))) {
                names.add(table.getName(DeviceField.VENDOR_GROUP, deviceIndex));
            }
        }
        return table.findLabelledDevices(DeviceField.VENDOR_GROUP, names);
    }

    /** Returns the recipients among {@code devices} of each group that has one, in an order that is the same on every node. */
    public Map<VendorGroup, RoaringBitmap> groupRecipients(RoaringBitmap devices) {
        Map<VendorGroup, RoaringBitmap> recipients = new LinkedHashMap<>();
        for (int deviceIndex : table.filterLabelledDevices(DeviceField.VENDOR_GROUP, devices)) {
            recipients
                    .computeIfAbsent(getGroup(deviceIndex), _ -> new RoaringBitmap())
                    .add(deviceIndex);
        }
        devices.forEach((int deviceIndex) -> {
            for (VendorGroup group : table.getFormerGroups().listGroups(deviceIndex)) {
                recipients.computeIfAbsent(group, _ -> new RoaringBitmap()).add(deviceIndex);
            }
        });
        return recipients;
    }
}
