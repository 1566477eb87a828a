package io.gridshed.settlement.readings;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ReadingQuery}: a dense table of its devices by intervals. {@code intervalOffset} counts from the
 * query's start. Adding readings in log order deduplicates them, and those of other devices are ignored.
 * Where a {@link LongRow} counts, it hides the values on the grid. Not thread-safe while it is being filled.
 */
public final class ReadingBlock {
    /** Fewer readings are added faster one by one. */
    private static final int MIN_BULK_COUNT = 4;

    /** In {@link #flags}: a long row counts instead of the cell's own value. */
    private static final int HIDDEN = 64;

    private final ReadingQuery query;
    private final int intervalCount;
    private final int[] energyWattHours;
    private final char[] curtailedSeconds;
    private final long[] appliedIndexes;
    private final long[] readingsIndexes;
    private final byte[] flags;
    private final byte[] missingFlags;

    /** The intervals that the arrays hold before and after those of the query. */
    private final int marginCount;

    private final Map<Integer, LongRows> longRowsByDevice = new HashMap<>();
    private @Nullable LongRow[] countingRows = new LongRow[0];

    /** Creates a block in which every reading is missing. */
    public ReadingBlock(ReadingQuery query, int intervalSeconds) {
        long intervalMillis = intervalSeconds * 1000L;
        checkArgument(
                query.startMillis() % intervalMillis == 0 && query.endMillis() % intervalMillis == 0,
                "query=%s is not on the grid of intervalSeconds=%s",
                query,
                intervalSeconds);
        this.query = query;
        intervalCount = Math.toIntExact((query.endMillis() - query.startMillis()) / intervalMillis);
        int cellCount = Math.multiplyExact(query.countDevices(), intervalCount);
        energyWattHours = new int[cellCount];
        curtailedSeconds = new char[cellCount];
        appliedIndexes = new long[query.includesAppliedIndexes() ? cellCount : 0];
        readingsIndexes = new long[appliedIndexes.length];
        flags = new byte[cellCount];
        missingFlags = new byte[intervalCount];
        marginCount = 0;
    }

    private ReadingBlock(ReadingQuery query, ReadingBlock widened, int marginCount) {
        this.query = query;
        this.marginCount = marginCount;
        intervalCount = widened.intervalCount - 2 * marginCount;
        energyWattHours = widened.energyWattHours;
        curtailedSeconds = widened.curtailedSeconds;
        appliedIndexes = widened.appliedIndexes;
        readingsIndexes = widened.readingsIndexes;
        flags = widened.flags;
        missingFlags = widened.missingFlags;
    }

    /**
     * Returns the block that {@code store} fills, with the long rows that count. If one extends beyond the query, a second, wider
     * read shows whether a finer series covers it, so that the answer for an interval does not depend on the query's range.
     */
    public static ReadingBlock readBlock(ReadingQuery query, int intervalSeconds, Consumer<ReadingBlock> store) {
        var block = new ReadingBlock(query, intervalSeconds);
        store.accept(block);
        ReadingBlock complete = block.hasRowBeyondQuery() ? readWithMargins(query, intervalSeconds, store) : block;
        complete.longRowsByDevice.values().forEach(LongRows::applyRows);
        return complete;
    }

    private static ReadingBlock readWithMargins(ReadingQuery query, int intervalSeconds, Consumer<ReadingBlock> store) {
        int marginCount = LongRow.countMarginIntervals(intervalSeconds);
        var widened = new ReadingBlock(query.withMargins(marginCount * 1000L * intervalSeconds), intervalSeconds);
        store.accept(widened);
        var block = new ReadingBlock(query, widened, marginCount);
        widened.longRowsByDevice.forEach((deviceIndex, rows) ->
                rows.getRows().forEach(row -> block.getLongRows(deviceIndex).addRow(row.shiftStart(-marginCount))));
        return block;
    }

    private boolean hasRowBeyondQuery() {
        return longRowsByDevice.values().stream()
                .flatMap(rows -> rows.getRows().stream())
                .anyMatch(row -> row.start() < 0 || row.getEnd() > intervalCount);
    }

    /** Returns all long rows of a device, whether they count or not. */
    public LongRows getLongRows(int deviceIndex) {
        return longRowsByDevice.computeIfAbsent(deviceIndex, _ -> new LongRows(this, deviceIndex));
    }

    public boolean hasCountingRows() {
        return countingRows.length > 0;
    }

    /** Returns the long row that counts in an interval, or null if none does. */
    public @Nullable LongRow findCountingRow(int deviceIndex, int intervalOffset) {
        return hasCountingRows() ? countingRows[getCell(deviceIndex, intervalOffset)] : null;
    }

    /** Makes {@code row} count in each of its intervals. */
    public void setCountingRow(int deviceIndex, LongRow row) {
        if (!hasCountingRows()) {
            countingRows = new LongRow[flags.length];
        }
        for (int offset = Math.max(0, row.start()); offset < Math.min(intervalCount, row.getEnd()); offset++) {
            int cell = getCell(deviceIndex, offset);
            countingRows[cell] = row;
            flags[cell] |= (byte) HIDDEN;
        }
    }

