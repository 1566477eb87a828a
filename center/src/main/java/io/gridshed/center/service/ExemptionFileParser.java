package io.gridshed.center.service;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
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

/** Reads a medical list: in each row a home, a device or both, and optionally a reason and an end. */
final class ExemptionFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("home_id or device_id");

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

    List<Row> parseRows(DeviceDirectory directory, Stream<Restriction> restrictions) throws IOException {
        List<TextRow> rows = new ArrayList<>();
        ListMultimap<Long, TextRow> otherReadingsByLine = ArrayListMultimap.create();
        while (reader.nextRow()) {
            if (rows.size() == MAX_ROW_COUNT) {
                throw reader.createError("the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            rows.add(readRow());
            reader.forEachOtherReading(() -> otherReadingsByLine.put(
                    reader.getLineNumber(),
                    new TextRow(
                            reader.getLineNumber(),
                            deviceIds.getRawText(),
                            homeIds.getRawText(),
                            "",
                            ends.getRawText())));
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
        for (TextRow row : rows) {
            otherReadingsByLine
                    .get(row.lineNumber())
                    .forEach(other -> checkOtherReading(row, other, format, directory));
        }
        Map<String, Optional<Instant>> endsByText = new HashMap<>();
        return rows.stream()
                .map(row -> createRow(
                        row,
                        directory,
                        endsByText
                                .computeIfAbsent(row.end(), _ -> parseEnd(row, format))
                                .orElse(null)))
                .toList();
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

    /** Throws if {@code row} is also valid as {@code other}, which protects another enrolled home or device, or one whose end has passed in {@code row}. */
    private void checkOtherReading(TextRow row, TextRow other, @Nullable DateFormat format, DeviceDirectory directory) {
        Instant end = parseEnd(row, format).orElse(Instant.MAX);
        boolean isLonger;
        try {
            isLonger = parseEnd(other, format).orElse(Instant.MAX).isAfter(now) && !end.isAfter(now);
        } catch (InvalidInputException _) {
            // With an invalid end, other cannot be what the source wrote.
            return;
        }
        boolean missesHome = (isLonger || !other.homeId().equals(row.homeId()))
                && directory.hasEnrolledDevice(List.of(other.homeId()), List.of());
        boolean missesDevice = (isLonger || !other.deviceId().equals(row.deviceId()))
                && directory.hasEnrolledDevice(List.of(), List.of(other.deviceId()));
        if (missesHome || missesDevice) {
            throw reader.createError(
                    row.lineNumber(),
                    "double quotes may join two values: without them, the row protects the enrolled %s='%s'%s. Remove the stray quotes, or the separator between them"
                            .formatted(
                                    missesHome ? "home_id" : "device_id",
                                    missesHome ? other.homeId() : other.deviceId(),
                                    isLonger ? " for longer" : ""));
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
