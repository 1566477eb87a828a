package io.gridshed.center.exemptions;

import static io.gridshed.files.csv.ValueFormats.computeFormat;
import static io.gridshed.files.csv.ValueFormats.isNumber;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.ValueFormats;
import io.gridshed.files.format.InvalidInputException;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Refuses a medical list that names an enrolled home or device where the import would not exempt it. */
final class SkippedIdentifierCheck {
    private static final Splitter ITEM_SPLITTER =
            Splitter.on(CharMatcher.anyOf(",;|\t\r\n/&+()")).trimResults().omitEmptyStrings();
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.anyOf("/&+()").or(CharMatcher.whitespace())).omitEmptyStrings();

    private static final Pattern IDENTIFIER_WORD = Pattern.compile("\\w++(?:[-.:]\\w++)*+");
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    private final CsvReader reader;
    private final DeviceDirectory directory;
    private final Column deviceIds;
    private final Column homeIds;
    private final List<Column> reasons;
    private final List<Column> otherColumns;

    SkippedIdentifierCheck(
            CsvReader reader, DeviceDirectory directory, Column deviceIds, Column homeIds, List<Column> reasons) {
        this.reader = reader;
        this.directory = directory;
        this.deviceIds = deviceIds;
        this.homeIds = homeIds;
        this.reasons = reasons;
        otherColumns = Stream.concat(reasons.stream(), reader.listUndeclaredColumns().stream())
                .toList();
    }

    /** @param listedFormats of the list's identifiers. Any other number above the header is a count or a year */
    void checkTitles(Set<String> listedFormats) {
        reader.forEachTitleValue((value, lineNumber) -> {
            if ((!isNumber(value) || listedFormats.contains(computeFormat(value))) && isEnrolled(value)) {
                throw reader.createError(
                        lineNumber,
                        "'%s' is an enrolled home or device, but is above the header. Move the header above every row, or remove the line"
                                .formatted(InvalidInputException.truncateValue(value)));
            }
        });
    }

    /** Checks the reader's current row. */
    void checkRow() {
        checkSingleIdentifier(deviceIds);
        checkSingleIdentifier(homeIds);
        checkKind(deviceIds, findHomeDevices(deviceIds.getRawText()), "home");
        checkKind(homeIds, findNamedDevices(homeIds.getRawText()), "device");
        for (Column column : otherColumns) {
            for (String item : listItems(column)) {
                if (mayBeIdentifier(item, column) && isEnrolled(item) && !isCoveredByRow(item)) {
                    throw column.createError(
                            "names the enrolled home or device '%s', which this row does not exempt. Give it a row of its own, and remove it here. If the column has no such identifiers, pass --mapping with %s"
                                    .formatted(
                                            item, ColumnMapping.formatColumn(column.getName(), ColumnMapping.IGNORE)));
                }
            }
        }
    }

    /** Returns whether {@code value} names an enrolled home or device. A number counts only in its exact spelling. */
    boolean isEnrolled(String value) {
        if (value.isEmpty()) {
            return false;
        }
        List<String> ids = List.of(value);
        return isNumber(value)
                ? directory.hasEnrolledDevice(ids, ids)
                : directory.hasEnrolledDevice(directory.listHomeSpellings(ids), directory.listDeviceSpellings(ids));
    }

    /** A reason is a sentence, so each of its words counts that has a digit and is no number. */
    private List<String> listItems(Column column) {
        String text = column.getRawText();
        return Stream.concat(
                        ITEM_SPLITTER.splitToStream(text),
                        reasons.contains(column)
                                ? IDENTIFIER_WORD
                                        .matcher(text)
                                        .results()
                                        .map(MatchResult::group)
                                        .filter(word -> !isNumber(word) && DIGIT.matchesAnyOf(word))
                                : Stream.empty())
                .toList();
    }

    /** Homes and devices can both be numbered from 1, so a number proves nothing. */
    private void checkKind(Column column, RoaringBitmap otherKindDevices, String otherKind) {
        if (!otherKindDevices.isEmpty()
                && !isNumber(column.getRawText())
                && reader.getMapping().getIdentifierRule(column.getMeaning()).pattern() == null
                && !RoaringBitmap.or(findNamedDevices(deviceIds.getRawText()), findHomeDevices(homeIds.getRawText()))
                        .contains(otherKindDevices)
                && (column.equals(homeIds)
                                ? findHomeDevices(column.getRawText())
                                : findNamedDevices(column.getRawText()))
                        .isEmpty()) {
            throw column.createError(
                    "is enrolled only as a %s, which this row does not exempt. Move it to a column %<s_id, or give the mapping a pattern for this column"
                            .formatted(otherKind));
        }
    }

    private void checkSingleIdentifier(Column column) {
        String id = column.getRawText();
        List<String> words = WORD_SPLITTER.splitToList(id);
        boolean hasOnlyNumbers = words.stream().allMatch(ValueFormats::isNumber);
        if (words.size() > 1
                && reader.getMapping().getIdentifierRule(column.getMeaning()).pattern() == null
                && !isEnrolled(id)
                && words.stream().anyMatch(word -> (hasOnlyNumbers || !isNumber(word)) && isEnrolled(word))) {
            throw column.createError(
                    "is not enrolled, but a part of it is. Write one identifier in each row, or give the mapping a pattern for this column");
        }
    }

    /** Where homes are numbered from 1, each age and ZIP code equals one. So a number in a named column must also have the row's width. */
    private boolean mayBeIdentifier(String item, Column column) {
        if (!column.hasName()) {
            return column.getIndex() > 0 || !isNumber(item);
        }
        return !isNumber(item)
                || Stream.of(deviceIds, homeIds)
                        .anyMatch(ids -> computeFormat(ids.getRawText()).equals(computeFormat(item)));
    }

    /** An export may name the row's own device or home in a further column. */
    private boolean isCoveredByRow(String item) {
        return RoaringBitmap.or(findDevices(deviceIds.getRawText()), findDevices(homeIds.getRawText()))
                .contains(findDevices(item));
    }

    private RoaringBitmap findDevices(String value) {
        return RoaringBitmap.or(findHomeDevices(value), findNamedDevices(value));
    }

    private RoaringBitmap findHomeDevices(String value) {
        return value.isEmpty()
                ? new RoaringBitmap()
                : directory.findHomeDevices(directory.listHomeSpellings(List.of(value)));
    }

    private RoaringBitmap findNamedDevices(String value) {
        return value.isEmpty()
                ? new RoaringBitmap()
                : directory.findDevices(directory.listDeviceSpellings(List.of(value)));
    }
}
