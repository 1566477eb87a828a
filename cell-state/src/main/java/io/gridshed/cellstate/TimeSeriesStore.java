package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.protocol.message.DeviceType;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The temperatures and the hourly loads from which every node derives the same forecast. One thread writes; any may read. */
public final class TimeSeriesStore {
    public static final String TEMPERATURE = "TEMPERATURE";
    public static final Duration RETENTION = Duration.ofDays(90);
    public static final int MAX_POINT_COUNT = 20_000;

    /** Two consecutive points describe the time between them, if they are at most this far apart. */
    public static final Duration MAX_GAP = Duration.ofHours(6);

    private volatile ImmutableSortedMap<String, TimeSeries> seriesByName = ImmutableSortedMap.of();

    static void checkSeries(TimeSeries series) {
        String name = series.getName();
        checkArgument(
                name.equals(TEMPERATURE)
                        || Lists.transform(DeviceType.ALL, DeviceType::name).contains(name),
                "name=%s is no known time series",
                name);
        checkArgument(
                series.getTimeMillisCount() == series.getValuesCount(), "time_millis and values differ in length");
        checkArgument(
                Comparators.isInStrictOrder(series.getTimeMillisList(), Comparator.naturalOrder()),
                "time_millis is not ascending");
        checkArgument(series.getValuesList().stream().allMatch(Float::isFinite), "values has a non-finite element");
    }

    TimeSeries getSeries(String name) {
        return seriesByName.getOrDefault(name, TimeSeries.getDefaultInstance());
    }

    /** Replaces the points in the times that {@code update} describes, and drops the oldest beyond the limits. */
    void mergeSeries(TimeSeries update, long nowMillis) {
        TimeSeries stored = getSeries(update.getName());
        var points = new TreeMap<Long, Float>();
        for (int i = 0; i < stored.getValuesCount(); i++) {
            points.put(stored.getTimeMillis(i), stored.getValues(i));
        }
        for (int i = 0; i < update.getValuesCount(); i++) {
            if (i > 0 && update.getTimeMillis(i) - update.getTimeMillis(i - 1) <= MAX_GAP.toMillis()) {
                points.subMap(update.getTimeMillis(i - 1) + 1, update.getTimeMillis(i))
                        .clear();
            }
            points.put(update.getTimeMillis(i), update.getValues(i));
        }
        points.headMap(nowMillis - RETENTION.toMillis()).clear();
        while (points.size() > MAX_POINT_COUNT) {
            points.remove(points.firstKey());
        }
        storeSeries(update.toBuilder()
                .clearTimeMillis()
                .clearValues()
                .addAllTimeMillis(points.keySet())
                .addAllValues(points.values())
                .build());
    }

    void storeSeries(TimeSeries series) {
        var updated = new TreeMap<>(seriesByName);
        updated.put(series.getName(), series);
        seriesByName = ImmutableSortedMap.copyOfSorted(updated);
    }

    Stream<SnapshotPart> captureParts() {
        return seriesByName.values().stream()
                .map(series -> SnapshotPart.newBuilder().setTimeSeries(series).build());
    }
}
