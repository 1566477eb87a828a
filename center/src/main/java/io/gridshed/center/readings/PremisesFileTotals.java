package io.gridshed.center.readings;

import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.ValueStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** What the center itself counts of a premises file, or of a part of one. Not thread-safe. */
final class PremisesFileTotals {
    final List<String> problems = new ArrayList<>();
    final long[] countByQuality = new long[ValueStatus.ACTUAL + 1];
    final long[] wattHoursByChannel = new long[Channel.COUNT];
    long unownedCount;

    // Values that are not sent to a region.
    long rejectedCount;
    long repeatedCount;
    long conflictCount;

    void addProblem(Supplier<String> problem) {
        if (problems.size() < ReadingFileReport.MAX_PROBLEM_COUNT) {
            problems.add(problem.get());
        }
    }

    void addTotals(PremisesFileTotals part) {
        part.problems.forEach(problem -> addProblem(() -> problem));
        Arrays.setAll(countByQuality, index -> countByQuality[index] + part.countByQuality[index]);
        Arrays.setAll(wattHoursByChannel, index -> wattHoursByChannel[index] + part.wattHoursByChannel[index]);
        unownedCount += part.unownedCount;
        rejectedCount += part.rejectedCount;
        repeatedCount += part.repeatedCount;
        conflictCount += part.conflictCount;
    }
}
