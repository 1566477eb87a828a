package io.gridshed.simulator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A history that can be read: from a directory, or from memory. */
public interface HistorySource {
    RunRecord readRun();

    /** Calls {@code consumer} on the calling thread. */
    <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer);

    /** Calls {@code consumer} on the calling thread, with each device's rows in order. */
    <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer);

    /** Like {@link HistoryFile#ROUNDS}, but the rounds list none of its devices. */
    default List<RoundRecord> readRoundSummaries() {
        List<RoundRecord> rounds = new ArrayList<>();
        forEachRecord(HistoryFile.ROUNDS, round -> rounds.add(round.withDevices(List.of(), List.of())));
        return rounds;
    }

    /** Divides the devices. Each part has all that the history says of its own, and can be read in parallel with the others. */
    default List<HistorySource> listPartitions() {
        return List.of(this);
    }

    default <T> List<T> readRecords(HistoryFile<T> file) {
        List<T> records = new ArrayList<>();
        forEachRecord(file, records::add);
        return records;
    }
}
