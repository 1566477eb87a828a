package io.gridshed.simulator.deterministic;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.ReadingStore;
import io.gridshed.cell.readings.store.RunConsumer;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.simulator.deterministic.model.ReadingModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Keeps every logged upload, in place of the segment store. {@link ReadingBlock} deduplicates them, as in production. */
final class MemoryReadingStore implements ReadingStore {
    private static final String SNAPSHOT_FILE_NAME = "batches";

    private final List<LoggedBatch> batches = new ArrayList<>();
    private final RunObserver observer;
    private final Consumer<ReadingCursor> commitListener;

    MemoryReadingStore(RunObserver observer, ReadingModel model) {
        this(observer, cursor -> model.addCommit(cursor.getIntervalStartMillis(), cursor.getEnergyWattHours()));
    }

    private MemoryReadingStore(RunObserver observer, Consumer<ReadingCursor> commitListener) {
        this.commitListener = commitListener;
        this.observer = observer;
    }

    @Override
    public void addBatch(LoggedBatch batch) {
        checkState(
                batch.plausibleRanges().isEmpty(),
                "The batch at logIndex=%s is not a plausible upload",
                batch.logIndex());
        batches.add(batch);
        var cursor = new ReadingCursor();
        ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (_, bytes, offset, length) -> {
            for (cursor.openChunk(bytes, offset, length); cursor.advanceReading(); ) {
                commitListener.accept(cursor);
            }
        });
    }

    @Override
    public void fillBlock(ReadingBlock block) {
        ReadingQuery query = block.getQuery();
        var cursor = new ReadingCursor();
        for (LoggedBatch batch : batches) {
            ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (deviceIndex, bytes, offset, length) -> {
                boolean isQueried = batch.logIndex() <= query.readingsIndex() && query.containsDevice(deviceIndex);
                cursor.openChunk(bytes, offset, length);
                while (isQueried && cursor.advanceReading()) {
                    long startMillis = cursor.getIntervalStartMillis();
                    if (startMillis >= query.startMillis() && startMillis < query.endMillis()) {
                        int intervalOffset =
                                (int) ((startMillis - query.startMillis()) / 1000 / cursor.getIntervalSeconds());
                        if (batch.isCorrection()) {
                            block.addCorrection(deviceIndex, intervalOffset, cursor.getEnergyWattHours());
                            continue;
                        }
                        observer.countCaseIf(
                                block.getFlags(deviceIndex, intervalOffset) != 0, Coverage.READING_LOGGED_AGAIN);
                        block.recordIndexes(deviceIndex, intervalOffset, 1, cursor.getIndex(), batch.logIndex());
                        block.addReading(
                                deviceIndex,
                                intervalOffset,
                                cursor.getEnergyWattHours(),
                                cursor.getCurtailedSeconds(),
                                false);
                    }
                }
            });
        }
    }

    @Override
    public void scanRuns(ReadingQuery query, LongUnaryOperator getArchivedIndex, RunConsumer consumer) {
        var cursor = new ReadingCursor();
        for (LoggedBatch batch : batches) {
            ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (deviceIndex, bytes, offset, length) -> {
                cursor.openChunk(bytes, offset, length);
                while (query.containsDevice(deviceIndex) && cursor.advanceReading()) {
                    long interval = cursor.getIntervalStartMillis() / 1000 / cursor.getIntervalSeconds();
                    int[] wattHours = {cursor.getEnergyWattHours()};
                    consumer.acceptRun(
                            deviceIndex,
                            batch.logIndex(),
                            interval,
                            wattHours,
                            1,
                            cursor.getEpoch(),
                            cursor.getIndex());
                }
            });
        }
    }

    @Override
    public ReadingStore openPremisesStore(ReadingGrid premisesGrid) {
        return new MemoryReadingStore(observer, _ -> {});
    }

    @Override
    public void deletePartitions(Set<Long> partitions) {
        throw new UnsupportedOperationException("No reading of a simulation reaches the end of its retention");
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        List<LoggedBatch> captured = List.copyOf(batches);
        return directory -> {
            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            for (LoggedBatch batch : captured) {
                output.writeLong(batch.logIndex());
                output.writeBoolean(batch.isCorrection());
                output.writeInt(batch.packedChunks().length);
                output.write(batch.packedChunks());
            }
            Files.write(directory.resolve(SNAPSHOT_FILE_NAME), output.toByteArray());
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        batches.clear();
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(SNAPSHOT_FILE_NAME)));
        while (input.hasRemaining()) {
            long logIndex = input.getLong();
            boolean isCorrection = input.get() != 0;
            byte[] packedChunks = new byte[input.getInt()];
            input.get(packedChunks);
            batches.add(new LoggedBatch(logIndex, isCorrection, packedChunks, Map.of()));
        }
    }

    @Override
    public void close() {}
}
