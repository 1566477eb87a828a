package io.gridshed.replication.raft;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.io.CorruptedFileException;

/** Exports a snapshot that includes a given index, and has one written first if necessary. */
record SnapshotExporter(
        LogOptions options,
        SnapshotStore snapshots,
        StateMachineAdapter adapter,
        ProposalSender sender,
        BooleanSupplier isStopped,
        Consumer<Throwable> failLog) {
    private static final Duration EXPORT_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    long writeExport(long minimumIndex, Path exportDirectory) {
        var sinceStart = Stopwatch.createStarted();
        while (snapshots.getLastEntry().getIndex() < minimumIndex) {
            if (isStopped.getAsBoolean() || sinceStart.elapsed().compareTo(EXPORT_TIMEOUT) > 0) {
                throw new LogUnavailableException("Log " + options.groupName() + " has written no snapshot");
            }
            if (adapter.getStartedSnapshotIndex() < minimumIndex) {
                // Only the apply thread may capture a snapshot, and it runs only for an entry.
                adapter.getSnapshotSchedule().requestSnapshot();
                sender.proposeEntry(null).join();
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        try {
            return snapshots.exportTo(exportDirectory);
        } catch (CorruptedFileException e) {
            // Later snapshots may link to the same file, so only another replica can serve the export.
            failLog.accept(e);
            throw new LogUnavailableException("Log " + options.groupName() + " has a corrupt snapshot");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
