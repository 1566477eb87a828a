package io.gridshed.center.readings;

import io.gridshed.settlement.premises.PartRevision;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The values of whole intervals of the grid that a file has for one series, until they are encoded. Consecutive values of one kind form a run. */
final class HeldSeries {
    /** The revision of a missing value that withdraws no stored one. */
    static final long NO_REVISION = -1;

    private static final int RUN_BYTES = 56;

    /** Held, and then encoded. */
    private static final int PART_BYTES = 120;

    final int seriesCode;
    private final LongArrayList milliwattHours = new LongArrayList();
    private final List<Run> runs = new ArrayList<>(1);

    /** Receives readings of whole intervals of the premises grid. */
    @FunctionalInterface
    interface ReadingConsumer {
        void acceptReading(
                long lineNumber,
                long startSeconds,
                int seconds,
                int wattHours,
                int quality,
                long revision,
                List<PartRevision> parts);
    }

    private static final class Run {
        long lineNumber;
        long startSeconds;
        long revision;
        int seconds;
        int quality;
        int firstIndex;
        int count;

        /** Those of each value, if it is a sum with a revision. */
        List<PartRevision> parts = List.of();

        long getEndSeconds() {
            return startSeconds + (long) count * seconds;
        }
    }

    HeldSeries(int seriesCode) {
        this.seriesCode = seriesCode;
    }

    /** Returns the memory that the value takes, in bytes. */
    int addValue(
            long lineNumber,
            long startSeconds,
            int seconds,
            long value,
            int quality,
            long revision,
            List<PartRevision> parts) {
        milliwattHours.add(value);
        Run last = runs.isEmpty() ? null : runs.getLast();
        if (last != null
                && last.getEndSeconds() == startSeconds
                && last.seconds == seconds
                && last.quality == quality
                && last.revision == revision
                && last.parts.equals(parts)) {
            last.count++;
            return Long.BYTES + (PartRevision.isMixed(parts, seconds) ? parts.size() * PART_BYTES : 0);
        }
        var run = new Run();
        run.lineNumber = lineNumber;
        run.startSeconds = startSeconds;
        run.revision = revision;
        run.seconds = seconds;
        run.quality = quality;
        run.firstIndex = milliwattHours.size() - 1;
        run.count = 1;
        run.parts = parts;
        runs.add(run);
        return Long.BYTES + RUN_BYTES + parts.size() * PART_BYTES;
    }

    /** Passes the readings in the order of their runs' starts. */
    void forEachReading(ReadingConsumer consumer) {
        runs.sort(Comparator.comparingLong(run -> run.startSeconds));
        for (Run run : runs) {
            for (int index = 0; index < run.count; index++) {
                consumer.acceptReading(
                        run.lineNumber,
                        run.startSeconds + (long) index * run.seconds,
                        run.seconds,
                        roundToWattHours(milliwattHours.getLong(run.firstIndex + index)),
                        run.quality,
                        run.revision,
                        run.parts);
            }
        }
    }

    /** Rounds half to even. */
    private static int roundToWattHours(long value) {
        return (int) Math.rint(value / 1e3);
    }
}
