package io.gridshed.migration.v4.device;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ColumnPage;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.IdPage;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * The storage behind a {@link DeviceRegistryV4}: one {@link IntColumnV4} per {@link DeviceFieldV4}, and interned names.
 *
 * <p>The apply thread writes; any thread reads without locks.
 */
public final class DeviceTableV4 {
    /** The indexes of a smaller table are rebuilt in milliseconds. */
    private static final int MIN_PARALLEL_DEVICE_COUNT = 100_000;

    private final DeviceIdTableV4 deviceIds = new DeviceIdTableV4();
    private final DeviceIdTableV4 homeIds = new DeviceIdTableV4();
    private final DeviceIdTableV4 labels = new DeviceIdTableV4();
    private final List<DeviceIdTableV4> idTables = List.of(deviceIds, homeIds, labels);
    private final IntColumnV4[] columns =
            Arrays.stream(DeviceFieldV4.values()).map(_ -> new IntColumnV4()).toArray(IntColumnV4[]::new);
    private final Map<Integer, Ownership> ownerships = new ConcurrentHashMap<>();
    private final Map<DeviceFieldV4, LabelIndexV4> labelIndexes = new EnumMap<>(
            Map.of(DeviceFieldV4.SUBSTATION, new LabelIndexV4(), DeviceFieldV4.FEEDER, new LabelIndexV4()));
    private final HomeIndexV4 homeIndex = new HomeIndexV4();
    private final CurtailedRecordsV4 curtailedRecords = new CurtailedRecordsV4();
    private final ScopeRecordsV4 scopeRecords = new ScopeRecordsV4();
    private volatile int publishedCount;

    public ScopeRecordsV4 getScopeRecords() {
        return scopeRecords;
    }

    public CurtailedRecordsV4 getCurtailedRecords() {
        return curtailedRecords;
    }

