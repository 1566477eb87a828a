package io.gridshed.registry.device;

import static com.google.common.base.Preconditions.checkElementIndex;

import com.google.common.collect.ImmutableList;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.protocol.message.ComfortLimit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Device records by column, which a {@link DeviceTable} appends without an object for each. */
public final class RecordColumns extends AbstractList<DeviceRecord> implements RandomAccess {
    // PackedRecords stores these numbers. The values that change most often come first, so that most masks take one
    // byte.
    static final int DEVICE_TYPE = 0;
    static final int RATED_WATTS = 1;
    static final int METER_IMPORT_LIMIT = 2;
    static final int METERING_KIND = 3;
    static final int SUBSTATION = 4;
    static final int FEEDER = 5;
    static final int PROGRAM = 6;
    static final int REFRESH_SECONDS = 7;
    static final int METER_EXPORT_LIMIT = 8;
    static final int COMFORT_MINIMUM = 9;
    static final int COMFORT_MAXIMUM = 10;
    static final int KEY_GENERATION = 11;
    static final int IS_METER_RANGE_KNOWN = 12;
    static final int EXACT_ID_MASK = 13;
    static final int CONNECTOR = 14;
    static final int VENDOR_GROUP = 15;
    static final int EXPIRY_ENFORCER = 16;
    static final int HAS_AMBIGUOUS_GROUP = 17;
    static final int HAS_FORMER_CONNECTOR = 18;
    static final int VALUE_COUNT = 19;

    /** The table's column for each value. */
    static final ImmutableList<DeviceField> FIELDS = ImmutableList.of(
            DeviceField.DEVICE_TYPE,
            DeviceField.RATED_WATTS,
            DeviceField.METER_IMPORT_LIMIT_WATTS,
            DeviceField.METERING_KIND,
            DeviceField.SUBSTATION,
            DeviceField.FEEDER,
            DeviceField.PROGRAM,
            DeviceField.REFRESH_SECONDS,
            DeviceField.METER_EXPORT_LIMIT_WATTS,
            DeviceField.COMFORT_LIMIT,
            DeviceField.COMFORT_LIMIT,
            DeviceField.KEY_GENERATION,
            DeviceField.IS_METER_RANGE_KNOWN,
            DeviceField.EXACT_ID_MASK,
            DeviceField.CONNECTOR,
            DeviceField.VENDOR_GROUP,
            DeviceField.EXPIRY_ENFORCER,
            DeviceField.HAS_AMBIGUOUS_GROUP,
            DeviceField.HAS_FORMER_CONNECTOR);

    final IdBuffer deviceIds = new IdBuffer();
    final IdBuffer homeIds = new IdBuffer();

    /** The value of a label is an index into these. The first is empty. */
    final IdBuffer labels = new IdBuffer();

    /** By value, and then by record. */
    final int[][] values;

    /** By position, for the few records that have any. */
    final Int2ObjectMap<List<VendorGroup>> formerGroups = new Int2ObjectOpenHashMap<>();

    /** The decoded {@link #labels}, each from its first use on. */
    private @Nullable String[] labelTexts = {};

    RecordColumns(int expectedCount) {
        values = new int[VALUE_COUNT][Math.max(1, expectedCount)];
        labels.addId("");
    }

    /** Returns {@code records} itself if it has this class. */
    public static RecordColumns copyOf(List<DeviceRecord> records) {
        if (records instanceof RecordColumns columns) {
            return columns;
        }
        var encoder = new PackedRecords.Encoder();
        records.forEach(encoder::addRecord);
        return PackedRecords.decodeRecords(encoder.toByteString());
    }

    static boolean isLabel(int field) {
        return (field >= SUBSTATION && field <= PROGRAM) || field == CONNECTOR || field == VENDOR_GROUP;
    }

    @Override
    public int size() {
        return deviceIds.getCount();
    }

