package io.gridshed.files.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.gridshed.files.format.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Streams the records of a comma-separated format that has no header, and whose fields are known by their position. Not thread-safe. */
public final class CsvRecordReader {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,2})?");

    private final String sourceName;
    private final CsvRecords records;
    private CsvRecords.CsvRecord record = new CsvRecords.CsvRecord(1, List.of(), List.of(), List.of(), -1, false);

    /** The line that follows the current record, if it has been read. */
    private CsvRecords.@Nullable CsvRecord nextLine;

    public CsvRecordReader(InputStream input, String sourceName) throws IOException {
        this.sourceName = sourceName;
        var text = new BufferedReader(new InputStreamReader(input, UTF_8));
        var _ = CsvHeader.peekPrefix(text);
        records = new CsvRecords(text, ',', 1, /* headerCellCount= */ 0);
    }

    /** Advances to the next record that has a value, and returns false at the end of the file. */
    public boolean nextRecord() throws IOException {
        CsvRecords.CsvRecord next;
        do {
            next = peekLine();
            nextLine = null;
        } while (next != null && !next.hasValueFrom(0));
        record = requireNonNullElse(next, record);
        return next != null;
    }

    /**
     * Appends the following lines to the current record while they start with none of {@code recordTypes}, their line break is beside a
     * comma, and the record gets at most {@code maxFieldCount} fields.
     */
    public void joinContinuationLines(Set<String> recordTypes, int maxFieldCount) throws IOException {
        for (CsvRecords.CsvRecord next = peekLine(); next != null; next = peekLine()) {
            String last = record.cells().getLast();
            String first = next.getCell(0);
            if (recordTypes.contains(first)
                    || !(last.isEmpty() || first.isEmpty())
                    || getFieldCount() + next.cells().size() - 1 > maxFieldCount) {
                return;
            }
            List<String> cells = new ArrayList<>(record.cells().subList(0, getFieldCount() - 1));
            cells.add(last + first);
            cells.addAll(next.cells().subList(1, next.cells().size()));
            record = new CsvRecords.CsvRecord(record.lineNumber(), cells, List.of(), List.of(), -1, false);
            nextLine = null;
        }
    }

    public long getLineNumber() {
        return record.lineNumber();
    }

    public int getFieldCount() {
        return record.cells().size();
    }

    /** Returns the trimmed field, or the empty string beyond the last one. */
    public String getField(int index) {
        return record.getCell(index);
    }

    public double getNumber(int index) {
        String text = getField(index);
        double plain = text.isEmpty() ? Double.NaN : NumberParser.parsePlainNumber(text, /* acceptsPoint= */ true);
        if (!Double.isNaN(plain)) {
            return plain;
        }
        if (!DECIMAL.matcher(text).matches()) {
            throw createError(index, "is not a number");
        }
        return Double.parseDouble(text);
    }

    /** Returns a time from 1970 on that is written as YYYYMMDD, optionally followed by hhmm or hhmmss. */
    public LocalDateTime getCompactTime(int index) {
        String text = getField(index);
        Long digits = text.length() == 8 || text.length() == 12 || text.length() == 14
                ? Longs.tryParse(Strings.padEnd(text, 14, '0'))
                : null;
        if (digits == null || digits < 1970_01_02_000000L) {
            throw createError(index, "is not a time such as 202607011700");
        }
        int date = (int) (digits / 1_000_000);
        int time = (int) (digits % 1_000_000);
        try {
            LocalDate day = LocalDate.of(date / 10_000, date / 100 % 100, date % 100);
            return time == 240_000
                    ? day.plusDays(1).atStartOfDay()
                    : day.atTime(time / 10_000, time / 100 % 100, time % 100);
        } catch (DateTimeException e) {
            throw createError(index, "is not a valid time: " + e.getMessage());
        }
    }

    public InvalidInputException createError(int index, String predicate) {
        return createError("field %d, '%s', %s"
                .formatted(index + 1, InvalidInputException.truncateValue(getField(index)), predicate));
    }

    public InvalidInputException createError(String message) {
        return CheckedRows.createError(sourceName, record.lineNumber(), message);
    }

    /** Returns the next line, even one of only commas, or null at the end of the file. */
    private CsvRecords.@Nullable CsvRecord peekLine() throws IOException {
        if (nextLine == null) {
            nextLine = readRecord();
        }
        return nextLine;
    }

    private CsvRecords.@Nullable CsvRecord readRecord() throws IOException {
        try {
            return records.readRecord();
        } catch (JsonProcessingException e) {
            throw CheckedRows.createError(
                    sourceName, records.getNextLineNumber(), "malformed CSV: " + e.getOriginalMessage());
        }
    }
}
