package io.gridshed.simulator.fleet.timer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks at a tick, in constant time per task. Tasks of one tick run in the order of scheduling. Not thread-safe.
 */
public final class TaskWheel {
    private static final int SLOT_COUNT = 1 << 14;

    private final @Nullable Slot[] slots = new Slot[SLOT_COUNT];

    private long nextTick;

    private record Slot(List<Task> tasks) {}

    /** Is in at most one wheel at a time. */
    public abstract static class Task {

        private long dueTick;

        protected abstract void run();
    }

    public TaskWheel(long firstTick) {
        nextTick = firstTick;
    }

    /** Schedules {@code task} at {@code dueTick}, or at the next tick if that one has already started. */
    public void scheduleTask(long dueTick, Task task) {
        task.dueTick = Math.max(dueTick, nextTick);
        int index = (int) (task.dueTick & (SLOT_COUNT - 1));
        Slot slot = slots[index];
        if (slot == null) {
            slot = new Slot(new ArrayList<>());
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
