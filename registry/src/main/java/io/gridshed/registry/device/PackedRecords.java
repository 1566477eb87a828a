package io.gridshed.registry.device;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;
import static io.gridshed.registry.device.RecordColumns.COMFORT_MAXIMUM;
import static io.gridshed.registry.device.RecordColumns.COMFORT_MINIMUM;
import static io.gridshed.registry.device.RecordColumns.CONNECTOR;
import static io.gridshed.registry.device.RecordColumns.DEVICE_TYPE;
import static io.gridshed.registry.device.RecordColumns.EXACT_ID_MASK;
import static io.gridshed.registry.device.RecordColumns.EXPIRY_ENFORCER;
import static io.gridshed.registry.device.RecordColumns.FEEDER;
import static io.gridshed.registry.device.RecordColumns.HAS_AMBIGUOUS_GROUP;
import static io.gridshed.registry.device.RecordColumns.HAS_FORMER_CONNECTOR;
import static io.gridshed.registry.device.RecordColumns.IS_METER_RANGE_KNOWN;
import static io.gridshed.registry.device.RecordColumns.KEY_GENERATION;
import static io.gridshed.registry.device.RecordColumns.METERING_KIND;
import static io.gridshed.registry.device.RecordColumns.METER_EXPORT_LIMIT;
import static io.gridshed.registry.device.RecordColumns.METER_IMPORT_LIMIT;
import static io.gridshed.registry.device.RecordColumns.PROGRAM;
import static io.gridshed.registry.device.RecordColumns.RATED_WATTS;
import static io.gridshed.registry.device.RecordColumns.REFRESH_SECONDS;
import static io.gridshed.registry.device.RecordColumns.SUBSTATION;
import static io.gridshed.registry.device.RecordColumns.VALUE_COUNT;
import static io.gridshed.registry.device.RecordColumns.VENDOR_GROUP;
import static io.gridshed.registry.device.RecordColumns.isLabel;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.protocol.message.ComfortLimit;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The compact form in which lists of {@link DeviceRecord} are logged and sent. It is a stored format.
 *
 * <p>A record is a mask of the values that differ from those of the record before, these values, and then its device and home
 * identifiers. All numbers are varints. An identifier is the length of the prefix that it shares with the one before, the length
 * of the rest, and the rest in UTF-8. The value of a label is its position among the list's distinct labels, and its first use
 * is followed by its text, encoded as an identifier. Label 0 is the empty string. The mask's bit after those of the values
 * means that the record ends with the number of its former groups, and the connector and name of each, encoded as labels' texts.
 */
public final class PackedRecords {
    /** The varints of the mask and the values, and seven identifiers. */
    private static final int MAX_RECORD_BYTES = (1 + VALUE_COUNT) * 5 + 7 * (2 + DeviceIdTable.MAX_ID_BYTES);

    private static final int MAX_GROUP_BYTES = 5 + 2 * (2 + DeviceIdTable.MAX_ID_BYTES);
    private static final int TYPICAL_RECORD_BYTES = 14;
    private static final int FORMER_GROUPS_BIT = 1 << VALUE_COUNT;

    private PackedRecords() {}

    /** Packs one list. Not thread-safe. */
    public static final class Encoder {
        private ByteBuffer output = ByteBuffer.allocate(MAX_RECORD_BYTES);
        private final Map<String, Integer> labelPositions = new HashMap<>();
        private final List<String> labels = new ArrayList<>(List.of(""));
        private final int[] values = new int[VALUE_COUNT];
        private final PrefixCodec deviceIds = new PrefixCodec();
        private final PrefixCodec homeIds = new PrefixCodec();
        private final PrefixCodec labelTexts = new PrefixCodec();
        private final Int2IntOpenHashMap labelPositionsByValue = new Int2IntOpenHashMap();
        private int writtenLabelCount = 1;
        private int recordCount;

