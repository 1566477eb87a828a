package io.gridshed.simulator.fleet.timer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.server.node.ThreadPriorities;
import io.gridshed.simulator.history.ReferenceClock;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/**
 * A thread that polls for input and runs timers, every few ticks. A tick is one millisecond of the reference clock.
 *
 * <p>It never waits on a socket. A sender therefore pays for no wake-up, and the work of a tick is one batch.
 *
 * <p>Input and tasks, which carry messages, have priority over the worker's timers. Otherwise an overloaded loop would
 * time out requests whose replies it has yet to deliver, and the retransmissions would keep it overloaded.
 */
public final class EventLoop {
    private static final int MAX_QUEUED_CALL_COUNT = 65_536;
    /** The longest turn of input, of tasks and of timers, so that none starves and socket buffers do not overflow. */
    private static final long MAX_TURN_MICROS = 8000;
    /** While input or tasks are behind, the worker's timers still get a turn this often. */
    private static final long MAX_TIMER_PAUSE_MICROS = 50_000;

    /**
     * A loop whose tasks are further behind reads no input. Each datagram becomes tasks, and nodes repeat a push while its
     * confirmation waits in one, so the tasks would otherwise grow until they fill the heap (journal/overload-collapse.md).
     */
    private static final long MAX_TASK_LAG_MILLIS = 100;

    /**
     * The least time between two passes over input, tasks and timers, unless the loop is behind. A wake-up costs as much as
     * several exchanges, and the more datagrams a pass sends, the more of them share a packet.
     */
    private static final long PASS_INTERVAL_MICROS = 8000;

    /**
     * Busy loops must not delay the proxies between the servers, or the servers' own control threads. They precede the
     * gateways' workers, so that on a saturated machine commands wait in the servers and not in the devices' sockets.
     */
    private static final int NICE_INCREMENT = 3;

    /** The worker runs the work of several ticks together, up to these limits, so that its cache misses overlap. */
    private static final int MAX_BATCH_TICK_COUNT = 8;

    private static final int MIN_BATCH_SIZE = 128;

    private final BlockingQueue<Call<?>> calls = new ArrayBlockingQueue<>(MAX_QUEUED_CALL_COUNT);
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final Histogram lagMicros = new Histogram(2);
    private final TaskWheel tasks;

    private final int[] batchTickSizes = new int[MAX_BATCH_TICK_COUNT];
    private final Worker worker;

    private long nowMicros = ReferenceClock.getMicros();
    private long nextTaskTick = nowMicros / 1000;
    private long nextTimerTick = nextTaskTick;

    /** The first tick whose work the worker has collected and not finished, if there is one. */
    private long batchTick = Long.MAX_VALUE;

    private long timersRunMicros;
    private long inputDrainedMicros = nowMicros;
    private volatile long stopTick = Long.MAX_VALUE;

    /** The work of a loop besides its tasks. */
    public interface Worker {
        /** Handles a bounded amount of input, and returns whether more is waiting. */
        boolean pollInput();

        /** Collects the messages that are due in the next tick, and returns their number. */
        int collectMessages();

        /** Collects the timers of the next tick, and returns their number. */
        int collectTimers();

        /** Runs all that has been collected. */
        void runBatch();

        /** Sends what the tasks have queued. */
        void flushOutput();
    }

    private record Call<T>(Supplier<T> supplier, CompletableFuture<T> result, boolean isAwaited) {
        /** An exception fails the call. If no caller awaits the result, it also fails the loop. */
        void run() {
            try {
                result.complete(supplier.get());
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
                if (!isAwaited) {
                    throw e;
                }
            }
        }
    }

    public EventLoop(Worker worker) {
        this.worker = worker;
        tasks = new TaskWheel(nextTaskTick);
    }