    /** Includes devices that are added but not yet published. */
    public DeviceIdTableV4 getDeviceIds() {
        return deviceIds;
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
    public int getValue(DeviceFieldV4 field, int deviceIndex) {
        return columns[field.ordinal()].getValue(deviceIndex);
    }

    public void setValue(DeviceFieldV4 field, int deviceIndex, int value) {
        LabelIndexV4 labelIndex = labelIndexes.get(field);
        if (labelIndex != null && getValue(field, deviceIndex) != value) {
            labelIndex.moveDevice(deviceIndex, getValue(field, deviceIndex), value);
        }
        if (field == DeviceFieldV4.HOME && getValue(field, deviceIndex) != value) {
            homeIndex.moveDevice(deviceIndex, getValue(field, deviceIndex), value);
        }
        columns[field.ordinal()].setValue(deviceIndex, value);
    }

    /** Sets the field to {@code value} if that is higher, both being unsigned. */
    public void raiseValue(DeviceFieldV4 field, int deviceIndex, int value) {
        if (Integer.compareUnsigned(value, getValue(field, deviceIndex)) > 0) {
            setValue(field, deviceIndex, value);
        }
    }

    /** Returns the home, substation, feeder or program of a device, or the empty string. */
    public String getName(DeviceFieldV4 field, int deviceIndex) {
        int value = getValue(field, deviceIndex);
        return value == 0 ? "" : getNameTable(field).getId(value - 1);
    }

    /** Returns the values of {@code field} that stand for {@code names}. A name that no device has gives none. */
    public RoaringBitmap findNameValues(DeviceFieldV4 field, Iterable<String> names) {
        var values = new RoaringBitmap();
        for (String name : names) {
            int nameIndex = getNameTable(field).findIndex(name);
            if (nameIndex != DeviceIdTableV4.NOT_FOUND) {
                values.add(nameIndex + 1);
            }
        }
        return values;
    }

    /** Returns the owned devices whose {@code field} is one of {@code names}. This scans, except for homes. */
    public RoaringBitmap findDevicesByName(DeviceFieldV4 field, Iterable<String> names) {
        RoaringBitmap values = findNameValues(field, names);
        if (field == DeviceFieldV4.HOME) {
            return RoaringBitmap.bitmapOf(
                    homeIndex.findDevices(values).stream().filter(this::isOwned).toArray());
        }
        LabelIndexV4 labelIndex = labelIndexes.get(field);
        if (labelIndex != null && !values.contains(0)) {
            return RoaringBitmap.bitmapOf(labelIndex.findDevices(values).stream()
                    .filter(this::isOwned)
                    .toArray());
        }
        return values.isEmpty()
                ? new RoaringBitmap()
                : findOwnedDevices(deviceIndex -> values.contains(getValue(field, deviceIndex)));
    }

    private boolean isOwned(int deviceIndex) {
        return deviceIndex < publishedCount && getValue(DeviceFieldV4.IS_OWNED, deviceIndex) != 0;
    }

    /** Returns, without a scan, the devices whose substation or feeder is one of {@code names}, owned or not. */
    public RoaringBitmap findLabelledDevices(DeviceFieldV4 field, Iterable<String> names) {
        return requireNonNull(labelIndexes.get(field)).findDevices(findNameValues(field, names));
    }

    /** Returns the devices of {@code homeIds}, owned or not. */
    public RoaringBitmap findHomeDevices(Iterable<String> homeIds) {
        return homeIndex.findDevices(findNameValues(DeviceFieldV4.HOME, homeIds));
    }

    /** Scans the published devices. */
    public RoaringBitmap findOwnedDevices(IntPredicate filter) {
        RoaringBitmapWriter<RoaringBitmap> writer =
                RoaringBitmapWriter.writer().constantMemory().get();
        for (int deviceIndex = 0, count = publishedCount; deviceIndex < count; deviceIndex++) {
            if (getValue(DeviceFieldV4.IS_OWNED, deviceIndex) != 0 && filter.test(deviceIndex)) {
                writer.add(deviceIndex);
            }
        }
        return writer.get();
    }

    /** Writes the record's fields. The key generation is only raised, and a known meter range stays known. */
    public void setRecord(int deviceIndex, DeviceRecord device) {
        setValue(DeviceFieldV4.DEVICE_TYPE, deviceIndex, device.getDeviceType());
        setValue(DeviceFieldV4.RATED_WATTS, deviceIndex, device.getRatedWatts());
        setValue(DeviceFieldV4.METERING_KIND, deviceIndex, device.getMeteringKind());
        setValue(DeviceFieldV4.REFRESH_SECONDS, deviceIndex, device.getRefreshSeconds());
        setValue(DeviceFieldV4.METER_EXPORT_LIMIT_WATTS, deviceIndex, device.getMeterExportLimitWatts());
        setValue(DeviceFieldV4.METER_IMPORT_LIMIT_WATTS, deviceIndex, device.getMeterImportLimitWatts());
        raiseValue(DeviceFieldV4.IS_METER_RANGE_KNOWN, deviceIndex, device.getIsMeterRangeKnown() ? 1 : 0);
        setName(DeviceFieldV4.HOME, deviceIndex, device.getHomeId());
        setName(DeviceFieldV4.SUBSTATION, deviceIndex, device.getSubstation());
        setName(DeviceFieldV4.FEEDER, deviceIndex, device.getFeeder());
        setName(DeviceFieldV4.PROGRAM, deviceIndex, device.getProgram());
        var comfortLimit = new ComfortLimitV4(device.getComfortMinimumTenths(), device.getComfortMaximumTenths());
        setValue(DeviceFieldV4.COMFORT_LIMIT, deviceIndex, comfortLimit.toPackedInt());
        raiseValue(DeviceFieldV4.KEY_GENERATION, deviceIndex, device.getKeyGeneration());
    }

    /** Raises the device's last release time to {@code timeMillis}, rounded up to a second. */
    public void recordRelease(int deviceIndex, long timeMillis) {
        raiseValue(DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(timeMillis, 1000));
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
        int[] idCounts = idTables.stream().mapToInt(DeviceIdTableV4::getCount).toArray();
        List<IntColumnV4> snapshots =
                Arrays.stream(columns).map(IntColumnV4::createSnapshot).toList();
        return Streams.concat(
                IntStream.range(0, idCounts.length).boxed().flatMap(table -> streamIdPages(table, idCounts[table])),
                IntStream.range(0, columns.length)
                        .boxed()
                        .flatMap(field -> streamColumnPages(field, snapshots.get(field))),
                Stream.of(SnapshotPart.newBuilder()
                        .setColumnPage(ColumnPage.newBuilder().setEndsImages(true))
                        .build()),
                curtailedRecords.captureParts(),
                scopeRecords.captureParts(),
                ImmutableSortedMap.copyOf(ownerships).values().stream()
                        .map(ownership -> SnapshotPart.newBuilder()
                                .setOwnership(ownership)
                                .build()));
    }

    public void restoreIdPage(IdPage page) {
        DeviceIdTableV4 table = idTables.get(page.getTableIndex());
        if (page.getImage().isEmpty()) {
            page.getIdsList().forEach(table::addId);
        } else {
            table.restorePage(page.getImage());
        }
        publishDevices();
    }

    public void restoreColumnPage(ColumnPage page) {
        checkArgument(page.getFieldIndex() < columns.length, "Unknown field_index=%s", page.getFieldIndex());
        DeviceFieldV4 field = DeviceFieldV4.values()[page.getFieldIndex()];
        for (int offset = 0; offset < page.getValuesCount(); offset++) {
            setValue(field, page.getFirstDeviceIndex() + offset, page.getValues(offset));
        }
        if (!page.getImage().isEmpty()) {
            columns[field.ordinal()].restorePage(page.getFirstDeviceIndex(), page.getImage());
        }
        if (page.getEndsImages()) {
            rebuildIndexes();
        }
    }

    /** This takes about as long as reading stored indexes from a cold disk would. */
    private void rebuildIndexes() {
        List<Runnable> tasks = new ArrayList<>();
        idTables.forEach(table -> tasks.add(table::rebuildSlots));
        tasks.add(() -> forEachDevice(device -> homeIndex.moveDevice(device, 0, getValue(DeviceFieldV4.HOME, device))));
        labelIndexes.forEach((field, labelIndex) ->
                tasks.add(() -> forEachDevice(device -> labelIndex.moveDevice(device, 0, getValue(field, device)))));
        StreamSupport.stream(tasks.spliterator(), publishedCount >= MIN_PARALLEL_DEVICE_COUNT)
                .forEach(Runnable::run);
    }

    private void forEachDevice(IntConsumer action) {
        IntStream.range(0, publishedCount).forEach(action);
    }

    private void setName(DeviceFieldV4 field, int deviceIndex, String name) {
        setValue(field, deviceIndex, name.isEmpty() ? 0 : getNameTable(field).addId(name) + 1);
    }

    private DeviceIdTableV4 getNameTable(DeviceFieldV4 field) {
        return field == DeviceFieldV4.HOME ? homeIds : labels;
    }

    private Stream<SnapshotPart> streamIdPages(int tableIndex, int idCount) {
        return idTables.get(tableIndex)
                .encodePages(idCount)
                .map(image -> SnapshotPart.newBuilder()
                        .setIdPage(IdPage.newBuilder().setTableIndex(tableIndex).setImage(image))
                        .build());
    }

    private static Stream<SnapshotPart> streamColumnPages(int fieldIndex, IntColumnV4 column) {
        return column.streamPageStarts()
                .mapToObj(firstIndex -> SnapshotPart.newBuilder()
                        .setColumnPage(ColumnPage.newBuilder()
                                .setFieldIndex(fieldIndex)
                                .setFirstDeviceIndex(firstIndex)
                                .setImage(column.encodePage(firstIndex)))
                        .build());
    }
}
