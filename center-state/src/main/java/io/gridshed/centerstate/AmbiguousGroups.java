package io.gridshed.centerstate;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.registry.device.VendorGroups;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rules of version 6, which {@link VendorGroupTable} replaces. A device with {@code has_ambiguous_group} may be in any connector's group of its group's name. That flag protects it only in the regions
 * that know the device, and until the name changes. Beyond that, those groups become its former groups.
 *
 * @param filterExempt returns the exempt ones of its argument's devices. A former group outlasts its cause, so an opt-out adds none
 */
record AmbiguousGroups(DeviceDirectory directory, UnaryOperator<RoaringBitmap> filterExempt) {
    /**
     * Gives each exempt, ambiguous device with the group name of one of {@code devices} the groups of that name that have a member in
     * another region. Returns the changed devices. Their own regions need no update, since they have the flag.
     */
    RoaringBitmap addGroupsOfOtherRegions(RoaringBitmap devices) {
        VendorGroups groups = directory.getVendorGroups();
        RoaringBitmap exempt =
                filterExempt.apply(groups.filterAmbiguousDevices(groups.findDevicesWithSameGroupName(devices)));
        var changed = new RoaringBitmap();
        groups.groupRecipients(exempt).forEach((ownGroup, recipients) -> {
            RoaringBitmap members = RoaringBitmap.and(recipients, groups.findMembers(ownGroup));
            for (VendorGroup group : listGroupsOfSameName(members)) {
                Set<String> regions = groups.findMembers(group).stream()
                        .filter(index -> !directory.isRemoved(index))
                        .mapToObj(directory::getRegion)
                        .collect(Collectors.toSet());
                for (int index : members) {
                    DeviceRecord device = directory.getRecord(index);
                    if (isUnlisted(device, group)
                            && !Set.of(directory.getRegion(index)).containsAll(regions)) {
                        directory.updateAttributes(
                                index, device.toBuilder().addFormerGroups(group).build());
                        changed.add(index);
                    }
                }
            }
        });
        return changed;
    }

    /**
     * Returns {@code earlier} with the groups of its name as former groups, if {@code imported} clears its flag, and the device is exempt
     * or leaves its connector. Any other change of a group must not exclude an unrelated vendor's.
     *
     * @param groupsByName a cache for one batch
     */
    DeviceRecord resolveBeforeImport(
            DeviceRecord earlier, DeviceRecord imported, Map<String, List<VendorGroup>> groupsByName) {
        if (!earlier.getHasAmbiguousGroup() || earlier.getVendorGroup().equals(imported.getVendorGroup())) {
            return earlier;
        }
        RoaringBitmap device = RoaringBitmap.bitmapOf(directory.findDeviceIndex(earlier.getDeviceId()));
        if (earlier.getConnector().equals(imported.getConnector())
                && filterExempt.apply(device).isEmpty()) {
            return earlier;
        }
        return earlier.toBuilder()
                .addAllFormerGroups(
                        groupsByName
                                .computeIfAbsent(earlier.getVendorGroup(), _ -> listGroupsOfSameName(device))
                                .stream()
                                .filter(group -> isUnlisted(earlier, group))
                                .toList())
                .build();
    }

    private List<VendorGroup> listGroupsOfSameName(RoaringBitmap devices) {
        VendorGroups groups = directory.getVendorGroups();
        return groups.findDevicesWithSameGroupName(devices).stream()
                .mapToObj(groups::getGroup)
                .distinct()
                .toList();
    }

    private static boolean isUnlisted(DeviceRecord device, VendorGroup group) {
        return !group.getConnector().equals(device.getConnector())
                && !device.getFormerGroupsList().contains(group);
    }
}
