package io.gridshed.migration.v4.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The compact form in which lists of {@link DeviceRecord} are logged and sent. It is a stored format.
 *
 * <p>A record is a mask of the values that differ from those of the record before, these values, and then its device and home
 * identifiers. All numbers are varints. An identifier is the length of the prefix that it shares with the one before, the length
 * of the rest, and the rest in UTF-8. The value of a label is its position among the list's distinct labels, and its first use
 * is followed by its text, encoded as an identifier. Label 0 is the empty string.
 */
public final class PackedRecordsV4 {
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
    private static final int VALUE_COUNT = 13;

    private PackedRecordsV4() {}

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
                .setKeyGeneration(values[KEY_GENERATION])
                .setIsMeterRangeKnown(values[IS_METER_RANGE_KNOWN] != 0)
                .build();
    }

    private static boolean isLabel(int field) {
        return field >= SUBSTATION && field <= PROGRAM;
    }

    /** Writes or reads one series of identifiers. */
    private static final class PrefixCodec {
        private final byte[] previous = new byte[DeviceIdTableV4.MAX_ID_BYTES];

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
