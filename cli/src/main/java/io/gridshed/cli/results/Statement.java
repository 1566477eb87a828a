package io.gridshed.cli.results;

import io.gridshed.core.results.Coverage;
import io.gridshed.core.results.ResultStage;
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
 */
record Statement(
        int formatVersion,
        Instant firstPeriodStart,
        Instant periodStart,
        Instant periodEnd,
        long shedWh,
        long adjustmentWh,
        List<SettledEvent> events) {
    static final int FORMAT_VERSION = 2;
    static final String FILE_NAME = "statement.json";

    /**
     * @param inPeriod whether the event counts toward {@code shedWh}, rather than {@code adjustmentWh}
     * @param previousVersion the version in the previous statement, or 0
     * @param differenceWh what this statement adds to the event's settled shed
     * @param coverage that of the settled version; null in method version 1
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
            @Nullable Coverage coverage) {}
}