    /** Returns an interval's value on the grid, also if a long row hides it or it lies in a margin. */
    public Optional<LongRows.Series> findGridValue(int deviceIndex, int intervalOffset) {
        int cell = getCell(deviceIndex, 0) + intervalOffset;
        return intervalOffset < -marginCount
                        || intervalOffset >= intervalCount + marginCount
                        || (flags[cell] & ~HIDDEN) == 0
                ? Optional.empty()
                : Optional.of(new LongRows.Series(energyWattHours[cell], flags[cell] & ~HIDDEN));
    }

    /** Adds one interval's copy of a long row, in log order. A correction replaces the interval's earlier value on the grid. */
    public void addLongRow(int deviceIndex, int intervalOffset, LongRow row) {
        if (query.containsDevice(deviceIndex)) {
            getLongRows(deviceIndex).addRow(row);
            if (row.hasFlag(ReadingFlags.CORRECTED)) {
                flags[getCell(deviceIndex, intervalOffset)] = 0;
            }
        }
    }

    void markConflict(int deviceIndex, int startOffset, int endOffset) {
        for (int offset = Math.max(0, startOffset); offset < Math.min(intervalCount, endOffset); offset++) {
            LongRow row = findCountingRow(deviceIndex, offset);
            if (row == null) {
                flags[getCell(deviceIndex, offset)] |= (byte) ReadingFlags.CONFLICT;
            } else {
                countingRows[getCell(deviceIndex, offset)] = row.withConflict();
            }
        }
    }

    public ReadingQuery getQuery() {
        return query;
    }

    public int getIntervalCount() {
        return intervalCount;
    }

    /** Returns the {@link ReadingFlags} of a reading, 0 if it is missing. */
    public int getFlags(int deviceIndex, int intervalOffset) {
        LongRow row = findCountingRow(deviceIndex, intervalOffset);
        return row == null
                ? flags[getCell(deviceIndex, intervalOffset)]
                : ReadingFlags.addIntervalCount(row.flags(), row.intervalCount());
    }

    /** Returns the energy, negative for export, or a long row's mean per interval. It has no meaning unless the reading is present. */
    public int getEnergyWattHours(int deviceIndex, int intervalOffset) {
        LongRow row = findCountingRow(deviceIndex, intervalOffset);
        return row == null
                ? energyWattHours[getCell(deviceIndex, intervalOffset)]
                : row.computeMeanWattHours(intervalOffset);
    }

    /** Returns for how long the device reported that it was curtailed in the interval. */
    public int getCurtailedSeconds(int deviceIndex, int intervalOffset) {
        return curtailedSeconds[getCell(deviceIndex, intervalOffset)];
    }

    /**
     * Returns the control log index of the state that the device had applied at the interval's end, or 0 if the reading is
     * missing or was not uploaded. The query must include applied indexes.
     */
    public long getAppliedIndex(int deviceIndex, int intervalOffset) {
        return appliedIndexes[getCell(deviceIndex, intervalOffset)];
    }

    /** Returns the index of the readings log entry that stored the first value, or 0. The query must include applied indexes. */
    public long getReadingsIndex(int deviceIndex, int intervalOffset) {
        return readingsIndexes[getCell(deviceIndex, intervalOffset)];
    }

    /** Records the indexes of {@code count} readings that are about to be added. Those of the first value count. */
    public void recordIndexes(int deviceIndex, int intervalOffset, int count, long appliedIndex, long readingsIndex) {
        if (query.includesAppliedIndexes() && query.containsDevice(deviceIndex)) {
            int firstCell = getCell(deviceIndex, intervalOffset);
            for (int cell = firstCell; cell < firstCell + count; cell++) {
                if (acceptsValue(cell, ReadingMarkers.isEstimate(appliedIndex))) {
                    appliedIndexes[cell] = appliedIndex;
                    readingsIndexes[cell] = readingsIndex;
                }
            }
        }
    }

    /**
     * Stores the energy at each of {@code intervalOffsets} in {@code values}, or {@code unusableValue} if the offset is
     * negative or the reading is missing or impossible.
     */
    public void gatherUsableEnergy(int deviceIndex, int[] intervalOffsets, long[] values, long unusableValue) {
        int firstCell = getCell(deviceIndex, 0);
        for (int i = 0; i < intervalOffsets.length; i++) {
            int offset = intervalOffsets[i];
            boolean isUsable =
                    offset >= 0 && ReadingFlags.isUsable(flags[firstCell + Objects.checkIndex(offset, intervalCount)]);
            values[i] = isUsable ? energyWattHours[firstCell + offset] : unusableValue;
        }
        for (int i = 0; hasCountingRows() && i < intervalOffsets.length; i++) {
            LongRow row = intervalOffsets[i] < 0 ? null : countingRows[firstCell + intervalOffsets[i]];
            if (row != null) {
                values[i] = row.computeMeanWattHours(intervalOffsets[i]);
            }
        }
    }

