package io.gridshed.client.results;

import com.google.common.base.Strings;
import io.gridshed.files.format.Checks;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Settles an event with another method from now on. The next statement adjusts its payments.
 *
 * @param reason recorded in the manifest, after the caller's name
 * @param confirm must be true
 */
public record MethodChangeRequest(
        String method, String reason, @Nullable Boolean confirm) {
    public MethodChangeRequest {
        Checks.checkInput(!Strings.nullToEmpty(method).isBlank(), "method is required");
        Checks.checkInput(!Strings.nullToEmpty(reason).isBlank(), "reason is required");
        method = Objects.requireNonNull(new ResultRequest(method, reason).method());
    }
}
