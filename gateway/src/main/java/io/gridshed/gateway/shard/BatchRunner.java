package io.gridshed.gateway.shard;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Handles the messages of one queue. It keeps an unfinished batch, so an exception loses only its own message. */
final class BatchRunner {
    private final Supplier<@Nullable MessageBatch> source;
    private final @Nullable DevicePrefetcher prefetcher;
    private @Nullable MessageBatch batch;

    /** @param source removes the next batch from the queue, or returns null */
    BatchRunner(Supplier<@Nullable MessageBatch> source, @Nullable DevicePrefetcher prefetcher) {
        this.source = source;
        this.prefetcher = prefetcher;
    }

    int getUnfinishedCount() {
        return batch == null ? 0 : batch.getRemainingCount();
    }

    /** Handles at most {@code maxCount} messages, and returns how many. */
    int runMessages(int maxCount) {
        int totalCount = 0;
        while (totalCount < maxCount) {
            MessageBatch current = batch == null ? startBatch() : batch;
            if (current == null) {
                break;
            }
            int count = Math.min(current.getRemainingCount(), maxCount - totalCount);
            for (int index = 0; index < count; index++) {
                current.handleNextMessage();
            }
            totalCount += count;
            if (current.getRemainingCount() == 0) {
                batch = null;
                current.recycleBatch();
            }
        }
        return totalCount;
    }

    private @Nullable MessageBatch startBatch() {
        batch = source.get();
        if (batch != null && prefetcher != null) {
            for (int offset = 0; offset < batch.getRemainingCount(); offset++) {
                prefetcher.addDevice(batch.getDeviceIndex(offset));
            }
            prefetcher.prefetchDevices();
        }
        return batch;
    }
}
