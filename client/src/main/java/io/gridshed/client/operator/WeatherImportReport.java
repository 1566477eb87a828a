package io.gridshed.client.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to an import of temperatures.
 *
 * @param rowCount the rows that are stored
 * @param expiredCount the rows that are skipped, because they are older than the retention
 * @param emptyCount the rows that are skipped, because they have no temperature
 * @param emptyLines the lines of the first 20 of those
 */
public record WeatherImportReport(
        Outcome outcome,
        @Nullable String detail,
        boolean dryRun,
        int rowCount,
        int expiredCount,
        int emptyCount,
        List<Long> emptyLines,
        List<String> pendingRegions,
        List<String> ignoredColumns)
        implements UploadReport {
    public static final String PATH = "/v1/weather";
}
