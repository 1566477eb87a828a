package io.gridshed.registry.device;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.gridshed.proto.cell.ColumnPage;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.IdPage;
import io.gridshed.proto.cell.Ownership;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.registry.store.RecordStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * The storage behind a {@link DeviceRegistry}: one {@link IntColumn} per {@link DeviceField}, and interned names.
 *
 * <p>The apply thread writes; any thread reads without locks.
 */
public final class DeviceTable {
    /** This and the next are the bits of {@link DeviceField#EXACT_ID_MASK}. */
    public static final int EXACT_DEVICE_ID = 1;

    public static final int EXACT_HOME_ID = 2;

    /** The substation, feeder, program, connector and vendor's group. */
    private static final int LABELS_PER_RECORD = 5;

    private static final int MIN_PARALLEL_RECORD_COUNT = 1000;

    private final DeviceIdTable deviceIds = new DeviceIdTable();
    private final DeviceIdTable homeIds = new DeviceIdTable();
    private final DeviceIdTable labels = new DeviceIdTable();
    private final List<DeviceIdTable> idTables = List.of(deviceIds, homeIds, labels);
    private final IntColumn[] columns =
            Arrays.stream(DeviceField.values()).map(_ -> new IntColumn()).toArray(IntColumn[]::new);
    private final Map<Integer, Ownership> ownerships = new ConcurrentHashMap<>();
    private final OwnershipTable ownershipTable = new OwnershipTable();
    private final FormerGroups formerGroups = new FormerGroups();
    private final EarlierConnectors earlierConnectors = new EarlierConnectors();

    /** After a restore, each of these is built by its first use. Every write of its column uses it first. */
    private volatile ImmutableMap<DeviceField, Supplier<LabelIndex>> labelIndexes = deferLabelIndexes(0);

    private volatile Supplier<HomeIndex> homeIndex = deferHomeIndex(0);

    private final SpellingIndex homeSpellings = new SpellingIndex(homeIds);
    private final SpellingIndex deviceSpellings = new SpellingIndex(deviceIds);
    private final EarlierRecords earlierRecords;
    private final SavedRecords savedRecords;
    private final RosterEntries rosterEntries;
    private final ScopeRecords scopeRecords;
    private final BooleanSupplier isVersion5;
    private volatile int publishedCount;

    public DeviceTable() {
        this(new MemoryRecordStore(), () -> false);
    }

    /** @param store receives the scopes, rosters and earlier records */
    public DeviceTable(RecordStore store, BooleanSupplier isVersion5) {
        this.isVersion5 = isVersion5;
        scopeRecords = new ScopeRecords(store);
        earlierRecords = new EarlierRecords(store);
        savedRecords = new SavedRecords(store);
        rosterEntries = new RosterEntries(store);
    }

    public OwnershipTable getOwnershipTable() {
        return ownershipTable;
    }

    public FormerGroups getFormerGroups() {
        return formerGroups;
    }

    public EarlierConnectors getEarlierConnectors() {
        return earlierConnectors;
    }

    public ScopeRecords getScopeRecords() {
        return scopeRecords;
    }

    public SavedRecords getSavedRecords() {
        return savedRecords;
    }

    public RosterEntries getRosterEntries() {
        return rosterEntries;
    }

    public EarlierRecords getEarlierRecords() {
        return earlierRecords;
    }

    /** Includes devices that are added but not yet published. */
    public DeviceIdTable getDeviceIds() {
        return deviceIds;
    }

    /** Returns an upper bound of the size of the largest table of identifiers after {@code recordCount} more records. */
    public long getMaxIdCountAfter(long recordCount) {
        return Math.max(
                Math.max(deviceIds.getCount(), homeIds.getCount()) + recordCount,
                labels.getCount() + LABELS_PER_RECORD * recordCount);
    }

    /** Returns the number of devices that other threads may use. */
    public int getPublishedCount() {
        return publishedCount;
    }

    /** Makes all added devices visible. Call it once their columns and shadows are written. */
    public void publishDevices() {
        publishedCount = deviceIds.getCount();
    }

    /** Returns 0 for an index that is not in use. */
    public int getValue(DeviceField field, int deviceIndex) {
        return columns[field.ordinal()].getValue(deviceIndex);
    }

    /** Returns a new bitmap of the {@code devices} whose {@code field} is not 0, or of the others. */
    public RoaringBitmap filterByFlag(DeviceField field, RoaringBitmap devices, boolean isSet) {
        return columns[field.ordinal()].filterIndexes(devices, !isSet);
    }

