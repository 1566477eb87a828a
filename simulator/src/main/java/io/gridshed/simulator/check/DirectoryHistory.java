package io.gridshed.simulator.check;

import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTable;
import io.gridshed.simulator.history.RunRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Streams the files of each table in parallel. */
record DirectoryHistory(HistoryReader reader, Consumer<String> progressListener) implements HistorySource {
    @Override
    public RunRecord readRun() {
        return reader.readRun();
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        reader.forEachRecord(file, consumer);
    }

    @Override
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        List<Path> files = reader.listFiles(table);
        var finishedCount = new AtomicInteger();
        files.parallelStream().forEach(file -> {
            reader.forEachRow(table, file, consumer);
            progressListener.accept("Checked %s (%d of %d)"
                    .formatted(file.getFileName(), finishedCount.incrementAndGet(), files.size()));
        });
    }
}
