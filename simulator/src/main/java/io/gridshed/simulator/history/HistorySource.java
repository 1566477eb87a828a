package io.gridshed.simulator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A history that can be read: from a directory, or from memory. */
public interface HistorySource {
    RunRecord readRun();

    /** Calls {@code consumer} on the calling thread. */
    <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer);

    /** May call {@code consumer} on several threads, but passes one device's rows in order and on one thread. */
    <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer);

    default <T> List<T> readRecords(HistoryFile<T> file) {
        List<T> records = new ArrayList<>();
        forEachRecord(file, records::add);
        return records;
    }
}
