package io.gridshed.core.results;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.core.results.RegionalManifest.StratumSummary;
import io.gridshed.core.verification.ControlSums;
import io.gridshed.core.verification.ResultFlag;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.StratumKey;
import io.gridshed.core.verification.StratumStatistics;
import io.gridshed.core.verification.Verifier.VerifiedPage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Accumulates the totals of a version. Add pages in ascending order, or the last digit may vary. Not thread-safe. */
public final class ResultSummary {
    private final Map<StratumKey, StratumStatistics> statistics = new TreeMap<>();
    private final Multiset<ResultFlag> flags = EnumMultiset.create(ResultFlag.class);
    private long treatedCount;
    private long controlCount;
    private long shedWh;
    private long reboundWh;
    private long grossDischargeWh;
    private long missingIntervalCount;

    public static ResultSummary summarizePage(VerifiedPage page) {
        ResultSummary summary = new ResultSummary();
        summary.statistics.putAll(page.statistics());
        page.rows().forEach(summary::addRow);
        return summary;
    }

    /** Adds a row to the sums, but not to the standard error. */
    public void addRow(ResultRow row) {
        if (!row.participant().treated()) {
            controlCount++;
            return;
        }
        treatedCount++;
        shedWh += row.shedWh();
        reboundWh += row.reboundWh();
        grossDischargeWh += row.grossDischargeWh();
        missingIntervalCount += row.missingIntervalCount();
        flags.addAll(row.flags());
    }

    public void addSummary(ResultSummary other) {
        treatedCount += other.treatedCount;
        controlCount += other.controlCount;
        shedWh += other.shedWh;
        reboundWh += other.reboundWh;
        grossDischargeWh += other.grossDischargeWh;
        missingIntervalCount += other.missingIntervalCount;
        flags.addAll(other.flags);
        other.statistics.forEach((key, stratum) ->
                statistics.computeIfAbsent(key, _ -> new StratumStatistics()).addStatistics(stratum));
    }

    public ResultTotals computeTotals() {
        double variance = 0;
        double roundingErrorWh = 0;
        for (StratumStatistics stratum : statistics.values()) {
            variance += stratum.computeVariance();
            roundingErrorWh += stratum.getRoundingErrorWh();
        }
        Map<String, Long> flagCounts = new TreeMap<>();
        flags.forEachEntry((flag, count) -> flagCounts.put(flag.toString(), (long) count));
        return ResultTotals.createFromVariance(
                treatedCount,
                controlCount,
                shedWh,
                Math.round(roundingErrorWh),
                variance,
                reboundWh,
                grossDischargeWh,
                missingIntervalCount,
                flagCounts);
    }

    public List<StratumSummary> summarizeStrata(List<ControlSums> controlSums) {
        return controlSums.stream()
                .map(sums -> {
                    StratumStatistics stratum = statistics.getOrDefault(sums.key(), new StratumStatistics());
                    return new StratumSummary(
                            sums.key().stratum(),
                            sums.key().hasProfile(),
                            stratum.getTreatedCount(),
                            sums.reportingCount(),
                            stratum.getShedWh(),
                            Math.round(Math.sqrt(stratum.computeVariance())),
                            sums.computeHash());
                })
                .toList();
    }
}
