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
    /** The rarest check has a case in about 4% of seeds, so it lacks one in this many with a chance of 0.03%. */
    private static final int MIN_COVERING_SEED_COUNT = 200;

    private static final String CHECK_PREFIX = "checked_";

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
        result.caseCounts().forEach((name, caseCount) -> addCount(CHECK_PREFIX + name, caseCount));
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

    /** Returns whether no seed failed, and each check had a case unless the seeds are too few for that. */
    public boolean hasPassed() {
        return failedCount == 0
                && (seedCount < MIN_COVERING_SEED_COUNT
                        || listChecksWithoutCases().isEmpty());
    }

    private List<String> listChecksWithoutCases() {
        return listUnreachedCases().stream()
                .filter(name -> name.startsWith(CHECK_PREFIX))
                .toList();
    }

    public String formatTable() {
        var text = new StringBuilder("%-40s %14s %10s%n".formatted("CASE", "OCCURRENCES", "SEEDS"));
        tallies.forEach((name, tally) ->
                text.append("%-40s %14d %10d%n".formatted(name, tally.totalCount(), tally.seedCount())));
        if (!listChecksWithoutCases().isEmpty()) {
            text.append("Checks without a case, which fail a run of at least %d seeds: %s%n"
                    .formatted(MIN_COVERING_SEED_COUNT, String.join(", ", listChecksWithoutCases())));
        }
        return text.append("Seeds: %d, failed: %d, simulated seconds: %d%n"
                        .formatted(seedCount, failedCount, simulatedTime.toSeconds()))
                .toString();
    }

    private void addCount(String name, long count) {
        tallies.merge(name.toLowerCase(Locale.ROOT), new Tally(count, Long.signum(count)), Tally::addTally);
    }
}
