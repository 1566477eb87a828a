package io.gridshed.center.readings;

import io.gridshed.core.premises.ValueStatus;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The values that a file has for one series, until they are encoded. Consecutive values of one kind form a run. */
final class HeldSeries {
    private static final int RUN_BYTES = 56;

    final int seriesCode;
    private final LongArrayList milliwattHours = new LongArrayList();
    private final List<Run> runs = new ArrayList<>(1);

    /** Receives readings of whole intervals of the premises grid. */
    @FunctionalInterface
    interface ReadingConsumer {
        void acceptReading(long lineNumber, long startSeconds, int seconds, int wattHours, int quality, long revision);
    }

    private static final class Run {
        long lineNumber;
        long startSeconds;
        long revision;
        int seconds;
        int quality;
        int firstIndex;
        int count;

        long getEndSeconds() {
            return startSeconds + (long) count * seconds;
        }
    }

    HeldSeries(int seriesCode) {
        this.seriesCode = seriesCode;
    }

    /** Returns the memory that the value takes, in bytes. */
    int addValue(long lineNumber, long startSeconds, int seconds, long value, int quality, long revision) {
        milliwattHours.add(value);
        Run last = runs.isEmpty() ? null : runs.getLast();
        if (last != null
                && last.getEndSeconds() == startSeconds
                && last.seconds == seconds
                && last.quality == quality
                && last.revision == revision) {
            last.count++;
            return Long.BYTES;
        }
        var run = new Run();
        run.lineNumber = lineNumber;
        run.startSeconds = startSeconds;
        run.revision = revision;
        run.seconds = seconds;
        run.quality = quality;
        run.firstIndex = milliwattHours.size() - 1;
        run.count = 1;
        runs.add(run);
        return Long.BYTES + RUN_BYTES;
    }

    /** Removes and returns the newest values if they cover only a part of their interval of the grid. */
    Optional<HeldSeries> removeOpenSum(int gridSeconds) {
        if (runs.isEmpty() || runs.getLast().seconds >= gridSeconds) {
            return Optional.empty();
        }
        long intervalStart = (runs.getLast().getEndSeconds() - 1) / gridSeconds * gridSeconds;
        List<Run> openRuns = runs.reversed().stream()
                .takeWhile(run -> run.seconds < gridSeconds
                        && run.getEndSeconds() > intervalStart
                        && run.getEndSeconds() <= intervalStart + gridSeconds)
                .toList()
                .reversed();
        if (openRuns.stream()
                        .mapToLong(run -> run.getEndSeconds() - Math.max(intervalStart, run.startSeconds))
                        .sum()
                >= gridSeconds) {
            return Optional.empty();
        }
        var rest = new HeldSeries(seriesCode);
        for (Run run : openRuns) {
            int keptCount = (int) (Math.max(0, intervalStart - run.startSeconds) / run.seconds);
            for (int index = keptCount; index < run.count; index++) {
                var _ = rest.addValue(
                        run.lineNumber,
                        run.startSeconds + (long) index * run.seconds,
                        run.seconds,
                        milliwattHours.getLong(run.firstIndex + index),
                        run.quality,
                        run.revision);
            }
            run.count = keptCount;
        }
        return Optional.of(rest);
    }

    /** Passes the readings in the order of their runs' starts. Values shorter than the grid are summed, and missing unless they cover it. */
    void forEachReading(int gridSeconds, ReadingConsumer consumer) {
        runs.sort(Comparator.comparingLong(run -> run.startSeconds));
        long sumEndSeconds = 0;
        long sum = 0;
        long revision = 0;
        int quality = 0;
        for (Run run : runs) {
            for (int index = 0; index < run.count; index++) {
                long startSeconds = run.startSeconds + (long) index * run.seconds;
                long value = milliwattHours.getLong(run.firstIndex + index);
                if (run.seconds >= gridSeconds) {
                    consumer.acceptReading(
                            run.lineNumber,
                            startSeconds,
                            run.seconds,
                            roundToWattHours(value),
                            run.quality,
                            run.revision);
                    continue;
                }
                if (sumEndSeconds / gridSeconds != startSeconds / gridSeconds) {
                    passIncompleteSum(run.lineNumber, sumEndSeconds, gridSeconds, consumer);
                }
                boolean isFirst = startSeconds % gridSeconds == 0;
                quality = isFirst
                        ? run.quality
                        : startSeconds == sumEndSeconds ? Math.min(quality, run.quality) : ValueStatus.MISSING;
                revision = isFirst ? run.revision : Math.max(revision, run.revision);
                sum = isFirst ? value : sum + value;
                sumEndSeconds = startSeconds + run.seconds;
                if (sumEndSeconds % gridSeconds == 0) {
                    consumer.acceptReading(
                            run.lineNumber,
                            sumEndSeconds - gridSeconds,
                            gridSeconds,
                            quality == ValueStatus.MISSING ? 0 : roundToWattHours(sum),
                            quality,
                            revision);
                }
            }
        }
        if (!runs.isEmpty()) {
            passIncompleteSum(runs.getLast().lineNumber, sumEndSeconds, gridSeconds, consumer);
        }
    }

    private static void passIncompleteSum(long lineNumber, long endSeconds, int gridSeconds, ReadingConsumer consumer) {
        if (endSeconds % gridSeconds != 0) {
            consumer.acceptReading(
                    lineNumber, endSeconds - endSeconds % gridSeconds, gridSeconds, 0, ValueStatus.MISSING, 0);
        }
    }

    /** Rounds half to even. */
    private static int roundToWattHours(long value) {
        return (int) Math.rint(value / 1e3);
    }
}
