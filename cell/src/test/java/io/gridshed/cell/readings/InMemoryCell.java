package io.gridshed.cell.readings;

import io.gridshed.cell.control.FakeControlPlane;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.readings.proto.ForwardedReadings;
import io.gridshed.server.readings.proto.ForwardingReply;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The real control and readings state machines of one region, with their routing, on logs in memory. */
class InMemoryCell extends FakeControlPlane implements AutoCloseable {
    final String name;
    ReadingsStateMachine readings;
    InMemoryLog log;
    ReadingSink localSink;
    OwnerRoutingSink sink;
    ReadingFileService files;

    private final Path directory;
    private final ReadingGrid grid;
    private final LongSupplier regionTimeMillis;
    private final long outboxCapacityBytes;
    private final List<SegmentStore> stores = new ArrayList<>();

    InMemoryCell(
            String name,
            Path parentDirectory,
            ReadingGrid grid,
            LongSupplier regionTimeMillis,
            long outboxCapacityBytes)
            throws IOException {
        this.name = name;
        this.grid = grid;
        this.regionTimeMillis = regionTimeMillis;
        this.outboxCapacityBytes = outboxCapacityBytes;
        directory = Files.createTempDirectory(parentDirectory, name);
        startLog(createStateMachine());
    }

    @Override
    public long getRegionTimeMillis() {
        return regionTimeMillis.getAsLong();
    }

    @Override
    public void close() {
        stores.forEach(SegmentStore::close);
    }

    void deliverTo(InMemoryCell destination) {
        deliverOutbox(destination.name, destination::receiveReadings);
    }

    void deliverOutbox(String region, Function<ForwardedReadings, ForwardingReply> call) {
        new ReadingForwarder(region, call, this, log, readings, sink).deliverOutbox();
    }

    ForwardingReply receiveReadings(ForwardedReadings request) {
        return new ForwardedReadingService(this, localSink, log).storeReadings(request);
    }

    void restartFromSnapshot() throws IOException {
        ReadingsStateMachine restored = createStateMachine();
        log.restoreInto(restored, Files.createDirectory(directory.resolve("snapshot")));
        startLog(restored);
    }

    private ReadingsStateMachine createStateMachine() throws IOException {
        stores.add(new SegmentStore(
                directory.resolve("store" + stores.size()), grid, 1 << 20, Throwable::printStackTrace));
        return new ReadingsStateMachine(grid, stores.getLast(), new LastEntryStateMachine(), (_, _) -> false);
    }

    private void startLog(ReadingsStateMachine stateMachine) {
        readings = stateMachine;
        log = new InMemoryLog(readings);
        var validator = new ReadingValidator(
                grid, ReadingSettings.DEFAULT, _ -> new MeterRange(-24_000, 24_000), this::getRegionTimeMillis);
        var logSink =
                new LogReadingSink(log::appendEntry, validator, SystemTimeSource.INSTANCE, new SimpleMeterRegistry());
        // No timer runs here, so each batch starts its own commit interval.
        localSink = new ReadingSink() {
            @Override
            public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {
                logSink.startCommitInterval();
                return logSink.submitBatch(batch, priority);
            }

            @Override
            public long getBacklogCreditBytes() {
                return logSink.getBacklogCreditBytes();
            }
        };
        sink = new OwnerRoutingSink(
                localSink, state, log::appendEntry, readings.getOutbox()::getSizeBytes, outboxCapacityBytes);
        files = new ReadingFileService(this, validator, logSink, log, readings);
    }
}
