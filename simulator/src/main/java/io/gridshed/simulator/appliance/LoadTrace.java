package io.gridshed.simulator.appliance;

import com.google.common.primitives.Doubles;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.ReadingRows;
import it.unimi.dsi.fastutil.longs.Long2DoubleRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleSortedMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The load series of a readings file, for {@link LoadModel#TRACE}. Immutable. */
public final class LoadTrace {
    private static final Duration DEFAULT_REPLAY_LENGTH = Duration.ofDays(1);

    /** A reading's power holds until the series' next reading, which also bridges gaps. */
    private record Series(long[] startSeconds, double[] powerWatts, double minimumWatts, double maximumWatts) {
        Series(long[] startSeconds, double[] powerWatts) {
            this(startSeconds, powerWatts, Doubles.min(powerWatts), Doubles.max(powerWatts));
        }
    }

    private final List<Series> series;
    private final long firstSecond;
    private final long lengthSeconds;
    private final long originSecond;

    private LoadTrace(List<Series> series, long firstSecond, long lengthSeconds, long originSecond) {
        this.series = series;
        this.firstSecond = firstSecond;
        this.lengthSeconds = lengthSeconds;
        this.originSecond = originSecond;
    }

    /**
     * Reads a readings file whose timestamps have a UTC offset. The first value of a repeated interval counts.
     *
     * @param start the instant of the file that is replayed at the origin; null selects one day before its end
     */
    public static LoadTrace readFile(Path file, @Nullable Instant start) throws IOException {
        var readingsByDevice = new TreeMap<String, Long2DoubleSortedMap>();
        long firstSecond = Long.MAX_VALUE;
        long endSecond = Long.MIN_VALUE;
        try (var reader = CsvReader.openReader(file, ReadingRows.REQUIRED_COLUMNS)) {
            var rows = new ReadingRows(reader);
            for (var row = rows.readRow(); row != null; row = rows.readRow()) {
                if (row.quality() == ReadingRows.Quality.MISSING) {
                    continue;
                }
                long startSecond = row.startMillis() / 1000;
                int intervalSeconds = row.intervalSeconds();
                readingsByDevice
                        .computeIfAbsent(row.deviceId(), _ -> new Long2DoubleRBTreeMap())
                        .putIfAbsent(startSecond, row.getWattHours() * 3600.0 / intervalSeconds);
                firstSecond = Math.min(firstSecond, startSecond);
                endSecond = Math.max(endSecond, startSecond + intervalSeconds);
            }
        }
        if (readingsByDevice.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no readings");
        }
        long originSecond = start == null
                ? Math.max(firstSecond, endSecond - DEFAULT_REPLAY_LENGTH.toSeconds())
                : start.getEpochSecond();
        if (originSecond < firstSecond || originSecond >= endSecond) {
            throw new InvalidInputException("%s: trace_start=%s is outside the readings, %s to %s"
                    .formatted(file, start, Instant.ofEpochSecond(firstSecond), Instant.ofEpochSecond(endSecond)));
        }
        List<Series> series = readingsByDevice.values().stream()
                .map(readings -> new Series(
                        readings.keySet().toLongArray(), readings.values().toDoubleArray()))
                .toList();
        return new LoadTrace(series, firstSecond, endSecond - firstSecond, originSecond);
    }

    int getSeriesCount() {
        return series.size();
    }

    /** Returns the power {@code elapsedHours} after the origin. The file repeats in both directions. */
    double getPowerWatts(int seriesIndex, double elapsedHours) {
        long second = firstSecond
                + Math.floorMod(originSecond - firstSecond + Math.round(elapsedHours * 3600), lengthSeconds);
        Series selected = series.get(seriesIndex);
        int index = Arrays.binarySearch(selected.startSeconds(), second);
        return selected.powerWatts()[index >= 0 ? index : Math.max(0, -index - 2)];
    }

    double getMinimumWatts(int seriesIndex) {
        return series.get(seriesIndex).minimumWatts();
    }

    double getMaximumWatts(int seriesIndex) {
        return series.get(seriesIndex).maximumWatts();
    }
}
