package io.gridshed.core.device;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.gridshed.core.region.proto.DeviceRecord;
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
 * is followed by its text, encoded as an identifier. Label 0 is the empty string.
 */
public final class PackedRecords {
    // The values that change most often come first, so that most masks take one byte.
    private static final int DEVICE_TYPE = 0;
    private static final int RATED_WATTS = 1;
    private static final int METER_IMPORT_LIMIT = 2;
    private static final int METERING_KIND = 3;
    private static final int SUBSTATION = 4;
    private static final int FEEDER = 5;
    private static final int PROGRAM = 6;
    private static final int REFRESH_SECONDS = 7;
    private static final int METER_EXPORT_LIMIT = 8;
    private static final int COMFORT_MINIMUM = 9;
    private static final int COMFORT_MAXIMUM = 10;
    private static final int KEY_GENERATION = 11;
    private static final int IS_METER_RANGE_KNOWN = 12;
    private static final int EXACT_ID_MASK = 13;
    private static final int CONNECTOR = 14;
    private static final int VENDOR_GROUP = 15;
    private static final int EXPIRY_ENFORCER = 16;
    private static final int VALUE_COUNT = 17;

    /** The varints of the mask and the values, and seven identifiers. */
    private static final int MAX_RECORD_BYTES = (1 + VALUE_COUNT) * 5 + 7 * (2 + DeviceIdTable.MAX_ID_BYTES);

    private PackedRecords() {}

    /** Packs one list. Not thread-safe. */
    public static final class Encoder {
        private ByteBuffer output = ByteBuffer.allocate(MAX_RECORD_BYTES);
        private final Map<String, Integer> labelPositions = new HashMap<>(Map.of("", 0));
        private final List<String> labels = new ArrayList<>(List.of(""));
        private final int[] values = new int[VALUE_COUNT];
        private final PrefixCodec deviceIds = new PrefixCodec();
        private final PrefixCodec homeIds = new PrefixCodec();
        private final PrefixCodec labelTexts = new PrefixCodec();
        private int recordCount;

        /** Each identifier of {@code record} must have at most {@link DeviceIdTable#MAX_ID_BYTES} bytes. */
        public void addRecord(DeviceRecord record) {
            if (output.remaining() < MAX_RECORD_BYTES) {
                output = ByteBuffer.allocate(2 * output.capacity()).put(output.flip());
            }
            int writtenLabelCount = labels.size();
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
                    | setValue(EXPIRY_ENFORCER, record.getExpiryEnforcer());
            writeVarint(output, mask);
            for (; mask != 0; mask &= mask - 1) {
                int field = Integer.numberOfTrailingZeros(mask);
                writeVarint(output, values[field]);
                if (isLabel(field) && values[field] == writtenLabelCount) {
                    labelTexts.writeId(output, labels.get(writtenLabelCount++));
                }
            }
            deviceIds.writeId(output, record.getDeviceId());
            homeIds.writeId(output, record.getHomeId());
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

        private int addLabel(String label) {
            Integer position = labelPositions.get(label);
            if (position == null) {
                position = labels.size();
                labels.add(label);
                labelPositions.put(label, position);
            }
            return position;
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code packed} is malformed. Equal labels are the same object. */
    public static List<DeviceRecord> decodeRecords(ByteString packed) {
        CodedInputStream input = packed.newCodedInput();
        List<DeviceRecord> records = new ArrayList<>();
        List<String> labels = new ArrayList<>(List.of(""));
        var values = new int[VALUE_COUNT];
        var deviceIds = new PrefixCodec();
        var homeIds = new PrefixCodec();
        var labelTexts = new PrefixCodec();
        try {
            while (!input.isAtEnd()) {
                readValues(input, values, labels, labelTexts);
                records.add(createRecord(deviceIds.readId(input), homeIds.readId(input), values, labels));
            }
        } catch (IOException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("The packed record at position=" + records.size() + " is malformed", e);
        }
        return records;
    }

    private static void readValues(CodedInputStream input, int[] values, List<String> labels, PrefixCodec labelTexts)
            throws IOException {
        for (int mask = input.readRawVarint32(); mask != 0; mask &= mask - 1) {
            int field = Integer.numberOfTrailingZeros(mask);
            values[field] = input.readRawVarint32();
            if (isLabel(field) && values[field] == labels.size()) {
                labels.add(labelTexts.readId(input));
            }
        }
    }

    private static DeviceRecord createRecord(String deviceId, String homeId, int[] values, List<String> labels) {
        return DeviceRecord.newBuilder()
                .setDeviceId(deviceId)
                .setHomeId(homeId)
                .setDeviceType(values[DEVICE_TYPE])
                .setRatedWatts(values[RATED_WATTS])
                .setMeterImportLimitWatts(values[METER_IMPORT_LIMIT])
                .setMeteringKind(values[METERING_KIND])
                .setSubstation(labels.get(values[SUBSTATION]))
                .setFeeder(labels.get(values[FEEDER]))
                .setProgram(labels.get(values[PROGRAM]))
                .setRefreshSeconds(values[REFRESH_SECONDS])
                .setMeterExportLimitWatts(values[METER_EXPORT_LIMIT])
                .setComfortMinimumTenths(values[COMFORT_MINIMUM])
                .setComfortMaximumTenths(values[COMFORT_MAXIMUM])
                .setExactIdMask(values[EXACT_ID_MASK])
                .setConnector(labels.get(values[CONNECTOR]))
                .setVendorGroup(labels.get(values[VENDOR_GROUP]))
                .setExpiryEnforcer(values[EXPIRY_ENFORCER])
                .setKeyGeneration(values[KEY_GENERATION])
                .setIsMeterRangeKnown(values[IS_METER_RANGE_KNOWN] != 0)
                .build();
    }

    private static boolean isLabel(int field) {
        return (field >= SUBSTATION && field <= PROGRAM) || field == CONNECTOR || field == VENDOR_GROUP;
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

        void writeId(ByteBuffer output, String id) {
            byte[] bytes = id.getBytes(UTF_8);
            checkArgument(bytes.length <= previous.length, "id=%s exceeds %s bytes", id, previous.length);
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

        String readId(CodedInputStream input) throws IOException {
            int prefixLength = input.readRawByte();
            int length = prefixLength + input.readRawByte();
            for (int position = prefixLength; position < length; position++) {
                previous[position] = input.readRawByte();
            }
            return new String(previous, 0, length, UTF_8);
        }
    }
}
