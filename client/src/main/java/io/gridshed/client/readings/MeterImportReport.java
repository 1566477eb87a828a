package io.gridshed.client.readings;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.UploadReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an import of premises meters.
 *
 * @param outcome present in the last report only
 * @param newCount the rows of meters that were not registered
 * @param committedCount how many of the new and updated rows are durable
 * @param problems the line and cause of up to 20 stored rows that need a correction
 */
public record MeterImportReport(
        @Nullable Outcome outcome,
        @Nullable String detail,
        long rowCount,
        long newCount,
        long updatedCount,
        long unchangedCount,
        long committedCount,
        List<String> ignoredColumns,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> problems)
        implements UploadReport {}
