package io.gridshed.simulator.fleet.timer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks at a tick, in constant time per task. Tasks of one tick run in the order of scheduling. Not thread-safe.
 */
public final class TaskWheel {
    private static final int SLOT_COUNT = 1 << 14;
    private static final int MAX_EXPECTED_TASK_COUNT = 256;

    private final @Nullable Slot[] slots = new Slot[SLOT_COUNT];
    private final Consumer<List<Task>> prefetcher;
    private long nextTick;
    /** The capacity of a new list: enough for a tick like the last one. */
    private int expectedTaskCount;

    private record Slot(List<Task> tasks) {}

    /** Is in at most one wheel at a time. */
    public abstract static class Task {
        static final int NO_PREFETCH_KEY = -1;

        int prefetchKey = NO_PREFETCH_KEY;
        private long dueTick;

        /** Has the loop pass {@code key} to {@link EventLoop.Worker#prefetchState} before this task runs. */
        protected final void setPrefetchKey(int key) {
            prefetchKey = key;
        }

        /** Reads what {@link #run} needs first, and returns any value that depends on it. */
        protected long prefetchData() {
            return 0;
        }

        protected abstract void run();
    }

    /** @param prefetcher is given the tasks of a tick before they run */
    public TaskWheel(long firstTick, Consumer<List<Task>> prefetcher) {
        this.prefetcher = prefetcher;
        nextTick = firstTick;
    }

    /** Schedules {@code task} at {@code dueTick}, or at the next tick if that one has already started. */
    public void scheduleTask(long dueTick, Task task) {
        task.dueTick = Math.max(dueTick, nextTick);
        int index = (int) (task.dueTick & (SLOT_COUNT - 1));
        Slot slot = slots[index];
        if (slot == null) {
            slot = new Slot(new ArrayList<>(expectedTaskCount));
            slots[index] = slot;
        }
        slot.tasks().add(task);
    }

    /** Runs the tasks of the next tick, and returns their number. */
    public int runNextTick() {
        long tick = nextTick++;
        int index = (int) (tick & (SLOT_COUNT - 1));
        Slot slot = slots[index];
        if (slot == null) {
            return 0;
        }
        slots[index] = null;
        expectedTaskCount = Math.min(2 * slot.tasks().size(), MAX_EXPECTED_TASK_COUNT);
        prefetcher.accept(slot.tasks());
        int runCount = 0;
        for (Task task : slot.tasks()) {
            if (task.dueTick == tick) {
                task.run();
                runCount++;
            } else {
                scheduleTask(task.dueTick, task);
            }
        }
        return runCount;
    }
}
