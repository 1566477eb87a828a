package io.gridshed.simulator.deterministic.runtime;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Simulated time, and the tasks that are scheduled in it. Tasks of equal time run in the order of their scheduling. */
public final class EventQueue {
    public static final long MILLISECOND = 1000;
    public static final long SECOND = 1_000_000;
    /** The true time at which every simulation starts, in epoch microseconds. */
    public static final long START_MICROS = 1_800_000_000 * SECOND;

    private record Event(long timeMicros, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMicros == other.timeMicros
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(timeMicros, other.timeMicros);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Thread owner = Thread.currentThread();
    private long nowMicros = START_MICROS;
    private long scheduledCount;
    private volatile @Nullable Throwable threadFailure;

    /** Returns the true time in epoch microseconds, which no simulated server or device can read. */
    public long getNowMicros() {
        return nowMicros;
    }

    public void scheduleTask(long delayMicros, Runnable task) {
        Thread caller = Thread.currentThread();
        if (!caller.isVirtual() && !caller.equals(owner)) {
            threadFailure = new IllegalStateException(
                    "thread=" + caller.getName() + " runs outside the simulation; see docs/internals/development.md");
            return;
        }
        events.add(new Event(nowMicros + Math.max(0, delayMicros), scheduledCount++, task));
    }

    /** Advances time. An exception that ends a task or a simulated thread ends the call. */
    public void runFor(long durationMicros) {
        long endMicros = nowMicros + durationMicros;
        while (!events.isEmpty() && events.peek().timeMicros() <= endMicros) {
            Event event = events.remove();
            nowMicros = event.timeMicros();
            event.task().run();
            if (threadFailure != null) {
                throw new IllegalStateException("A simulated thread failed", threadFailure);
            }
        }
        nowMicros = endMicros;
    }

    /** Discards all scheduled tasks, and any failure. */
    public void clearTasks() {
        events.clear();
        threadFailure = null;
    }

    void reportThreadFailure(Throwable failure) {
        threadFailure = failure;
    }
}
