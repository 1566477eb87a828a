package io.gridshed.simulator.report;

import java.util.Map;
import java.util.TreeMap;

/** How many devices took part in one event. The fields are those of {@link Report.Event}. */
record EventCounts(
        int commandedCount, int commandedWithoutResultRowCount, Map<Integer, Integer> deviceCountByStartCount) {
    EventCounts addCounts(EventCounts other) {
        Map<Integer, Integer> counts = new TreeMap<>(deviceCountByStartCount);
        other.deviceCountByStartCount.forEach((startCount, count) -> counts.merge(startCount, count, Integer::sum));
        return new EventCounts(
                commandedCount + other.commandedCount,
                commandedWithoutResultRowCount + other.commandedWithoutResultRowCount,
                counts);
    }
}