    public void startThread(String name) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                ThreadPriorities.lowerCurrentThread(NICE_INCREMENT);
                while (Math.min(nextTaskTick, nextTimerTick) <= stopTick) {
                    runIteration();
                }
                termination.complete(null);
            } catch (RuntimeException | Error e) {
                termination.completeExceptionally(e);
            }
            failQueuedCalls();
        });
    }

    /** Runs {@code call} on the loop. The result fails if the call or the loop does. Thread-safe. */
    public <T> CompletableFuture<T> submitCall(Supplier<T> call) {
        var result = new CompletableFuture<T>();
        enqueueCall(new Call<>(call, result, true));
        return result;
    }

    /** Runs {@code action} on the loop, unless the loop has ended. Blocks while the queue is full. Thread-safe. */
    public void submitAction(Runnable action) {
        Supplier<Boolean> call = () -> {
            action.run();
            return true;
        };
        enqueueCall(new Call<>(call, new CompletableFuture<>(), false));
    }

    /** Ends the thread once it has run what is due now. The result fails if the loop had failed. Thread-safe. */
    public CompletableFuture<Void> stopThread() {
        stopTick = ReferenceClock.getMicros() / 1000;
        return termination;
    }

    /** Reads the clock. Call it before each unit of work, whose events then share one time. */
    public void updateTime() {
        nowMicros = ReferenceClock.getMicros();
    }

    public long getNowMicros() {
        return nowMicros;
    }

    public long getNowMillis() {
        return nowMicros / 1000;
    }

    /** Returns the next tick of {@link Worker#collectTimers}, and before the start also of {@link Worker#collectMessages}. */
    public long getNextTick() {
        return nextTimerTick;
    }

    /** Schedules {@code task} at the tick nearest to {@code dueMicros}. */
    public void scheduleTask(long dueMicros, TaskWheel.Task task) {
        tasks.scheduleTask(toNearestTick(dueMicros), task);
    }

    public static long toNearestTick(long timeMicros) {
        return (timeMicros + 500) / 1000;
    }

    public void scheduleAction(long delayMicros, Runnable action) {
        scheduleTask(nowMicros + delayMicros, new TaskWheel.Task() {
            @Override
            protected void run() {
                updateTime();
                action.run();
            }
        });
    }

    /** Returns whether timers are more than {@code millis} behind. */
    public boolean isLagging(int millis) {
        return getNowMillis() - nextTimerTick > millis;
    }

    /** Returns the longest time, in whole ticks, for which the present unit of work or any waiting one has been due. */
    public long getLagMicros() {
        // The counters advance before their tick runs.
        long oldestTick =
                Math.min(Math.min(nextTaskTick, nextTimerTick) - 1, Math.min(batchTick, inputDrainedMicros / 1000));
        return (getNowMillis() + 1 - oldestTick) * 1000;
    }

    /** Returns the lag of every task and timer, and of every pass that left input unread, since the previous call. */
    public Histogram takeLagMicros() {
        Histogram copy = lagMicros.copy();
        lagMicros.reset();
        return copy;
    }

    private void enqueueCall(Call<?> call) {
        Uninterruptibles.putUninterruptibly(calls, call);
        if (termination.isDone()) {
            failQueuedCalls();
        }
    }

    private void failQueuedCalls() {
        for (Call<?> call = calls.poll(); call != null; call = calls.poll()) {
            call.result()
                    .completeExceptionally(
                            termination.isCompletedExceptionally()
                                    ? new IllegalStateException("An event loop failed", termination.exceptionNow())
                                    : new IllegalStateException("The fleet is closed"));
        }
    }

    private void runIteration() {
        for (Call<?> call = calls.poll(); call != null; call = calls.poll()) {
            updateTime();
            call.run();
        }
        updateTime();
        long passMicros = nowMicros;
        boolean hasMoreInput = getNowMillis() - nextTaskTick > MAX_TASK_LAG_MILLIS || drainInput();
        long dueTick = getNowMillis();
        long turnEndMicros = nowMicros + MAX_TURN_MICROS;
        while (nextTaskTick <= dueTick && nowMicros < turnEndMicros) {
            runBatch(nextTaskTick, dueTick, () -> {
                nextTaskTick++;
                return tasks.runNextTick() + worker.collectMessages();
            });
        }
        worker.flushOutput();
        updateTime();
        if (hasMoreInput) {
            lagMicros.recordValue(nowMicros - inputDrainedMicros);
        }
        boolean isBusy = hasMoreInput || nextTaskTick <= dueTick;
        if (!isBusy || nowMicros - timersRunMicros >= MAX_TIMER_PAUSE_MICROS) {
            runTimers();
        }
        if (!isBusy && nextTimerTick > dueTick) {
            LockSupport.parkNanos((passMicros + PASS_INTERVAL_MICROS - nowMicros) * 1000);
        }
    }

    /** Returns whether input is still waiting at the end of its turn. */
    private boolean drainInput() {
        long turnEndMicros = nowMicros + MAX_TURN_MICROS;
        while (nowMicros < turnEndMicros) {
            long pollMicros = nowMicros;
            boolean hasMoreInput = worker.pollInput();
            updateTime();
            if (!hasMoreInput) {
                inputDrainedMicros = pollMicros;
                return false;
            }
        }
        return true;
    }

    private void runTimers() {
        timersRunMicros = nowMicros;
        while (nextTimerTick <= getNowMillis() && nowMicros < timersRunMicros + MAX_TURN_MICROS) {
            runBatch(nextTimerTick, getNowMillis(), () -> {
                nextTimerTick++;
                return worker.collectTimers();
            });
        }
    }

    /** @param startNextTick returns the amount of work in one more tick */
    private void runBatch(long firstTick, long lastDueTick, IntSupplier startNextTick) {
        batchTick = firstTick;
        int batchSize = 0;
        int tickCount = 0;
        do {
            batchTickSizes[tickCount] = startNextTick.getAsInt();
            batchSize += batchTickSizes[tickCount++];
        } while (firstTick + tickCount <= lastDueTick
                && tickCount < MAX_BATCH_TICK_COUNT
                && batchSize < MIN_BATCH_SIZE);
        worker.runBatch();
        batchTick = Long.MAX_VALUE;
        updateTime();
        for (int index = 0; index < tickCount; index++) {
            if (batchTickSizes[index] > 0) {
                lagMicros.recordValueWithCount(nowMicros - (firstTick + index) * 1000, batchTickSizes[index]);
            }
        }
    }
}
