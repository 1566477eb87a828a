package io.gridshed.center.service;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.gridshed.api.csv.CsvReader;
import io.gridshed.api.csv.CsvReader.Column;
import io.gridshed.api.operator.Checks;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.IntColumn;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Checks the rows of a device file one by one, against each other and against the directory. */
final class DeviceFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("device_id", "region", "device_type", "rated_kw");

    /** No appliance in a home comes near it, so a higher value is in watts by mistake. */
    private static final double MAX_RATED_KW = 350;

    private static final CharMatcher CONTROL_CHARACTER = CharMatcher.javaIsoControl();

    private final CsvReader reader;
    private final List<String> regions;
    private final Set<String> programs;
    private final DeviceDirectory directory;
    private final DeviceIdTable seenIds = new DeviceIdTable();
    private final IntColumn lineNumbers = new IntColumn();
    private final Column deviceId;
    private final Column region;
    private final Column deviceType;
    private final Column ratedKw;
    private final Column homeId;
    private final GroupColumn substation;
    private final GroupColumn feeder;
    private final GroupColumn program;
    private final Column comfortMin;
    private final Column comfortMax;
    private final MeteringColumns metering;

    enum Change {
        NEW,
        UPDATED,
        UNCHANGED
    }

    record Row(String region, DeviceRecord device, Change change) {}

    /** A column that names a group of devices. Two spellings of one name would split the group, so they are an error. */
    private static final class GroupColumn {
        private static final int MAX_NAME_COUNT = 1_000_000;

        private final Column column;
        private final Set<String> names = new HashSet<>();
        private final Map<String, String> nameByFoldedName = new HashMap<>();

        GroupColumn(Column column) {
            this.column = column;
        }

        String parseName(String enrolledName) {
            if (!column.isPresent()) {
                return enrolledName;
            }
            String name = readName(column);
            if (names.add(name)) {
                checkIdentifier(column, name);
                String foldedName =
                        Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
                String earlierName = nameByFoldedName.putIfAbsent(foldedName, name);
                if (earlierName != null) {
                    throw column.createError("is spelled '" + earlierName + "' in an earlier row; use one spelling");
                }
                if (names.size() > MAX_NAME_COUNT) {
                    throw column.createError("exceeds the limit of " + MAX_NAME_COUNT + " different values");
                }
            }
            return name;
        }
    }

    DeviceFileParser(CsvReader reader, List<String> regions, Set<String> programs, DeviceDirectory directory) {
        this.programs = programs;
        this.reader = reader;
        this.regions = regions;
        this.directory = directory;
        deviceId = reader.getColumn("device_id");
        region = reader.getColumn("region");
        deviceType = reader.getColumn("device_type");
        ratedKw = reader.getColumn("rated_kw");
        homeId = reader.getColumn("home_id");
        substation = new GroupColumn(reader.getColumn("substation"));
        feeder = new GroupColumn(reader.getColumn("feeder"));
        program = new GroupColumn(reader.getColumn("program"));
        comfortMin = reader.getColumn("comfort_min");
        comfortMax = reader.getColumn("comfort_max");
        metering = new MeteringColumns(reader);
    }

    /** Parses the reader's current row. A column that the file lacks keeps the value of an enrolled device. */
    Row parseRow() {
        String id = parseDeviceId();
        String regionName = parseRegion();
        int index = directory.findDeviceIndex(id);
        if (index == DeviceIdTable.NOT_FOUND) {
            return new Row(regionName, parseAttributes(DeviceRecord.newBuilder().setDeviceId(id)), Change.NEW);
        }
        DeviceRecord enrolled = directory.getRecord(index);
        DeviceRecord device = parseAttributes(enrolled.toBuilder());
        String currentRegion = directory.getFinalRegion(index);
        if (currentRegion.isEmpty()) {
            return new Row(regionName, device, Change.NEW);
        }
        if (!currentRegion.equals(regionName)) {
            throw region.createError("differs from the region of device_id='%s', which is %s; use 'device move'"
                    .formatted(id, currentRegion));
        }
        return new Row(regionName, device, device.equals(enrolled) ? Change.UNCHANGED : Change.UPDATED);
    }

    private String parseDeviceId() {
        String id = checkIdentifier(deviceId, deviceId.getText());
        int earlierCount = seenIds.getCount();
        int position = seenIds.addId(id);
        if (position < earlierCount) {
            throw deviceId.createError("is also on line " + lineNumbers.getValue(position));
        }
        lineNumbers.setValue(position, Math.toIntExact(reader.getLineNumber()));
        return id;
    }

    private String parseRegion() {
        int index = regions.indexOf(region.getText().toLowerCase(Locale.ROOT));
        if (index < 0) {
            throw region.createError("is not one of " + regions);
        }
        return regions.get(index);
    }

    private DeviceRecord parseAttributes(DeviceRecord.Builder device) {
        DeviceType type = DeviceType.findByName(deviceType.getText())
                .orElseThrow(() -> deviceType.createError(
                        "is not one of " + Lists.transform(DeviceType.ALL, DeviceType::getExternalName)));
        double kilowatts = ratedKw.getDouble();
        if (kilowatts < 0 || kilowatts > MAX_RATED_KW) {
            throw ratedKw.createError("must be from 0 to " + (int) MAX_RATED_KW + " kW");
        }
        device.setDeviceType(type.ordinal())
                .setRatedWatts((int) Math.round(kilowatts * 1000))
                .setHomeId(homeId.isPresent() ? checkIdentifier(homeId, readName(homeId)) : device.getHomeId())
                .setSubstation(substation.parseName(device.getSubstation()))
                .setFeeder(feeder.parseName(device.getFeeder()))
                .setProgram(parseProgram(device.getProgram()))
                .setComfortMinimumTenths(parseComfortBound(comfortMin, type, device.getComfortMinimumTenths()))
                .setComfortMaximumTenths(parseComfortBound(comfortMax, type, device.getComfortMaximumTenths()));
        if (device.getComfortMaximumTenths() != 0
                && device.getComfortMaximumTenths() <= device.getComfortMinimumTenths()) {
            throw reader.createError("comfort_max=%s must be above comfort_min=%s"
                    .formatted(device.getComfortMaximumTenths() / 10.0, device.getComfortMinimumTenths() / 10.0));
        }
        metering.parseInto(device);
        return device.build();
    }

    /** A device of an undefined program would have no limits. */
    private String parseProgram(String enrolledName) {
        String name = program.parseName(enrolledName);
        if (!name.isEmpty() && !name.equals(enrolledName) && !programs.contains(name)) {
            throw program.column.createError("is not one of " + programs + "; define it first with 'program set'");
        }
        return name;
    }

    /** The limit for thermostats rejects degrees Fahrenheit, which would disable the protection. */
    private static int parseComfortBound(Column column, DeviceType type, int enrolledTenths) {
        if (column.isEmpty()) {
            return column.isPresent() ? 0 : enrolledTenths;
        }
        double bound = column.getDouble();
        int maxBound = type == DeviceType.THERMOSTAT ? 45 : ComfortLimit.MAX_TENTHS / 10;
        if (bound < 0 || bound > maxBound) {
            boolean isTemperature = type == DeviceType.THERMOSTAT || type == DeviceType.WATER_HEATER;
            throw column.createError(
                    "must be from 0 to %d %s".formatted(maxBound, isTemperature ? "degrees Celsius" : "percent"));
        }
        return (int) Math.round(bound * 10);
    }

    private static String readName(Column column) {
        return Checks.normalizeName(column.getOptionalText());
    }

    private static String checkIdentifier(Column column, String text) {
        // A char takes at most 3 bytes, so a short text needs no encoding.
        boolean isTooLong = text.length() * 3 > DeviceIdTable.MAX_ID_BYTES && !DeviceIdTable.isValidId(text);
        if (isTooLong || CONTROL_CHARACTER.matchesAnyOf(text)) {
            throw column.createError(
                    "must have at most " + DeviceIdTable.MAX_ID_BYTES + " bytes and no control character");
        }
        return text;
    }
}
