package io.gridshed.settlement.readings;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Numbers the intervals since the Unix epoch, and groups them into partitions of about six hours. A partition is the
 * unit of storage and of retention.
 */
public final class ReadingGrid {
    private static final int PARTITION_SECONDS = 6 * 3600;

    private final int intervalSeconds;
    private final long intervalMillis;
    private final int intervalsPerPartition;

    public ReadingGrid(int intervalSeconds) {
        checkArgument(intervalSeconds > 0, "intervalSeconds=%s is not positive", intervalSeconds);
        this.intervalSeconds = intervalSeconds;
        intervalMillis = intervalSeconds * 1000L;
        intervalsPerPartition = Math.max(1, PARTITION_SECONDS / intervalSeconds);
    }

    public int getIntervalSeconds() {
        return intervalSeconds;
    }

    public int getIntervalsPerPartition() {
        return intervalsPerPartition;
    }

    /** Returns whether an interval of {@code lengthSeconds} from {@code startMillis} is one of this grid. */
    public boolean isAligned(long startMillis, int lengthSeconds) {
        return lengthSeconds == intervalSeconds && startMillis % intervalMillis == 0;
    }

    /** Returns the interval that contains {@code timeMillis}. */
    public long getInterval(long timeMillis) {
        return Math.floorDiv(timeMillis, intervalMillis);
    }

    public long getStartMillis(long interval) {
        return interval * intervalMillis;
    }

    public long getPartition(long interval) {
        return Math.floorDiv(interval, intervalsPerPartition);
    }

    public long getFirstInterval(long partition) {
        return partition * intervalsPerPartition;
    }
}
