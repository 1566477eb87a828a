package io.gridshed.simulator.fleet.timer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One movable deadline for each of a fixed number of timers, without an object per timer. Not thread-safe.
 *
 * <p>Postponing a deadline, as every answered request does, is one array write: the entry stays in its slot, and moves
 * when that slot comes due. Advancing a deadline adds a second entry, and the first is then ignored.
 */
public final class DeadlineWheel {
    public static final long NO_DEADLINE = Long.MAX_VALUE;
    private static final int SLOT_COUNT = 1 << 15;

    private final @Nullable IntArrayList[] slots = new IntArrayList[SLOT_COUNT];
    /** For each timer, its deadline followed by the tick of its valid entry, so that both share a cache line. */
    private final long[] ticks;

    private long nextTick;

    public DeadlineWheel(int timerCount, long firstTick) {
        ticks = new long[2 * timerCount];
        Arrays.fill(ticks, NO_DEADLINE);
        nextTick = firstTick;
    }

    /** Replaces the deadline of {@code timer}. A tick that has already started means the next one. */
    public void setDeadline(int timer, long deadlineTick) {
        long dueTick = Math.max(deadlineTick, nextTick);
        ticks[2 * timer] = dueTick;
        if (dueTick < ticks[2 * timer + 1]) {
            addEntry(timer, Math.min(dueTick, nextTick + SLOT_COUNT - 1));
        }
    }

    /** Clears the deadlines of the next tick and passes their timers to {@code handler}. Returns their number. */
    public int runNextTick(IntConsumer handler) {
        long tick = nextTick++;
        int slot = (int) (tick & (SLOT_COUNT - 1));
        IntArrayList timers = slots[slot];
        if (timers == null) {
            return 0;
        }
        slots[slot] = null;
        int dueCount = 0;
        for (int position = 0; position < timers.size(); position++) {
            int timer = timers.getInt(position);
            if (ticks[2 * timer + 1] != tick) {
                continue;
            }
            ticks[2 * timer + 1] = NO_DEADLINE;
            if (ticks[2 * timer] == tick) {
                ticks[2 * timer] = NO_DEADLINE;
                handler.accept(timer);
                dueCount++;
            } else {
                setDeadline(timer, ticks[2 * timer]);
            }
        }
        return dueCount;
    }

    private void addEntry(int timer, long tick) {
        int slot = (int) (tick & (SLOT_COUNT - 1));
        IntArrayList timers = slots[slot];
        if (timers == null) {
            timers = new IntArrayList();
            slots[slot] = timers;
        }
        timers.add(timer);
        ticks[2 * timer + 1] = tick;
    }
}