    /** Returns the value of each of {@code deviceIndexes}, at a fraction of the cost of {@link #getValue}. */
    public int[] getValues(DeviceField field, int[] deviceIndexes) {
        return columns[field.ordinal()].getValues(deviceIndexes);
    }

    /** Returns a new bitmap of the {@code devices} whose unsigned {@code field} is at least {@code minValue}. */
    public RoaringBitmap filterByMinimum(DeviceField field, RoaringBitmap devices, long minValue) {
        return columns[field.ordinal()].filterByRange(devices, minValue, Long.MAX_VALUE);
    }

    /** Adds {@code difference} to {@link DeviceField#SEASON_EVENT_COUNT}, with a floor of 0. */
    public void changeSeasonEventCounts(RoaringBitmap devices, int difference) {
        columns[DeviceField.SEASON_EVENT_COUNT.ordinal()].addToValues(devices, difference);
    }

    public void setValue(DeviceField field, int deviceIndex, int value) {
        LabelIndex labelIndex = findLabelIndex(field);
        if (labelIndex != null && getValue(field, deviceIndex) != value) {
            labelIndex.moveDevice(deviceIndex, getValue(field, deviceIndex), value);
        }
        if (field == DeviceField.HOME && getValue(field, deviceIndex) != value) {
            getHomeIndex().moveDevice(deviceIndex, getValue(field, deviceIndex), value);
        }
        columns[field.ordinal()].setValue(deviceIndex, value);
    }

    /** Sets the field to {@code value} if that is higher, both being unsigned. */
    public void raiseValue(DeviceField field, int deviceIndex, int value) {
        if (Integer.compareUnsigned(value, getValue(field, deviceIndex)) > 0) {
            setValue(field, deviceIndex, value);
        }
    }

    /** Returns the home, substation, feeder or program of a device, or the empty string. */
    public String getName(DeviceField field, int deviceIndex) {
        int value = getValue(field, deviceIndex);
        return value == 0 ? "" : getNameTable(field).getId(value - 1);
    }

    /** Returns the values of {@code field} that stand for {@code names}. A name that no device has gives none. */
    public RoaringBitmap findNameValues(DeviceField field, Iterable<String> names) {
        var values = new RoaringBitmap();
        for (String name : names) {
            int nameIndex = getNameTable(field).findIndex(name);
            if (nameIndex != DeviceIdTable.NOT_FOUND) {
                values.add(nameIndex + 1);
            }
        }
        return values;
    }

    /** Returns the owned devices whose {@code field} is one of {@code names}. This scans, except for homes. */
    public RoaringBitmap findDevicesByName(DeviceField field, Iterable<String> names) {
        RoaringBitmap values = findNameValues(field, names);
        if (field == DeviceField.HOME) {
            return RoaringBitmap.bitmapOf(getHomeIndex().findDevices(values).stream()
                    .filter(this::isOwned)
                    .toArray());
        }
        if (labelIndexes.containsKey(field) && !values.contains(0)) {
            return findOwnedLabelledDevices(field, values);
        }
        return values.isEmpty()
                ? new RoaringBitmap()
                : findOwnedDevices(deviceIndex -> values.contains(getValue(field, deviceIndex)));
    }

    RoaringBitmap findOwnedLabelledDevices(DeviceField field, RoaringBitmap values) {
        return RoaringBitmap.bitmapOf(requireNonNull(findLabelIndex(field)).findDevices(values).stream()
                .filter(this::isOwned)
                .toArray());
    }

    boolean isOwned(int deviceIndex) {
        return deviceIndex < publishedCount && getValue(DeviceField.IS_OWNED, deviceIndex) != 0;
    }

    /** Returns, without a scan, the devices whose substation or feeder is one of {@code names}, owned or not. */
    public RoaringBitmap findLabelledDevices(DeviceField field, Iterable<String> names) {
        return requireNonNull(findLabelIndex(field)).findDevices(findNameValues(field, names));
    }

    /** Returns a new bitmap of the {@code devices} that have a value in an indexed field. */
    RoaringBitmap filterLabelledDevices(DeviceField field, RoaringBitmap devices) {
        return requireNonNull(findLabelIndex(field)).filterLabelledDevices(devices);
    }

