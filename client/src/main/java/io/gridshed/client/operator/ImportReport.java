package io.gridshed.client.operator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of the response to a device import: progress, or the result in the last line.
 *
 * @param outcome present in the last line only; {@code unknown} means that the same file should be imported again
 * @param newCount rows whose device is not enrolled yet
 * @param updatedCount rows that change an enrolled device
 * @param skippedCount rows that the mapping leaves out
 * @param committedCount new and updated rows that the center has committed so far
 * @param ignoredColumns columns of the file that mean nothing to the import, which may be misspelled
 * @param pendingBatchCount committed batches that the regions have yet to confirm
 */
public record ImportReport(
        @Nullable Outcome outcome,
        @Nullable String detail,
        boolean dryRun,
        long rowCount,
        long newCount,
        long updatedCount,
        long unchangedCount,
        long skippedCount,
        long committedCount,
        long pendingBatchCount,
        Map<String, Long> rowCountByRegion,
        List<String> pendingRegions,
        List<String> ignoredColumns)
        implements UploadReport {}
