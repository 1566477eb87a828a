package io.gridshed.center.exemptions;

import com.google.common.base.Strings;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.center.devices.DeviceFileParser;
import io.gridshed.center.exemptions.CandidateIdFilter.Candidate;
import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.DateFormat;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.IdentifierColumn;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a medical list: in each row a home, a device or both, and optionally a reason and an end. A row that is also valid without the
 * quotes of a cell protects what it names in each of these readings.
 */
public final class ExemptionFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("home_id or device_id");

    /** It has no line number, so that a later version of the list repeats the exemption. */
    static final String OTHER_READING_REASON = "A row of a medical list, as read without its double quotes";

    private static final int MAX_ROW_COUNT = 500_000;
    private static final Pattern NO_END =
            Pattern.compile("(?i)|never|none|n/a|permanent|indefinite|9999\\W.*|\\d+\\W\\d+\\W9999\\b.*");

    private static final Pattern NOTE_COLUMN_NAME = Pattern.compile("(?i).*\\b(note|comment|remark)s?");

    /** A column with this many values, none of which is a date, holds no dates. */
    private static final int MIN_SAMPLE_COUNT = 3;

    private final CsvReader reader;
    private final Column deviceIds;
    private final Column homeIds;
    private final List<Column> reasons;
    private final Column ends;
    private final List<ZoneId> zones;
    private final Instant now;
    private final SpellingCheck deviceSpellings;
    private final SpellingCheck homeSpellings;
    private final Map<Integer, ColumnFormats> formatsByColumnIndex = new HashMap<>();
    private final Set<Integer> noteColumnIndexes;

    /** @param readingIndex 0 for the row as it is quoted, and otherwise unique in its line */
    record Row(long lineNumber, int readingIndex, ExemptionRequest request) {}

    private record TextRow(long lineNumber, String deviceId, String homeId, String reason, String end) {}

    /**
     * A row without the quotes of one cell.
     *
     * @param shift the number of columns by which the values after that cell move
     */
    private record OtherReading(TextRow row, Candidate device, Candidate home, int shift) {}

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
        noteColumnIndexes = Stream.concat(
                        reasons.stream(),
                        reader.listUndeclaredColumns().stream()
                                .filter(column -> NOTE_COLUMN_NAME
                                        .matcher(column.getName())
                                        .matches()))
                .map(Column::getIndex)
                .collect(Collectors.toSet());
        deviceSpellings = new SpellingCheck(reader, IdentifierColumn.DEVICE_ID);
        homeSpellings = new SpellingCheck(reader, IdentifierColumn.HOME_ID);
    }

    /** Returns whether {@code restriction} came from another reading of a row. Its identifiers are guesses, and so establish no spelling. */
    public static boolean isOtherReading(Restriction restriction) {
        return restriction.getReason().equals(OTHER_READING_REASON);
    }

    List<Row> parseRows(DeviceDirectory directory, Stream<Restriction> restrictions) throws IOException {
        List<TextRow> rows = new ArrayList<>();
        SetMultimap<Long, OtherReading> otherReadingsByLine = LinkedHashMultimap.create();
        while (reader.nextRow()) {
            if (rows.size() == MAX_ROW_COUNT) {
                throw reader.createError("the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            TextRow row = readRow();
            rows.add(row);
            List<String> cells = reader.getCells();
            for (int columnIndex = 0; columnIndex < cells.size(); columnIndex++) {
                getFormats(columnIndex).addValue(cells.get(columnIndex));
            }
            reader.forEachOtherReading(() -> otherReadingsByLine.put(row.lineNumber(), readOtherReading(row, cells)));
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
                ids -> directory.hasEnrolledDevice(List.of(), ids),
                directory::listDeviceSpellings,
                shift -> getFormats(deviceIds.getIndex() + shift));
        var homes = new CandidateIdFilter(
                Lists.transform(rows, TextRow::homeId),
                ids -> directory.hasEnrolledDevice(ids, List.of()),
                directory::listHomeSpellings,
                shift -> getFormats(homeIds.getIndex() + shift));
        for (OtherReading other : otherReadingsByLine.values()) {
            devices.addCandidate(other.device());
            homes.addCandidate(other.home());
        }
        Map<String, Optional<Instant>> endsByText = new HashMap<>();
        List<Row> parsedRows = new ArrayList<>();
        for (TextRow row : rows) {
            Optional<Instant> end = endsByText.computeIfAbsent(row.end(), _ -> parseEnd(row, format));
            parsedRows.add(createRow(row, 0, directory, end.orElse(null)));
            int readingIndex = 0;
            for (OtherReading other : otherReadingsByLine.get(row.lineNumber())) {
                readingIndex++;
                if (isInForce(other.row(), format)) {
                    boolean extendsRow = !isInForce(row, format) && mayBeValueOfShiftedColumn(row.end(), other.shift());
                    createGuessedRow(selectAddedIds(other, extendsRow, devices, homes), readingIndex, directory, format)
                            .ifPresent(parsedRows::add);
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

    private ColumnFormats getFormats(int columnIndex) {
        return formatsByColumnIndex.computeIfAbsent(columnIndex, _ -> new ColumnFormats());
    }

    private OtherReading readOtherReading(TextRow quotedRow, List<String> quotedCells) {
        String deviceId = deviceIds.getRawText();
        String homeId = Checks.normalizeName(homeIds.getRawText());
        int shift = reader.getCells().size() - quotedCells.size();
        return new OtherReading(
                new TextRow(reader.getLineNumber(), deviceId, homeId, OTHER_READING_REASON, ends.getRawText()),
                new Candidate(deviceId, quotedRow.deviceId(), quotedCells.contains(deviceId), shift),
                new Candidate(homeId, quotedRow.homeId(), quotedCells.contains(homeIds.getRawText()), shift),
                shift);
    }

    /** Returns whether {@code end} may belong to the column that is {@code shift} after {@code until}. */
    private boolean mayBeValueOfShiftedColumn(String end, int shift) {
        int columnIndex = ends.getIndex() + shift;
        ColumnFormats formats = getFormats(columnIndex);
        return formats.hasFormat(end)
                || (formats.getValueCount() < MIN_SAMPLE_COUNT && !noteColumnIndexes.contains(columnIndex));
    }

    /**
     * Returns the row of {@code other} with only those identifiers that the quoted row leaves unprotected.
     *
     * @param extendsRow whether the quoted row has ended, and its end may be another column's value
     */
    private static TextRow selectAddedIds(
            OtherReading other, boolean extendsRow, CandidateIdFilter devices, CandidateIdFilter homes) {
        boolean isRowConfirmed = devices.dropsEnrolledId(other.device()) || homes.dropsEnrolledId(other.home());
        BiFunction<CandidateIdFilter, Candidate, String> selectId = (filter, candidate) ->
                (candidate.isAnotherId() ? filter.mayBeIdentifier(candidate, isRowConfirmed) : extendsRow)
                        ? candidate.id()
                        : "";
        return new TextRow(
                other.row().lineNumber(),
                selectId.apply(devices, other.device()),
                selectId.apply(homes, other.home()),
                other.row().reason(),
                other.row().end());
    }

    /** Returns nothing if {@code row} has no identifier, or an invalid one. */
    private Optional<Row> createGuessedRow(
            TextRow row, int readingIndex, DeviceDirectory directory, @Nullable DateFormat format) {
        if ((row.deviceId() + row.homeId()).isEmpty()) {
            return Optional.empty();
        }
        try {
            return Optional.of(createRow(
                    row, readingIndex, directory, parseEnd(row, format).orElse(null)));
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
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
