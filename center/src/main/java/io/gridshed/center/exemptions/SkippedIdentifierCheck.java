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
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Refuses a medical list that names an enrolled home or device where the import would not exempt it. */
final class SkippedIdentifierCheck {
    private static final Splitter ITEM_SPLITTER =
            Splitter.on(CharMatcher.anyOf(",;|\t\r\n/&+()")).trimResults().omitEmptyStrings();
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.anyOf("/&+()").or(CharMatcher.whitespace())).omitEmptyStrings();

    private final CsvReader reader;
    private final DeviceDirectory directory;
    private final Column deviceIds;
    private final Column homeIds;
    private final List<Column> otherColumns;

    SkippedIdentifierCheck(
            CsvReader reader, DeviceDirectory directory, Column deviceIds, Column homeIds, List<Column> reasons) {
        this.reader = reader;
        this.directory = directory;
        this.deviceIds = deviceIds;
        this.homeIds = homeIds;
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
        for (Column column : otherColumns) {
            for (String item : ITEM_SPLITTER.split(column.getRawText())) {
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
        List<String> ids = value.isEmpty() ? List.of() : List.of(value);
        return RoaringBitmap.or(
                directory.findHomeDevices(directory.listHomeSpellings(ids)),
                directory.findDevices(directory.listDeviceSpellings(ids)));
    }
}
