package io.gridshed.centerstate;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.EventScopes;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.DeviceGroup;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.proto.feed.DeviceListing;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import io.gridshed.registry.device.HomeSizes;
import io.gridshed.registry.device.IdentifierColumn;
import io.gridshed.registry.device.IntColumn;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.device.OwnershipTable;
import io.gridshed.registry.device.PackedRecords;
import io.gridshed.registry.device.RecordColumns;
import io.gridshed.registry.device.ScopeRecords;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.MemoryRecordStore;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Every device that was ever enrolled, with its record and its location, in primitive columns.
 *
 * <p>One thread writes. Other threads may read without a lock, and then see each field of a device as of some recent
 * time.
 */
public final class DeviceDirectory {
    private static final int HOME_SAMPLE_DEVICE_COUNT = 500_000;

    /** So many sampled devices of a region give its ratio of homes to devices within about 2%. */
    private static final int MIN_SAMPLED_DEVICE_COUNT = 1000;

    private record DecodedBatch(List<ByteString> packed, List<RecordColumns> records) {}

    private record HomeSample(int directorySize, RoaringBitmap devices) {}

    /** {@link DeviceField#IS_OWNED} is 1 unless the device was removed. */
    private final DeviceTable table;

    private final DeviceRegistry records;
    /** The few distinct locations. {@link #locationIndexes} holds one index into it per device. */
    private final List<Location> locations = new CopyOnWriteArrayList<>();

    private final IntColumn locationIndexes = new IntColumn();

    /** By index into {@link #locations}. */
    private final List<AtomicInteger> deviceCounts = new CopyOnWriteArrayList<>();

    private final IntConsumer beforeListingChange;
    private final AtomicLong layoutVersion = new AtomicLong();

    private DecodedBatch lastBatch = new DecodedBatch(List.of(), List.of());

    /** One sample serves all regions and scopes until the directory grows. */
    private volatile HomeSample homeSample = new HomeSample(0, new RoaringBitmap());

    private final StateVersion version;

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

    /** @param beforeListingChange gets the index of each device whose {@link #getListing} is about to change */
    DeviceDirectory(StateVersion version, IntConsumer beforeListingChange) {
        this.beforeListingChange = beforeListingChange;
        this.version = version;
        table = new DeviceTable(new MemoryRecordStore(), version::isVersion5);
        records = new DeviceTableView(() -> table);
    }

    /** Returns the number of indexes in use, those of removed devices included. */
    public int getDeviceCount() {
        return table.getPublishedCount();
    }

    long getMaxIdCountAfter(long recordCount) {
        return table.getMaxIdCountAfter(recordCount);
    }

    /** Returns the device's directory index, or {@link DeviceIdTable#NOT_FOUND}. */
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

    public OwnershipPeriods getOwnershipPeriods(int index) {
        // The writer closes a device's first period before it changes its region, so the region is read first.
        return table.getOwnershipTable().getPeriods(index, getRegion(index));
    }

    /** Returns the devices that have moved or were removed, and of which {@code region} has a period. */
    public RoaringBitmap findListedDevices(String region) {
        return table.getOwnershipTable().findListedDevices(region);
    }

    OwnershipTable getOwnershipTable() {
        return table.getOwnershipTable();
    }

    /** Returns the region in which the device is or will be, or the empty string if it is or will be removed. */
    public String getFinalRegion(int index) {
        return getFinalRegion(getLocation(index));
    }

    private static String getFinalRegion(Location location) {
        return location.ownership() == DeviceOwnership.DEVICE_OWNERSHIP_OWNED
                ? location.region()
                : location.destinationRegion();
    }

    /** Returns the indexes of the devices of {@code homeIds}, removed ones included, without a scan. */
    public RoaringBitmap findHomeDevices(Collection<String> homeIds) {
        return table.findHomeDevices(homeIds);
    }

