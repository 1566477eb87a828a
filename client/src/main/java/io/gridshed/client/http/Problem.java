package io.gridshed.client.http;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An RFC 9457 problem. The last three members are extensions.
 *
 * @param outcome {@code refused} or {@code unknown}, on the answer to a change that reached a log
 * @param requestId the idempotency key under which to repeat the request
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record Problem(
        String type,
        String title,
        int status,
        String detail,
        @Nullable String outcome,
        @Nullable String requestId,
        @Nullable List<String> refusedRegions) {
    public static final String MEDIA_TYPE = "application/problem+json";

    public boolean hasType(ProblemType problemType) {
        return problemType.getUri().equals(type);
    }

    public Problem withOutcome(String outcome, String requestId, @Nullable List<String> refusedRegions) {
        return new Problem(type, title, status, detail, outcome, requestId, refusedRegions);
    }
}
