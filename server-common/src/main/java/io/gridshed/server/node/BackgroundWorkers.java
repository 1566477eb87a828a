package io.gridshed.server.node;

import io.gridshed.settlement.results.ParallelMapper;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The threads on which a node computes results and payment runs. They use only the CPU time that commands and uploads leave. */
public final class BackgroundWorkers implements Executor, ParallelMapper {
    /** Runs each task on the thread that submits it, as a deterministic simulation needs. */
    public static final BackgroundWorkers DIRECT = new BackgroundWorkers(Runnable::run, 1);

    /** Lets the workers continue while a consumer waits for the oldest item. */
    private static final int ITEMS_PER_THREAD = 4;

    private final Executor executor;
    private final int threadCount;

    private BackgroundWorkers(Executor executor, int threadCount) {
        this.executor = executor;
        this.threadCount = threadCount;
    }

    /** The threads are daemons, and end when they have been idle for a minute. */
    public static BackgroundWorkers createPool(int threadCount) {
        return createPool(threadCount, CommandBursts.PROCESS);
    }

    static BackgroundWorkers createPool(int threadCount, CommandBursts bursts) {
        ThreadFactory threads =
                Thread.ofPlatform().name("background-", 0).daemon().factory();
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                task -> threads.newThread(() -> {
                    WorkPriority.BACKGROUND.applyToCurrentThread();
                    task.run();
                }));
        pool.allowCoreThreadTimeOut(true);
        return new BackgroundWorkers(
                task -> pool.execute(() -> {
                    bursts.awaitTurn();
                    task.run();
                }),
                threadCount);
    }

    public int getThreadCount() {
        return threadCount;
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }

    /** Waits for the result of {@code computation}, and throws its exception. A worker must not call it. */
    public <T> T computeValue(Supplier<T> computation) {
        return Futures.awaitResult(CompletableFuture.supplyAsync(computation, executor));
    }

    /** As {@link #computeValue}, without a result. */
    public void runTask(Runnable task) {
        Futures.awaitResult(CompletableFuture.runAsync(task, executor));
    }

    @Override
    public <T, R> Stream<R> mapInOrder(Stream<T> items, Function<T, R> mapper) {
        return threadCount == 1
                ? items.map(item -> computeValue(() -> mapper.apply(item)))
                : items.gather(Gatherers.mapConcurrent(
                        ITEMS_PER_THREAD * threadCount, item -> computeValue(() -> mapper.apply(item))));
    }
}
