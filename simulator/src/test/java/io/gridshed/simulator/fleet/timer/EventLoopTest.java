package io.gridshed.simulator.fleet.timer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A worker whose input never ends, and makes tasks that cost ten times as much. */
class EventLoopTest implements EventLoop.Worker {
    private static final int INPUT_MICROS = 100;
    private static final int MEASURED_TASK_COUNT = 1000;

    private final EventLoop loop = new EventLoop(this);
    private final CompletableFuture<Integer> waitingTaskCount = new CompletableFuture<>();
    private int scheduledCount;
    private int finishedCount;

    /** The input of 100 ms and one turn is 1,100 tasks at most, however slow the machine is. */
    @Test
    void readsNoInputWhileItsTasksAreBehind() {
        loop.startThread("event-loop-test");

        assertThat(waitingTaskCount).succeedsWithin(Duration.ofMinutes(1));
        assertThat(loop.stopThread()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(waitingTaskCount.join()).isLessThan(1500);
    }

    /** Input is unread from the start, and the tasks that run take at least 1 ms each. */
    @Test
    void reportsTheLagOfUnreadInput() {
        loop.startThread("event-loop-test");

        assertThat(waitingTaskCount).succeedsWithin(Duration.ofMinutes(1));
        assertThat(loop.stopThread()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(loop.takeLagMicros().getMaxValue()).isGreaterThanOrEqualTo(10L * INPUT_MICROS * MEASURED_TASK_COUNT);
    }

    @Override
    public boolean pollInput() {
        if (waitingTaskCount.isDone()) {
            return false;
        }
        spinFor(INPUT_MICROS);
        scheduledCount++;
        loop.scheduleAction(0, () -> {
            spinFor(waitingTaskCount.isDone() ? 0 : 10 * INPUT_MICROS);
            if (++finishedCount == MEASURED_TASK_COUNT) {
                waitingTaskCount.complete(scheduledCount - finishedCount);
            }
        });
        return true;
    }

    @Override
    public int collectMessages() {
        return 0;
    }

    @Override
    public int collectTimers() {
        return 0;
    }

    @Override
    public void runBatch() {}

    @Override
    public void flushOutput() {}

    private static void spinFor(int durationMicros) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < 1000L * durationMicros) {
            Thread.onSpinWait();
        }
    }
}
