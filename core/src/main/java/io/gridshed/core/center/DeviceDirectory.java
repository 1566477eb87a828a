package io.gridshed.core.center;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.gridshed.core.center.proto.DeviceOwnership;
import io.gridshed.core.center.proto.DirectoryEntry;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.IntColumn;
import io.gridshed.core.region.proto.DeviceRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Every device that was ever enrolled, with its record and its region, in primitive columns.
 *
 * <p>One thread writes. Other threads may read without a lock, and then see each field of a device as of some recent
 * time.
 */
public final class DeviceDirectory {
    private enum Field {
        DEVICE_TYPE,
        RATED_WATTS,
        HOME,
        SUBSTATION,
        FEEDER,
        PROGRAM,
        COMFORT_MINIMUM,
        COMFORT_MAXIMUM,
        KEY_GENERATION,
        REGION,
        OWNERSHIP,
        DESTINATION
    }

    private final DeviceIdTable deviceIds;
    /** Home identifiers and the names of regions, substations, feeders and programs. */
    private final DeviceIdTable labels;

    private final IntColumn[] columns;
    private volatile int deviceCount;

    DeviceDirectory() {
        this(
                new DeviceIdTable(),
                new DeviceIdTable(),
                Stream.generate(IntColumn::new).limit(Field.values().length),
                0);
    }

    private DeviceDirectory(DeviceIdTable deviceIds, DeviceIdTable labels, Stream<IntColumn> columns, int deviceCount) {
        this.deviceIds = deviceIds;
        this.labels = labels;
        this.columns = columns.toArray(IntColumn[]::new);
        this.deviceCount = deviceCount;
    }

    /** Returns the number of indexes in use, those of removed devices included. */
    public int getDeviceCount() {
        return deviceCount;
    }

    /** Returns the device's directory index, or {@link DeviceIdTable#NOT_FOUND}. */
    public int findDeviceIndex(String deviceId) {
        int index = deviceIds.findIndex(deviceId);
        return index < deviceCount ? index : DeviceIdTable.NOT_FOUND;
    }

    public String getDeviceId(int index) {
        return deviceIds.getId(index);
    }

    /** Returns the region that owns the device or, if it is being released or was removed, that owned it last. */
    public String getRegion(int index) {
        return getLabel(Field.REGION, index);
    }

    public DeviceOwnership getOwnership(int index) {
        return requireNonNull(DeviceOwnership.forNumber(getValue(Field.OWNERSHIP, index)));
    }

    /** Returns the region in which the device is or will be, or the empty string if it is or will be removed. */
    public String getFinalRegion(int index) {
        return getLabel(
                getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED ? Field.REGION : Field.DESTINATION,
                index);
    }

    public int getKeyGeneration(int index) {
        return getValue(Field.KEY_GENERATION, index);
    }

    public DeviceRecord getRecord(int index) {
        return DeviceRecord.newBuilder()
                .setDeviceId(getDeviceId(index))
                .setDeviceType(getValue(Field.DEVICE_TYPE, index))
                .setRatedWatts(getValue(Field.RATED_WATTS, index))
                .setHomeId(getLabel(Field.HOME, index))
                .setSubstation(getLabel(Field.SUBSTATION, index))
                .setFeeder(getLabel(Field.FEEDER, index))
                .setProgram(getLabel(Field.PROGRAM, index))
                .setComfortMinimumTenths(getValue(Field.COMFORT_MINIMUM, index))
                .setComfortMaximumTenths(getValue(Field.COMFORT_MAXIMUM, index))
                .setKeyGeneration(getKeyGeneration(index))
                .build();
    }

    public DirectoryEntry getEntry(int index) {
        return DirectoryEntry.newBuilder()
                .setDevice(getRecord(index))
                .setRegion(getRegion(index))
                .setOwnership(getOwnership(index))
                .setDestinationRegion(getLabel(Field.DESTINATION, index))
                .build();
    }

    /** Scans for the devices of {@code homeIds}. */
    public LabelMatch matchHomes(Collection<String> homeIds) {
        return matchLabels(Field.HOME, homeIds);
    }

    public LabelMatch matchSubstations(Collection<String> substations) {
        return matchLabels(Field.SUBSTATION, substations);
    }

    public LabelMatch matchFeeders(Collection<String> feeders) {
        return matchLabels(Field.FEEDER, feeders);
    }

