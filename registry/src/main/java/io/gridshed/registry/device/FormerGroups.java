package io.gridshed.registry.device;

import com.google.common.collect.ImmutableSortedMap;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.StoredFormerGroups;
import io.gridshed.proto.cell.VendorGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The {@code former_groups} of a table's devices, by device and by group. One thread writes, and any thread reads. */
public final class FormerGroups {
    private final Map<Integer, List<VendorGroup>> groupsByDevice = new ConcurrentHashMap<>();
    private final Map<VendorGroup, RoaringBitmap> devicesByGroup = new HashMap<>();

    FormerGroups() {}

    /**
     * Returns the former groups of a device that an import gives {@code connector}. Only an import with a group's own connector states
     * that its vendor has taken the device out.
     */
    public static List<VendorGroup> deriveGroups(DeviceRecord earlier, String connector) {
        List<VendorGroup> groups = new ArrayList<>(earlier.getFormerGroupsList());
        if (!earlier.getVendorGroup().isEmpty()) {
            groups.add(VendorGroups.createGroup(earlier.getConnector(), earlier.getVendorGroup()));
        }
        groups.removeIf(group -> group.getConnector().equals(connector));
        return groups;
    }

    List<VendorGroup> listGroups(int deviceIndex) {
        return groupsByDevice.isEmpty() ? List.of() : groupsByDevice.getOrDefault(deviceIndex, List.of());
    }

    /** Returns a new bitmap. */
    synchronized RoaringBitmap findDevices(VendorGroup group) {
        return devicesByGroup.getOrDefault(group, new RoaringBitmap()).clone();
    }

    public synchronized void setGroups(int deviceIndex, List<VendorGroup> groups) {
        for (VendorGroup group : listGroups(deviceIndex)) {
            devicesByGroup.computeIfPresent(group, (_, devices) -> {
                devices.remove(deviceIndex);
                return devices.isEmpty() ? null : devices;
            });
        }
        for (VendorGroup group : groups) {
            devicesByGroup.computeIfAbsent(group, _ -> new RoaringBitmap()).add(deviceIndex);
        }
        groupsByDevice.compute(deviceIndex, (_, _) -> groups.isEmpty() ? null : List.copyOf(groups));
    }

    public void restoreGroups(StoredFormerGroups stored) {
        setGroups(stored.getDeviceIndex(), stored.getGroupsList());
    }

    /** Later writes do not affect the stream. */
    Stream<StoredFormerGroups> captureGroups() {
        return ImmutableSortedMap.copyOf(groupsByDevice).entrySet().stream()
                .map(entry -> StoredFormerGroups.newBuilder()
                        .setDeviceIndex(entry.getKey())
                        .addAllGroups(entry.getValue())
                        .build());
    }
}