    /** Returns whether one of {@code deviceIds}, or a device of one of {@code homeIds}, is enrolled and not being removed. */
    public boolean hasEnrolledDevice(Collection<String> homeIds, Collection<String> deviceIds) {
        return RoaringBitmap.or(findHomeDevices(homeIds), findDevices(deviceIds)).stream()
                .anyMatch(index -> !getFinalRegion(index).isEmpty());
    }

    /** Returns {@code homeIds}, followed by their other enrolled spellings. Call it without the state's lock. */
    public List<String> listHomeSpellings(List<String> homeIds) {
        return table.listHomeSpellings(homeIds);
    }

    /** Returns {@code deviceIds}, followed by their other enrolled spellings. Call it without the state's lock. */
    public List<String> listDeviceSpellings(List<String> deviceIds) {
        return table.listDeviceSpellings(deviceIds);
    }

    /** Builds the indexes that a restore has left to their first use. Any thread may call it. */
    public void buildIndexes() {
        table.buildIndexes();
    }

    /** Prepares the lookups of spellings. Call it without the state's lock. */
    public void indexSpellings() {
        table.indexSpellings();
    }

    /** Returns the indexes of those of {@code deviceIds} that are in the directory. */
    public RoaringBitmap findDevices(Collection<String> deviceIds) {
        return RoaringBitmap.bitmapOf(deviceIds.stream()
                .mapToInt(this::findDeviceIndex)
                .filter(index -> index != DeviceIdTable.NOT_FOUND)
                .sorted()
                .toArray());
    }

    /** Scans for the distinct identifiers of {@code column} that the thread-safe {@code filter} accepts. */
    public Stream<String> findIds(IdentifierColumn column, boolean isEnrolled, Predicate<String> filter) {
        return column.findIds(table, filter, index -> getFinalRegion(index).isEmpty() != isEnrolled);
    }

    /** Returns those of {@code devices} that are or were behind a connector whose equipment keeps a curtailment by itself. */
    public RoaringBitmap filterEquipment(RoaringBitmap devices) {
        return RoaringBitmap.or(
                table.filterByFlag(DeviceField.EXPIRY_ENFORCER, devices, /* isSet= */ true),
                table.filterByFlag(DeviceField.HAS_FORMER_CONNECTOR, devices, /* isSet= */ true));
    }

    public VendorGroups getVendorGroups() {
        return records.getVendorGroups();
    }

    public String getHomeId(int index) {
        return records.getHomeId(index);
    }

    DeviceListing getListing(int index) {
        return DeviceListing.newBuilder()
                .setRegion(getFinalRegion(index))
                .setHomeId(getHomeId(index))
                .setSubstation(table.getName(DeviceField.SUBSTATION, index))
                .setFeeder(table.getName(DeviceField.FEEDER, index))
                .setProgram(table.getName(DeviceField.PROGRAM, index))
                .setDeviceType(table.getValue(DeviceField.DEVICE_TYPE, index))
                .build();
    }

    int getListingMark(int index) {
        return table.getValue(DeviceField.LISTING_MARK, index);
    }

    void setListingMark(int index, int mark) {
        table.setValue(DeviceField.LISTING_MARK, index, mark);
    }

    List<String> listUnknownIds(List<String> deviceIds) {
        return deviceIds.stream()
                .filter(deviceId -> findDeviceIndex(deviceId) == DeviceIdTable.NOT_FOUND)
                .toList();
    }

    List<String> listDeviceIds(RoaringBitmap indexes) {
        return indexes.stream().mapToObj(this::getDeviceId).toList();
    }

    /** Returns the indexes of the devices, removed ones included, whose {@code field} is one of {@code names}. */
    public RoaringBitmap findLabelledDevices(DeviceField field, Collection<String> names) {
        return table.findDevicesByName(field, names);
    }

