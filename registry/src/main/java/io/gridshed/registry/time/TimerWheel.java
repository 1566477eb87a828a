package io.gridshed.registry.time;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * One movable deadline for each of a dense range of timers, in constant time and without an object per timer. Once it
 * has reached its largest size, it allocates nothing. Not thread-safe.
 *
 * <p>Postponing or cancelling a deadline is one array write: the entry stays in its bucket, and moves when that bucket
 * comes due. Advancing a deadline adds a second entry, and the first is then ignored.
 */
public final class TimerWheel {
    public static final long NO_DEADLINE = Long.MAX_VALUE;
    public static final int MAX_BUCKET_COUNT = 1 << 15;

    private static final int BUCKET_BITS = 16;
    private static final long BUCKET_MASK = (1L << BUCKET_BITS) - 1;
    private static final long MAX_TICK = (1L << (Long.SIZE - BUCKET_BITS)) - 1;

    /** One cache line, whose last element is the position of the next chunk. */
    private static final int CHUNK_LENGTH = 16;

    private static final int LINK_OFFSET = CHUNK_LENGTH - 1;

    /** The first tick is 1, and the first chunk is unused, so this is no tick, bucket number or position. */
    private static final int NONE = 0;

    private final int tickLength;
    private final long originTime;

    /** Per bucket: the positions in {@link #chunks} of its first entry and after its last. */
    private final int[] heads;

    private final int[] tails;

    /** Per timer: the tick of its deadline, above 1 plus the index of the bucket that has its valid entry. */
    private long[] timers = new long[0];

    private int[] chunks = new int[0];
    private int usedChunksEnd = CHUNK_LENGTH;
    private int firstFreeChunk = NONE;
    private long currentTick;

    /**
     * @param tickLength the resolution, in the unit of all times and delays
     * @param bucketCount a power of two; a timer is visited once per this many ticks of its delay
     * @param nowTime a time in the tick before the first that runs
     */
    public TimerWheel(int tickLength, int bucketCount, long nowTime) {
        checkArgument(
                Integer.bitCount(bucketCount) == 1 && bucketCount >= 2 && bucketCount <= MAX_BUCKET_COUNT,
                "bucketCount=%s must be a power of two from 2 to %s",
                bucketCount,
                MAX_BUCKET_COUNT);
        this.tickLength = tickLength;
        originTime = nowTime - Math.floorMod(nowTime, tickLength);
        heads = new int[bucketCount];
        tails = new int[bucketCount];
    }

    /** Replaces the deadline of {@code timer}. It fires in the first tick that has not started and is not before it. */
    public void setDeadline(int timer, long deadlineTime) {
        if (deadlineTime == NO_DEADLINE) {
            cancelTimer(timer);
        } else {
            setDueTick(timer, Math.ceilDiv(LongMath.saturatedSubtract(deadlineTime, originTime), tickLength));
        }
    }

    /** Like {@link #setDeadline}. The delay counts from the start of the last tick that ran. */
    public void scheduleTimer(int timer, int delay) {
        setDueTick(timer, currentTick + Math.ceilDiv(delay, tickLength));
    }

    public boolean hasTimer(int timer) {
        return timer < timers.length && timers[timer] >>> BUCKET_BITS != NONE;
    }

    public void cancelTimer(int timer) {
        if (timer < timers.length) {
            timers[timer] &= BUCKET_MASK;
        }
    }

    /** Runs all ticks that start at or before {@code nowTime}. */
    public void advanceTo(long nowTime, IntConsumer handler) {
        long lastTick = Math.floorDiv(nowTime - originTime, tickLength);
        while (currentTick < lastTick) {
            runNextTick(handler);
        }
    }

    /** Clears the deadlines of the next tick and passes their timers to {@code handler}. Returns their number. */
    public int runNextTick(IntConsumer handler) {
        int bucket = getBucket(++currentTick);
        int position = heads[bucket];
        int end = tails[bucket];
        heads[bucket] = NONE;
        tails[bucket] = NONE;
        int dueCount = 0;
        while (position != end) {
            int timer = chunks[position++];
            if (position == end || position % CHUNK_LENGTH == LINK_OFFSET) {
                int nextChunk = freeChunk(position - position % CHUNK_LENGTH);
                position = position == end ? end : nextChunk;
            }
            if (removeIfDue(timer, bucket)) {
                handler.accept(timer);
                dueCount++;
            }
        }
        return dueCount;
    }

    /** Moves the entry of a postponed timer to a later bucket. */
    private boolean removeIfDue(int timer, int bucket) {
        if ((timers[timer] & BUCKET_MASK) != bucket + 1) {
            return false;
        }
        long dueTick = timers[timer] >>> BUCKET_BITS;
        timers[timer] = NONE;
        if (dueTick > currentTick) {
            setDueTick(timer, dueTick);
        }
        return dueTick == currentTick;
    }

    private void setDueTick(int timer, long tick) {
        if (timer >= timers.length) {
            timers = Arrays.copyOf(timers, timer + Math.max(1024, timer / 8));
        }
        long dueTick = Math.clamp(tick, currentTick + 1, MAX_TICK);
        int bucketNumber = (int) (timers[timer] & BUCKET_MASK);
        if (bucketNumber == NONE || dueTick - currentTick < getBucket(bucketNumber - 1 - currentTick)) {
            int bucket = getBucket(Math.min(dueTick, currentTick + heads.length - 1));
            appendEntry(bucket, timer);
            bucketNumber = bucket + 1;
        }
        timers[timer] = dueTick << BUCKET_BITS | bucketNumber;
    }

    private void appendEntry(int bucket, int timer) {
        int position = tails[bucket];
        if (position == NONE) {
            position = allocateChunk();
            heads[bucket] = position;
        } else if (position % CHUNK_LENGTH == LINK_OFFSET) {
            int chunk = allocateChunk();
            chunks[position] = chunk;
            position = chunk;
        }
        chunks[position] = timer;
        tails[bucket] = position + 1;
    }

    private int allocateChunk() {
        int chunk = firstFreeChunk;
        if (chunk == NONE) {
            chunk = usedChunksEnd;
            usedChunksEnd += CHUNK_LENGTH;
            chunks = IntArrays.grow(chunks, usedChunksEnd);
        } else {
            firstFreeChunk = chunks[chunk + LINK_OFFSET];
        }
        return chunk;
    }

    /** Returns the position of the chunk that followed it. */
    private int freeChunk(int chunk) {
        int nextChunk = chunks[chunk + LINK_OFFSET];
        chunks[chunk + LINK_OFFSET] = firstFreeChunk;
        firstFreeChunk = chunk;
        return nextChunk;
    }

    private int getBucket(long tick) {
        return (int) tick & (heads.length - 1);
    }
}
