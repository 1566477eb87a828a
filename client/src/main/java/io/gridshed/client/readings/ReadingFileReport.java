package io.gridshed.client.readings;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.UploadReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an import or a correction.
 *
 * @param outcome present in the last report only
 * @param readingCount the rows of the file that have a value
 * @param storedCount how many of them the regions have processed durably; 0 in a dry run
 * @param countedCount the rows whose values count from now on
 * @param repeatedCount the rows that equal the stored readings
 * @param conflictCount the rows that do not count, because their interval already has another value
 * @param impossibleCount the rows that do not count, because they are outside their device's meter range
 * @param unownedCount the rows that do not count, because they span a move or follow a removal
 * @param problems the line and cause of up to 20 rows that do not count
 * @param estimatedCount how many of {@code readingCount} are estimates
 * @param missingCount the intervals that the file marks as missing, or leaves empty
 * @param skippedCount the rows that are no active energy of an interval, or that the mapping leaves out
 * @param premises absent for a file of devices
 */
public record ReadingFileReport(
        @Nullable Outcome outcome,
        @Nullable String detail,
        long readingCount,
        long storedCount,
        long countedCount,
        long repeatedCount,
        long conflictCount,
        long impossibleCount,
        long unownedCount,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> problems,
        Map<String, Long> readingCountByRegion,
        long estimatedCount,
        long missingCount,
        long skippedCount,
        List<String> ignoredColumns,
        @Nullable PremisesTotals premises)
        implements UploadReport {
    public static final String IMPORT_PATH = "/v1/readings";
    public static final String CORRECTION_PATH = "/v1/reading-corrections";
    public static final int MAX_PROBLEM_COUNT = 20;

    /**
     * The further figures of a file of premises meters. Each energy is the sum of that channel in the whole file.
     *
     * @param revisedCount the values that replace or withdraw another energy
     * @param rejectedCount the readings that do not count, because they are too old, in the future, or of an undetermined interval
     * @param skippedRecords the line and cause of up to 20 skipped records that have energy, such as daily totals
     */
    public record PremisesTotals(
            long revisedCount,
            long rejectedCount,
            long importWh,
            long exportWh,
            long netWh,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> skippedRecords) {}
}
