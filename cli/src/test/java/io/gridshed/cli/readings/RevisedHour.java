package io.gridshed.cli.readings;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Seeded imports and corrections of one hour, with any channels, lengths, empty cells and marks. It checks that each shown row is a sum
 * of whole cells, and that a file changes the rows only as its report says. Energies are random and large, so a sum identifies its cells.
 */
final class RevisedHour {
    static final String HEADER = "meter_id,interval_start,interval_seconds,direction,wh,quality,revision\n";
    static final int FILE_COUNT = 5;

    private static final int GRID_SECONDS = 900;
    private static final int QUARTER_COUNT = 4;
    private static final int EMPTY = -1;
    private static final int MARKED = -2;
    private static final List<List<String>> CHANNEL_SETS = List.of(
            List.of("net"),
            List.of("import"),
            List.of("export"),
            List.of("import", "export"),
            List.of("import", "export"));

    private final Random random;
    private final Instant start;
    private final List<Integer> revisions = new ArrayList<>();
    private final List<Cell> sentCells = new ArrayList<>();
    private final List<String> history = new ArrayList<>();
    private List<Row> rows = List.of();

    /** Offsets count quarter hours. A correction's {@code rank} exceeds every revision. */
    record Cell(String channel, int startOffset, int endOffset, int wattHours, int rank) {}

    record Upload(List<Cell> cells, int rank, boolean isCorrection) {}

    private record Row(int startOffset, int endOffset, List<Cell> cells) {
        boolean overlapsRange(int otherStart, int otherEnd) {
            return startOffset < otherEnd && otherStart < endOffset;
        }
    }

    RevisedHour(long seed, Instant start) {
        random = new Random(seed);
        this.start = start;
        IntStream.rangeClosed(1, FILE_COUNT).forEach(revisions::add);
        if (random.nextBoolean()) {
            Collections.shuffle(revisions, random);
        }
    }

    Upload createUpload() {
        boolean isCorrection = !history.isEmpty() && random.nextInt(5) < 2;
        int rank = isCorrection ? FILE_COUNT + history.size() : revisions.get(history.size());
        boolean isComplete = random.nextInt(3) == 0;
        List<Cell> cells = new ArrayList<>();
        for (String channel : CHANNEL_SETS.get(random.nextInt(CHANNEL_SETS.size()))) {
            int length = List.of(1, 1, 1, 2, 4).get(random.nextInt(5));
            for (int offset = !isComplete && length == 2 ? random.nextInt(2) : 0;
                    offset + length <= QUARTER_COUNT;
                    offset += length) {
                int kind = isComplete ? 9 : random.nextInt(10);
                if (kind > 1) {
                    int wattHours = kind < 4 ? EMPTY : kind == 4 ? MARKED : random.nextInt(1, 20_000_000);
                    cells.add(new Cell(channel, offset, offset + length, wattHours, rank));
                }
            }
        }
        return cells.stream().anyMatch(cell -> cell.wattHours > 0)
                ? new Upload(cells, rank, isCorrection)
                : createUpload();
    }

    String formatRows(String meterId, Upload upload, boolean hasEmptyCells) {
        return upload.cells.stream()
                .filter(cell -> hasEmptyCells || cell.wattHours != EMPTY || isImportBesideExport(cell, upload))
                .map(cell -> "%s,%s,%d,%s,%s,%s,%d\n"
                        .formatted(
                                meterId,
                                start.plusSeconds((long) cell.startOffset * GRID_SECONDS),
                                (cell.endOffset - cell.startOffset) * GRID_SECONDS,
                                cell.channel,
                                cell.wattHours > 0 ? cell.wattHours : "",
                                cell.wattHours == MARKED ? "missing" : "A",
                                upload.rank))
                .collect(Collectors.joining());
    }

