package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.UploadReport;
import io.gridshed.files.format.Mappers;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link ApiCall}: a body, or a problem. */
record ApiResponse(String body, @Nullable Problem problem) {
    static final ApiResponse TIMEOUT = new ApiResponse("", ProblemType.OUTCOME_UNKNOWN.createProblem("No answer"));

    /** The answer of a node that has not run the request's handler. */
    static final ApiResponse NOT_CAUGHT_UP =
            new ApiResponse("", ProblemType.UNAVAILABLE.createProblem("The node has not caught up"));

    boolean isSuccessful() {
        return problem == null;
    }

    /** Returns whether the request failed, and may or may not have taken effect. */
    boolean isRetryable() {
        return problem != null && problem.status() >= 500;
    }

    <T> T parseJson(Class<T> type) {
        return parseDocument(body, type);
    }

    /** Returns the outcome of a file upload, whose body has one report per line. */
    Outcome parseUploadOutcome(Class<? extends UploadReport> type) {
        if (!isSuccessful()) {
            // The model takes the values of an unknown outcome for possible until the end of the run.
            return isRetryable() && !equals(NOT_CAUGHT_UP) ? Outcome.UNKNOWN : Outcome.REFUSED;
        }
        return requireNonNull(
                parseDocument(body.lines().toList().getLast(), type).outcome());
    }

    private static <T> T parseDocument(String text, Class<T> type) {
        try {
            return Mappers.JSON.readValue(text, type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
