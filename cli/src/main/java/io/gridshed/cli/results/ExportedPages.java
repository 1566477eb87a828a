package io.gridshed.cli.results;

import com.google.common.hash.HashCode;
import com.google.common.io.Closer;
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
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    /** @param readings empty if the export has none */
    record Page(List<ResultRow> rows, List<Long> lineNumbers, List<DeviceReadings> readings) {
        List<Participant> listParticipants() {
            return rows.stream().map(ResultRow::participant).toList();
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
        String describeLines(long firstLineNumber) {
            long lastLineNumber = reader.getLineNumber() - (hasRow ? 1 : 0);
            return file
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
    private int pageIndex;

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

    /** Returns whether another page follows. After the last one, checks that the files hold nothing more. */
    boolean hasNextPage() {
        if (pageIndex < pageRoots.size()) {
            return true;
        }
        if (rowCursor.hasRow) {
            throw rowCursor.createFinding("the row is not part of the signed version");
        }
        if (readingCursor != null && readingCursor.hasRow) {
            throw readingCursor.createFinding("the reading is not an input of any row");
        }
        return false;
    }

    Page readPage() throws IOException {
        Page page = new Page(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<HashCode> leaves = new ArrayList<>();
        long firstLineNumber = rowCursor.reader.getLineNumber();
        while (rowCursor.hasRow) {
            List<String> cells =
                    rowCursor.columns.stream().map(Column::getOptionalText).toList();
            List<String> fields = cells.subList(0, cells.size() - 1);
            HashCode leaf = MerkleTree.hashLeaf(RowCodec.encodeFields(fields));
            if (!leaf.toString().equals(cells.getLast())) {
                throw rowCursor.createFinding(
                        "the row of device_id=" + cells.getFirst() + " was changed: it does not have its row_hash");
            }
            ResultRow row = parseRow(fields);
            if (row.participant().deviceIndex() / Verifier.PAGE_SIZE != pageIndex) {
                break;
            }
            page.rows.add(row);
            page.lineNumbers.add(rowCursor.reader.getLineNumber());
            leaves.add(leaf);
            rowCursor.advanceRow();
        }
        if (!MerkleTree.computeRoot(leaves).equals(pageRoots.get(pageIndex))) {
            throw new AuditFinding(
                    rowCursor.describeLines(firstLineNumber),
                    "the rows do not have the signed root of page " + pageIndex
                            + ": a row was added, removed, or changed together with its row_hash");
        }
        if (readingCursor != null) {
            for (ResultRow row : page.rows) {
                page.readings.add(readInputs(readingCursor, row));
            }
        }
        pageIndex++;
        return page;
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

    private ResultRow parseRow(List<String> fields) {
        try {
            return RowCodec.parseFields(fields);
        } catch (IllegalArgumentException e) {
            throw rowCursor.createFinding("the row is malformed: " + e.getMessage());
        }
    }

    private DeviceReadings readInputs(Cursor cursor, ResultRow row) throws IOException {
        String deviceId = row.participant().deviceId();
        long firstLineNumber = cursor.reader.getLineNumber();
        DeviceReadings.Builder builder = new DeviceReadings.Builder();
        for (; cursor.hasRow && cursor.columns.getFirst().getText().equals(deviceId); cursor.advanceRow()) {
            Instant start = cursor.columns.get(1).getInstant(null);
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
        DeviceReadings readings = builder.buildReadings(row.participant().deviceIndex());
        if (!readings.computeInputHash().equals(row.inputHash())) {
            throw new AuditFinding(
                    cursor.describeLines(firstLineNumber),
                    "the readings of device_id=%s were changed: these %d do not have the input_hash of its row, which lists %d"
                            .formatted(deviceId, readings.energyWh().length, row.readingCount()));
        }
        return readings;
    }
}
