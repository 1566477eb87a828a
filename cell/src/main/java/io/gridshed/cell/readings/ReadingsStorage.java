package io.gridshed.cell.readings;

import io.gridshed.cell.readings.store.ReadingStore;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.archive.ArchivedLog;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.LogMigrations;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The store of a voter's readings.
 *
 * @param startLog starts the readings log on the state machine that writes to {@code store}
 */
public record ReadingsStorage(ReadingStore store, Function<StateMachine, ReplicatedLog> startLog) {
    private static final Duration MAX_START_DELAY = Duration.ofSeconds(15);

    /**
     * Opens the segment store, whose log starts in the background once {@code controlReady} completes or is overdue. Start the control
     * log first: its directory lock keeps a second process of this node from clearing the store.
     */
    public static ReadingsStorage openStorage(NodeContext context, CompletableFuture<?> controlReady)
            throws IOException {
        LogOptions options = context.getLogOptions(LogKind.READINGS);
        var store = new SegmentStore(
                context.dataDirectory().resolve("readings-store"),
                new ReadingGrid(context.config().readingIntervalS()),
                SegmentStore.DEFAULT_MEMTABLE_BYTES,
                options.fatalErrorHandler());
        context.metrics().gauge("gridshed.readings.store.bytes", store, SegmentStore::getDiskBytes);
        context.metrics().gauge("gridshed.readings.store.segments", store, SegmentStore::getSegmentCount);
        return new ReadingsStorage(store, stateMachine -> {
            // Verifying and replaying the readings takes disk and CPU time that would delay a waiting cancel.
            var precondition =
                    controlReady.copy().completeOnTimeout(null, MAX_START_DELAY.toMillis(), TimeUnit.MILLISECONDS);
            ReplicatedLog log = RaftLog.startLogAfter(
                    precondition, options, LogMigrations.wrapReadings(stateMachine, controlReady));
            var _ = log.awaitReady().thenRun(store::lowerFlushPriority);
            return log;
        });
    }

    /** Returns this storage with a log that is archived. */
    public ReadingsStorage withArchive(NodeContext context, ArchivedLog.Rules rules) {
        return new ReadingsStorage(store, stateMachine -> {
            try {
                return ArchivedLog.startLog(context, LogKind.READINGS, stateMachine, rules, startLog);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
