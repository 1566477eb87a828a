package io.gridshed.cli.results;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.settlement.results.CellPart;
import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code statement.json}.
 *
 * @param firstPeriodStart the start of the first statement in this series
 * @param shedWh the total of the events that start in the period
 * @param adjustmentWh the change since the previous statement in the total of earlier events
 * @param events every event of the series, each with the version that is now settled
 * @param coverage that of {@code shedWh}; null if one of its events has method version 1
 * @param omissions what the totals lack; null in format version 1
 */
record Statement(
        int formatVersion,
        Instant firstPeriodStart,
        Instant periodStart,
        Instant periodEnd,
        long shedWh,
        long adjustmentWh,
        List<SettledEvent> events,
        @Nullable Coverage coverage,
        @Nullable List<Omission> omissions) {
    static final int FORMAT_VERSION = 2;
    static final String FILE_NAME = "statement.json";

    /**
     * @param inPeriod whether the event counts toward {@code shedWh}, rather than {@code adjustmentWh}
     * @param previousVersion the version in the previous statement, or 0
     * @param differenceWh what this statement adds to the event's settled shed
     * @param coverage that of the settled version; null in method version 1
     * @param regions null in format version 1
     */
    record SettledEvent(
            String eventId,
            boolean inPeriod,
            int previousVersion,
            int version,
            String hash,
            ResultStage stage,
            List<String> missingRegions,
            long differenceWh,
            @Nullable Coverage coverage,
            @Nullable List<SettledRegion> regions) {
        /** Returns the entry for the next statement if that adds nothing. */
        SettledEvent withoutDifference() {
            return new SettledEvent(
                    eventId,
                    /* inPeriod= */ false,
                    version,
                    version,
                    hash,
                    stage,
                    missingRegions,
                    0,
                    coverage,
                    regions);
        }
    }

    /**
     * The regional version whose rows the statements up to this one add up to.
     *
     * @param measuredIntervalCount null in method version 1, and if an earlier release settled the version
     */
    record SettledRegion(
            String region,
            @Nullable String cell,
            int version,
            String hash,
            long shedWh,
            @Nullable Long measuredIntervalCount)
            implements CellPart {
        static SettledRegion fromManifest(PublishedManifest<RegionalManifest> published) {
            RegionalManifest manifest = published.manifest();
            Coverage coverage = manifest.totals().coverage();
            return new SettledRegion(
                    manifest.region(),
                    manifest.cell(),
                    manifest.version(),
                    published.hash(),
                    manifest.totals().shedWh(),
                    coverage == null ? null : coverage.measuredIntervalCount());
        }

        boolean hasFewerReadingsThan(SettledRegion other) {
            return requireNonNullElse(measuredIntervalCount, 0L) < requireNonNullElse(other.measuredIntervalCount, 0L);
        }
    }

    /**
     * @param region null if the whole event is affected
     * @param shedWh the amount that is left out; null if it is unknown
     */
    record Omission(
            String eventId,
            @Nullable String region,
            Cause cause,
            @Nullable Long shedWh,
            String detail) {}

    enum Cause {
        NO_RESULT,
        REGION_MISSING,
        COMMANDS_LOST,
        ROWS_LOST,
        SETTLED_VERSION_LOST
    }
}
