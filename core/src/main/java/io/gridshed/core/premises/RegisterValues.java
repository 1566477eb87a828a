package io.gridshed.core.premises;

import io.gridshed.core.premises.SeriesValues.Effect;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The three channels of one register of a meter, in the same range. The net channel counts where it outranks both others. */
public record RegisterValues(SeriesValues imported, SeriesValues exported, SeriesValues net) {
    /** A file rounds each of its channels separately. */
    private static final int MAX_ROUNDING_WATT_HOURS = 1;

    /** @param getSeries by series code */
    public static RegisterValues collectSeries(int register, IntFunction<SeriesValues> getSeries) {
        return new RegisterValues(
                getSeries.apply(Channel.IMPORT.getSeriesCode(register)),
                getSeries.apply(Channel.EXPORT.getSeriesCode(register)),
                getSeries.apply(Channel.NET.getSeriesCode(register)));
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

    /** Returns whether a correction that has been added stays missing for its other direction, which it does not withdraw itself. */
    public boolean isHiddenByOtherDirection(Channel channel, long startInterval, int status, long rank) {
        SeriesValues other = channel == Channel.IMPORT ? exported : imported;
        return channel != Channel.NET
                && SeriesValues.isCorrection(rank)
                && streamOffsets(startInterval, startInterval + ValueStatus.getIntervalCount(status))
                        .anyMatch(offset -> other.isMissing(offset) && other.ranks[offset] != rank);
    }

    /** Returns whether net energy counts anywhere in the range. */
    public boolean hasNetEnergy(long startInterval, long endInterval) {
        return streamOffsets(startInterval, endInterval)
                .anyMatch(offset -> isNetCounted(offset) && net.hasEnergy(offset));
    }

    /** Returns the intervals of the range in which net energy counts instead of a nonzero export. */
    public LongStream streamSupersededExports(long startInterval, long endInterval) {
        return streamOffsets(startInterval, endInterval)
                .filter(offset -> isNetCounted(offset) && exported.hasEnergy(offset) && exported.wattHours[offset] != 0)
                .mapToLong(offset -> net.firstInterval + offset);
    }

    private IntStream streamOffsets(long startInterval, long endInterval) {
        return IntStream.range((int) (startInterval - net.firstInterval), (int) (endInterval - net.firstInterval));
    }

    boolean isNetCounted(int offset) {
        return net.outranksSeries(imported, offset) && net.outranksSeries(exported, offset);
    }
}
