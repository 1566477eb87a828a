package io.gridshed.simulator.history;

import io.gridshed.files.csv.CsvWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Writes one CSV file of the history. Not thread-safe. */
public final class TableWriter<T> implements Closeable {
    private final Path file;
    private final HistoryTable<T> table;
    private final OutputStream output;
    private final CsvWriter writer;

    TableWriter(Path file, HistoryTable<T> table, OutputStream output) throws IOException {
        this.file = file;
        this.table = table;
        this.output = output;
        writer = new CsvWriter(output, table.getColumns());
    }

    public void addRow(T row) {
        try {
            table.writeCells(row, writer);
            writer.endRow();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file + ": " + e, e);
        }
    }

    @Override
    public void close() throws IOException {
        try (output) {
            writer.close();
        }
    }
}
