package io.gridshed.cell.readings;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static io.gridshed.cell.readings.TestBatches.createBatch;
import static io.gridshed.cell.readings.TestBatches.createChunk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.registry.device.MeterRange;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sink on a log whose appends complete when the test says so. */
class BackpressureTest {
    private static final ReadingBatch SMALL_BATCH = createBatch(0, createChunk(0, 1));
    private static final ReadingBatch FULL_BATCH = createFullBatch();

    private final Deque<CompletableFuture<AppliedEntry>> appends = new ArrayDeque<>();
    private long nowMillis;
    private final LogReadingSink sink = new LogReadingSink(
            _ -> {
                appends.add(new CompletableFuture<>());
                return appends.getLast();
            },
            new ReadingValidator(
                    GRID,
                    ReadingSettings.DEFAULT,
                    _ -> new MeterRange(-24_000, 24_000),
                    () -> TestBatches.toMillis(1000)),
            new TimeSource() {
                @Override
                public long getEpochMillis() {
                    return nowMillis;
                }

                @Override
                public long getMonotonicNanos() {
                    return nowMillis * 1_000_000;
                }
            },
            new SimpleMeterRegistry());

    @Test
    void acknowledgesOnlyAfterCommitAndMergesWaitingBatches() {
        List<CompletableFuture<Void>> commits = IntStream.range(0, 10)
                .mapToObj(_ -> sink.submitBatch(SMALL_BATCH, Priority.CURRENT))
                .toList();
        assertThat(commits).noneMatch(CompletableFuture::isDone);
        assertThat(appends).hasSize(1);

        appends.remove().completeExceptionally(new OutcomeUnknownException("timeout"));

        assertThat(commits.getFirst()).isCompletedExceptionally();
        assertThat(appends).isEmpty();
        sink.startCommitInterval();
        assertThat(commits.subList(1, 10)).noneMatch(CompletableFuture::isDone);
        commitOldest();
        assertThat(commits.subList(1, 10))
                .allSatisfy(commit -> assertThat(commit).isCompleted());
        assertThat(appends).isEmpty();
    }

    @Test
    void refusesBacklogWhenFullAndStillAppendsCurrentReadings() {
        long refusedCount = IntStream.range(0, 40)
                .mapToObj(_ -> sink.submitBatch(FULL_BATCH, Priority.BACKLOG))
                .filter(CompletableFuture::isCompletedExceptionally)
                .count();
        int backlogAppendCount = appends.size();

        assertThat(sink.submitBatch(SMALL_BATCH, Priority.CURRENT)).isNotDone();

        assertThat(refusedCount).isEqualTo(8);
        assertThat(sink.getBacklogCreditBytes()).isZero();
        assertThat(appends).hasSize(backlogAppendCount + 1);
    }

    @Test
    void grantsHalfSecondOfMeasuredDrainRateAndIgnoresIdleTime() {
        commitBatchesAt(100, 5);
        assertThat(sink.getBacklogCreditBytes()).isCloseTo(5L << 20, withinPercentage(10));

        nowMillis += 60_000;
        assertThat(sink.getBacklogCreditBytes()).isCloseTo(5L << 20, withinPercentage(10));

        commitBatchesAt(500, 12);
        assertThat(sink.getBacklogCreditBytes()).isBetween(1L << 20, 3L << 19);
    }

    @Test
    void restoresCreditWithinSecondsAfterStalledCommit() {
        commitBatchesAt(3000, 1);
        assertThat(sink.getBacklogCreditBytes()).isEqualTo(1L << 20);

        for (int i = 0; i < 10; i++) {
            nowMillis += 290;
            commitBatchesAt(10, 1);
        }

        assertThat(sink.getBacklogCreditBytes()).isEqualTo(16L << 20);
    }

    private void commitBatchesAt(long commitMillis, int batchCount) {
        for (int i = 0; i < batchCount; i++) {
            CompletableFuture<Void> commit = sink.submitBatch(FULL_BATCH, Priority.BACKLOG);
            nowMillis += commitMillis;
            commitOldest();
            assertThat(commit).isCompleted();
        }
    }

    private void commitOldest() {
        appends.remove().complete(new AppliedEntry(1, new byte[0]));
    }

    private static ReadingBatch createFullBatch() {
        byte[] chunk = createChunk(0, new int[500]).getEncoded();
        var batch = new ReadingBatch();
        while (batch.hasRoomFor(chunk.length)) {
            batch.addChunk(0, chunk, 0, chunk.length);
        }
        return batch;
    }
}