    /** Returns the first device that passes {@code filter} and has the value of {@code deviceIndex} in an indexed field, or else that device. */
    int findFirstDevice(DeviceField field, int deviceIndex, IntPredicate filter) {
        return requireNonNull(findLabelIndex(field))
                .findFirstDevice(getValue(field, deviceIndex), filter)
                .orElse(deviceIndex);
    }

    HomeIndex getHomeIndex() {
        return homeIndex.get();
    }

    /** Returns the devices of {@code homeIds}, owned or not. */
    public RoaringBitmap findHomeDevices(Iterable<String> homeIds) {
        return getHomeIndex().findDevices(findNameValues(DeviceField.HOME, homeIds));
    }

    /** Returns {@code names}, followed by their other spellings that are the home of an owned device. Not for the apply thread. */
    public List<String> listHomeSpellings(List<String> names) {
        return homeSpellings.listWithSpellings(
                names,
                other -> !findDevicesByName(DeviceField.HOME, List.of(other)).isEmpty(),
                name -> findHomeDevices(List.of(name)).stream().anyMatch(index -> isExact(index, EXACT_HOME_ID)));
    }

    /** Returns {@code ids}, followed by their other spellings that name an owned device. Not for the apply thread. */
    public List<String> listDeviceSpellings(List<String> ids) {
        return deviceSpellings.listWithSpellings(
                ids,
                other -> isOwned(deviceIds.findIndex(other)),
                id -> isExact(deviceIds.findIndex(id), EXACT_DEVICE_ID));
    }

    /** Does the work that the next lookup of spellings would begin with. Not for the apply thread. */
    public void indexSpellings() {
        homeSpellings.updateIndex();
        deviceSpellings.updateIndex();
    }

    /** Returns the devices of one in {@code stride} homes, and as many of those that have no home, without a scan. */
    public RoaringBitmap sampleHomeDevices(int stride) {
        int deviceCount = publishedCount;
        RoaringBitmap homes = RoaringBitmap.bitmapOf(
                streamSample(homeIds.getCount(), stride).map(index -> index + 1).toArray());
        RoaringBitmap devices = getHomeIndex().findDevices(homes).selectRange(0, deviceCount);
        streamSample(deviceCount, stride)
                .filter(index -> getValue(DeviceField.HOME, index) == 0)
                .forEach(devices::add);
        return devices;
    }

    /** The offsets within the strides vary, since a file may repeat a pattern. */
    private static IntStream streamSample(int count, int stride) {
        return IntStream.range(0, count / stride)
                .map(block -> block * stride + Math.floorMod(HashCommon.murmurHash3(block), stride));
    }

    private boolean isExact(int deviceIndex, int bit) {
        return deviceIndex != DeviceIdTable.NOT_FOUND && (getValue(DeviceField.EXACT_ID_MASK, deviceIndex) & bit) != 0;
    }

    /** Scans the published devices. */
    public RoaringBitmap findOwnedDevices(IntPredicate filter) {
        RoaringBitmapWriter<RoaringBitmap> writer =
                RoaringBitmapWriter.writer().constantMemory().get();
        for (int deviceIndex = 0, count = publishedCount; deviceIndex < count; deviceIndex++) {
            if (getValue(DeviceField.IS_OWNED, deviceIndex) != 0 && filter.test(deviceIndex)) {
                writer.add(deviceIndex);
            }
        }
        return writer.get();
    }

