package io.gridshed.center.service;

import com.google.common.base.Strings;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.client.csv.Column;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.DateFormat;
import io.gridshed.client.csv.Timestamps;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.IdentifierColumn;
import io.gridshed.core.region.proto.Restriction;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a medical list: in each row a home, a device or both, and optionally a reason and an end. A row that is also valid without the
 * quotes of a cell protects what it names in each of these readings.
 */
final class ExemptionFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("home_id or device_id");

    /** It has no line number, so that a later version of the list repeats the exemption. */
    static final String OTHER_READING_REASON = "A row of a medical list, as read without its double quotes";

    private static final int MAX_ROW_COUNT = 500_000;
    private static final Pattern NO_END =
            Pattern.compile("(?i)|never|none|n/a|permanent|indefinite|9999\\W.*|\\d+\\W\\d+\\W9999\\b.*");

    private final CsvReader reader;
    private final Column deviceIds;
    private final Column homeIds;
    private final List<Column> reasons;
    private final Column ends;
    private final List<ZoneId> zones;
    private final Instant now;
    private final SpellingCheck deviceSpellings;
    private final SpellingCheck homeSpellings;

    /** @param readingIndex 0 for the row as it is quoted, and otherwise unique in its line */
    record Row(long lineNumber, int readingIndex, ExemptionRequest request) {}

    private record TextRow(long lineNumber, String deviceId, String homeId, String reason, String end) {}

    /** A row without the quotes of one cell. Each flag is set if the quoted row has that identifier as a whole cell. */
    private record OtherReading(TextRow row, boolean isDeviceWholeCell, boolean isHomeWholeCell) {}

    /** @param zones the regions' time zones; an end without a UTC offset is taken in the one where it comes last */
    ExemptionFileParser(CsvReader reader, List<ZoneId> zones, Instant now) {
        this.now = now;
        this.reader = reader;
        this.zones = Optional.ofNullable(reader.getMapping().timeZone())
                .map(List::of)
                .orElse(zones);
        deviceIds = reader.getColumn("device_id");
        homeIds = reader.getColumn("home_id");
        reasons = reader.listColumns("reason");
        ends = reader.getColumn("until");
        reader.checkSimilarNames();
        deviceSpellings = new SpellingCheck(reader, IdentifierColumn.DEVICE_ID);
        homeSpellings = new SpellingCheck(reader, IdentifierColumn.HOME_ID);
    }

    List<Row> parseRows(DeviceDirectory directory, Stream<Restriction> restrictions) throws IOException {
        List<TextRow> rows = new ArrayList<>();
        SetMultimap<Long, OtherReading> otherReadingsByLine = LinkedHashMultimap.create();
        while (reader.nextRow()) {
            if (rows.size() == MAX_ROW_COUNT) {
                throw reader.createError("the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            rows.add(readRow());
            reader.forEachOtherReading(
                    cells -> otherReadingsByLine.put(reader.getLineNumber(), readOtherReading(cells)));
        }
        if (rows.isEmpty()) {
            throw reader.createError("no home or device follows the header");
        }
        restrictions.forEach(restriction -> {
            deviceSpellings.compareRestriction(restriction);
            homeSpellings.compareRestriction(restriction);
        });
        deviceSpellings.checkDirectory(directory, /* includesRemoved= */ true);
        homeSpellings.checkDirectory(directory, /* includesRemoved= */ true);
        DateFormat dateFormat = reader.getMapping().dateFormat();
        DateFormat format = dateFormat == null
                ? DateFormat.inferFormat(Lists.transform(rows, TextRow::end)).orElse(null)
                : dateFormat;
        var devices = new CandidateIdFilter(
                Lists.transform(rows, TextRow::deviceId),
                id -> directory.hasEnrolledDevice(List.of(), directory.listDeviceSpellings(List.of(id))));
        var homes = new CandidateIdFilter(
                Lists.transform(rows, TextRow::homeId),
                id -> directory.hasEnrolledDevice(directory.listHomeSpellings(List.of(id)), List.of()));
        Map<String, Optional<Instant>> endsByText = new HashMap<>();
        List<Row> parsedRows = new ArrayList<>();
        for (TextRow row : rows) {
            Optional<Instant> end = endsByText.computeIfAbsent(row.end(), _ -> parseEnd(row, format));
            parsedRows.add(createRow(row, 0, directory, end.orElse(null)));
            int readingIndex = 0;
            for (OtherReading other : otherReadingsByLine.get(row.lineNumber())) {
                readingIndex++;
                if (isInForce(other.row(), format)) {
                    TextRow addition = selectAddedIds(row, isInForce(row, format), other, devices, homes);
                    if (!(addition.deviceId() + addition.homeId()).isEmpty()) {
                        parsedRows.add(createRow(
                                addition,
                                readingIndex,
                                directory,
                                parseEnd(addition, format).orElse(null)));
                    }
                }
            }
        }
        return parsedRows;
    }

    /** Call it after {@link #parseRows}. */
    List<ConcurrentSpellingCheck> createConcurrentChecks() {
        return List.of(deviceSpellings.createConcurrentCheck(), homeSpellings.createConcurrentCheck());
    }

    private TextRow readRow() {
        String deviceId = DeviceFileParser.checkIdentifier(deviceIds, deviceIds.getOptionalText());
        String homeId = DeviceFileParser.readName(homeIds);
        if ((deviceId + homeId).codePoints().noneMatch(Character::isLetterOrDigit)) {
            throw reader.createError("the row has neither a home_id nor a device_id; add one, or remove the row");
        }
        deviceSpellings.addId(deviceId);
        homeSpellings.addId(homeId);
        return new TextRow(
                reader.getLineNumber(),
                deviceId,
                homeId,
                reasons.isEmpty() ? "" : reasons.getFirst().getOptionalText(),
                ends.getOptionalText());
    }

    private OtherReading readOtherReading(List<String> quotedCells) {
        String deviceId = deviceIds.getRawText();
        String homeId = homeIds.getRawText();
        return new OtherReading(
                new TextRow(
                        reader.getLineNumber(),
                        deviceId,
                        Checks.normalizeName(homeId),
                        OTHER_READING_REASON,
                        ends.getRawText()),
                quotedCells.contains(deviceId),
                quotedCells.contains(homeId));
    }

    /** Returns {@code other} with only those identifiers that {@code row} leaves unprotected. */
    private static TextRow selectAddedIds(
            TextRow row, boolean isRowInForce, OtherReading other, CandidateIdFilter devices, CandidateIdFilter homes) {
        String deviceId = other.row().deviceId();
        String homeId = other.row().homeId();
        boolean addsDevice = deviceId.equals(row.deviceId())
                ? !isRowInForce
                : devices.mayBeIdentifier(deviceId, row.deviceId(), other.isDeviceWholeCell());
        boolean addsHome = homeId.equals(row.homeId())
                ? !isRowInForce
                : homes.mayBeIdentifier(homeId, row.homeId(), other.isHomeWholeCell());
        return new TextRow(
                row.lineNumber(),
                addsDevice ? deviceId : "",
                addsHome ? homeId : "",
                other.row().reason(),
                other.row().end());
    }

    /** With an invalid end, {@code row} cannot be what the source wrote. */
    private boolean isInForce(TextRow row, @Nullable DateFormat format) {
        try {
            return parseEnd(row, format).orElse(Instant.MAX).isAfter(now);
        } catch (InvalidInputException _) {
            return false;
        }
    }

    private Optional<Instant> parseEnd(TextRow row, @Nullable DateFormat format) {
        if (NO_END.matcher(row.end()).matches()) {
            return Optional.empty();
        }
        try {
            return zones.stream()
                    .map(zone -> Timestamps.parseEnd(row.end(), zone, format))
                    .max(Comparator.naturalOrder())
                    // Customer systems write a far-future date for "no end".
                    .filter(end -> end.isBefore(Checks.MAX_TIME));
        } catch (IllegalArgumentException e) {
            throw reader.createError(
                    row.lineNumber(),
                    "until='%s' %s".formatted(InvalidInputException.truncateValue(row.end()), e.getMessage()));
        }
    }

    private @Nullable List<String> listIds(String meaning, String id, UnaryOperator<List<String>> addSpellings) {
        if (id.isEmpty()) {
            return null;
        }
        return reader.getMapping().getIdentifierRule(meaning).isExact(id)
                ? List.of(id)
                : addSpellings.apply(List.of(id));
    }

    private Row createRow(TextRow row, int readingIndex, DeviceDirectory directory, @Nullable Instant end) {
        try {
            return new Row(
                    row.lineNumber(),
                    readingIndex,
                    new ExemptionRequest(
                            ExemptionKind.EXEMPTION,
                            listIds("device_id", row.deviceId(), directory::listDeviceSpellings),
                            listIds("home_id", row.homeId(), directory::listHomeSpellings),
                            Strings.emptyToNull(row.reason()),
                            end,
                            /* eventId= */ null));
        } catch (InvalidInputException e) {
            throw reader.createError(row.lineNumber(), String.valueOf(e.getMessage()));
        }
    }
}
