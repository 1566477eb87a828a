package io.gridshed.files.readings;

import com.google.common.collect.Maps;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The quality columns of a wide file.
 *
 * @param rowColumns apply to every interval
 * @param intervalColumns is empty, or has one column per interval
 */
record WideQualityColumns(List<Column> rowColumns, List<Column> intervalColumns) {
    /** More than this many describe intervals, and not the row. */
    private static final int MAX_ROW_COLUMN_COUNT = 12;

    /** Throws if some of {@code qualities} describe intervals, and the header does not determine which of {@code cells}. */
    static WideQualityColumns assignColumns(CsvReader reader, List<Column> qualities, List<Column> cells) {
        if (qualities.size() == cells.size()) {
            return new WideQualityColumns(List.of(), qualities);
        }
        Map<Integer, Column> qualitiesByIndex = Maps.uniqueIndex(qualities, Column::getIndex);
        List<List<Column>> candidates = List.of(1, -1).stream()
                .map(distance -> cells.stream()
                        .map(cell -> qualitiesByIndex.get(cell.getIndex() + distance))
                        .filter(Objects::nonNull)
                        .toList())
                .filter(adjacent -> adjacent.size() == cells.size())
                .toList();
        List<Column> intervalColumns = candidates.size() == 1 ? candidates.getFirst() : List.of();
        List<Column> rowColumns = qualities.stream()
                .filter(column -> !intervalColumns.contains(column))
                .toList();
        if (rowColumns.size() > MAX_ROW_COLUMN_COUNT
                || rowColumns.stream()
                        .anyMatch(column -> column.getIndex() > cells.getFirst().getIndex()
                                && column.getIndex() < cells.getLast().getIndex())) {
            throw reader.createError(
                    "the header has %d quality columns for %d intervals. Give each interval one, or pass --mapping with %s for each other"
                            .formatted(qualities.size(), cells.size(), ColumnMapping.formatColumn("NAME", "ignore")));
        }
        return new WideQualityColumns(rowColumns, intervalColumns);
    }
}
