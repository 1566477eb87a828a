package io.gridshed.migration.v4.center;

import com.google.common.collect.Streams;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceIdTableV4;
import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.device.DeviceTableViewV4;
import io.gridshed.migration.v4.device.IntColumnV4;
import io.gridshed.migration.v4.proto.CenterLogV4.DeviceGroup;
import io.gridshed.migration.v4.proto.CenterLogV4.DeviceOwnership;
import io.gridshed.migration.v4.proto.CenterLogV4.SnapshotRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Every device that was ever enrolled, with its record and its location, in primitive columns.
 *
 * <p>One thread writes. Other threads may read without a lock, and then see each field of a device as of some recent
 * time.
 */
public final class DeviceDirectoryV4 {
    /** {@link DeviceFieldV4#IS_OWNED} is 1 unless the device was removed. */
    private final DeviceTableV4 table = new DeviceTableV4();

    private final DeviceRegistryV4 records = new DeviceTableViewV4(() -> table);
    /** The few distinct locations. {@link #locationIndexes} holds one index into it per device. */
    private final List<Location> locations = new CopyOnWriteArrayList<>();

    private final IntColumnV4 locationIndexes = new IntColumnV4();

    /**
     * @param region the region that owns the device or, if it is being released or was removed, that owned it last
     * @param destinationRegion where a device that is being released will go; empty for a removal
     */
    public record Location(String region, DeviceOwnership ownership, String destinationRegion) {}

    /**
     * The result of a scan.
     *
     * @param regions the regions of the devices that match and are not removed
     * @param unknownLabels the names that no such device has
     */
    public record LabelMatch(Set<String> regions, List<String> unknownLabels) {}

    DeviceDirectoryV4() {}

    /** Returns the number of indexes in use, those of removed devices included. */
    public int getDeviceCount() {
        return table.getPublishedCount();
    }

    /** Returns the device's directory index, or {@link DeviceIdTableV4#NOT_FOUND}. */
    public int findDeviceIndex(String deviceId) {
        return records.findDeviceIndex(deviceId);
    }

    public String getDeviceId(int index) {
        return records.getDeviceId(index);
    }

    public DeviceRecord getRecord(int index) {
        return records.getDeviceRecord(index);
    }

    public int getKeyGeneration(int index) {
        return records.getKeyGeneration(index);
    }

    public Location getLocation(int index) {
        return locations.get(locationIndexes.getValue(index));
    }

    /** Returns the region in which the device is or will be, or the empty string if it is or will be removed. */
    public String getFinalRegion(int index) {
        Location location = getLocation(index);
        return location.ownership() == DeviceOwnership.DEVICE_OWNERSHIP_OWNED
                ? location.region()
                : location.destinationRegion();
    }

    /** Returns the indexes of the devices of {@code homeIds}, removed ones included, without a scan. */
    public RoaringBitmap findHomeDevices(Collection<String> homeIds) {
        return table.findHomeDevices(homeIds);
    }

    /** Returns the indexes of those of {@code deviceIds} that are in the directory. */
    public RoaringBitmap findDevices(Collection<String> deviceIds) {
        return RoaringBitmap.bitmapOf(deviceIds.stream()
                .mapToInt(this::findDeviceIndex)
                .filter(index -> index != DeviceIdTableV4.NOT_FOUND)
                .sorted()
                .toArray());
    }

    public String getHomeId(int index) {
        return records.getHomeId(index);
    }

    List<String> listUnknownIds(List<String> deviceIds) {
        return deviceIds.stream()
                .filter(deviceId -> findDeviceIndex(deviceId) == DeviceIdTableV4.NOT_FOUND)
                .toList();
    }

    List<String> listDeviceIds(RoaringBitmap indexes) {
        return indexes.stream().mapToObj(this::getDeviceId).toList();
    }

    /** Finds the devices whose home, substation or feeder is one of {@code names}. */
    public LabelMatch matchLabels(DeviceFieldV4 field, Collection<String> names) {
        var matchedLocations = new BitSet();
        var matchedValues = new RoaringBitmap();
        for (int index : table.findDevicesByName(field, names)) {
            matchedLocations.set(locationIndexes.getValue(index));
            matchedValues.add(table.getValue(field, index));
        }
        Set<String> regions = new TreeSet<>();
        matchedLocations.stream()
                .forEach(location -> regions.add(locations.get(location).region()));
        return new LabelMatch(
                regions,
                names.stream()
                        .filter(name ->
                                !RoaringBitmap.intersects(matchedValues, table.findNameValues(field, List.of(name))))
                        .toList());
    }

