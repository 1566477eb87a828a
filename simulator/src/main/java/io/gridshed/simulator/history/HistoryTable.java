package io.gridshed.simulator.history;

import io.gridshed.api.csv.CsvReader;
import io.gridshed.api.csv.CsvWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** A kind of CSV file in the history directory, and the type of its rows. */
public abstract class HistoryTable<T> {
    private final String baseName;
    private final String extension;
    private final List<String> columns;

    HistoryTable(String baseName, String extension, String header) {
        this.baseName = baseName;
        this.extension = extension;
        this.columns = List.of(header.split(",", -1));
    }

    final String getBaseName() {
        return baseName;
    }

    final String getExtension() {
        return extension;
    }

    final List<String> getColumns() {
        return columns;
    }

    final List<CsvReader.Column> bindColumns(CsvReader reader) {
        return columns.stream().map(reader::getColumn).toList();
    }

    /** Writes the cells of {@code row}, without ending the row. */
    abstract void writeCells(T row, CsvWriter writer) throws IOException;

    /** Returns a parser of the current row, given the columns in header order. */
    abstract Supplier<T> createParser(List<CsvReader.Column> cells);
}