    @Override
    public DeviceRecord get(int position) {
        checkElementIndex(position, size());
        return DeviceRecord.newBuilder()
                .setDeviceId(deviceIds.getId(position))
                .setHomeId(homeIds.getId(position))
                .setDeviceType(values[DEVICE_TYPE][position])
                .setRatedWatts(values[RATED_WATTS][position])
                .setMeterImportLimitWatts(values[METER_IMPORT_LIMIT][position])
                .setMeteringKind(values[METERING_KIND][position])
                .setSubstation(getLabel(values[SUBSTATION][position]))
                .setFeeder(getLabel(values[FEEDER][position]))
                .setProgram(getLabel(values[PROGRAM][position]))
                .setRefreshSeconds(values[REFRESH_SECONDS][position])
                .setMeterExportLimitWatts(values[METER_EXPORT_LIMIT][position])
                .setComfortMinimumTenths(values[COMFORT_MINIMUM][position])
                .setComfortMaximumTenths(values[COMFORT_MAXIMUM][position])
                .setExactIdMask(values[EXACT_ID_MASK][position])
                .setConnector(getLabel(values[CONNECTOR][position]))
                .setVendorGroup(getLabel(values[VENDOR_GROUP][position]))
                .addAllFormerGroups(listFormerGroups(position))
                .setHasAmbiguousGroup(values[HAS_AMBIGUOUS_GROUP][position] != 0)
                .setHasFormerConnector(values[HAS_FORMER_CONNECTOR][position] != 0)
                .setExpiryEnforcer(values[EXPIRY_ENFORCER][position])
                .setKeyGeneration(values[KEY_GENERATION][position])
                .setIsMeterRangeKnown(values[IS_METER_RANGE_KNOWN][position] != 0)
                .build();
    }

    public String getDeviceId(int position) {
        return deviceIds.getId(position);
    }

    public String getHomeId(int position) {
        return homeIds.getId(position);
    }

    public String getSubstation(int position) {
        return getLabel(values[SUBSTATION][position]);
    }

    public @Nullable VendorGroup findVendorGroup(int position) {
        int name = values[VENDOR_GROUP][position];
        return name == 0 ? null : VendorGroups.createGroup(getLabel(values[CONNECTOR][position]), getLabel(name));
    }

    List<VendorGroup> listFormerGroups(int position) {
        return formerGroups.getOrDefault(position, List.of());
    }

    /** Streams the records that have the lowest or highest of a value or of the device identifier's length, for a check of ranges. */
    public Stream<DeviceRecord> streamExtremeRecords() {
        var idLengths = new int[size()];
        Arrays.setAll(idLengths, deviceIds::getByteCount);
        return Stream.concat(Stream.of(idLengths), Arrays.stream(values))
                .flatMapToInt(this::findExtremePositions)
                .distinct()
                .mapToObj(this::get);
    }

    private IntStream findExtremePositions(int[] column) {
        int minPosition = 0;
        int maxPosition = 0;
        for (int position = 1; position < size(); position++) {
            if (column[position] < column[minPosition]) {
                minPosition = position;
            } else if (column[position] > column[maxPosition]) {
                maxPosition = position;
            }
        }
        return isEmpty() ? IntStream.empty() : IntStream.of(minPosition, maxPosition);
    }

    /** Sets the values of the record whose identifiers are added next. */
    void addValues(int[] recordValues) {
        int position = size();
        if (position == values[0].length) {
            Arrays.setAll(values, field -> Arrays.copyOf(values[field], 2 * position));
        }
        for (int field = 0; field < VALUE_COUNT; field++) {
            values[field][position] = recordValues[field];
        }
    }

    /**
     * Fills {@code target} with what a table stores for {@code field} of the records at {@code positions}.
     *
     * @param nameIndexes the table's index of each of {@link #labels}
     */
    void copyColumn(int field, int[] positions, int[] nameIndexes, int minKeyGeneration, int[] target) {
        int[] column = values[field];
        for (int offset = 0; offset < target.length; offset++) {
            target[offset] = column[positions[offset]];
        }
        if (isLabel(field)) {
            Arrays.setAll(target, offset -> nameIndexes[target[offset]] + 1);
        } else if (field == KEY_GENERATION && minKeyGeneration != 0) {
            Arrays.setAll(target, offset -> Math.max(target[offset], minKeyGeneration));
        } else if (FIELDS.get(field) == DeviceField.COMFORT_LIMIT) {
            Arrays.setAll(
                    target,
                    offset -> new ComfortLimit(
                                    values[COMFORT_MINIMUM][positions[offset]],
                                    values[COMFORT_MAXIMUM][positions[offset]])
                            .toPackedInt());
        }
    }

    String getLabel(int index) {
        if (index >= labelTexts.length) {
            labelTexts = new String[labels.getCount()];
        }
        String text = labelTexts[index];
        if (text == null) {
            text = labels.getId(index);
            labelTexts[index] = text;
        }
        return text;
    }
}
