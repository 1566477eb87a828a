package io.gridshed.simulator.history;

import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.CsvWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A table of the history: the type of its rows, its CSV form, and where its binary form is. */
public abstract class HistoryTable<T> {
    private final BinaryTable binaryTable;
    private final String baseName;
    private final String extension;
    private final List<String> requiredColumns;
    private final List<String> columns;

    HistoryTable(BinaryTable binaryTable, String baseName, String extension, String header, String... optionalColumns) {
        this.binaryTable = binaryTable;
        this.baseName = baseName;
        this.extension = extension;
        requiredColumns = List.of(header.split(",", -1));
        columns = Stream.concat(requiredColumns.stream(), Stream.of(optionalColumns))
                .toList();
    }

    final BinaryTable getBinaryTable() {
        return binaryTable;
    }

    final String formatFileName(String suffix) {
        return baseName + suffix + extension;
    }

    final String getBaseName() {
        return baseName;
    }

    final String getExtension() {
        return extension;
    }

    final List<String> getRequiredColumns() {
        return requiredColumns;
    }

    final List<String> getColumns() {
        return columns;
    }

    final List<Column> bindColumns(CsvReader reader) {
        return columns.stream().map(reader::getColumn).toList();
    }

    abstract T decodeRow(BlockDecoder decoder);

    /** Writes the cells of {@code row}, without ending the row. */
    abstract void writeCells(T row, CsvWriter writer) throws IOException;

    /** Returns a parser of the current row, given the columns in header order. */
    abstract Supplier<T> createParser(List<Column> cells);
}
