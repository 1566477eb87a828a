package io.gridshed.simulator.deterministic;

import io.gridshed.simulator.check.MemoryHistory;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTable;
import io.gridshed.simulator.history.RunRecord;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;

/** The history of one simulation, which ends at the present simulated time. */
final class SimulationHistory implements HistorySource {
    private final long seed;
    private final SimulationParameters parameters;
    private final EventQueue queue;
    private final RunObserver observer;
    private final MemoryHistory content;
    private final List<Object> entries = new ArrayList<>();
    private final IdentityHashMap<Object, Object> replacements = new IdentityHashMap<>();

    SimulationHistory(long seed, SimulationParameters parameters, EventQueue queue, RunObserver observer) {
        this.seed = seed;
        this.parameters = parameters;
        this.queue = queue;
        this.observer = observer;
        content = new MemoryHistory(readRun());
    }

    <T> void appendRecord(HistoryFile<T> file, T record) {
        content.appendRecord(file, record);
        addEntry(record);
    }

    <T> void appendRow(HistoryTable<T> table, T row) {
        content.appendRow(table, row);
        addEntry(row);
    }

    /** Gives the checkers {@code replacement} in place of {@code record}, whose promise a lost site has voided. */
    <T> void replaceRecord(T record, T replacement) {
        replacements.put(record, replacement);
    }

    /** Returns all records and rows, in the order of their creation. */
    List<Object> getEntries() {
        return entries;
    }

    @Override
    public RunRecord readRun() {
        return new RunRecord(
                RunRecord.FORMAT_VERSION,
                "deterministic-simulation",
                seed,
                parameters.deviceCount(),
                EventQueue.START_MICROS,
                (double) (queue.getNowMicros() - EventQueue.START_MICROS) / EventQueue.SECOND,
                SimulationParameters.READING_INTERVAL_SECONDS,
                /* shardCount= */ 0,
                /* promises= */ List.of(),
                RunRecord.Node.listNodes(SimulatedConfiguration.createConfig(parameters)));
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        content.forEachRecord(
                file, record -> consumer.accept(file.recordType().cast(replacements.getOrDefault(record, record))));
    }

    @Override
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        content.forEachRow(table, consumer);
    }

    private void addEntry(Object entry) {
        entries.add(entry);
        observer.writeTrace(entry::toString);
    }
}
