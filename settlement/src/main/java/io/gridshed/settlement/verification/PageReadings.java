package io.gridshed.settlement.verification;

import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the readings of one page of devices. It loads a day when the first device needs it, and records the
 * days that the current device has read: their readings are that device's inputs. If the days of the whole page would exceed
 * {@link #MAX_LOADED_READING_COUNT}, it holds those of one slice of the page at a time.
 */
final class PageReadings {
    /** Stands for a reading that is absent or impossible. */
    static final long MISSING = Long.MIN_VALUE;

    /** About 112 MB. All days of a whole page fit if the event lasts three hours and has 300 s readings. */
    private static final int MAX_LOADED_READING_COUNT = 16_000_000;

    private static final Comparator<ReferenceDay> BY_START =
            Comparator.comparingInt(day -> day.loadedIntervals().start());

    private final ReadingLoader loader;
    private final int sliceDeviceCount;
    private final int endDeviceIndex;
    private final @Nullable ReadingBlock[] blocks;
    private final boolean[] isLoaded;
    private final int[] lastReaders;
    private final List<ReferenceDay> consultedDays = new ArrayList<>();
    private int[] runWattHours = new int[0];
    private int sliceStartIndex;
    private int sliceEndIndex;
    private int deviceIndex;
    private List<IntervalRange> excludedIntervals = List.of();

    PageReadings(ReadingLoader loader, int endDeviceIndex, List<ReferenceDay> days) {
        long intervalCount = days.stream()
                .mapToLong(day -> day.loadedIntervals().countIntervals())
                .sum();
        int slotCount = days.size();
        sliceDeviceCount = (int) Math.max(1, MAX_LOADED_READING_COUNT / intervalCount);
        this.loader = loader;

        this.endDeviceIndex = endDeviceIndex;
        blocks = new ReadingBlock[slotCount];
        isLoaded = new boolean[slotCount];
        lastReaders = new int[slotCount];
        Arrays.fill(lastReaders, -1);
    }

    /** Moves to a device with a higher index. */
    void selectDevice(Participant participant) {
        int index = participant.deviceIndex();
        deviceIndex = index;
        excludedIntervals = participant.excludedIntervals();
        consultedDays.clear();
        if (index >= sliceEndIndex) {
            sliceStartIndex = index;
            sliceEndIndex = index + Math.min(sliceDeviceCount, endDeviceIndex - index);
            Arrays.fill(blocks, null);
            Arrays.fill(isLoaded, false);
        }
    }

    boolean hasExcludedInterval(ReferenceDay day) {
        for (IntervalRange excluded : excludedIntervals) {
            if (excluded.countIntervalsWithin(
                            day.loadedIntervals().start(), day.loadedIntervals().end())
                    > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if no device of the present slice has a reading of {@code day}. It counts as no input of the current device. */
    boolean mayHaveReadings(ReferenceDay day) {
        return !isLoaded[day.slot()] || blocks[day.slot()] != null;
    }

    /** Stores the energy or {@link #MISSING} for each position of {@code day}; returns false if all are missing. */
    boolean readPositions(ReferenceDay day, long[] values) {
        ReadingBlock block = loadDay(day);
        if (block == null) {
            return false;
        }
        block.gatherUsableEnergy(deviceIndex, day.columns(), values, MISSING);
        return true;
    }

    /** Returns the number of impossible readings at the positions of {@code day} from {@code startPosition} to {@code endPosition}. */
    int countImpossible(ReferenceDay day, int startPosition, int endPosition) {
        ReadingBlock block = loadDay(day);
        int count = 0;
        for (int position = startPosition; block != null && position < endPosition; position++) {
            count += (block.getFlags(deviceIndex, day.columns()[position]) & ReadingFlags.IMPOSSIBLE) == 0 ? 0 : 1;
        }
        return count;
    }

    /** Returns the offsets of each long row of {@code day} that overlaps {@code range}. */
    List<IntervalRange> listLongRows(ReferenceDay day, IntervalRange range) {
        ReadingBlock block = loadDay(day);
        if (block == null || !block.hasCountingRows()) {
            return List.of();
        }
        List<IntervalRange> rows = new ArrayList<>();
        int start = day.loadedIntervals().start();
        for (int offset = range.start(); offset < range.end(); ) {
            LongRow row = block.findCountingRow(deviceIndex, offset - start);
            if (row != null) {
                rows.add(new IntervalRange(start + row.start(), start + row.getEnd()));
            }
            offset = row == null ? offset + 1 : start + row.getEnd();
        }
        return rows;
    }

    /** Returns the energy from midnight to midnight, or {@link #MISSING} if any reading is. */
    long sumWholeDay(ReferenceDay day) {
        ReadingBlock block = loadDay(day);
        if (block == null) {
            return MISSING;
        }
        long sum = 0;
        for (int column = day.wholeDay().start(); column < day.wholeDay().end(); column++) {
            long energy = getEnergy(block, column);
            if (energy == MISSING) {
                return MISSING;
            }
            sum += energy;
        }
        return sum;
    }

    /** Passes each reading of the days that the current device has read to {@code consumer}, once, in time order. */
    void forEachInput(ReadingConsumer consumer) {
        consultedDays.sort(BY_START);
        int nextOffset = Integer.MIN_VALUE;
        for (ReferenceDay day : consultedDays) {
            ReadingBlock block = blocks[day.slot()];
            if (block == null) {
                continue;
            }
            int start = day.loadedIntervals().start();
            int end = day.loadedIntervals().end();
            runWattHours = IntArrays.grow(runWattHours, end - start, 0);
            for (int offset = Math.max(start, nextOffset); offset < end; ) {
                int flags = block.getFlags(deviceIndex, offset - start);
                LongRow row = block.findCountingRow(deviceIndex, offset - start);
                if (row != null) {
                    consumer.acceptReading(start + row.start(), row.wattHours(), flags);
                    offset = start + row.getEnd();
                    nextOffset = offset;
                    continue;
                }
                int count = block.countEqualFlags(deviceIndex, offset - start);
                if (flags != 0) {
                    block.copyEnergy(deviceIndex, offset - start, runWattHours, count);
                    consumer.acceptRun(offset, runWattHours, count, flags);
                }
                offset += count;
            }
            nextOffset = Math.max(nextOffset, end);
        }
    }

    private @Nullable ReadingBlock loadDay(ReferenceDay day) {
        int slot = day.slot();
        if (!isLoaded[slot]) {
            blocks[slot] = loader.loadReadings(sliceStartIndex, sliceEndIndex, day.loadedIntervals());
            isLoaded[slot] = true;
        }
        ReadingBlock block = blocks[slot];
        if (block != null && lastReaders[slot] != deviceIndex) {
            lastReaders[slot] = deviceIndex;
            consultedDays.add(day);
        }
        return block;
    }

    private long getEnergy(ReadingBlock block, int column) {
        boolean isUsable = ReadingFlags.isUsable(block.getFlags(deviceIndex, column));
        return isUsable ? block.getEnergyWattHours(deviceIndex, column) : MISSING;
    }
}
