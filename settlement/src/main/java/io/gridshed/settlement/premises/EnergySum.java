package io.gridshed.settlement.premises;

import io.gridshed.settlement.readings.ReadingFlags;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The energy of a meter's registers, or of a home's meters, in a range of the premises grid. */
public final class EnergySum {
    private final long firstInterval;
    private final long[] importWattHours;
    private final long[] exportWattHours;
    private final int[] statuses;
    private final long[] highestRanks;

    /**
     * @param flags its {@link ReadingFlags}
     * @param isShared see {@link ValueStatus#markShared}
     */
    public record Row(
            long firstInterval,
            int intervalCount,
            long importWattHours,
            long exportWattHours,
            int flags,
            long revision,
            boolean isShared) {}

    public EnergySum(long firstInterval, int intervalCount) {
        this.firstInterval = firstInterval;
        importWattHours = new long[intervalCount];
        exportWattHours = new long[intervalCount];
        statuses = new int[intervalCount];
        highestRanks = new long[intervalCount];
    }

    /** Adds one register, whose range contains that of this sum. A channel without a value is 0. */
    public void addRegister(RegisterValues register) {
        SeriesValues imported = register.imported();
        SeriesValues exported = register.exported();
        SeriesValues net = register.net();
        int startOffset = (int) (firstInterval - net.firstInterval);
        for (int sumOffset = 0; sumOffset < statuses.length; sumOffset++) {
            int offset = startOffset + sumOffset;
            if (register.isNetCounted(offset)) {
                int value = net.wattHours[offset];
                addValue(
                        sumOffset,
                        Math.max(0, value),
                        Math.max(0, -value),
                        register.computeStatus(Channel.NET, offset),
                        net.ranks[offset]);
            } else {
                addValue(
                        sumOffset,
                        imported.wattHours[offset],
                        0,
                        register.computeStatus(Channel.IMPORT, offset),
                        imported.ranks[offset]);
                addValue(
                        sumOffset,
                        0,
                        exported.wattHours[offset],
                        register.computeStatus(Channel.EXPORT, offset),
                        exported.ranks[offset]);
            }
        }
    }

    /** Adds a meter for a range of intervals. The sum is missing where that meter has no value. */
    public void addMeter(EnergySum meter, long startInterval, long endInterval) {
        int endOffset = Math.clamp(endInterval - firstInterval, 0, statuses.length);
        for (int offset = Math.clamp(startInterval - firstInterval, 0, statuses.length); offset < endOffset; offset++) {
            int status = meter.statuses[offset] == 0
                    ? ValueStatus.createStatus(ValueStatus.MISSING, 0, 1)
                    : meter.statuses[offset];
            addValue(
                    offset,
                    meter.importWattHours[offset],
                    meter.exportWattHours[offset],
                    status,
                    meter.highestRanks[offset]);
        }
    }

    /** Returns, in time order, the readings that lie within the range and of which no part is missing or replaced. */
    public List<Row> listRows() {
        List<Row> rows = new ArrayList<>();
        int offset = 0;
        while (offset < statuses.length) {
            Row row = ValueStatus.startsReading(statuses[offset], firstInterval + offset) ? findRow(offset) : null;
            if (row != null) {
                rows.add(row);
            }
            offset += row == null ? 1 : row.intervalCount();
        }
        return rows;
    }

    private @Nullable Row findRow(int startOffset) {
        int status = statuses[startOffset];
        int intervalCount = ValueStatus.getIntervalCount(status);
        long imported = 0;
        long exported = 0;
        long rank = 0;
        for (int offset = startOffset; offset < startOffset + intervalCount; offset++) {
            if (offset == statuses.length || ValueStatus.getExtent(statuses[offset]) != ValueStatus.getExtent(status)) {
                return null;
            }
            status = ValueStatus.combineStatuses(status, statuses[offset]);
            imported += importWattHours[offset];
            exported += exportWattHours[offset];
            rank = Math.max(rank, highestRanks[offset]);
        }
        int flags = ReadingFlags.PRESENT
                | (ValueStatus.getQuality(status) == ValueStatus.ESTIMATED ? ReadingFlags.ESTIMATED : 0)
                | (SeriesValues.isCorrection(rank) ? ReadingFlags.CORRECTED : 0);
        return ValueStatus.getQuality(status) == ValueStatus.MISSING
                ? null
                : new Row(
                        firstInterval + startOffset,
                        intervalCount,
                        imported,
                        exported,
                        flags,
                        SeriesValues.getRevision(rank),
                        ValueStatus.isShared(status));
    }

    private void addValue(int offset, long imported, long exported, int status, long rank) {
        if (ValueStatus.getQuality(status) == ValueStatus.ABSENT) {
            return;
        }
        importWattHours[offset] += imported;
        exportWattHours[offset] += exported;
        statuses[offset] = ValueStatus.combineStatuses(statuses[offset], status);
        highestRanks[offset] = Math.max(highestRanks[offset], rank);
    }
}
