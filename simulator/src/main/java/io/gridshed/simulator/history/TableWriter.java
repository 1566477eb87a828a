package io.gridshed.simulator.history;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.server.node.ThreadPriorities;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Writes one CSV file of the history. One thread adds rows; a background thread formats and compresses them. When
 * the queue between them is full, {@link #addRow} blocks, so no row is ever dropped.
 */
public final class TableWriter<T> implements Closeable {
    private static final int BATCH_ROW_COUNT = 2048;
    private static final int QUEUE_BATCH_COUNT = 1024;

    /**
     * Rows come in bursts, and formatting a command's rows costs about a third as much as simulating it. So the thread
     * writes each batch this long after it was filled, and leaves the CPU to the work that is being timed.
     */
    private static final Duration WRITE_DELAY = Duration.ofSeconds(6);

    /** A thread that is still writing earlier rows when a burst starts must not compete with it either. */
    private static final int NICE_INCREMENT = 17;

    private record Batch<T>(List<T> rows, long dueNanos) {}

    private final Path file;
    private final BlockingQueue<Batch<T>> batches = new ArrayBlockingQueue<>(QUEUE_BATCH_COUNT);
    private final Semaphore flushRequests = new Semaphore(0);
    private final Thread thread;
    private List<T> batch = new ArrayList<>(BATCH_ROW_COUNT);
    private volatile boolean isClosing;
    private volatile @Nullable Exception failure;

    TableWriter(Path file, HistoryTable<T> table, OutputStream output) {
        this.file = file;
        thread = Thread.ofPlatform()
                .name("history-" + table.getBaseName())
                .daemon()
                .start(() -> writeBatches(table, output));
    }

    public void addRow(T row) {
        batch.add(row);
        if (batch.size() == BATCH_ROW_COUNT) {
            submitBatch();
        }
    }

    /** Writes the remaining rows, and throws if any write failed. */
    @Override
    public void close() throws IOException {
        isClosing = true;
        if (!batch.isEmpty()) {
            submitBatch();
        }
        submitBatch(); // An empty batch ends the thread.
        flushRequests.release();
        Uninterruptibles.joinUninterruptibly(thread);
        if (failure != null) {
            throw new IOException("Cannot write " + file + ": " + failure, failure);
        }
    }

    private void submitBatch() {
        Uninterruptibles.putUninterruptibly(batches, new Batch<>(batch, System.nanoTime() + WRITE_DELAY.toNanos()));
        batch = new ArrayList<>(BATCH_ROW_COUNT);
        if (batches.size() >= QUEUE_BATCH_COUNT / 2) {
            flushRequests.release();
        }
    }

    private List<T> takeBatch() {
        Batch<T> next = Uninterruptibles.takeUninterruptibly(batches);
        if (!isClosing && batches.size() < QUEUE_BATCH_COUNT / 2) {
            Duration delay = Duration.ofNanos(next.dueNanos() - System.nanoTime());
            if (Uninterruptibles.tryAcquireUninterruptibly(flushRequests, delay)) {
                flushRequests.drainPermits();
            }
        }
        return next.rows();
    }

    private void writeBatches(HistoryTable<T> table, OutputStream output) {
        ThreadPriorities.lowerCurrentThread(NICE_INCREMENT);
        List<T> rows = takeBatch();
        try (output;
                var writer = new CsvWriter(output, table.getColumns())) {
            for (; !rows.isEmpty(); rows = takeBatch()) {
                for (T row : rows) {
                    table.writeCells(row, writer);
                    writer.endRow();
                }
            }
        } catch (IOException | RuntimeException e) {
            failure = e;
            // Keep draining, so that the producer reaches close() and sees the failure.
            while (!rows.isEmpty()) {
                rows = Uninterruptibles.takeUninterruptibly(batches).rows();
            }
        }
    }
}
