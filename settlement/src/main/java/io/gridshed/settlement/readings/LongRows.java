package io.gridshed.settlement.readings;

import static io.gridshed.settlement.readings.ReadingFlags.CORRECTED;
import static io.gridshed.settlement.readings.ReadingFlags.ESTIMATED;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The long rows of one device in a {@link ReadingBlock}, and the rule for grids that overlap: a row counts unless a finer series of
 * at least its quality covers it completely. The rule does not depend on the order in which the grids arrived. Not thread-safe.
 */
public final class LongRows {
    /** The values that cover a row completely, with the union of their flags. */
    public record Series(long wattHours, int flags) {}

    private enum Quality {
        ESTIMATE,
        ACTUAL,
        CORRECTION
    }

    /** Of two rows that cross, the first in this order counts: the newest correction, or else the oldest value. */
    private static final Comparator<LongRow> BY_PRECEDENCE = Comparator.comparing(
                    (LongRow row) -> getQuality(row.flags()), Comparator.reverseOrder())
            .thenComparingLong(row -> row.hasFlag(CORRECTED) ? -row.readingsIndex() : row.readingsIndex())
            .thenComparingInt(LongRow::start);

    private final ReadingBlock block;
    private final int deviceIndex;
    private final NavigableMap<Long, LongRow> rowsByStartAndLength = new TreeMap<>();
    private int maxIntervalCount;

    LongRows(ReadingBlock block, int deviceIndex) {
        this.block = block;
        this.deviceIndex = deviceIndex;
    }

    /** Adds a row, in log order. Rows with the same intervals follow the rules of single readings. Repeating a row has no effect. */
    public void addRow(LongRow row) {
        maxIntervalCount = Math.max(maxIntervalCount, row.intervalCount());
        rowsByStartAndLength.merge(computeKey(row.start(), row.intervalCount()), row, (stored, added) -> {
            if (BY_PRECEDENCE.compare(added, stored) < 0) {
                return added;
            }
            return isConflict(added, new Series(stored.wattHours(), stored.flags())) ? stored.withConflict() : stored;
        });
    }

    /** Returns what counts instead of the new {@code row}: a stored row with the same intervals, or a complete finer series. */
    public Optional<Series> findSupersedingSeries(LongRow row) {
        LongRow stored = rowsByStartAndLength.get(computeKey(row.start(), row.intervalCount()));
        return findFinerSeries(row)
                .or(() -> stored != null && BY_PRECEDENCE.compare(stored, row) <= 0
                        ? Optional.of(new Series(stored.wattHours(), stored.flags()))
                        : Optional.empty());
    }

    /** Returns whether a row of higher precedence overlaps {@code row}, and neither contains the other. */
    public boolean isCrossed(LongRow row) {
        LongRow first = Comparators.min(
                rowsByStartAndLength.getOrDefault(computeKey(row.start(), row.intervalCount()), row),
                row,
                BY_PRECEDENCE);
        for (LongRow other : getNearbyRows(row.start(), row.getEnd())) {
            if (other.crossesRow(row) && BY_PRECEDENCE.compare(other, first) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns a longer row that counts instead of the value of the intervals from {@code start} to {@code end}. */
    public Optional<LongRow> findEnclosingRow(int start, int end) {
        return getNearbyRows(start, end).stream()
                .filter(row -> row.start() <= start && row.getEnd() >= end && row.intervalCount() > end - start)
                .filter(row -> !isCrossed(row) && findFinerSeries(row).isEmpty())
                .findFirst();
    }

    public boolean isEmpty() {
        return rowsByStartAndLength.isEmpty();
    }

    Collection<LongRow> getRows() {
        return rowsByStartAndLength.values();
    }

    /** Gives the block the rows that count, and flags the finer series that contradict a row. */
    void applyRows() {
        List<LongRow> rows = new ArrayList<>(getRows());
        rows.removeIf(this::isCrossed);
        rows.sort(Comparator.comparingInt(LongRow::intervalCount));
        for (LongRow row : rows) {
            Optional<Series> finer = findFinerSeries(row);
            if (finer.isEmpty()) {
                block.setCountingRow(deviceIndex, row);
            } else if (isConflict(row, finer.get())) {
                block.markConflict(deviceIndex, row.start(), row.getEnd());
            }
        }
    }

    private Optional<Series> findFinerSeries(LongRow row) {
        long wattHours = 0;
        int flags = 0;
        for (int offset = row.start(); offset < row.getEnd(); ) {
            Optional<LongRow> part = findLongestPart(row, offset);
            Optional<Series> value = part.isPresent()
                    ? findSupersedingSeries(part.get())
                    : block.findGridValue(deviceIndex, offset)
                            .filter(reading ->
                                    ReadingFlags.isUsable(reading.flags()) && hasQualityOf(reading.flags(), row));
            if (value.isEmpty()) {
                return Optional.empty();
            }
            wattHours += value.get().wattHours;
            flags |= value.get().flags;
            offset += part.map(LongRow::intervalCount).orElse(1);
        }
        return Optional.of(new Series(wattHours, flags));
    }

    /** Returns the longest shorter row from {@code offset} that can replace a part of {@code row}. */
    private Optional<LongRow> findLongestPart(LongRow row, int offset) {
        int maxCount = Math.min(row.intervalCount() - 1, row.getEnd() - offset);
        for (LongRow part : rowsByStartAndLength
                .subMap(computeKey(offset, 0), true, computeKey(offset, maxCount), true)
                .descendingMap()
                .values()) {
            boolean isReplaced = row.hasFlag(CORRECTED) && part.readingsIndex() < row.readingsIndex();
            if (hasQualityOf(part.flags(), row) && !isReplaced && !isCrossed(part)) {
                return Optional.of(part);
            }
        }
        return Optional.empty();
    }

    private Collection<LongRow> getNearbyRows(int start, int end) {
        return rowsByStartAndLength
                .subMap(computeKey(start - maxIntervalCount, 0), computeKey(end, 0))
                .values();
    }

    private static boolean isConflict(LongRow row, Series counting) {
        return !row.hasFlag(CORRECTED)
                && getQuality(row.flags()) == getQuality(counting.flags)
                && row.wattHours() != counting.wattHours;
    }

    private static boolean hasQualityOf(int flags, LongRow row) {
        return getQuality(flags).compareTo(getQuality(row.flags())) >= 0;
    }

    private static Quality getQuality(int flags) {
        if ((flags & CORRECTED) != 0) {
            return Quality.CORRECTION;
        }
        return (flags & (ESTIMATED | ReadingFlags.SPLIT)) != 0 ? Quality.ESTIMATE : Quality.ACTUAL;
    }

    private static long computeKey(int start, int intervalCount) {
        return ((long) start << Integer.SIZE) + intervalCount;
    }
}
