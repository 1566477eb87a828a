package io.gridshed.simulator.capacity;

import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** A node's side of the readings log. It stores nothing, but its entries cross the links to the leader and onward. */
final class ModelReadingSink implements ReadingSink {
    private static final int COMPRESSION_RATIO = 4;
    private static final long COMMIT_INTERVAL_MICROS = 1000 * EventQueue.MILLISECOND;
    private static final long APPEND_TIMEOUT_MICROS = 5 * EventQueue.SECOND;
    private static final long STALLED_APPEND_MICROS = 20 * EventQueue.SECOND;
    private static final long CREDIT_WINDOW_BYTES = 16L << 20;

    long submittedChunkCount;

    private final ModelCell cell;
    private final ModelNode node;
    private long pendingBacklogBytes;

    ModelReadingSink(ModelCell cell, ModelNode node) {
        this.cell = cell;
        this.node = node;
    }

    @Override
    public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {
        batch.forEachChunk((_, _, _, _) -> submittedChunkCount++);
        int byteCount = batch.toByteArray().length;
        int backlogBytes = priority == Priority.BACKLOG ? byteCount : 0;
        pendingBacklogBytes += backlogBytes;
        var commit = new CompletableFuture<Void>();
        long delayMicros =
                priority == Priority.BACKLOG ? 0 : Math.floorMod(-cell.events.getNowMicros(), COMMIT_INTERVAL_MICROS);
        cell.events.scheduleTask(delayMicros, () -> appendEntry(byteCount / COMPRESSION_RATIO, commit));
        return commit.whenComplete((_, _) -> pendingBacklogBytes -= backlogBytes);
    }

    @Override
    public long getBacklogCreditBytes() {
        return Math.max(0, CREDIT_WINDOW_BYTES / cell.parameters.scale() - pendingBacklogBytes);
    }

    private void appendEntry(int byteCount, CompletableFuture<Void> commit) {
        ModelNode leader = cell.getLeader();
        if (cell.isReadingsLogStalled) {
            cell.events.scheduleTask(STALLED_APPEND_MICROS, () -> commit.completeExceptionally(new TimeoutException()));
            return;
        }
        if (!leader.isRunning()) {
            cell.events.scheduleTask(COMMIT_INTERVAL_MICROS, () -> appendEntry(byteCount, commit));
            return;
        }
        node.sendToPeer(
                leader,
                byteCount,
                () -> leader.callMajority(byteCount, () -> leader.sendToPeer(node, 0, () -> commit.complete(null))));
        cell.events.scheduleTask(APPEND_TIMEOUT_MICROS, () -> {
            if (!commit.isDone() && !leader.isRunning()) {
                appendEntry(byteCount, commit);
            }
        });
    }
}