    /** Adds the new devices of {@code records} as owned, without publishing them, and returns the other records. */
    public List<DeviceRecord> addNewDevices(RecordColumns records, int minKeyGeneration) {
        int firstIndex = deviceIds.getCount();
        Supplier<int[]> addDeviceIds = Suppliers.memoize(() -> deviceIds.addIds(records.deviceIds));
        Supplier<int[]> addHomeIds = Suppliers.memoize(() -> homeIds.addIds(records.homeIds));
        Supplier<int[]> addLabels = Suppliers.memoize(() -> labels.addIds(records.labels));
        // Homes and labels are added only if a device is new. Each table then waits for its own cache misses.
        if (records.size() >= MIN_PARALLEL_RECORD_COUNT
                && deviceIds.findIndex(records.getDeviceId(0)) == DeviceIdTable.NOT_FOUND) {
            Stream.of(addHomeIds, addLabels, addDeviceIds).parallel().forEach(add -> {
                var _ = add.get();
            });
        }
        int[] indexes = addDeviceIds.get();
        var positions = new int[deviceIds.getCount() - firstIndex];
        List<DeviceRecord> knownRecords = new ArrayList<>();
        for (int position = 0, newCount = 0; position < indexes.length; position++) {
            if (indexes[position] == firstIndex + newCount) {
                positions[newCount++] = position;
                if (!records.listFormerGroups(position).isEmpty()) {
                    formerGroups.setGroups(indexes[position], records.listFormerGroups(position));
                }
            } else {
                knownRecords.add(records.get(position));
            }
        }
        if (positions.length > 0) {
            int[] homeIndexes = addHomeIds.get();
            int[] nameIndexes = addLabels.get();
            var values = new int[positions.length];
            Arrays.setAll(values, offset -> homeIndexes[positions[offset]] + 1);
            appendValues(DeviceField.HOME, firstIndex, values);
            for (int field = 0; field < RecordColumns.VALUE_COUNT; field++) {
                records.copyColumn(field, positions, nameIndexes, minKeyGeneration, values);
                appendValues(RecordColumns.FIELDS.get(field), firstIndex, values);
            }
            Arrays.fill(values, 1);
            appendValues(DeviceField.IS_OWNED, firstIndex, values);
            getHomeIndex().addDevices(columns[DeviceField.HOME.ordinal()], firstIndex, deviceIds.getCount());
        }
        return knownRecords;
    }

    private void appendValues(DeviceField field, int firstIndex, int[] values) {
        columns[field.ordinal()].setValues(firstIndex, values, values.length);
        LabelIndex labelIndex = findLabelIndex(field);
        if (labelIndex != null) {
            labelIndex.addDevices(firstIndex, values, values.length);
        }
    }

    /** Writes the record's fields. The key generation is only raised, and a known meter range stays known. */
    public void setRecord(int deviceIndex, DeviceRecord device) {
        setValue(DeviceField.DEVICE_TYPE, deviceIndex, device.getDeviceType());
        setValue(DeviceField.RATED_WATTS, deviceIndex, device.getRatedWatts());
        setValue(DeviceField.METERING_KIND, deviceIndex, device.getMeteringKind());
        setValue(DeviceField.REFRESH_SECONDS, deviceIndex, device.getRefreshSeconds());
        setValue(DeviceField.METER_EXPORT_LIMIT_WATTS, deviceIndex, device.getMeterExportLimitWatts());
        setValue(DeviceField.METER_IMPORT_LIMIT_WATTS, deviceIndex, device.getMeterImportLimitWatts());
        raiseValue(DeviceField.IS_METER_RANGE_KNOWN, deviceIndex, device.getIsMeterRangeKnown() ? 1 : 0);
        setValue(DeviceField.EXACT_ID_MASK, deviceIndex, device.getExactIdMask());
        setName(DeviceField.HOME, deviceIndex, device.getHomeId());
        setName(DeviceField.SUBSTATION, deviceIndex, device.getSubstation());
        setName(DeviceField.FEEDER, deviceIndex, device.getFeeder());
        setName(DeviceField.PROGRAM, deviceIndex, device.getProgram());
        if (leavesEquipmentConnector(deviceIndex, device)) {
            setValue(DeviceField.FORMER_CONNECTOR, deviceIndex, getValue(DeviceField.CONNECTOR, deviceIndex));
        }
        raiseValue(DeviceField.HAS_FORMER_CONNECTOR, deviceIndex, device.getHasFormerConnector() ? 1 : 0);
        // A concurrent reader must find the device among the recipients of the group that it leaves.
        formerGroups.setGroups(deviceIndex, device.getFormerGroupsList());
        if (device.getHasAmbiguousGroup()
                || !getName(DeviceField.VENDOR_GROUP, deviceIndex).equals(device.getVendorGroup())) {
            setValue(DeviceField.HAS_AMBIGUOUS_GROUP, deviceIndex, device.getHasAmbiguousGroup() ? 1 : 0);
        }
        setName(DeviceField.CONNECTOR, deviceIndex, device.getConnector());
        setName(DeviceField.VENDOR_GROUP, deviceIndex, device.getVendorGroup());
        setValue(DeviceField.EXPIRY_ENFORCER, deviceIndex, device.getExpiryEnforcer());
        var comfortLimit = new ComfortLimit(device.getComfortMinimumTenths(), device.getComfortMaximumTenths());
        setValue(DeviceField.COMFORT_LIMIT, deviceIndex, comfortLimit.toPackedInt());
        raiseValue(DeviceField.KEY_GENERATION, deviceIndex, device.getKeyGeneration());
    }