        /** Each identifier of {@code record} must have at most {@link DeviceIdTable#MAX_ID_BYTES} bytes. */
        public void addRecord(DeviceRecord record) {
            int mask = setValue(DEVICE_TYPE, record.getDeviceType())
                    | setValue(RATED_WATTS, record.getRatedWatts())
                    | setValue(METER_IMPORT_LIMIT, record.getMeterImportLimitWatts())
                    | setValue(METERING_KIND, record.getMeteringKind())
                    | setValue(SUBSTATION, addLabel(record.getSubstation()))
                    | setValue(FEEDER, addLabel(record.getFeeder()))
                    | setValue(PROGRAM, addLabel(record.getProgram()))
                    | setValue(REFRESH_SECONDS, record.getRefreshSeconds())
                    | setValue(METER_EXPORT_LIMIT, record.getMeterExportLimitWatts())
                    | setValue(COMFORT_MINIMUM, record.getComfortMinimumTenths())
                    | setValue(COMFORT_MAXIMUM, record.getComfortMaximumTenths())
                    | setValue(KEY_GENERATION, record.getKeyGeneration())
                    | setValue(IS_METER_RANGE_KNOWN, record.getIsMeterRangeKnown() ? 1 : 0)
                    | setValue(EXACT_ID_MASK, record.getExactIdMask())
                    | setValue(CONNECTOR, addLabel(record.getConnector()))
                    | setValue(VENDOR_GROUP, addLabel(record.getVendorGroup()))
                    | setValue(EXPIRY_ENFORCER, record.getExpiryEnforcer())
                    | setValue(HAS_AMBIGUOUS_GROUP, record.getHasAmbiguousGroup() ? 1 : 0)
                    | setValue(HAS_FORMER_CONNECTOR, record.getHasFormerConnector() ? 1 : 0);
            writeRecord(
                    mask,
                    record.getDeviceId().getBytes(UTF_8),
                    record.getHomeId().getBytes(UTF_8),
                    record.getFormerGroupsList());
        }

        /** Adds the record of a device without creating it. All calls must pass the same {@code table}. */
        public void addDevice(DeviceTable table, int deviceIndex) {
            int mask = 0;
            for (int field = 0; field < VALUE_COUNT; field++) {
                DeviceField column = RecordColumns.FIELDS.get(field);
                int value = table.getValue(column, deviceIndex);
                if (value != 0 && isLabel(field)) {
                    value = addLabel(table.getNameTable(column), value);
                } else if (value != 0 && column == DeviceField.COMFORT_LIMIT) {
                    ComfortLimit limit = ComfortLimit.fromPackedInt(value);
                    value = field == COMFORT_MINIMUM ? limit.minimumTenths() : limit.maximumTenths();
                }
                mask |= setValue(field, value);
            }
            int home = table.getValue(DeviceField.HOME, deviceIndex);
            writeRecord(
                    mask,
                    table.getDeviceIds().getIdBytes(deviceIndex),
                    home == 0
                            ? new byte[0]
                            : table.getNameTable(DeviceField.HOME).getIdBytes(home - 1),
                    table.getFormerGroups().listGroups(deviceIndex));
        }

        /** Adds one of {@code records} without creating it. */
        public void copyRecord(RecordColumns records, int position) {
            int mask = 0;
            for (int field = 0; field < VALUE_COUNT; field++) {
                int value = records.values[field][position];
                mask |= setValue(field, isLabel(field) ? addLabel(records.getLabel(value)) : value);
            }
            writeRecord(
                    mask,
                    records.deviceIds.getIdBytes(position),
                    records.homeIds.getIdBytes(position),
                    records.listFormerGroups(position));
        }

        private void writeRecord(int changeMask, byte[] deviceId, byte[] homeId, List<VendorGroup> formerGroups) {
            int maxByteCount = MAX_RECORD_BYTES + formerGroups.size() * MAX_GROUP_BYTES;
            if (output.remaining() < maxByteCount) {
                output = ByteBuffer.allocate(2 * output.capacity() + maxByteCount)
                        .put(output.flip());
            }
            writeVarint(output, formerGroups.isEmpty() ? changeMask : changeMask | FORMER_GROUPS_BIT);
            for (int mask = changeMask; mask != 0; mask &= mask - 1) {
                int field = Integer.numberOfTrailingZeros(mask);
                writeVarint(output, values[field]);
                if (isLabel(field) && values[field] == writtenLabelCount) {
                    labelTexts.writeId(output, labels.get(writtenLabelCount++).getBytes(UTF_8));
                }
            }
            deviceIds.writeId(output, deviceId);
            homeIds.writeId(output, homeId);
            if (!formerGroups.isEmpty()) {
                writeVarint(output, formerGroups.size());
                for (VendorGroup group : formerGroups) {
                    labelTexts.writeId(output, group.getConnector().getBytes(UTF_8));
                    labelTexts.writeId(output, group.getName().getBytes(UTF_8));
                }
            }
            recordCount++;
        }

