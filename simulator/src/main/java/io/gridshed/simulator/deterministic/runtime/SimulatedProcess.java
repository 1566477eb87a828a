package io.gridshed.simulator.deterministic.runtime;

import io.gridshed.server.task.TimedWaiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;

/**
 * One run of a program on a {@link Host}: its timers, its threads and the messages addressed to it. A paused process
 * runs nothing until it resumes, and a killed one never runs again.
 */
public final class SimulatedProcess implements TimedWaiter {
    private final Host host;
    private final boolean isPreviousRelease;
    /** Holds the threads. Unlike the JVM's own thread container, it lets blocked threads be collected with it. */
    private final Executor threads;

    private final List<Runnable> deferredTasks = new ArrayList<>();
    private boolean isPaused;
    private boolean isKilled;

    public SimulatedProcess(Host host) {
        this.host = host;
        isPreviousRelease = host.hasPreviousRelease();
        threads = Executors.newThreadPerTaskExecutor(getThreadFactory());
    }

    public ThreadFactory getThreadFactory() {
        return VirtualThreads.createBuilder(task -> scheduleTask(0, task))
                .uncaughtExceptionHandler((_, failure) -> reportFailure(failure))
                .factory();
    }

    /** Ends the seed with {@code failure}. */
    public void reportFailure(Throwable failure) {
        host.queue.reportThreadFailure(failure);
    }

    public Host getHost() {
        return host;
    }

    public SeededRandom getRandom() {
        return host.random;
    }

    public long getTrueMicros() {
        return host.queue.getNowMicros();
    }

    /** Such a process runs the present code, but its calls have only the methods and fields of {@link PreviousSchema}. */
    public boolean isPreviousRelease() {
        return isPreviousRelease;
    }

    public boolean isKilled() {
        return isKilled;
    }

    /** Schedules a task that must not block. */
    public void scheduleTask(long delayMicros, Runnable task) {
        host.queue.scheduleTask(delayMicros, () -> runTask(task));
    }

    /** Runs {@code step} now and again after each delay that it returns, in microseconds. */
    public void repeatTask(LongSupplier step) {
        scheduleTask(0, new Runnable() {
            @Override
            public void run() {
                scheduleTask(step.getAsLong(), this);
            }
        });
    }

    /** Runs code that may block on futures, locks and {@link TimedWaiter}, and may start virtual threads. */
    public void startThread(Runnable body) {
        threads.execute(body);
    }

    /** Runs {@code delivery} in {@code destination} after the network's delay, unless the link is blocked. */
    public void sendMessage(SimulatedProcess destination, Runnable delivery) {
        if (!destination.isKilled && host.canReach(destination.host)) {
            destination.scheduleTask(host.drawDelayMicros(destination.host), delivery);
        }
    }

    public void pauseProcess() {
        isPaused = true;
    }

    /** Runs what became due during the pause in a random order, as the threads of a real process would. */
    public void resumeProcess() {
        isPaused = false;
        host.random.shuffleItems(deferredTasks).forEach(task -> scheduleTask(0, task));
        deferredTasks.clear();
    }

    public void killProcess() {
        isKilled = true;
        deferredTasks.clear();
    }

    @Override
    public void sleepFor(Duration duration) {
        var timer = new CompletableFuture<Void>();
        scheduleTask(TimeUnit.MICROSECONDS.convert(duration), () -> timer.complete(null));
        timer.join();
    }

    @Override
    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    public long awaitSignal(Lock lock, Condition condition, long timeoutNanos) throws InterruptedException {
        long deadlineMicros = getTrueMicros() + Math.ceilDiv(timeoutNanos, 1000);
        var isWaiting = new AtomicBoolean(true);
        scheduleTask(deadlineMicros - getTrueMicros(), () -> {
            if (isWaiting.get()) {
                lock.lock();
                try {
                    condition.signalAll();
                } finally {
                    lock.unlock();
                }
            }
        });
        condition.await();
        isWaiting.set(false);
        return (deadlineMicros - getTrueMicros()) * 1000;
    }

    private void runTask(Runnable task) {
        if (isPaused && !isKilled) {
            deferredTasks.add(task);
        } else if (!isKilled) {
            task.run();
        }
    }
}
