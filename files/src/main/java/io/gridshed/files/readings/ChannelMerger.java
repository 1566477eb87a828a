package io.gridshed.files.readings;

import com.google.common.collect.Comparators;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.readings.ReadingRows.Row;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Adds the delivered and the received row of an interval. It holds the consecutive rows of one device, and refuses a row whose
 * counterpart it may already have passed on, since that would count alone.
 */
final class ChannelMerger {
    /** Above 100 days of both channels at 60 s. */
    private static final int MAX_HELD_ROW_COUNT = 500_000;

    private final CsvReader reader;
    private final ListMultimap<Long, ChannelRow> heldRowsByStart = LinkedListMultimap.create();
    private final Map<Channel, Range<Long>> passedMillisByChannel = new HashMap<>();
    private final Queue<Row> mergedRows = new ArrayDeque<>();
    private String deviceId = "";

    private record Channel(String deviceId, boolean isReceived) {}

    private record ChannelRow(Row row, boolean isReceived) {}

    ChannelMerger(CsvReader reader) {
        this.reader = reader;
    }

    void addRow(Row row, boolean isReceived) {
        if (!row.deviceId().equals(deviceId) || heldRowsByStart.size() >= MAX_HELD_ROW_COUNT) {
            mergeHeldRows();
            deviceId = row.deviceId();
        }
        Range<Long> passedMillis = passedMillisByChannel.get(new Channel(deviceId, !isReceived));
        if (passedMillis != null && passedMillis.contains(row.startMillis())) {
            throw reader.createError(
                    "other rows separate the delivered and received rows of device_id=%s; sort the file by device and time"
                            .formatted(deviceId));
        }
        heldRowsByStart.put(row.startMillis(), new ChannelRow(row, isReceived));
    }

    boolean hasRow() {
        return !mergedRows.isEmpty();
    }

    /** Call it if {@link #hasRow}, or after the last row of the file. */
    @Nullable
    Row pollRow() {
        if (!hasRow()) {
            mergeHeldRows();
        }
        return mergedRows.poll();
    }

    private void mergeHeldRows() {
        for (List<ChannelRow> rows : Multimaps.asMap(heldRowsByStart).values()) {
            Row first = rows.getFirst().row();
            Row last = rows.getLast().row();
            rows.forEach(held -> passedMillisByChannel.merge(
                    new Channel(deviceId, held.isReceived()), Range.singleton(first.startMillis()), Range::span));
            if (rows.stream()
                    .allMatch(held -> held.isReceived() == rows.getFirst().isReceived())) {
                rows.forEach(held -> mergedRows.add(held.row()));
            } else if (rows.size() == 2 && first.intervalSeconds() == last.intervalSeconds()) {
                mergedRows.add(new Row(
                        first.lineNumber(),
                        deviceId,
                        first.startMillis(),
                        first.intervalSeconds(),
                        first.milliwattHours() + last.milliwattHours(),
                        Comparators.max(first.quality(), last.quality())));
            } else {
                throw reader.createError(
                        last.lineNumber(),
                        "the interval of line %d needs one delivered and one received row of the same length"
                                .formatted(first.lineNumber()));
            }
        }
        heldRowsByStart.clear();
    }
}
