package io.gridshed.simulator.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTable;
import io.gridshed.simulator.history.RunRecord;
import java.util.function.Consumer;

/** A history that a single-threaded simulation builds and checks without files. Not thread-safe. */
public final class MemoryHistory implements HistorySource {
    private final RunRecord run;
    private final ListMultimap<Object, Object> entries = ArrayListMultimap.create();

    public MemoryHistory(RunRecord run) {
        this.run = run;
    }

    public <T> void appendRecord(HistoryFile<T> file, T record) {
        entries.put(file, record);
    }

    public <T> void appendRow(HistoryTable<T> table, T row) {
        entries.put(table, row);
    }

    @Override
    public RunRecord readRun() {
        return run;
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        entries.get(file).forEach(record -> consumer.accept(file.recordType().cast(record)));
    }

    @Override
    @SuppressWarnings("unchecked") // appendRow stores only rows of the table's type.
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        entries.get(table).forEach(row -> consumer.accept((T) row));
    }
}
