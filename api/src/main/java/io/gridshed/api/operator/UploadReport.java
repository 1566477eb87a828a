package io.gridshed.api.operator;

import org.jspecify.annotations.Nullable;

/** One line of the response to an uploaded file. */
public interface UploadReport {
    /** Returns null in a progress report, and the outcome in the last line. */
    @Nullable
    Outcome outcome();
}
