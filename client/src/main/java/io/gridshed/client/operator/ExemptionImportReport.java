package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of the response to an import of exemptions: progress, or the result in the last line.
 *
 * @param outcome present in the last line only; after {@code pending} or {@code unknown}, import the same file again
 * @param unchangedCount rows that equal an exemption in force or an earlier row
 * @param committedCount new exemptions that the center has committed so far
 * @param expiredLines the lines that were skipped, because their end has passed
 * @param unenrolledLines the lines whose home or device is not enrolled; it is exempt once it is
 * @param ambiguousLines empty, except in the replay of an import by release 0.3.0, which guessed a further exemption for these lines
 */
public record ExemptionImportReport(
        @Nullable Outcome outcome,
        @Nullable String detail,
        boolean dryRun,
        int newCount,
        int unchangedCount,
        int committedCount,
        List<Long> expiredLines,
        List<Long> unenrolledLines,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> ambiguousLines,
        List<String> pendingRegions,
        List<String> ignoredColumns)
        implements UploadReport {}
