package io.gridshed.client.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to an import of temperatures.
 *
 * @param rowCount the rows that are stored
 * @param expiredCount the rows that are skipped, because they are older than the retention
 */
public record WeatherImportReport(
        Outcome outcome,
        @Nullable String detail,
        boolean dryRun,
        int rowCount,
        int expiredCount,
        List<String> pendingRegions,
        List<String> ignoredColumns)
        implements UploadReport {
    public static final String PATH = "/v1/weather";
}
