package io.gridshed.api.operator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of the response to a device import: progress, or the result in the last line.
 *
 * @param outcome present in the last line only; {@code unknown} means that the same file should be imported again
 * @param newCount rows whose device is not enrolled yet
 * @param existingCount rows whose device is enrolled, and whose attributes the row replaces
 * @param committedCount rows committed so far
 */
public record ImportReport(
        @Nullable Outcome outcome,
        @Nullable String detail,
        boolean dryRun,
        long rowCount,
        long newCount,
        long existingCount,
        long committedCount,
        Map<String, Long> rowCountByRegion,
        List<String> pendingRegions) {}
