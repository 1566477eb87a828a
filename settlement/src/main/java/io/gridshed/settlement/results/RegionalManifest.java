package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of one cell's result for an event. Its rows are a pure function of the cut and the parameters.
 *
 * @param version see {@link Manifest#version}
 * @param previousHash the hash of the preceding version's manifest; empty in the first version
 * @param pageCount the number of pages; page {@code n} has the rows of the {@code n}th range of device indexes
 * @param rowsRoot the Merkle root of all rows, each of which contains the hash of its readings
 * @param intervals null in format version 1
 * @param lostPeriod null unless the totals lack a part of the event
 */
public record RegionalManifest(
        int formatVersion,
        String eventId,
        String region,
        @Nullable String cell,
        int version,
        String previousHash,
        ResultStage stage,
        String reason,
        Instant publishedAt,
        Cut cut,
        VerificationParameters parameters,
        int pageCount,
        String rowsRoot,
        ResultTotals totals,
        List<StratumSummary> strata,
        @Nullable IntervalSeries intervals,
        @Nullable LostPeriod lostPeriod)
        implements Manifest, RegionalFigures {
    /**
     * Returns whether a rebuilt cell has published this version for the occurrences after {@code earlier}, whose rows it has lost.
     * It then adds to what was settled for {@code earlier}, instead of replacing it.
     */
    public boolean continuesLostVersion(RegionalManifest earlier) {
        return (lostPeriod != null || earlier.parameters.countWindowIntervals() > 0)
                && version > earlier.version
                && parameters.countWindowIntervals() > 0
                && !parameters.windowStart().isBefore(earlier.parameters.windowEnd());
    }

    /** The last entries of the cell's two logs that the version takes into account. */
    public record Cut(long controlIndex, long readingsIndex) {}

    /**
     * @param controlSumsHash the hash of the sums from which the stratum's baselines follow
     * @param deviceType null in format version 1
     */
    public record StratumSummary(
            int stratum,
            boolean hasProfile,
            long treatedCount,
            long reportingControlCount,
            long shedWh,
            long standardErrorWh,
            String controlSumsHash,
            @Nullable String deviceType) {}
}
