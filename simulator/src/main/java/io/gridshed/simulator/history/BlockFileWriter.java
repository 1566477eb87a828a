package io.gridshed.simulator.history;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.server.node.ThreadPriorities;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link BlockFile}. One thread at a time adds rows; a background thread compresses and writes the full blocks. When
 * the queue between them is full, adding blocks, so no row is ever dropped.
 */
public final class BlockFileWriter implements Closeable {
    private static final int QUEUE_BLOCK_COUNT = 1024;
    private static final int COMPRESSION_LEVEL = 1;

    /** The thread must not compete with the work that is being timed. */
    private static final int NICE_INCREMENT = 17;

    private static final FullBlock END = new FullBlock(BinaryTable.DEVICES, 0, 0, new byte[0]);

    @SuppressWarnings("ArrayRecordComponent")
    record FullBlock(BinaryTable table, int partition, int rowCount, byte[] rows) {}

    private final Path file;
    private final Map<Integer, PartitionWriter> partitions = new TreeMap<>();
    private final BlockingQueue<FullBlock> blocks = new ArrayBlockingQueue<>(QUEUE_BLOCK_COUNT);
    private final Thread thread;
    private volatile @Nullable Exception failure;

    BlockFileWriter(Path file, OutputStream output) {
        this.file = file;
        thread = Thread.ofPlatform().name("history-writer").daemon().start(() -> writeBlocks(output));
    }

    /** All rows of a device, in every file of the history, must go to the same {@code partition}. */
    public PartitionWriter getPartition(int partition) {
        return partitions.computeIfAbsent(partition, _ -> new PartitionWriter(partition, this::submitBlock));
    }

    /** Writes the remaining rows, and throws if any write failed. */
    @Override
    public void close() throws IOException {
        partitions.values().forEach(PartitionWriter::flushBlocks);
        submitBlock(END);
        Uninterruptibles.joinUninterruptibly(thread);
        if (failure != null) {
            throw new IOException("Cannot write " + file + ": " + failure, failure);
        }
    }

    private void submitBlock(FullBlock block) {
        Uninterruptibles.putUninterruptibly(blocks, block);
    }

    private void writeBlocks(OutputStream output) {
        ThreadPriorities.lowerCurrentThread(NICE_INCREMENT);
        FullBlock block = Uninterruptibles.takeUninterruptibly(blocks);
        try (output;
                var compressor =
                        new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setChecksum(true)) {
            output.write(Longs.toByteArray(BlockFile.MAGIC_NUMBER));
            for (; block.rowCount() > 0; block = Uninterruptibles.takeUninterruptibly(blocks)) {
                byte[] frame = compressor.compress(block.rows());
                output.write(BlockFile.encodeHeader(
                        frame.length, block.table().ordinal(), block.partition(), block.rowCount()));
                output.write(frame);
            }
            output.write(BlockFile.encodeHeader(0, 0, 0, 0));
        } catch (IOException | RuntimeException e) {
            failure = e;
            // Keep draining, so that the producer reaches close() and sees the failure.
            while (block.rowCount() > 0) {
                block = Uninterruptibles.takeUninterruptibly(blocks);
            }
        }
    }
}