    public String getRegion(int index) {
        return getLocation(index).region();
    }

    public DeviceOwnership getOwnership(int index) {
        return getLocation(index).ownership();
    }

    /** A device that was removed, or has yet to move back, is sent to its last region, which has its newest state. */
    String getRedirectRegion(int index, String formerRegion) {
        String destination = getFinalRegion(index);
        return (destination.isEmpty() || destination.equals(formerRegion))
                        && !getRegion(index).equals(formerRegion)
                ? getRegion(index)
                : destination;
    }

    boolean isRemoved(int index) {
        return getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_REMOVED;
    }

    /** Returns the devices that {@code region} owns and is not releasing. */
    RoaringBitmap findOwnedDevices(String region) {
        int locationIndex = locations.indexOf(createOwnedLocation(region));
        return table.findOwnedDevices(index -> locationIndexes.getValue(index) == locationIndex);
    }

    /** Adds a device that is not in the directory, and returns its index. */
    int addDevice(DeviceRecord device, String region) {
        int index = table.getDeviceIds().addId(device.getDeviceId());
        updateAttributes(index, device);
        setOwner(index, region);
        table.publishDevices();
        return index;
    }

    /** Never lowers the key generation, so that an import checked before a rotation does not undo it. */
    void updateAttributes(int index, DeviceRecord device) {
        table.setRecord(index, device);
    }

    void incrementKeyGeneration(int index, int minGeneration) {
        table.setValue(DeviceFieldV4.KEY_GENERATION, index, Math.max(minGeneration, getKeyGeneration(index) + 1));
    }

    void setOwner(int index, String region) {
        setLocation(index, createOwnedLocation(region));
    }

    void setOwnership(int index, DeviceOwnership ownership, String destinationRegion) {
        setLocation(index, new Location(getRegion(index), ownership, destinationRegion));
    }

    /** Copies one reference per page. The stream is lazy, and later changes do not affect it. */
    Stream<SnapshotRecord> captureSnapshot() {
        IntColumnV4 indexes = locationIndexes.createSnapshot();
        int deviceCount = getDeviceCount();
        return Streams.concat(
                table.captureParts()
                        .map(part ->
                                SnapshotRecord.newBuilder().setDevicePage(part).build()),
                IntStream.range(0, locations.size())
                        .mapToObj(locationIndex -> SnapshotRecord.newBuilder()
                                .setDeviceGroup(createGroup(locationIndex, indexes, deviceCount))
                                .build()));
    }

    void restorePage(SnapshotPart page) {
        if (page.hasIdPage()) {
            table.restoreIdPage(page.getIdPage());
        } else {
            table.restoreColumnPage(page.getColumnPage());
        }
    }

    void restoreGroup(DeviceGroup group) {
        locations.add(new Location(group.getRegion(), group.getOwnership(), group.getDestinationRegion()));
        for (int index : BitmapsV4.decodeBitmap(group.getDevices())) {
            locationIndexes.setValue(index, locations.size() - 1);
        }
    }

    private DeviceGroup createGroup(int locationIndex, IntColumnV4 indexes, int deviceCount) {
        var devices = new RoaringBitmap();
        IntStream.range(0, deviceCount)
                .filter(index -> indexes.getValue(index) == locationIndex)
                .forEach(devices::add);
        Location location = locations.get(locationIndex);
        return DeviceGroup.newBuilder()
                .setRegion(location.region())
                .setOwnership(location.ownership())
                .setDestinationRegion(location.destinationRegion())
                .setDevices(BitmapsV4.encodeBitmap(devices))
                .build();
    }

    private void setLocation(int index, Location location) {
        int locationIndex = locations.indexOf(location);
        if (locationIndex < 0) {
            locationIndex = locations.size();
            locations.add(location);
        }
        locationIndexes.setValue(index, locationIndex);
        table.setValue(DeviceFieldV4.IS_OWNED, index, isRemoved(index) ? 0 : 1);
    }

    private static Location createOwnedLocation(String region) {
        return new Location(region, DeviceOwnership.DEVICE_OWNERSHIP_OWNED, "");
    }
}
