package io.gridshed.centerstate;

import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.proto.center.DeviceGroup;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.registry.device.FormerGroups;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.StateVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/** Keeps the regions that a device has left informed of its present region and key. It may still have their nodes as bootstrap nodes. */
final class FormerCells {
    private final DeviceDirectory directory;
    private final Outbox outbox;
    private final StateVersion version;
    private final AmbiguousGroups ambiguousGroups;

    /** By region: every device that was ever released from it, or that it knows as a member of a vendor's group. */
    private final Map<String, RoaringBitmap> departedDevices = new TreeMap<>();

    FormerCells(DeviceDirectory directory, Outbox outbox, StateVersion version, AmbiguousGroups ambiguousGroups) {
        this.ambiguousGroups = ambiguousGroups;
        this.version = version;
        this.directory = directory;
        this.outbox = outbox;
    }

    RoaringBitmap getDepartedDevices(String region) {
        return departedDevices.computeIfAbsent(region, _ -> new RoaringBitmap());
    }

    /** Tells a cell that has lost its record of moves where the devices that left {@code region} are. */
    void sendAllRedirects(String region, String requestId) {
        sendRedirects(region, requestId, getDepartedDevices(region));
    }

    /** A former region still authenticates a device and takes its readings. Returns the regions that get an item. */
    Set<String> updateFormerRegions(String requestId, RoaringBitmap devices) {
        Set<String> regions = new TreeSet<>();
        departedDevices.forEach((region, departed) -> {
            RoaringBitmap former = Bitmaps.filterBitmap(
                    RoaringBitmap.and(departed, devices),
                    index -> !directory.getRegion(index).equals(region));
            if (!former.isEmpty()) {
                sendRedirects(region, requestId, former);
                regions.add(region);
            }
        });
        return regions;
    }

    /** A device returns to its bootstrap nodes in any outage, and must not depend on each region that it has passed through. */
    void redirectFromEarlierRegions(RoaringBitmap devices, String source, String destination) {
        departedDevices.forEach((region, departed) -> {
            if (!region.equals(source) && !region.equals(destination)) {
                sendRedirects(region, "", RoaringBitmap.and(departed, devices));
            }
        });
    }

    /** A region that has yet to confirm a device's release gets the item too, since it applies the release first. */
    void updateReleasingAndFormerRegions(String requestId, RoaringBitmap devices) {
        departedDevices.forEach((region, departed) -> sendRedirects(
                region,
                requestId,
                Bitmaps.filterBitmap(
                        RoaringBitmap.and(departed, devices),
                        index -> !directory.getFinalRegion(index).equals(region))));
    }

    /**
     * Tells each region with a recipient of a vendor's group of {@code devices} of those elsewhere, which its commands would reach too.
     * Call it before a region gets a member, so that it never takes a part of a group for the whole.
     */
    void shareVendorGroups(String requestId, RoaringBitmap devices) {
        if (version.isVersion5()) {
            return;
        }
        Map<String, RoaringBitmap> foreignByRegion = new TreeMap<>();
        VendorGroups groups = directory.getVendorGroups();
        RoaringBitmap changed =
                version.isAtLeastVersion7() ? new RoaringBitmap() : ambiguousGroups.addGroupsOfOtherRegions(devices);
        for (VendorGroup group :
                groups.groupRecipients(RoaringBitmap.or(devices, changed)).keySet()) {
            RoaringBitmap members = groups.findRecipients(group);
            members.stream()
                    .filter(index -> directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED)
                    .mapToObj(directory::getRegion)
                    .distinct()
                    .forEach(region -> foreignByRegion
                            .computeIfAbsent(region, _ -> new RoaringBitmap())
                            .or(Bitmaps.filterBitmap(
                                    members,
                                    index -> !directory.getRegion(index).equals(region))));
        }
        foreignByRegion.forEach((region, foreign) -> {
            if (!foreign.isEmpty()) {
                sendRedirects(region, requestId, foreign);
                getDepartedDevices(region).or(foreign);
            }
        });
    }

    /** Tells the other regions whose groups may reach one of {@code devices}, which a restriction has just covered. */
    void shareAmbiguousDevices(RoaringBitmap devices) {
        if (version.isAtLeastVersion7()) {
            return;
        }
        RoaringBitmap changed = ambiguousGroups.addGroupsOfOtherRegions(
                directory.getVendorGroups().filterAmbiguousDevices(devices));
        shareVendorGroups("", changed);
    }

    /** Returns whether a former region needs {@code updated}, because it counts the device among the members of a vendor's group. */
    boolean changesVendorGroup(DeviceRecord earlier, DeviceRecord updated) {
        return !version.isVersion5() && VendorGroups.haveDifferentGroups(earlier, updated);
    }

    /**
     * Returns {@code imported} with the groups of the connectors that the device has left.
     *
     * @param groupsByName a cache for one batch
     */
    DeviceRecord deriveFormerGroups(
            DeviceRecord earlier, DeviceRecord imported, Map<String, List<VendorGroup>> groupsByName) {
        if (version.isAtLeastVersion7()) {
            // Only the table of groups changes a suspension.
            return imported.toBuilder()
                    .setHasAmbiguousGroup(earlier.getHasAmbiguousGroup()
                            && earlier.getConnector().equals(imported.getConnector())
                            && earlier.getVendorGroup().equals(imported.getVendorGroup()))
                    .clearFormerGroups()
                    .addAllFormerGroups(FormerGroups.deriveGroups(earlier, imported.getConnector()))
                    .build();
        }
        return version.isVersion5()
                ? imported
                : imported.toBuilder()
                        .clearFormerGroups()
                        .addAllFormerGroups(FormerGroups.deriveGroups(
                                ambiguousGroups.resolveBeforeImport(earlier, imported, groupsByName),
                                imported.getConnector()))
                        .build();
    }

    List<DeviceGroup> listDepartedDevices() {
        return departedDevices.entrySet().stream()
                .map(entry -> DeviceGroup.newBuilder()
                        .setRegion(entry.getKey())
                        .setDevices(Bitmaps.encodeBitmap(entry.getValue()))
                        .build())
                .toList();
    }

    void putDepartedDevices(DeviceGroup group) {
        departedDevices.put(group.getRegion(), Bitmaps.decodeBitmap(group.getDevices()));
    }

    void sendRedirects(String region, String requestId, RoaringBitmap devices) {
        for (ByteString chunk : Outbox.encodeChunks(devices)) {
            outbox.addItem(region, requestId, OutboxItem.newBuilder().setRedirectedDevices(chunk));
        }
    }
}
