package io.gridshed.settlement.premises;

import io.gridshed.settlement.premises.SeriesValues.Effect;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * The three channels of one register of a meter, in the same range. The net channel counts where it outranks both others. Each row of
 * the register is a sum of whole readings.
 */
public record RegisterValues(SeriesValues imported, SeriesValues exported, SeriesValues net) {
    /** A file rounds each of its channels separately. */
    private static final int MAX_ROUNDING_WATT_HOURS = 1;

    /** The results of {@link #findRowOffsets} before and after a batch's values were added. */
    public record RowOffsets(BitSet before, BitSet after) {}

    /** @param getSeries by series code */
    public static RegisterValues collectSeries(int register, IntFunction<SeriesValues> getSeries) {
        return new RegisterValues(
                getSeries.apply(Channel.IMPORT.getSeriesCode(register)),
                getSeries.apply(Channel.EXPORT.getSeriesCode(register)),
                getSeries.apply(Channel.NET.getSeriesCode(register)));
    }

    public int getOffset(long interval) {
        return (int) (interval - net.firstInterval);
    }

    public SeriesValues getSeries(Channel channel) {
        return switch (channel) {
            case IMPORT -> imported;
            case EXPORT -> exported;
            case NET -> net;
        };
    }

    /**
     * Returns whether a reading that has been added is part of the register's energy: {@link Effect#COUNTED} if all of it is, and
     * {@link Effect#CONFLICTED} if only a part is, or if other channels with the same rank and another energy count instead.
     */
    public Effect classifyReading(Channel channel, long startInterval, int status, long rank) {
        SeriesValues series = getSeries(channel);
        int startOffset = (int) (startInterval - series.firstInterval);
        int intervalCount = ValueStatus.getIntervalCount(status);
        int countedCount = 0;
        long differenceWattHours = 0;
        for (int offset = startOffset; offset < startOffset + intervalCount; offset++) {
            if (series.ranks[offset] != rank) {
                continue;
            }
            long otherRank = channel == Channel.NET
                    ? Math.max(imported.ranks[offset], exported.ranks[offset])
                    : net.ranks[offset];
            if (isNetCounted(offset) == (channel == Channel.NET)) {
                countedCount += ValueStatus.getExtent(series.statuses[offset]) == ValueStatus.getExtent(status) ? 1 : 0;
            } else if (otherRank == rank) {
                differenceWattHours += imported.wattHours[offset] - exported.wattHours[offset] - net.wattHours[offset];
            }
        }
        if (countedCount == intervalCount) {
            return Effect.COUNTED;
        }
        return countedCount > 0 || Math.abs(differenceWattHours) > MAX_ROUNDING_WATT_HOURS
                ? Effect.CONFLICTED
                : Effect.REPEATED;
    }

    /**
     * Returns whether an imported withdrawal hides a part of a reading that has been added without a revision. Such a reading may be
     * newer than the withdrawal, so it is not a repetition.
     */
    public boolean conflictsWithWithdrawal(Channel channel, long startInterval, int status, long rank) {
        if (SeriesValues.getRevision(rank) != 0) {
            return false;
        }
        int startOffset = (int) (startInterval - net.firstInterval);
        for (int offset = startOffset; offset < startOffset + ValueStatus.getIntervalCount(status); offset++) {
            if (isNetCounted(offset)
                    ? net.hasWithdrawalAbove(offset, rank)
                    : (channel != Channel.EXPORT && imported.hasWithdrawalAbove(offset, rank))
                            || (channel != Channel.IMPORT && exported.hasWithdrawalAbove(offset, rank))) {
                return true;
            }
        }
        return false;
    }

    /** Returns those of {@code offsets} whose intervals are part of one of the register's rows. */
    public BitSet findRowOffsets(BitSet offsets) {
        // A row that contains an offset can extend beyond it.
        int marginCount = ValueStatus.MAX_INTERVAL_COUNT - 1;
        var rowOffsets = new BitSet();
        int runStart = offsets.nextSetBit(0);
        while (runStart >= 0) {
            int runEnd = offsets.nextClearBit(runStart);
            int sumStart = Math.max(0, runStart - marginCount);
            int sumEnd = Math.min(net.statuses.length, runEnd + marginCount);
            var sum = new EnergySum(net.firstInterval + sumStart, sumEnd - sumStart);
            sum.addRegister(this);
            for (EnergySum.Row row : sum.listRows()) {
                int startOffset = (int) (row.firstInterval() - net.firstInterval);
                rowOffsets.set(startOffset, startOffset + row.intervalCount());
            }
            runStart = offsets.nextSetBit(runEnd);
        }
        rowOffsets.and(offsets);
        return rowOffsets;
    }