    /** Returns how many readings from {@code intervalOffset} on have the same flags, at least 1. No long row may count there. */
    public int countEqualFlags(int deviceIndex, int intervalOffset) {
        int cell = getCell(deviceIndex, intervalOffset);
        int endCell = cell + intervalCount - intervalOffset;
        int mismatch = Arrays.mismatch(flags, cell, endCell - 1, flags, cell + 1, endCell);
        return mismatch < 0 ? endCell - cell : mismatch + 1;
    }

    /** Copies the energy of {@code count} consecutive readings to {@code destination}, from index 0. */
    public void copyEnergy(int deviceIndex, int intervalOffset, int[] destination, int count) {
        int cell = getCell(deviceIndex, Objects.checkFromIndexSize(intervalOffset, count, intervalCount));
        System.arraycopy(energyWattHours, cell, destination, 0, count);
    }

    /** Returns whether the next value of a reading would count: it is the first one, or the first that is not an estimate. */
    public boolean acceptsValue(int deviceIndex, int intervalOffset, boolean isEstimate) {
        return acceptsValue(getCell(deviceIndex, intervalOffset), isEstimate);
    }

    private boolean acceptsValue(int cell, boolean isEstimate) {
        return (flags[cell] & ~HIDDEN) == 0 || (!isEstimate && holdsEstimate(cell));
    }

    private boolean holdsEstimate(int cell) {
        return (flags[cell] & ReadingFlags.ESTIMATED) != 0;
    }

    /** Adds an actual reading, uploaded or imported. The first one counts; a later, different energy sets the conflict flag. */
    public void addReading(int deviceIndex, int intervalOffset, int wattHours, int seconds, boolean isImpossible) {
        addValue(deviceIndex, intervalOffset, wattHours, seconds, isImpossible ? ReadingFlags.IMPOSSIBLE : 0);
    }

    /** Adds an estimate or an actual reading. Of {@code valueFlags}, only {@code IMPOSSIBLE} and {@code ESTIMATED} apply. */
    public void addValue(int deviceIndex, int intervalOffset, int wattHours, int seconds, int valueFlags) {
        if (!query.containsDevice(deviceIndex)) {
            return;
        }
        int cell = getCell(deviceIndex, intervalOffset);
        boolean isEstimate = (valueFlags & ReadingFlags.ESTIMATED) != 0;
        if (acceptsValue(cell, isEstimate)) {
            energyWattHours[cell] = wattHours;
            curtailedSeconds[cell] = (char) seconds;
            flags[cell] =
                    (byte) (ReadingFlags.PRESENT | (valueFlags & (ReadingFlags.IMPOSSIBLE | ReadingFlags.ESTIMATED)));
        } else if ((flags[cell] & ReadingFlags.CORRECTED) == 0
                && isEstimate == holdsEstimate(cell)
                && (energyWattHours[cell] != wattHours
                        || (query.comparesCurtailedSeconds() && curtailedSeconds[cell] != seconds))) {
            flags[cell] |= (byte) ReadingFlags.CONFLICT;
        }
    }

    /** Adds {@code count} consecutive readings from {@code wattHours[sourceOffset]}, none of them impossible. */
    public void addReadings(
            int deviceIndex, int intervalOffset, int[] wattHours, int sourceOffset, int count, int seconds) {
        if (!query.containsDevice(deviceIndex)) {
            return;
        }
        int cell = getCell(deviceIndex, Objects.checkFromIndexSize(intervalOffset, count, intervalCount));
        if (count >= MIN_BULK_COUNT && Arrays.equals(flags, cell, cell + count, missingFlags, 0, count)) {
            System.arraycopy(wattHours, sourceOffset, energyWattHours, cell, count);
            Arrays.fill(curtailedSeconds, cell, cell + count, (char) seconds);
            Arrays.fill(flags, cell, cell + count, (byte) ReadingFlags.PRESENT);
            return;
        }
        for (int i = 0; i < count; i++) {
            addReading(
                    deviceIndex, intervalOffset + i, wattHours[sourceOffset + i], seconds, /* isImpossible= */ false);
        }
    }

    /** Replaces the energy of a reading, present or not. Only a later correction changes it again. */
    public void addCorrection(int deviceIndex, int intervalOffset, int wattHours) {
        if (!query.containsDevice(deviceIndex)) {
            return;
        }
        int cell = getCell(deviceIndex, intervalOffset);
        energyWattHours[cell] = wattHours;
        flags[cell] = ReadingFlags.PRESENT | ReadingFlags.CORRECTED;
    }

    /** Flags the value that was just added. Results of method versions 1 and 2 do not know the flag. */
    public void markSplit(int deviceIndex, int intervalOffset) {
        if (query.containsDevice(deviceIndex) && !query.comparesCurtailedSeconds()) {
            flags[getCell(deviceIndex, intervalOffset)] |= (byte) ReadingFlags.SPLIT;
        }
    }

    private int getCell(int deviceIndex, int intervalOffset) {
        return query.findRow(deviceIndex) * (intervalCount + 2 * marginCount)
                + marginCount
                + Objects.checkIndex(intervalOffset, intervalCount);
    }
}
