package io.gridshed.cli.results;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of an exported regional version, and authenticates each against the manifest from the top down: the
 * page roots, then the rows, then each row's readings. The first mismatch is an {@link AuditFinding}.
 */
final class ExportedPages implements Closeable {
    /** The flags of a present reading, by the text of its {@code flags} column. */
    private static final Map<String, Integer> READING_FLAGS = IntStream.range(0, 2 * ReadingFlags.ESTIMATED)
            .filter(flags -> (flags & ReadingFlags.PRESENT) != 0)
            .boxed()
            .collect(Collectors.toMap(ResultText::formatReadingFlags, flags -> flags));

    private static final int DEVICE_INDEX_COLUMN = RowCodec.COLUMNS.indexOf("device_index");

    /** @param readings empty if the export has none */
    record Page(List<ResultRow> rows, List<Long> lineNumbers, List<DeviceReadings> readings) {
        List<Participant> listParticipants() {
            return rows.stream().map(ResultRow::participant).toList();
        }
    }

    /** One row as the file has it. */
    private record RowCells(List<String> cells, long lineNumber) {}

    /** @param lines describes where the readings are */
    private record RowReadings(DeviceReadings.Builder readings, Supplier<String> lines) {}

    /**
     * A page that has been read, and that any thread can check. A defect that the reading has found waits for the earlier checks, so
     * the finding is the first one, however many pages are checked at once.
     */
    private static final class UncheckedPage {
        final List<RowCells> rows = new ArrayList<>();
        final List<RowReadings> readings = new ArrayList<>();
        final int pageIndex;

        /** Null until all rows are read. */
        @Nullable
        String rowLines;

        @Nullable
        RuntimeException defect;

        UncheckedPage(int pageIndex) {
            this.pageIndex = pageIndex;
        }
    }

    /** An open CSV file, positioned on the next row to consume. */
    private static final class Cursor {
        private final Path file;
        private final CsvReader reader;
        private final List<Column> columns;
        private boolean hasRow;

        Cursor(Path file, List<String> columnNames, Closer closer) throws IOException {
            this.file = file;
            reader = closer.register(CsvReader.openReader(file, columnNames));
            columns = columnNames.stream().map(reader::getColumn).toList();
            // The reader skips title lines and other columns, which another program would take for a part of the table.
            if (reader.getLineNumber() != 1) {
                throw new AuditFinding(
                        file + ", line 1", "the lines above the header are not part of the signed version");
            }
            if (reader.getColumnCount() != columnNames.size()) {
                throw createFinding("the header has other columns than " + columnNames);
            }
            advanceRow();
        }

        void advanceRow() throws IOException {
            hasRow = reader.nextRow();
        }

        AuditFinding createFinding(String defect) {
            return new AuditFinding(file + ", line " + reader.getLineNumber(), defect);
        }

        /** Describes the lines from {@code firstLineNumber} to the last consumed one. */
        Supplier<String> describeLines(long firstLineNumber) {
            long lastLineNumber = reader.getLineNumber() - (hasRow ? 1 : 0);
            return () -> file
                    + (lastLineNumber > firstLineNumber
                            ? ", lines " + firstLineNumber + " to " + lastLineNumber
                            : ", line " + firstLineNumber);
        }
    }

    private final Closer closer = Closer.create();
    private final VerificationParameters parameters;
    private final List<HashCode> pageRoots = new ArrayList<>();
    private final Cursor rowCursor;
    private final @Nullable Cursor readingCursor;
    private final Map<String, Instant> startsByText = new HashMap<>();

    ExportedPages(Path directory, RegionalManifest manifest, boolean hasReadings) throws IOException {
        parameters = manifest.parameters();
        try {
            readPageRoots(
                    new Cursor(directory.resolve(ExportLayout.PAGES_FILE), ExportLayout.PAGE_COLUMNS, closer),
                    manifest);
            rowCursor = new Cursor(
                    directory.resolve(ExportLayout.ROWS_FILE), ExportLayout.listRowColumns(manifest), closer);
            readingCursor = hasReadings
                    ? new Cursor(directory.resolve(ExportLayout.READINGS_FILE), ExportLayout.READING_COLUMNS, closer)
                    : null;
        } catch (IOException | RuntimeException e) {
            closer.close();
            throw e;
        }
    }

    /**
     * Passes the result of {@code mapper} for each page to {@code consumer}, in order. {@code mapper} runs on several threads. Then checks
     * that the files hold nothing more.
     */
    <T> void forEachPage(Function<Page, T> mapper, Consumer<T> consumer) {
        Stream<UncheckedPage> pages = Stream.iterate(
                readPage(0), Objects::nonNull, page -> page.defect == null ? readPage(page.pageIndex + 1) : null);
        PageStreams.mapInOrder(pages, page -> mapper.apply(checkPage(page))).forEachOrdered(consumer);
        if (rowCursor.hasRow) {
            throw rowCursor.createFinding("the row is not part of the signed version");
        }
        if (readingCursor != null && readingCursor.hasRow) {
            throw readingCursor.createFinding("the reading is not an input of any row");
        }
    }