    /** Finds the devices whose home, substation or feeder is one of {@code names}. */
    public LabelMatch matchLabels(DeviceField field, Collection<String> names) {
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

    /** Returns the number of devices in each region, for those of {@code feeders} that are in several. It reads two columns once. */
    public Map<String, Multiset<String>> countDividedFeederDevices(Set<String> feeders) {
        int[] firstLocations = IntArrays.EMPTY_ARRAY;
        var dividedValues = new BitSet();
        Set<String> dividedFeeders = new HashSet<>();
        for (int index = 0, deviceCount = getDeviceCount(); index < deviceCount; index++) {
            int value = table.getValue(DeviceField.FEEDER, index);
            int location = locationIndexes.getValue(index) + 1;
            firstLocations = IntArrays.grow(firstLocations, value + 1);
            if (firstLocations[value] == 0) {
                firstLocations[value] = location;
            } else if (firstLocations[value] != location && !dividedValues.get(value)) {
                dividedValues.set(value);
                dividedFeeders.add(table.getName(DeviceField.FEEDER, index));
            }
        }
        Map<String, Multiset<String>> regionsByFeeder = new TreeMap<>();
        for (String feeder : Sets.intersection(dividedFeeders, feeders)) {
            Multiset<String> regions = HashMultiset.create();
            table.findDevicesByName(DeviceField.FEEDER, List.of(feeder))
                    .forEach((int index) -> regions.add(getFinalRegion(index)));
            if (regions.elementSet().size() > 1) {
                regionsByFeeder.put(feeder, regions);
            }
        }
        return regionsByFeeder;
    }

    /** Returns a number that changes with every device's addition, move, removal or new feeder. It is local to this object. */
    public long getLayoutVersion() {
        return layoutVersion.get();
    }

    /** Returns whether any device has {@code program}. */
    public boolean hasProgram(String program) {
        RoaringBitmap values = table.findNameValues(DeviceField.PROGRAM, List.of(program));
        return !values.isEmpty()
                && IntStream.range(0, getDeviceCount())
                        .anyMatch(index -> values.contains(table.getValue(DeviceField.PROGRAM, index)));
    }

    /** Returns the number of devices that are in {@code region} or are moving there, without a scan. */
    public int countDevices(String region) {
        return IntStream.range(0, locations.size())
                .filter(locationIndex ->
                        getFinalRegion(locations.get(locationIndex)).equals(region))
                .map(locationIndex -> deviceCounts.get(locationIndex).get())
                .sum();
    }

    /** Measures the region's devices in {@code scope}. Unless the scope has labels, a large region is sampled. */
    public HomeSizes measureHomeSizes(String region, EventScope scope) {
        int directorySize = getDeviceCount();
        int stride = directorySize / HOME_SAMPLE_DEVICE_COUNT;
        if (stride < 2 || countDevices(region) / stride < MIN_SAMPLED_DEVICE_COUNT || ScopeRecords.hasLabels(scope)) {
            return new HomeSizes(table, filterByTypeAndProgram(findScopeDevices(region, scope), scope), 1);
        }
        int locationIndex = locations.indexOf(createOwnedLocation(region));
        HomeSample all = homeSample;
        if (all.directorySize() != directorySize) {
            all = new HomeSample(directorySize, table.sampleHomeDevices(stride));
            homeSample = all;
        }
        RoaringBitmap sample =
                Bitmaps.filterBitmap(all.devices(), index -> locationIndexes.getValue(index) == locationIndex);
        return new HomeSizes(table, filterByTypeAndProgram(sample, scope), stride);
    }

    /** Returns whether the region owns a device in {@code scope}. It may scan. */
    public boolean hasScopeDevices(String region, EventScope scope) {
        return countDevices(region) > 0
                && !filterByTypeAndProgram(findScopeDevices(region, scope), scope)
                        .isEmpty();
    }

    private RoaringBitmap filterByTypeAndProgram(RoaringBitmap candidates, EventScope scope) {
        RoaringBitmap devices = candidates;
        if (scope.getDeviceTypesCount() > 0) {
            devices = Bitmaps.filterBitmap(
                    devices,
                    index -> scope.getDeviceTypesList().contains(table.getValue(DeviceField.DEVICE_TYPE, index)));
        }
        if (scope.getProgramsCount() > 0) {
            RoaringBitmap programs = table.findNameValues(DeviceField.PROGRAM, scope.getProgramsList());
            devices = Bitmaps.filterBitmap(
                    devices, index -> programs.contains(table.getValue(DeviceField.PROGRAM, index)));
        }
        return devices;
    }

    /** Returns whether {@code outer} admits every device that {@code inner} does. It compares labels and regions by their devices. */
    public boolean isWithinScope(EventRecord inner, EventRecord outer, Collection<String> regions) {
        EventScope scope = inner.getScope();
        return EventGuards.hasScopeWithin(inner, outer)
                || (ScopeRecords.hasLabels(scope)
                        && EventScopes.isSubset(
                                scope.getProgramsList(), outer.getScope().getProgramsList())
                        && EventScopes.isSubset(
                                scope.getDeviceTypesList(), outer.getScope().getDeviceTypesList())
                        && regions.stream()
                                .allMatch(region -> EventScopes.isSubset(List.of(region), outer.getNamedRegionsList())
                                        && (!ScopeRecords.hasLabels(outer.getScope())
                                                || findScopeDevices(region, outer.getScope())
                                                        .contains(findScopeDevices(region, scope)))));
    }

    private RoaringBitmap findScopeDevices(String region, EventScope scope) {
        int locationIndex = locations.indexOf(createOwnedLocation(region));
        return Stream.of(
                        Map.entry(DeviceField.SUBSTATION, scope.getSubstationsList()),
                        Map.entry(DeviceField.FEEDER, scope.getFeedersList()))
                .filter(labels -> !labels.getValue().isEmpty())
                .map(labels -> table.findDevicesByName(labels.getKey(), labels.getValue()))
                .reduce((first, second) -> RoaringBitmap.and(first, second))
                .map(labelled ->
                        Bitmaps.filterBitmap(labelled, index -> locationIndexes.getValue(index) == locationIndex))
                .orElseGet(() -> findOwnedDevices(region));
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

    /** Remembers the last batch, which its check and its enrollment both read. Only for the writing thread. */
    List<RecordColumns> decodeDevices(DeviceBatch batch) {
        List<ByteString> packed = batch.getPackedDevicesList();
        if (!packed.equals(lastBatch.packed())) {
            lastBatch = new DecodedBatch(
                    packed, packed.stream().map(PackedRecords::decodeRecords).toList());
        }
        return lastBatch.records();
    }

    void packRecord(int index, PackedRecords.Encoder encoder) {
        encoder.addDevice(table, index);
    }

    /** Adds those of {@code devices} that are not in the directory, and returns the others. */
    List<DeviceRecord> addNewDevices(RecordColumns devices, String region, int minKeyGeneration) {
        List<DeviceRecord> knownDevices = table.addNewDevices(devices, minKeyGeneration);
        var values = new int[devices.size() - knownDevices.size()];
        if (values.length > 0) {
            Arrays.fill(values, addLocation(createOwnedLocation(region)));
            deviceCounts.get(values[0]).addAndGet(values.length);
            locationIndexes.setValues(getDeviceCount(), values, values.length);
            table.publishDevices();
            layoutVersion.incrementAndGet();
        }
        return knownDevices;
    }

    RoaringBitmap markAmbiguousGroups() {
        return table.markAmbiguousGroups();
    }

    /** Never lowers the key generation, so that an import checked before a rotation does not undo it. */
    void updateAttributes(int index, DeviceRecord device) {
        DeviceListing listing = getListing(index);
        if (!listing.getHomeId().equals(device.getHomeId())
                || !listing.getSubstation().equals(device.getSubstation())
                || !listing.getFeeder().equals(device.getFeeder())
                || !listing.getProgram().equals(device.getProgram())
                || listing.getDeviceType() != device.getDeviceType()) {
            beforeListingChange.accept(index);
        }
        if (table.leavesEquipmentConnector(index, device)) {
            table.setValue(DeviceField.HAS_FORMER_CONNECTOR, index, 1);
        }
        table.setRecord(index, device);
        if (!listing.getFeeder().equals(device.getFeeder())) {
            layoutVersion.incrementAndGet();
        }
        if (version.isAtLeastVersion7()) {
            table.setValue(DeviceField.HAS_AMBIGUOUS_GROUP, index, device.getHasAmbiguousGroup() ? 1 : 0);
        }
    }

    void incrementKeyGeneration(int index, int minGeneration) {
        table.setValue(DeviceField.KEY_GENERATION, index, Math.max(minGeneration, getKeyGeneration(index) + 1));
    }

    void setOwner(int index, String region) {
        setLocation(index, createOwnedLocation(region));
    }

    void setOwnership(int index, DeviceOwnership ownership, String destinationRegion) {
        setLocation(index, new Location(getRegion(index), ownership, destinationRegion));
    }

    /** Copies one reference per page. The stream is lazy, and later changes do not affect it. */
    Stream<SnapshotRecord> captureSnapshot() {
        IntColumn indexes = locationIndexes.createSnapshot();
        int deviceCount = getDeviceCount();
        return Streams.concat(
                table.captureParts()
                        .map(part ->
                                SnapshotRecord.newBuilder().setDevicePage(part).build()),
                Stream.of(List.copyOf(locations))
                        .flatMap(captured -> createGroups(captured, indexes, deviceCount))
                        .map(group -> SnapshotRecord.newBuilder()
                                .setDeviceGroup(group)
                                .build()));
    }

    void restorePage(SnapshotPart page) {
        if (page.hasIdPage()) {
            table.restoreIdPage(page.getIdPage());
        } else if (page.hasFormerGroups()) {
            table.getFormerGroups().restoreGroups(page.getFormerGroups());
        } else if (page.hasOwnershipGroup()) {
            table.getOwnershipTable().restoreGroup(page.getOwnershipGroup());
        } else {
            table.restoreColumnPageLazily(page.getColumnPage());
        }
    }

    void restoreGroup(DeviceGroup group) {
        RoaringBitmap devices = Bitmaps.decodeBitmap(group.getDevices());
        deviceCounts.add(new AtomicInteger(devices.getCardinality()));
        locations.add(new Location(group.getRegion(), group.getOwnership(), group.getDestinationRegion()));
        int locationIndex = locations.size() - 1;
        devices.forEach((int index) -> locationIndexes.setValue(index, locationIndex));
    }

    private static Stream<DeviceGroup> createGroups(List<Location> locations, IntColumn indexes, int deviceCount) {
        List<RoaringBitmapWriter<RoaringBitmap>> writers = locations.stream()
                .map(_ -> RoaringBitmapWriter.writer().runCompress(false).get())
                .toList();
        for (int index = 0; index < deviceCount; index++) {
            writers.get(indexes.getValue(index)).add(index);
        }
        return Streams.zip(
                locations.stream(),
                writers.stream(),
                (location, devices) -> DeviceGroup.newBuilder()
                        .setRegion(location.region())
                        .setOwnership(location.ownership())
                        .setDestinationRegion(location.destinationRegion())
                        .setDevices(Bitmaps.encodeBitmap(devices.get()))
                        .build());
    }

    private int addLocation(Location location) {
        if (!locations.contains(location)) {
            deviceCounts.add(new AtomicInteger());
            locations.add(location);
        }
        return locations.indexOf(location);
    }

    private void setLocation(int index, Location location) {
        if (!getFinalRegion(location).equals(getFinalRegion(index))) {
            beforeListingChange.accept(index);
        }
        deviceCounts.get(locationIndexes.getValue(index)).decrementAndGet();
        locationIndexes.setValue(index, addLocation(location));
        deviceCounts.get(locationIndexes.getValue(index)).incrementAndGet();
        table.setValue(DeviceField.IS_OWNED, index, isRemoved(index) ? 0 : 1);
        layoutVersion.incrementAndGet();
    }

    private static Location createOwnedLocation(String region) {
        return new Location(region, DeviceOwnership.DEVICE_OWNERSHIP_OWNED, "");
    }
}
