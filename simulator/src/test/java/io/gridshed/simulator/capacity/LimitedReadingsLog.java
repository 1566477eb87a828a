package io.gridshed.simulator.capacity;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.cell.readings.LogReadingSink;
import io.gridshed.cell.readings.ReadingSettings;
import io.gridshed.cell.readings.ReadingValidator;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.replication.LogOptions;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;

/** A readings log that commits a fixed number of bytes per second, behind each node's production sink. */
final class LimitedReadingsLog {
    private static final int VOTER_COUNT = 6;
    private static final double TICK_SECONDS = 0.01;

    /** The uncompressed bytes of chunks that it commits per second. 0 stalls it. */
    double bytesPerSecond;

    /** The time that each entry takes whatever its size, as with a slow fsync. */
    DoubleSupplier latencySeconds = () -> 0;

    long appendedBytes;
    long appendedReadingCount;

    private record ReadingKey(int deviceIndex, long intervalStartMillis) {}

    private record Entry(byte[] chunks, Runnable reply) {}

    /** Like Raft, it keeps an entry whose sender has timed out. */
    private final Queue<Entry> uncommittedEntries = new ArrayDeque<>();

    private final Set<ReadingKey> committedReadings = new HashSet<>();
    private double replicatedBytes;

    LimitedReadingsLog(double bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    ReadingSink createSink(ModelCell cell, ModelNode node) {
        var validator = new ReadingValidator(
                new ReadingGrid(cell.readingIntervalSeconds),
                ReadingSettings.DEFAULT,
                _ -> new MeterRange(-24_000, 24_000),
                cell::getEpochMillis);
        var sink =
                new LogReadingSink(entry -> appendEntry(cell, node, entry), validator, cell, new SimpleMeterRegistry());
        repeatAction(cell, (double) LogReadingSink.COMMIT_INTERVAL.toSeconds(), sink::startCommitInterval);
        if (node.nodeIndex == 0) {
            repeatAction(cell, TICK_SECONDS, this::commitEntries);
        }
        return sink;
    }

    boolean hasReading(int deviceIndex, long intervalStartMillis) {
        return committedReadings.contains(new ReadingKey(deviceIndex, intervalStartMillis));
    }

    int getCommittedReadingCount() {
        return committedReadings.size();
    }

    /** A non-voter's entry and its reply pass through a voter. */
    private CompletableFuture<?> appendEntry(ModelCell cell, ModelNode node, byte[] encoding) {
        var commit = new CompletableFuture<Void>();
        ModelNode voter = cell.nodes.get(node.nodeIndex % VOTER_COUNT);
        ModelNode leader = cell.getLeader();
        var entry = new Entry(
                decodeChunks(encoding),
                () -> leader.sendToPeer(voter, 0, () -> voter.sendToPeer(node, 0, () -> commit.complete(null))));
        appendedBytes += entry.chunks().length;
        ReadingBatch.forEachChunk(
                ByteBuffer.wrap(entry.chunks()),
                (_, bytes, offset, length) -> appendedReadingCount +=
                        ReadingChunk.parseChunk(bytes, offset, length).getReadingCount());
        Runnable enqueue = () -> cell.scheduleAction(latencySeconds.getAsDouble(), () -> uncommittedEntries.add(entry));
        node.sendToPeer(voter, encoding.length, () -> voter.sendToPeer(leader, encoding.length, enqueue));
        cell.events.scheduleTask(
                LogOptions.Tuning.BULK.appendTimeout().toSeconds() * EventQueue.SECOND,
                () -> commit.completeExceptionally(new TimeoutException()));
        return commit;
    }

    private void commitEntries() {
        replicatedBytes = uncommittedEntries.isEmpty() ? 0 : replicatedBytes + bytesPerSecond * TICK_SECONDS;
        while (!uncommittedEntries.isEmpty() && uncommittedEntries.element().chunks().length <= replicatedBytes) {
            Entry entry = uncommittedEntries.remove();
            replicatedBytes -= entry.chunks().length;
            ReadingBatch.forEachChunk(
                    ByteBuffer.wrap(entry.chunks()),
                    (deviceIndex, bytes, offset, length) -> ReadingChunk.parseChunk(bytes, offset, length)
                            .toReadings()
                            .forEach(reading ->
                                    committedReadings.add(new ReadingKey(deviceIndex, reading.intervalStartMillis()))));
            entry.reply().run();
        }
    }

    private static byte[] decodeChunks(byte[] encoding) {
        try {
            return Zstd.decompress(ReadingsEntry.parseFrom(encoding)
                    .getUpload()
                    .getCompressedChunks()
                    .toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void repeatAction(ModelCell cell, double periodSeconds, Runnable action) {
        cell.scheduleAction(periodSeconds, () -> {
            action.run();
            repeatAction(cell, periodSeconds, action);
        });
    }
}
