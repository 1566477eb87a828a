package io.gridshed.center.exemptions;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.gridshed.center.devices.DeviceFileParser;
import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.files.csv.AmbiguousRowCheck;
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
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a medical list: in each row a home, a device or both, and optionally a reason and an end. */
public final class ExemptionFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("home_id or device_id");

    /** Release 0.3.0 gave this reason to the exemptions that it guessed from ambiguous rows. */
    private static final String OTHER_READING_REASON = "A row of a medical list, as read without its double quotes";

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

    record Row(long lineNumber, ExemptionRequest request) {}

    private record TextRow(long lineNumber, String deviceId, String homeId, String reason, String end) {}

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

    /** Returns whether {@code restriction} came from another reading of a row. Its identifiers are guesses, and so establish no spelling. */
    public static boolean isOtherReading(Restriction restriction) {
        return restriction.getReason().equals(OTHER_READING_REASON);
    }

    List<Row> parseRows(DeviceDirectory directory, Stream<Restriction> restrictions) throws IOException {
        List<TextRow> rows = new ArrayList<>();
        var skippedIds = new SkippedIdentifierCheck(reader, directory, deviceIds, homeIds, reasons);
        var ambiguousRows =
                new AmbiguousRowCheck(reader, List.of(deviceIds, homeIds), ends, reasons, skippedIds::isEnrolled);
        while (reader.nextRow()) {
            if (rows.size() == MAX_ROW_COUNT) {
                throw reader.createError("the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            rows.add(readRow());
            skippedIds.checkRow();
            ambiguousRows.addRow();
        }
        if (rows.isEmpty()) {
            throw reader.createError("no home or device follows the header");
        }
        skippedIds.checkTitles(ambiguousRows.getIdFormats());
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
        Map<String, Optional<Instant>> endsByText = new HashMap<>();
        List<Row> parsedRows = new ArrayList<>();
        for (TextRow row : rows) {
            Optional<Instant> end = endsByText.computeIfAbsent(row.end(), _ -> parseEnd(row, format));
            parsedRows.add(createRow(row, directory, end.orElse(null)));
        }
        ambiguousRows.checkRows(text -> tryParseEnd(text, format), now);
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

    /** Returns {@link Instant#MAX} for no end, and nothing for an invalid one. */
    private Optional<Instant> tryParseEnd(String text, @Nullable DateFormat format) {
        try {
            return Optional.of(
                    parseEnd(new TextRow(0, "", "", "", text), format).orElse(Instant.MAX));
        } catch (InvalidInputException _) {
            return Optional.empty();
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

    private Row createRow(TextRow row, DeviceDirectory directory, @Nullable Instant end) {
        try {
            return new Row(
                    row.lineNumber(),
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