        public int getRecordCount() {
            return recordCount;
        }

        public ByteString toByteString() {
            return ByteString.copyFrom(output.array(), 0, output.position());
        }

        /** Returns the bit of {@code field} if its value has changed, and otherwise 0. */
        private int setValue(int field, int value) {
            int bit = values[field] == value ? 0 : 1 << field;
            values[field] = value;
            return bit;
        }

        private int addLabel(DeviceIdTable names, int value) {
            int position = labelPositionsByValue.get(value);
            if (position == 0) {
                position = addLabel(names.getId(value - 1));
                labelPositionsByValue.put(value, position);
            }
            return position;
        }

        private int addLabel(String label) {
            if (label.isEmpty()) {
                return 0;
            }
            Integer position = labelPositions.get(label);
            if (position == null) {
                position = labels.size();
                labels.add(label);
                labelPositions.put(label, position);
            }
            return position;
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code packed} is malformed. */
    public static RecordColumns decodeRecords(ByteString packed) {
        CodedInputStream input = packed.newCodedInput();
        var records = new RecordColumns(packed.size() / TYPICAL_RECORD_BYTES);
        var values = new int[VALUE_COUNT];
        var deviceIds = new PrefixCodec();
        var homeIds = new PrefixCodec();
        var labelTexts = new PrefixCodec();
        try {
            while (!input.isAtEnd()) {
                int mask = input.readRawVarint32();
                readValues(input, mask & ~FORMER_GROUPS_BIT, values, records.labels, labelTexts);
                records.addValues(values);
                deviceIds.readId(input, records.deviceIds);
                homeIds.readId(input, records.homeIds);
                if ((mask & FORMER_GROUPS_BIT) != 0) {
                    records.formerGroups.put(records.size() - 1, readGroups(input, labelTexts));
                }
            }
        } catch (IOException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException(
                    "The packed record at position=" + records.homeIds.getCount() + " is malformed", e);
        }
        return records;
    }

    private static List<VendorGroup> readGroups(CodedInputStream input, PrefixCodec labelTexts) throws IOException {
        List<VendorGroup> groups = new ArrayList<>();
        for (int remainingCount = input.readRawVarint32(); remainingCount > 0; remainingCount--) {
            var texts = new IdBuffer();
            labelTexts.readId(input, texts);
            labelTexts.readId(input, texts);
            groups.add(VendorGroups.createGroup(texts.getId(0), texts.getId(1)));
        }
        return groups;
    }

    private static void readValues(
            CodedInputStream input, int changeMask, int[] values, IdBuffer labels, PrefixCodec labelTexts)
            throws IOException {
        for (int mask = changeMask; mask != 0; mask &= mask - 1) {
            int field = Integer.numberOfTrailingZeros(mask);
            values[field] = input.readRawVarint32();
            if (isLabel(field) && checkElementIndex(values[field], labels.getCount() + 1) == labels.getCount()) {
                labelTexts.readId(input, labels);
            }
        }
    }

    private static void writeVarint(ByteBuffer output, int value) {
        int rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            output.put((byte) (rest | 0x80));
        }
        output.put((byte) rest);
    }

    /** Writes or reads one series of identifiers. */
    private static final class PrefixCodec {
        private final byte[] previous = new byte[DeviceIdTable.MAX_ID_BYTES];
        private int previousLength;

        void writeId(ByteBuffer output, byte[] bytes) {
            checkArgument(
                    bytes.length <= previous.length,
                    "An identifier of length=%s exceeds %s bytes",
                    bytes.length,
                    previous.length);
            int mismatch = Arrays.mismatch(previous, 0, previousLength, bytes, 0, bytes.length);
            int prefixLength = mismatch < 0 ? bytes.length : mismatch;
            output.put((byte) prefixLength);
            output.put((byte) (bytes.length - prefixLength));
            for (int position = prefixLength; position < bytes.length; position++) {
                output.put(bytes[position]);
                previous[position] = bytes[position];
            }
            previousLength = bytes.length;
        }

        void readId(CodedInputStream input, IdBuffer ids) throws IOException {
            int prefixLength = input.readRawByte();
            int length = prefixLength + input.readRawByte();
            for (int position = prefixLength; position < length; position++) {
                previous[position] = input.readRawByte();
            }
            ids.addBytes(previous, 0, length);
        }
    }
}
