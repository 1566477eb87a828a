package io.gridshed.center.devices;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.files.csv.ParallelCsvParser;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Consumes each block of a device file on a second thread, while the request's thread reads the next. It keeps their order. */
final class PipelinedConsumer implements ParallelCsvParser.BlockConsumer<DeviceRows>, Closeable {
    private final ParallelCsvParser.BlockConsumer<DeviceRows> delegate;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("device-rows").factory());
    private boolean hasBlock;
    private @Nullable Future<?> pending;

    PipelinedConsumer(ParallelCsvParser.BlockConsumer<DeviceRows> delegate) {
        this.delegate = delegate;
    }

    /** A file of one block starts no thread, and a defect ends the parsing at once. */
    @Override
    public void acceptBlock(DeviceRows rows) throws IOException {
        awaitPendingBlock();
        if (hasBlock && rows.defect == null) {
            pending = executor.submit(() -> {
                delegate.acceptBlock(rows);
                return null;
            });
        } else {
            delegate.acceptBlock(rows);
        }
        hasBlock = true;
    }

    /** Throws what the last block has thrown. Call it also after the parser has failed, which it did at a later line. */
    void awaitPendingBlock() throws IOException {
        Future<?> block = pending;
        pending = null;
        try {
            if (block != null) {
                Uninterruptibles.getUninterruptibly(block);
            }
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}
