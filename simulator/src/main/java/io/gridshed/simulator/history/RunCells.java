package io.gridshed.simulator.history;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cells of a run's regions. Promises hold per cell, so rounds, results, faults and the truth name cells, whereas requests and
 * responses name regions. A region that the run's nodes do not list is one cell.
 *
 * @param regionByCell only for the regions of several cells
 */
public record RunCells(Map<String, String> regionByCell) {
    public String getRegion(String cell) {
        return regionByCell.getOrDefault(cell, cell);
    }

    public boolean isSplit(String region) {
        return regionByCell.containsValue(region);
    }

    public List<String> listCells(String region) {
        return isSplit(region)
                ? Maps.filterValues(regionByCell, region::equals).keySet().stream()
                        .sorted()
                        .toList()
                : List.of(region);
    }

    /** Returns the run's attempts with cells in their lists of regions. */
    public static List<OperatorRecord> readAttempts(HistorySource history) {
        RunCells cells = history.readRun().getCells();
        return history.readRecords(HistoryFile.OPERATOR).stream()
                .map(cells::nameCells)
                .toList();
    }

    /** An effective region claims a change for every cell that it concerns. That is any cell, except for an event's creation. */
    private OperatorRecord nameCells(OperatorRecord attempt) {
        boolean isSubmit = attempt.action().equals(OperatorRecord.SUBMIT_EVENT);
        return attempt.withRegions(
                expandRegions(attempt.effectiveRegions(), attempt.effectiveCells(), !isSubmit),
                expandRegions(
                        attempt.refusedRegions(),
                        attempt.refusedCells(),
                        attempt.refusedCells().isEmpty()));
    }

    private List<String> expandRegions(List<String> regions, List<String> namedCells, boolean includesAllCells) {
        return Stream.concat(
                        regions.stream()
                                .filter(region -> includesAllCells || !isSplit(region))
                                .flatMap(region -> listCells(region).stream()),
                        namedCells.stream())
                .distinct()
                .toList();
    }
}