    /** Sets {@link DeviceField#HAS_AMBIGUOUS_GROUP} for each device whose group name several connectors have, and returns those devices. */
    public RoaringBitmap markAmbiguousGroups() {
        Map<VendorGroup, RoaringBitmap> groups =
                new VendorGroups(this).groupRecipients(RoaringBitmap.bitmapOfRange(0, publishedCount));
        Multiset<String> names = HashMultiset.create(Iterables.transform(groups.keySet(), VendorGroup::getName));
        var ambiguous = new RoaringBitmap();
        groups.forEach((group, members) -> {
            if (names.count(group.getName()) > 1) {
                ambiguous.or(members);
            }
        });
        ambiguous.forEach((int deviceIndex) -> setValue(DeviceField.HAS_AMBIGUOUS_GROUP, deviceIndex, 1));
        return ambiguous;
    }

    /** Extends {@link DeviceField#HAS_AMBIGUOUS_GROUP} to every group of the same name, since from version 7 on it suspends only its own. */
    public void suspendAmbiguousGroups() {
        var groups = new VendorGroups(this);
        groups.findDevicesWithSameGroupName(
                        groups.filterSuspendedDevices(RoaringBitmap.bitmapOfRange(0, publishedCount)))
                .forEach((int deviceIndex) -> setValue(DeviceField.HAS_AMBIGUOUS_GROUP, deviceIndex, 1));
    }

    /** Returns whether {@code record} takes the device from a connector whose equipment keeps a curtailment by itself. */
    public boolean leavesEquipmentConnector(int deviceIndex, DeviceRecord record) {
        return getValue(DeviceField.EXPIRY_ENFORCER, deviceIndex) != ExpiryEnforcer.DEVICE.ordinal()
                && !getName(DeviceField.CONNECTOR, deviceIndex).equals(record.getConnector())
                && !isVersion5();
    }

    boolean isVersion5() {
        return isVersion5.getAsBoolean();
    }

    public long getLastCurtailmentEndMillis(int deviceIndex) {
        return 1000 * Integer.toUnsignedLong(getValue(DeviceField.LAST_CURTAILMENT_END_SECONDS, deviceIndex));
    }

    /** Raises {@link #getLastCurtailmentEndMillis} to {@code endMillis}, rounded up to a second. */
    public void recordCurtailmentEnd(int deviceIndex, long endMillis) {
        raiseValue(DeviceField.LAST_CURTAILMENT_END_SECONDS, deviceIndex, (int) Math.ceilDiv(endMillis, 1000));
    }

    /** Lowers each device's {@link #getLastCurtailmentEndMillis} to {@code maxEndMillis}, rounded up to a second. */
    public void clampCurtailmentEnds(long maxEndMillis) {
        for (int deviceIndex = 0; deviceIndex < publishedCount; deviceIndex++) {
            if (getLastCurtailmentEndMillis(deviceIndex) > maxEndMillis) {
                setValue(DeviceField.LAST_CURTAILMENT_END_SECONDS, deviceIndex, (int) Math.ceilDiv(maxEndMillis, 1000));
            }
        }
    }

    /** Returns nothing for a device that has been owned ever since its first enrollment. */
    public Optional<Ownership> findOwnership(int deviceIndex) {
        return ownerships.isEmpty() ? Optional.empty() : Optional.ofNullable(ownerships.get(deviceIndex));
    }

    public void putOwnership(Ownership ownership) {
        ownerships.put(ownership.getDeviceIndex(), ownership);
    }

    /** Captures the table without copying its columns. The stream is lazy, and later writes do not affect it. */
    public Stream<SnapshotPart> captureParts() {
        int[] idCounts = idTables.stream().mapToInt(DeviceIdTable::getCount).toArray();
        List<IntColumn> snapshots =
                Arrays.stream(columns).map(IntColumn::createSnapshot).toList();
        return Streams.concat(
                IntStream.range(0, idCounts.length).boxed().flatMap(table -> streamIdPages(table, idCounts[table])),
                IntStream.range(0, columns.length)
                        .boxed()
                        .flatMap(field -> streamColumnPages(field, snapshots.get(field))),
                Stream.of(SnapshotPart.newBuilder()
                        .setColumnPage(ColumnPage.newBuilder().setEndsImages(true))
                        .build()),
                ownershipTable
                        .captureGroups()
                        .map(group -> SnapshotPart.newBuilder()
                                .setOwnershipGroup(group)
                                .build()),
                formerGroups
                        .captureGroups()
                        .map(groups -> SnapshotPart.newBuilder()
                                .setFormerGroups(groups)
                                .build()),
                earlierConnectors
                        .captureConnectors()
                        .map(connectors -> SnapshotPart.newBuilder()
                                .setEarlierConnectors(connectors)
                                .build()),
                ImmutableSortedMap.copyOf(ownerships).values().stream()
                        .map(ownership -> SnapshotPart.newBuilder()
                                .setOwnership(ownership)
                                .build()));
    }

