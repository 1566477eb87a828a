package io.gridshed.center.devices;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.gridshed.center.devices.DeviceRows.Change;
import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.center.programs.ProgramNames;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Unit;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.Spellings;
import io.gridshed.registry.device.VendorGroups;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks each row of a device file by itself and against the directory. {@link DeviceIdentifierCheck} compares the rows. */
public final class DeviceFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("device_id", "region", "device_type", "rated_kw");

    /** No appliance in a home comes near it, so a higher value is in watts by mistake. */
    private static final double MAX_RATED_KW = 350;

    private static final ImmutableMap<String, Integer> FIELD_BY_OPTIONAL_COLUMN = ImmutableMap.of(
            "home_id", DeviceRecord.HOME_ID_FIELD_NUMBER,
            "substation", DeviceRecord.SUBSTATION_FIELD_NUMBER,
            "feeder", DeviceRecord.FEEDER_FIELD_NUMBER,
            "program", DeviceRecord.PROGRAM_FIELD_NUMBER,
            "comfort_min", DeviceRecord.COMFORT_MINIMUM_TENTHS_FIELD_NUMBER,
            "comfort_max", DeviceRecord.COMFORT_MAXIMUM_TENTHS_FIELD_NUMBER,
            "metering", DeviceRecord.METERING_KIND_FIELD_NUMBER,
            "refresh_s", DeviceRecord.REFRESH_SECONDS_FIELD_NUMBER,
            "meter_min_kw", DeviceRecord.METER_EXPORT_LIMIT_WATTS_FIELD_NUMBER,
            "meter_max_kw", DeviceRecord.METER_IMPORT_LIMIT_WATTS_FIELD_NUMBER);

    private final CsvReader reader;
    private final CellMap cellMap;
    private final List<String> regions;
    private final Set<String> programs;
    private final DeviceDirectory directory;
    private final int initialDeviceCount;
    private final ColumnMapping.IdentifierRule deviceIdRule;
    private final ColumnMapping.IdentifierRule homeIdRule;
    private final Predicate<DeviceRecord> isExempt;
    private final DeviceRows rows;
    private final Column deviceId;
    private final Column region;
    private final Column deviceType;
    private final Column ratedKw;
    private final GroupColumn homeId;
    private final GroupColumn substation;
    private final GroupColumn feeder;
    private final Column program;
    private final ComfortColumns comfort;
    private final EligibilityColumns eligibility;
    private final MeteringColumns metering;
    private final ConnectorColumns connectors;

    /**
     * What the rows are checked against.
     *
     * @param initialDeviceCount the size of the directory before the first row. A device that another import adds later is new in
     * every row, so that its rows are compared with each other.
     * @param isExempt whether an exemption in force covers a device
     */
    record Registry(
            CellMap cellMap,
            Set<String> programs,
            List<ConnectorConfig> connectors,
            DeviceDirectory directory,
            int initialDeviceCount,
            Predicate<DeviceRecord> isExempt) {}

    /** An optional column that names a group of devices. */
    private record GroupColumn(CsvReader reader, Column column, SpellingCheck.Batch newNames) {
        GroupColumn(CsvReader reader, String name, SpellingCheck.Batch newNames) {
            this(reader, reader.getColumn(name), newNames);
        }

        String parseName(String enrolledName) {
            String name = column.isPresent() ? readName(column) : enrolledName;
            if (!name.equals(enrolledName)) {
                newNames.addId(name, reader.getLineNumber());
            } else if (column.isPresent()) {
                newNames.addUnchangedId(name);
            }
            return name;
        }
    }

    DeviceFileParser(CsvReader reader, Registry registry) {
        this.reader = reader;
        rows = new DeviceRows(reader.getMapping());
        programs = registry.programs();
        cellMap = registry.cellMap();
        regions = cellMap.listRegions();
        directory = registry.directory();
        initialDeviceCount = registry.initialDeviceCount();
        isExempt = registry.isExempt();
        deviceIdRule = reader.getMapping().getIdentifierRule("device_id");
        homeIdRule = reader.getMapping().getIdentifierRule("home_id");
        deviceId = reader.getColumn("device_id");
        region = reader.getColumn("region");
        deviceType = reader.getColumn("device_type");
        ratedKw = reader.getColumn("rated_kw");
        homeId = new GroupColumn(reader, "home_id", rows.newHomeIds);
        substation = new GroupColumn(reader, "substation", rows.newSubstations);
        feeder = new GroupColumn(reader, "feeder", rows.newFeeders);
        program = reader.getColumn("program");
        comfort = new ComfortColumns(reader);
        metering = new MeteringColumns(reader);
        connectors = new ConnectorColumns(reader, registry.connectors());
        eligibility = new EligibilityColumns(reader);
    }

    /** Refuses a misnamed column, and returns the numbers of the record fields whose columns the file lacks. */
    List<Integer> checkHeader() {
        reader.checkSimilarNames();
        return Stream.concat(
                        Maps.filterKeys(
                                FIELD_BY_OPTIONAL_COLUMN,
                                name -> !reader.getColumn(name).isPresent())
                                .values()
                                .stream(),
                        connectors.streamRetainedFields())
                .toList();
    }

    /** Parses the reader's rows up to the first defect. */
    DeviceRows parseRows() throws IOException {
        try {
            while (reader.nextRow()) {
                parseRow();
            }
        } catch (InvalidInputException e) {
            rows.defect = e;
        }
        rows.lastLineNumber = reader.getLineNumber();
        return rows;
    }

    /** A column that the file lacks keeps the value of an enrolled device. */
    private void parseRow() {
        String id = checkIdentifier(deviceId, deviceId.getText());
        int index = directory.findDeviceIndex(id);
        if (!eligibility.checkActive()) {
            if (index != DeviceIdTable.NOT_FOUND
                    && !directory.getFinalRegion(index).isEmpty()) {
                throw deviceId.createError(
                        "is skipped by the mapping, but is enrolled and could be curtailed; use 'device remove' first");
            }
            rows.rowCountByChange[Change.SKIPPED.ordinal()]++;
            return;
        }
        String regionName = region.getChoice(regions, name -> name);
        if (index == DeviceIdTable.NOT_FOUND || index >= initialDeviceCount) {
            rows.newDeviceIds.addId(id, reader.getLineNumber());
            addNewDevice(
                    regionName,
                    parseAttributes(DeviceRecord.newBuilder().setDeviceId(id).setIsMeterRangeKnown(true)));
        } else {
            parseEnrolledDevice(index, regionName);
        }
    }

    private void addNewDevice(String regionName, DeviceRecord device) {
        if (cellMap.isSplit(regionName)) {
            rows.addUnplacedRow(regionName, device);
        } else {
            rows.addRow(regionName, device, Change.NEW);
        }
    }

    private void parseEnrolledDevice(int index, String regionName) {
        rows.directoryIndexes.add(index);
        rows.newDeviceIds.addUnchangedId(deviceId.getText());
        rows.directoryIndexLineNumbers.add(Math.toIntExact(reader.getLineNumber()));
        DeviceRecord enrolled = directory.getRecord(index);
        String cell = directory.getFinalRegion(index);
        String currentRegion = cellMap.getRegion(cell);
        DeviceRecord device = parseAttributes(enrolled.toBuilder());
        if (!device.equals(enrolled) || currentRegion.isEmpty()) {
            checkRetainedLimits(enrolled, device);
        }
        if (reader.endsWithinRow()
                && !device.getAllFields()
                        .keySet()
                        .containsAll(enrolled.getAllFields().keySet())) {
            throw reader.createError(
                    "the file ends within this row, which clears a value; if it is complete, end it with a line break");
        }
        if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_RELEASING) {
            rows.releasingRegions.add(directory.getRegion(index));
        }
        if (currentRegion.isEmpty()) {
            // Other spellings may have been enrolled or exempted since the removal.
            rows.newDeviceIds.addId(device.getDeviceId(), reader.getLineNumber());
            rows.newHomeIds.addId(device.getHomeId(), reader.getLineNumber());
            rows.newSubstations.addId(device.getSubstation(), reader.getLineNumber());
            rows.newFeeders.addId(device.getFeeder(), reader.getLineNumber());
            rows.newVendorGroups.addId(device.getVendorGroup(), reader.getLineNumber());
            addNewDevice(regionName, device);
        } else if (currentRegion.equals(regionName)) {
            boolean isUnchanged = device.equals(enrolled);
            rows.addRow(cell, device, isUnchanged ? Change.UNCHANGED : Change.UPDATED);
            if (cellMap.isSplit(regionName)
                    && !isUnchanged
                    && (!device.getHomeId().equals(enrolled.getHomeId())
                            || VendorGroups.haveDifferentGroups(enrolled, device))) {
                rows.regroupedDevicesByCell.put(cell, device);
            }
        } else {
            throw region.createError("differs from the region of device_id='%s', which is %s; use 'device move'"
                    .formatted(device.getDeviceId(), currentRegion));
        }
    }

    /** Checks the limits whose columns the file lacks against the type that the device will have. */
    private void checkRetainedLimits(DeviceRecord enrolled, DeviceRecord device) {
        if (device.getDeviceType() != enrolled.getDeviceType()) {
            Stream.concat(comfort.streamRetainedLimits(device), metering.streamRetainedLimits(device))
                    .findFirst()
                    .ifPresent(limit -> {
                        throw deviceType.createError(
                                "would keep %s, which was enrolled for a %s; add that column, with an empty cell for no limit"
                                        .formatted(
                                                limit,
                                                DeviceType.ALL
                                                        .get(enrolled.getDeviceType())
                                                        .getExternalName()));
                    });
        }
        comfort.checkRetainedRanges(device);
    }

    private DeviceRecord parseAttributes(DeviceRecord.Builder device) {
        DeviceType type = DeviceType.findByName(deviceType.getText())
                .orElseThrow(() -> deviceType.createError(
                        "is not one of " + Lists.transform(DeviceType.ALL, DeviceType::getExternalName)));
        double kilowatts = ratedKw.getQuantity(Unit.KW);
        if (kilowatts < 0 || kilowatts > MAX_RATED_KW) {
            throw ratedKw.createError("must be from 0 to " + (int) MAX_RATED_KW + " kW");
        }
        device.setDeviceType(type.ordinal())
                .setRatedWatts((int) Math.round(kilowatts * 1000))
                .setHomeId(homeId.parseName(device.getHomeId()))
                .setSubstation(substation.parseName(device.getSubstation()))
                .setFeeder(feeder.parseName(device.getFeeder()))
                .setProgram(parseProgram(device.getProgram()));
        comfort.parseInto(device);
        if (device.getComfortMaximumTenths() != 0
                && device.getComfortMaximumTenths() <= device.getComfortMinimumTenths()) {
            throw reader.createError("comfort_max=%s must be above comfort_min=%s"
                    .formatted(device.getComfortMaximumTenths() / 10.0, device.getComfortMinimumTenths() / 10.0));
        }
        metering.parseInto(device);
        String enrolledGroup = device.getVendorGroup();
        connectors.parseInto(device);
        if (device.getVendorGroup().equals(enrolledGroup)) {
            rows.newVendorGroups.addUnchangedId(enrolledGroup);
        } else {
            rows.newVendorGroups.addId(device.getVendorGroup(), reader.getLineNumber());
        }
        device.setExactIdMask(device.getExactIdMask()
                | (deviceIdRule.isExact(device.getDeviceId()) ? DeviceTable.EXACT_DEVICE_ID : 0)
                | (homeIdRule.isExact(device.getHomeId()) ? DeviceTable.EXACT_HOME_ID : 0));
        DeviceRecord record = device.build();
        eligibility.checkProtection(() -> isExempt.test(record));
        eligibility.countMarkers(rows.markerCountsByName, reader.getLineNumber(), () -> isExempt.test(record));
        return record;
    }

    /** A device of an undefined program would have no limits. */
    private String parseProgram(String enrolledName) {
        String name = program.isPresent() ? readName(program) : enrolledName;
        if (name.isEmpty() || name.equals(enrolledName) || programs.contains(name)) {
            return name;
        }
        List<String> matches = ProgramNames.listMatches(programs, name);
        if (matches.size() != 1) {
            throw program.createError("is not one of " + programs + "; define it first with 'program set'");
        }
        return matches.getFirst();
    }

    public static String readName(Column column) {
        String text = column.getOptionalText();
        return checkIdentifier(column, Spellings.isAscii(text) ? text : Checks.normalizeName(text));
    }

    public static String checkIdentifier(Column column, String text) {
        // A char takes at most 3 bytes, so a short text needs no encoding.
        boolean isTooLong = text.length() * 3 > DeviceIdTable.MAX_ID_BYTES && !DeviceIdTable.isValidId(text);
        boolean hasControlCharacter = false;
        for (int index = 0; index < text.length(); index++) {
            hasControlCharacter |= Character.isISOControl(text.charAt(index));
        }
        if (isTooLong || hasControlCharacter) {
            throw column.createError(
                    "must have at most " + DeviceIdTable.MAX_ID_BYTES + " bytes and no control character");
        }
        column.checkPattern();
        return text;
    }
}
