package io.gridshed.server.node;

import com.google.common.base.Ticker;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Tells {@linkplain WorkPriority#BACKGROUND background work} when to wait, because many commands are on their way. Thread-safe. */
public final class CommandBursts {
    /** While bursts follow each other, background work alternates between these two times, and so is never starved. */
    static final Duration MAX_PAUSE = Duration.ofSeconds(5);

    static final Duration MIN_RUN = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Processors belong to the process. A simulated node has its own instance, so this one never makes it wait. */
    public static final CommandBursts PROCESS = new CommandBursts(Ticker.systemTicker());

    private final Ticker ticker;
    private final List<BooleanSupplier> backlogSources = new CopyOnWriteArrayList<>();
    private long endNanos;
    private long pauseStartNanos;
    private long lastBusyNanos;

    public CommandBursts(Ticker ticker) {
        this.ticker = ticker;
        endNanos = ticker.read();
        lastBusyNanos = endNanos - 2 * MIN_RUN.toNanos();
    }

    /** Makes background work wait for at least {@code duration} from now. */
    public synchronized void startBurst(Duration duration) {
        endNanos += Math.max(0, ticker.read() + duration.toNanos() - endNanos);
    }

    /** Makes background work wait while {@code hasBacklog} is true, until the result is closed. It must not block. */
    public Closeable watchBacklog(BooleanSupplier hasBacklog) {
        backlogSources.add(hasBacklog);
        return () -> backlogSources.remove(hasBacklog);
    }

    /** Background work calls this between steps of at most about 100 ms, while it holds no lock. An interrupt ends the wait. */
    public void awaitTurn() {
        while (isPaused() && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    public synchronized boolean isPaused() {
        long nowNanos = ticker.read();
        if (nowNanos - endNanos >= 0 && backlogSources.stream().noneMatch(BooleanSupplier::getAsBoolean)) {
            return false;
        }
        if (nowNanos - lastBusyNanos > MIN_RUN.toNanos()) {
            pauseStartNanos = nowNanos;
        }
        lastBusyNanos = nowNanos;
        return (nowNanos - pauseStartNanos) % MAX_PAUSE.plus(MIN_RUN).toNanos() < MAX_PAUSE.toNanos();
    }
}