    public void restoreIdPage(IdPage page) {
        idTables.get(page.getTableIndex()).restorePage(page.getImage());
        publishDevices();
    }

    /** The last page builds the indexes. */
    public void restoreColumnPage(ColumnPage page) {
        restoreColumnPageLazily(page);
        if (page.getEndsImages()) {
            buildIndexes();
        }
    }

    /** Leaves each index to its first use, or to {@link #buildIndexes}. */
    public void restoreColumnPageLazily(ColumnPage page) {
        checkArgument(page.getFieldIndex() < columns.length, "Unknown field_index=%s", page.getFieldIndex());
        DeviceField field = DeviceField.values()[page.getFieldIndex()];

        if (!page.getImage().isEmpty()) {
            columns[field.ordinal()].restorePage(page.getFirstDeviceIndex(), page.getImage());
        }
        if (page.getEndsImages()) {
            homeIndex = deferHomeIndex(publishedCount);
            labelIndexes = deferLabelIndexes(publishedCount);
        }
    }

    /**
     * Builds the indexes that a restore has left out. Any thread may call it. Stored indexes would more than double the snapshot, and
     * take longer to read from a cold disk.
     */
    public void buildIndexes() {
        List<Runnable> tasks = new ArrayList<>();
        idTables.forEach(table -> tasks.add(table::getSlots));
        tasks.add(this::getHomeIndex);
        labelIndexes.keySet().forEach(field -> tasks.add(() -> findLabelIndex(field)));
        StreamSupport.stream(tasks.spliterator(), publishedCount >= DeviceIdTable.MIN_PARALLEL_COUNT)
                .forEach(Runnable::run);
    }

    private Supplier<HomeIndex> deferHomeIndex(int deviceCount) {
        return Suppliers.memoize(() -> {
            var index = new HomeIndex();
            index.addDevices(columns[DeviceField.HOME.ordinal()], 0, deviceCount);
            return index;
        });
    }

    private ImmutableMap<DeviceField, Supplier<LabelIndex>> deferLabelIndexes(int deviceCount) {
        return Maps.immutableEnumMap(Maps.<DeviceField, Supplier<LabelIndex>>toMap(
                List.of(DeviceField.SUBSTATION, DeviceField.FEEDER, DeviceField.VENDOR_GROUP),
                field -> Suppliers.memoize(() -> {
                    var index = new LabelIndex();
                    index.addColumn(columns[field.ordinal()], deviceCount);
                    return index;
                })));
    }

    private @Nullable LabelIndex findLabelIndex(DeviceField field) {
        Supplier<LabelIndex> index = labelIndexes.get(field);
        return index == null ? null : index.get();
    }

    private void setName(DeviceField field, int deviceIndex, String name) {
        setValue(field, deviceIndex, name.isEmpty() ? 0 : getNameTable(field).addId(name) + 1);
    }

    DeviceIdTable getNameTable(DeviceField field) {
        return field == DeviceField.HOME ? homeIds : labels;
    }

    private Stream<SnapshotPart> streamIdPages(int tableIndex, int idCount) {
        return idTables.get(tableIndex)
                .encodePages(idCount)
                .map(image -> SnapshotPart.newBuilder()
                        .setIdPage(IdPage.newBuilder().setTableIndex(tableIndex).setImage(image))
                        .build());
    }

    private static Stream<SnapshotPart> streamColumnPages(int fieldIndex, IntColumn column) {
        return column.streamPageStarts()
                .mapToObj(firstIndex -> SnapshotPart.newBuilder()
                        .setColumnPage(ColumnPage.newBuilder()
                                .setFieldIndex(fieldIndex)
                                .setFirstDeviceIndex(firstIndex)
                                .setImage(column.encodePage(firstIndex)))
                        .build());
    }
}
