package io.gridshed.centerstate;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The reference model of an event's schedule, written from the manual. Immutable.
 *
 * @param rows each holds until the next, and the last until {@code endMillis}
 * @param beginMillis of the ramp-in, or else {@code startMillis}
 */
record ScheduleModel(NavigableMap<Long, Long> rows, long beginMillis, long startMillis, long endMillis) {
    ScheduleModel {
        rows = new TreeMap<>(rows.headMap(endMillis, false));
    }

    long getWatts(long timeMillis) {
        Map.Entry<Long, Long> row = rows.floorEntry(timeMillis);
        return row == null || timeMillis < startMillis || timeMillis >= endMillis ? 0 : row.getValue();
    }

    /** Returns the start of the row that sheds at {@code timeMillis} or next, or {@code Long.MAX_VALUE}. */
    long findShedRow(long timeMillis) {
        return rows.keySet().stream()
                .filter(rowMillis -> rows.getOrDefault(rowMillis, 0L) > 0 && timeMillis < getRowEnd(rowMillis))
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the end of the last gap that is over at {@code timeMillis}, or 0. */
    long findLastGapEnd(long timeMillis) {
        return rows.entrySet().stream()
                .filter(row -> row.getValue() == 0)
                .mapToLong(row -> getRowEnd(row.getKey()))
                .filter(gapEndMillis -> startMillis < gapEndMillis && gapEndMillis <= timeMillis)
                .max()
                .orElse(0);
    }

    long getRowEnd(long timeMillis) {
        Long nextMillis = rows.higherKey(timeMillis);
        return nextMillis == null ? endMillis : nextMillis;
    }

    ScheduleModel withTarget(long watts, long nowMillis) {
        var changed = new TreeMap<>(rows);
        changed.put(findShedRow(nowMillis), watts);
        return new ScheduleModel(changed, beginMillis, startMillis, endMillis);
    }

    ScheduleModel withEnd(long newEndMillis) {
        return new ScheduleModel(rows, beginMillis, startMillis, newEndMillis);
    }

    ScheduleModel withOffset(long offsetMillis, long newEndMillis) {
        var shifted = new TreeMap<Long, Long>();
        rows.forEach((rowMillis, watts) -> shifted.put(Math.max(rowMillis, startMillis) + offsetMillis, watts));
        return new ScheduleModel(shifted, beginMillis + offsetMillis, startMillis + offsetMillis, newEndMillis);
    }

    ScheduleModel withRows(NavigableMap<Long, Long> newRows, long newEndMillis, long nowMillis) {
        var changed = new TreeMap<>(rows.headMap(newRows.firstKey(), false));
        if (endMillis < newRows.firstKey()) {
            changed.put(endMillis, 0L);
        }
        changed.putAll(newRows);
        var amended = new ScheduleModel(changed, beginMillis, startMillis, newEndMillis);
        long shedMillis = Math.max(nowMillis, amended.findShedRow(nowMillis));
        if (shedMillis == Long.MAX_VALUE) {
            return amended;
        }
        return nowMillis < beginMillis
                ? new ScheduleModel(changed, beginMillis + shedMillis - startMillis, shedMillis, newEndMillis)
                : new ScheduleModel(changed, beginMillis, Math.min(startMillis, shedMillis), newEndMillis);
    }
}