    /** Returns null after the last page. */
    private @Nullable UncheckedPage readPage(int pageIndex) {
        if (pageIndex == pageRoots.size()) {
            return null;
        }
        var page = new UncheckedPage(pageIndex);
        try {
            long firstLineNumber = rowCursor.reader.getLineNumber();
            for (; rowCursor.hasRow; rowCursor.advanceRow()) {
                var row = new RowCells(
                        List.copyOf(Lists.transform(rowCursor.columns, Column::getOptionalText)),
                        rowCursor.reader.getLineNumber());
                Integer deviceIndex = Ints.tryParse(row.cells.get(DEVICE_INDEX_COLUMN));
                if (deviceIndex != null && deviceIndex / Verifier.PAGE_SIZE != pageIndex) {
                    var _ = hashRow(row);
                    break;
                }
                page.rows.add(row);
                // No page is longer, so a file with more rows of one page does not fill the heap.
                if (page.rows.size() > Verifier.PAGE_SIZE) {
                    break;
                }
            }
            page.rowLines = rowCursor.describeLines(firstLineNumber).get();
            for (int index = 0; readingCursor != null && index < page.rows.size(); index++) {
                page.readings.add(
                        readInputs(readingCursor, page.rows.get(index).cells.getFirst()));
            }
        } catch (IOException e) {
            page.defect = new UncheckedIOException(e);
        } catch (RuntimeException e) {
            page.defect = e;
        }
        return page;
    }

    private Page checkPage(UncheckedPage unchecked) {
        Page page = new Page(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<HashCode> leaves = new ArrayList<>();
        for (RowCells row : unchecked.rows) {
            leaves.add(hashRow(row));
            page.rows.add(parseRow(row));
            page.lineNumbers.add(row.lineNumber);
        }
        if (unchecked.rowLines != null && !MerkleTree.computeRoot(leaves).equals(pageRoots.get(unchecked.pageIndex))) {
            throw new AuditFinding(
                    unchecked.rowLines,
                    "the rows do not have the signed root of page " + unchecked.pageIndex
                            + ": a row was added, removed, or changed together with its row_hash");
        }
        for (int index = 0; index < unchecked.readings.size(); index++) {
            page.readings.add(checkInputs(unchecked.readings.get(index), page.rows.get(index)));
        }
        if (unchecked.defect != null) {
            throw unchecked.defect;
        }
        return page;
    }

    private HashCode hashRow(RowCells row) {
        HashCode leaf = MerkleTree.hashLeaf(RowCodec.encodeFields(row.cells.subList(0, row.cells.size() - 1)));
        if (!leaf.toString().equals(row.cells.getLast())) {
            throw createFinding(
                    row,
                    "the row of device_id=" + row.cells.getFirst() + " was changed: it does not have its row_hash");
        }
        return leaf;
    }

    private AuditFinding createFinding(RowCells row, String defect) {
        return new AuditFinding(rowCursor.file + ", line " + row.lineNumber, defect);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private void readPageRoots(Cursor cursor, RegionalManifest manifest) throws IOException {
        for (; cursor.hasRow; cursor.advanceRow()) {
            String root = cursor.columns.getLast().getText();
            if (cursor.columns.getFirst().getLong() != pageRoots.size() || !root.matches("[0-9a-f]{64}")) {
                throw cursor.createFinding("expected page=" + pageRoots.size() + " and a SHA-256 hash");
            }
            pageRoots.add(HashCode.fromString(root));
        }
        if (pageRoots.size() != manifest.pageCount()
                || !MerkleTree.computeRoot(pageRoots).toString().equals(manifest.rowsRoot())) {
            throw new AuditFinding(cursor.file, "the page roots do not lead to rows_root=" + manifest.rowsRoot());
        }
    }

    private ResultRow parseRow(RowCells row) {
        try {
            return RowCodec.parseFields(row.cells.subList(0, row.cells.size() - 1));
        } catch (IllegalArgumentException e) {
            throw createFinding(row, "the row is malformed: " + e.getMessage());
        }
    }

    private RowReadings readInputs(Cursor cursor, String deviceId) throws IOException {
        long firstLineNumber = cursor.reader.getLineNumber();
        DeviceReadings.Builder builder = new DeviceReadings.Builder();
        for (; cursor.hasRow && cursor.columns.getFirst().getText().equals(deviceId); cursor.advanceRow()) {
            Column startColumn = cursor.columns.get(1);
            Instant start =
                    startsByText.computeIfAbsent(startColumn.getOptionalText(), _ -> startColumn.getInstant(null));
            long offset =
                    (start.getEpochSecond() - parameters.windowStart().getEpochSecond()) / parameters.intervalSeconds();
            long wattHours = cursor.columns.get(3).getLong();
            Integer flags = READING_FLAGS.get(cursor.columns.get(4).getOptionalText());
            long seconds = cursor.columns.get(2).getLong();
            if (flags == null
                    || wattHours != (int) wattHours
                    || !parameters.computeIntervalStart((int) offset).equals(start)
                    || seconds <= 0
                    || seconds > Math.max(LongRow.MAX_SECONDS, parameters.intervalSeconds())
                    || seconds % parameters.intervalSeconds() != 0) {
                throw cursor.createFinding("the reading of device_id=" + deviceId
                        + " is off the interval grid, out of range, or has unknown flags");
            }
            builder.acceptReading(
                    (int) offset,
                    (int) wattHours,
                    ReadingFlags.addIntervalCount(flags, (int) seconds / parameters.intervalSeconds()));
        }
        return new RowReadings(builder, cursor.describeLines(firstLineNumber));
    }

    private static DeviceReadings checkInputs(RowReadings inputs, ResultRow row) {
        DeviceReadings readings =
                inputs.readings.buildReadings(row.participant().deviceIndex());
        if (!readings.computeInputHash().equals(row.inputHash())) {
            throw new AuditFinding(
                    inputs.lines.get(),
                    "the readings of device_id=%s were changed: these %d do not have the input_hash of its row, which lists %d"
                            .formatted(row.participant().deviceId(), readings.energyWh().length, row.readingCount()));
        }
        return readings;
    }
}
