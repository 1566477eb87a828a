package io.gridshed.simulator.deterministic;

import com.google.common.collect.Maps;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Totals over many seeds. */
public final class SimulationSummary {
    /** The occurrences of something, and the number of seeds that had any. */
    private record Tally(long totalCount, long seedCount) {
        Tally addTally(Tally other) {
            return new Tally(totalCount + other.totalCount, seedCount + other.seedCount);
        }
    }

    private final Map<String, Tally> tallies = new LinkedHashMap<>();
    private long seedCount;
    private long failedCount;
    private Duration simulatedTime = Duration.ZERO;

    public void addResult(SimulationResult result) {
        seedCount++;
        failedCount += result.violations().isEmpty() ? 0 : 1;
        simulatedTime = simulatedTime.plus(result.simulatedTime());
        result.caseCounts().forEach((promise, caseCount) -> addCount("checked_" + promise, caseCount));
        for (Coverage situation : Coverage.values()) {
            addCount(situation.name(), result.coverage().count(situation));
        }
    }

    public long getSeedCount() {
        return seedCount;
    }

    public long getFailedCount() {
        return failedCount;
    }

    /** Returns the situations and checkers that no seed reached. */
    public List<String> listUnreachedCases() {
        return List.copyOf(
                Maps.filterValues(tallies, tally -> tally.totalCount() == 0).keySet());
    }

    public String formatTable() {
        var text = new StringBuilder("%-40s %14s %10s%n".formatted("CASE", "OCCURRENCES", "SEEDS"));
        tallies.forEach((name, tally) ->
                text.append("%-40s %14d %10d%n".formatted(name, tally.totalCount(), tally.seedCount())));
        return text.append("Seeds: %d, failed: %d, simulated seconds: %d%n"
                        .formatted(seedCount, failedCount, simulatedTime.toSeconds()))
                .toString();
    }

    private void addCount(String name, long count) {
        tallies.merge(name.toLowerCase(Locale.ROOT), new Tally(count, Long.signum(count)), Tally::addTally);
    }
}