    /**
     * Returns whether a reading or missing value that has been added counts in its direction, and is hidden, or hides a newer energy of
     * the other direction.
     */
    public boolean hasHiddenEnergy(Channel channel, long startInterval, int status, long rank, RowOffsets rowOffsets) {
        if (channel == Channel.NET || ValueStatus.getQuality(status) == ValueStatus.ABSENT) {
            return false;
        }
        SeriesValues other = getSeries(getOtherDirection(channel));
        Channel energyChannel = ValueStatus.hasEnergy(status) ? channel : getOtherDirection(channel);
        int startOffset = (int) (startInterval - net.firstInterval);
        for (int offset = startOffset; offset < startOffset + ValueStatus.getIntervalCount(status); offset++) {
            boolean removesNewerRow = rowOffsets.before.get(offset)
                    && !rowOffsets.after.get(offset)
                    && !isNetCounted(offset)
                    && other.hasEnergy(offset)
                    && other.commitIndexes[offset] != SeriesValues.PENDING_COMMIT_INDEX
                    && !isAsNew(rank, other.ranks[offset]);
            if (getSeries(channel).ranks[offset] == rank
                    && (removesNewerRow || isEnergyHidden(energyChannel, offset, rowOffsets.after))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether the energy of the direction {@code channel} counts, but is in no row. It is false if a missing value of the same file, or one
     * that is not older, has withdrawn that row.
     */
    boolean isEnergyHidden(Channel channel, int offset, BitSet rowOffsets) {
        SeriesValues direction = getSeries(channel);
        if (rowOffsets.get(offset) || !direction.hasEnergy(offset) || isNetCounted(offset)) {
            return false;
        }
        SeriesValues other = getSeries(getOtherDirection(channel));
        int endOffset = Math.max(direction.getEndOffset(offset), other.getEndOffset(offset));
        for (int part = Math.min(direction.getStartOffset(offset), other.getStartOffset(offset));
                part < endOffset;
                part++) {
            if (withdrawsValue(imported, part, direction, offset)
                    || withdrawsValue(exported, part, direction, offset)) {
                return false;
            }
        }
        return true;
    }

    private static boolean withdrawsValue(SeriesValues gaps, int gapOffset, SeriesValues values, int valueOffset) {
        return gaps.isMissing(gapOffset)
                && (gaps.commitIndexes[gapOffset] == values.commitIndexes[valueOffset]
                        || isAsNew(gaps.ranks[gapOffset], values.ranks[valueOffset]));
    }

    /** Compares two ranks without their qualities. */
    private static boolean isAsNew(long rank, long otherRank) {
        return rank >= otherRank
                || (!SeriesValues.isCorrection(otherRank)
                        && SeriesValues.getRevision(rank) == SeriesValues.getRevision(otherRank));
    }

    /**
     * Returns the status with which a channel that counts at {@code offset} enters a sum: missing for a long reading that cannot enter
     * it whole. Where 44df8a5a stored all values, its published results need the stored status.
     */
    int computeStatus(Channel channel, int offset) {
        SeriesValues series = getSeries(channel);
        int status = series.statuses[offset];
        if (!ValueStatus.hasEnergy(status) || ValueStatus.getIntervalCount(status) == 1) {
            return status;
        }
        boolean isWhole = true;
        boolean hasRevisionScope = false;
        int endOffset = series.getEndOffset(offset);
        for (int part = series.getStartOffset(offset); part < endOffset; part++) {
            isWhole &= ValueStatus.getExtent(series.statuses[part]) == ValueStatus.getExtent(status)
                    && isNetCounted(part) == (channel == Channel.NET)
                    && (channel == Channel.NET || areDirectionsNested(part))
                    // An import that covers a part of the reading is unknown in the rest, and not 0.
                    && (channel != Channel.EXPORT || imported.hasEnergy(part) == imported.hasEnergy(offset));
            hasRevisionScope |= ValueStatus.hasRevisionScope(
                    imported.statuses[part] | exported.statuses[part] | net.statuses[part]);
        }
        return isWhole || !hasRevisionScope ? status : ValueStatus.markMissing(status);
    }

    /** Returns false if both directions have a reading at {@code offset}, and neither contains the other. */
    private boolean areDirectionsNested(int offset) {
        return !imported.hasEnergy(offset)
                || !exported.hasEnergy(offset)
                || (imported.getStartOffset(offset) - exported.getStartOffset(offset))
                                * (imported.getEndOffset(offset) - exported.getEndOffset(offset))
                        <= 0;
    }

    static Channel getOtherDirection(Channel direction) {
        return direction == Channel.IMPORT ? Channel.EXPORT : Channel.IMPORT;
    }

    boolean isNetCounted(int offset) {
        return net.outranksSeries(imported, offset) && net.outranksSeries(exported, offset);
    }
}