    /**
     * The result of a scan.
     *
     * @param regions the regions of the devices that match and are not removed
     * @param unknownLabels the labels that no such device has
     */
    public record LabelMatch(Set<String> regions, List<String> unknownLabels) {}

    /** Returns the indexes of the devices that {@code region} owns or is releasing. */
    RoaringBitmap getDevicesOfRegion(String region) {
        int regionValue = labels.findIndex(region) + 1;
        var devices = new RoaringBitmap();
        for (int index = 0; index < deviceCount; index++) {
            if (getValue(Field.REGION, index) == regionValue && !isRemoved(index)) {
                devices.add(index);
            }
        }
        return devices;
    }

    boolean isRemoved(int index) {
        return getValue(Field.OWNERSHIP, index) == DeviceOwnership.DEVICE_OWNERSHIP_REMOVED_VALUE;
    }

    /** Adds a device that {@code region} owns, and returns its index. */
    int addDevice(DeviceRecord device, String region) {
        int index = deviceIds.addId(device.getDeviceId());
        checkState(index == deviceCount, "device_id=%s is already in the directory", device.getDeviceId());
        updateAttributes(index, device);
        setValue(Field.KEY_GENERATION, index, device.getKeyGeneration());
        setLabel(Field.REGION, index, region);
        deviceCount = index + 1;
        return index;
    }

    /** Sets every field of the record but the key generation. */
    void updateAttributes(int index, DeviceRecord device) {
        setValue(Field.DEVICE_TYPE, index, device.getDeviceType());
        setValue(Field.RATED_WATTS, index, device.getRatedWatts());
        setLabel(Field.HOME, index, device.getHomeId());
        setLabel(Field.SUBSTATION, index, device.getSubstation());
        setLabel(Field.FEEDER, index, device.getFeeder());
        setLabel(Field.PROGRAM, index, device.getProgram());
        setValue(Field.COMFORT_MINIMUM, index, device.getComfortMinimumTenths());
        setValue(Field.COMFORT_MAXIMUM, index, device.getComfortMaximumTenths());
    }

    void incrementKeyGeneration(int index) {
        setValue(Field.KEY_GENERATION, index, getKeyGeneration(index) + 1);
    }

    void setOwner(int index, String region) {
        setLabel(Field.REGION, index, region);
        setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_OWNED, "");
    }

    void setOwnership(int index, DeviceOwnership ownership, String destinationRegion) {
        setValue(Field.OWNERSHIP, index, ownership.getNumber());
        setLabel(Field.DESTINATION, index, destinationRegion);
    }

    /** Returns a read-only view that later changes do not affect. It copies one reference per page. */
    DeviceDirectory createSnapshot() {
        return new DeviceDirectory(
                deviceIds, labels, Arrays.stream(columns).map(IntColumn::createSnapshot), deviceCount);
    }

    private LabelMatch matchLabels(Field field, Collection<String> names) {
        var requestedValues = new BitSet();
        names.stream()
                .mapToInt(labels::findIndex)
                .filter(label -> label >= 0)
                .forEach(label -> requestedValues.set(label + 1));
        var matchedValues = new BitSet();
        var regionValues = new BitSet();
        for (int index = requestedValues.isEmpty() ? -1 : deviceCount - 1; index >= 0; index--) {
            int value = getValue(field, index);
            if (requestedValues.get(value) && !isRemoved(index)) {
                matchedValues.set(value);
                regionValues.set(getValue(Field.REGION, index));
            }
        }
        return new LabelMatch(
                regionValues.stream()
                        .mapToObj(value -> labels.getId(value - 1))
                        .collect(Collectors.toCollection(TreeSet::new)),
                names.stream()
                        .filter(name -> !matchedValues.get(labels.findIndex(name) + 1))
                        .toList());
    }

    private int getValue(Field field, int index) {
        return columns[field.ordinal()].getValue(index);
    }

    private void setValue(Field field, int index, int value) {
        columns[field.ordinal()].setValue(index, value);
    }

    /** A label column holds the label's index plus 1, and 0 for the empty string. */
    private String getLabel(Field field, int index) {
        int value = getValue(field, index);
        return value == 0 ? "" : labels.getId(value - 1);
    }

    private void setLabel(Field field, int index, String label) {
        setValue(field, index, label.isEmpty() ? 0 : labels.addId(label) + 1);
    }
}
