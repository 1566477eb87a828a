package io.gridshed.api.readings;

import io.gridshed.api.operator.Outcome;
import io.gridshed.api.operator.UploadReport;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an import or a correction.
 *
 * @param outcome present in the last report only
 * @param readingCount the rows of the file that have a value
 * @param storedCount how many of them are durable in their regions
 */
public record ReadingFileReport(
        @Nullable Outcome outcome,
        @Nullable String detail,
        long readingCount,
        long storedCount,
        Map<String, Long> readingCountByRegion)
        implements UploadReport {}
