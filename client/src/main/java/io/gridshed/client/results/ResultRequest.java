package io.gridshed.client.results;

import static io.gridshed.files.format.Checks.checkInput;

import com.google.common.base.CharMatcher;
import io.gridshed.settlement.verification.SettlementMethod;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a result version that includes all present data.
 *
 * @param method the request is refused unless this is the settlement's method
 * @param reason recorded in the manifest, after the caller's name
 */
public record ResultRequest(
        @Nullable String method, @Nullable String reason) {
    public static final ResultRequest DEFAULT = new ResultRequest(null, null);

    /** The longest time for which a cell may compute without reporting progress. */
    public static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(5);

    private static final int MAX_REASON_LENGTH = 500;

    public ResultRequest {
        method = method == null ? null : SettlementMethod.parseName(method).toString();
        checkInput(
                reason == null
                        || (reason.length() <= MAX_REASON_LENGTH
                                && CharMatcher.javaIsoControl().matchesNoneOf(reason)),
                "reason must be one line of at most " + MAX_REASON_LENGTH + " characters");
    }
}
