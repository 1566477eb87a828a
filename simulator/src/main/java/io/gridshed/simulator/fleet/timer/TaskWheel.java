package io.gridshed.simulator.fleet.timer;

import org.jspecify.annotations.Nullable;

/**
 * Runs tasks at a tick, in constant time per task. Tasks of one tick run in the order of scheduling. Not thread-safe.
 */
public final class TaskWheel {
    private static final int SLOT_COUNT = 1 << 14;

    private final @Nullable Task[] heads = new Task[SLOT_COUNT];
    private final @Nullable Task[] tails = new Task[SLOT_COUNT];
    private long nextTick;

    /** A node of the wheel's lists, which is in at most one list at a time. */
    public abstract static class Task {
        private @Nullable Task next;
        private long dueTick;

        protected abstract void run();
    }

    public TaskWheel(long firstTick) {
        nextTick = firstTick;
    }

    /** Schedules {@code task} at {@code dueTick}, or at the next tick if that one has already started. */
    public void scheduleTask(long dueTick, Task task) {
        task.dueTick = Math.max(dueTick, nextTick);
        int slot = (int) (task.dueTick & (SLOT_COUNT - 1));
        Task tail = tails[slot];
        if (tail == null) {
            heads[slot] = task;
        } else {
            tail.next = task;
        }
        tails[slot] = task;
    }

    /** Runs the tasks of the next tick, and returns their number. */
    public int runNextTick() {
        long tick = nextTick++;
        int slot = (int) (tick & (SLOT_COUNT - 1));
        Task task = heads[slot];
        heads[slot] = null;
        tails[slot] = null;
        int runCount = 0;
        while (task != null) {
            Task next = task.next;
            task.next = null;
            if (task.dueTick == tick) {
                task.run();
                runCount++;
            } else {
                scheduleTask(task.dueTick, task);
            }
            task = next;
        }
        return runCount;
    }
}
