package io.gridshed.cell.readings;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Defers a chunk of another grid until the site has confirmed this node's interval, since a device deletes a rejected one. */
record IntervalGuardedSink(ReadingSink sink, BooleanSupplier isIntervalConfirmed) implements ReadingSink {
    @Override
    public UploadRejection findRejection(ChunkView chunk) {
        UploadRejection rejection = sink.findRejection(chunk);
        return rejection == UploadRejection.OFF_GRID && !isIntervalConfirmed.getAsBoolean()
                ? UploadRejection.NONE
                : rejection;
    }

    @Override
    public boolean hasCapacityFor(int deviceIndex, ChunkView chunk) {
        return sink.findRejection(chunk) != UploadRejection.OFF_GRID && sink.hasCapacityFor(deviceIndex, chunk);
    }

    @Override
    public long getMaxEndMillis() {
        return sink.getMaxEndMillis();
    }

    @Override
    public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {
        return sink.submitBatch(batch, priority);
    }

    @Override
    public boolean isQueueFull(Priority priority) {
        return sink.isQueueFull(priority);
    }

    @Override
    public boolean isLogSlow() {
        return sink.isLogSlow();
    }

    @Override
    public long getBacklogCreditBytes() {
        return sink.getBacklogCreditBytes();
    }
}