    /** @param readings those of {@code readings show} after the upload */
    void checkUpload(Upload upload, JsonNode report, JsonNode readings) {
        history.add("\n" + upload + " " + report.get("problems"));
        sentCells.addAll(upload.cells);
        List<Row> before = rows;
        rows = readings.valueStream().map(this::traceRow).toList();
        String description = "%s\nbefore=%s\nafter=%s".formatted(history, before, rows);
        List<Cell> shownCells = rows.stream()
                .flatMap(row -> row.cells.stream())
                .filter(upload.cells::contains)
                .toList();
        boolean isClean = report.get("problems").isEmpty();
        if (upload.isCorrection) {
            checkCorrection(upload, before, shownCells, description);
        } else if (isClean) {
            for (Row row : before) {
                if (row.cells.stream().allMatch(cell -> cell.rank > upload.rank)) {
                    assertThat(rows)
                            .as("An older file hid a row: %s", description)
                            .anyMatch(after -> after.overlapsRange(row.startOffset, row.endOffset));
                }
            }
        }
        // A cell is in no row if its own file or a newer one has a gap beside it.
        if (sentCells.stream().noneMatch(cell -> cell.rank >= upload.rank && isWithdrawal(cell))) {
            assertThat(shownCells)
                    .as("counted_count: %s", description)
                    .hasSize(report.get("counted_count").asInt());
        }
    }

    private void checkCorrection(Upload upload, List<Row> before, List<Cell> shownCells, String description) {
        boolean hasMark = upload.cells.stream().anyMatch(cell -> cell.wattHours == MARKED);
        for (Row row : before) {
            if (!hasMark
                    && shownCells.stream().noneMatch(cell -> row.overlapsRange(cell.startOffset, cell.endOffset))) {
                assertThat(rows)
                        .as("A row changed without a counted cell: %s", description)
                        .contains(row);
            }
            if (row.cells.getFirst().channel.equals("net")) {
                assertThat(rows.stream()
                                .filter(after -> !after.equals(row))
                                .flatMap(after -> after.cells.stream())
                                .filter(cell -> !cell.channel.equals("net")
                                        && row.overlapsRange(cell.startOffset, cell.endOffset)))
                        .as("A superseded cell counts again: %s", description)
                        .isSubsetOf(upload.cells);
            }
        }
    }

    /** Such an empty cell keeps the export from filling a gap alone. */
    private static boolean isImportBesideExport(Cell cell, Upload upload) {
        return cell.channel.equals("import")
                && upload.cells.stream()
                        .anyMatch(other -> other.channel.equals("export")
                                && other.wattHours > 0
                                && other.startOffset < cell.endOffset
                                && cell.startOffset < other.endOffset);
    }

    private static boolean isWithdrawal(Cell cell) {
        return cell.wattHours == MARKED || (cell.wattHours == EMPTY && cell.rank <= FILE_COUNT);
    }

    private Row traceRow(JsonNode reading) {
        int startOffset = (int) Duration.between(
                                start,
                                Instant.parse(reading.get("interval_start").asText()))
                        .toSeconds()
                / GRID_SECONDS;
        int endOffset = startOffset + reading.get("interval_seconds").asInt() / GRID_SECONDS;
        int importWattHours = reading.get("import_wh").asInt();
        int exportWattHours = reading.get("export_wh").asInt();
        List<Cell> imports =
                importWattHours == 0 ? List.of() : findCells("import", startOffset, endOffset, importWattHours);
        List<Cell> cells = imports == null && exportWattHours == 0
                ? findCells("net", startOffset, endOffset, importWattHours)
                : imports;
        List<Cell> exports = findCells("export", startOffset, endOffset, exportWattHours);
        assertThat(cells != null && exports != null)
                .as("%s is no sum of whole cells: %s", reading, history)
                .isTrue();
        List<Cell> allCells = new ArrayList<>(requireNonNull(cells));
        allCells.addAll(requireNonNull(exports));
        return new Row(startOffset, endOffset, allCells);
    }

    /** Returns consecutive cells that fill the range and have the sum {@code wattHours}, or null. An export without a cell is 0. */
    private @Nullable List<Cell> findCells(String channel, int startOffset, int endOffset, int wattHours) {
        if (startOffset >= endOffset) {
            return startOffset == endOffset && wattHours == 0 ? new ArrayList<>() : null;
        }
        for (Cell cell : sentCells) {
            List<Cell> rest = cell.channel.equals(channel) && cell.startOffset == startOffset && cell.wattHours > 0
                    ? findCells(channel, cell.endOffset, endOffset, wattHours - cell.wattHours)
                    : null;
            if (rest != null) {
                rest.addFirst(cell);
                return rest;
            }
        }
        return channel.equals("export") ? findCells(channel, startOffset + 1, endOffset, wattHours) : null;
    }
}
