package io.gridshed.api.results;

import com.google.common.base.Strings;
import io.gridshed.api.auth.Principal;
import io.gridshed.api.operator.Checks;
import io.gridshed.api.results.proto.MethodUse;
import io.gridshed.api.results.proto.VersionRequest;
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

    public VersionRequest toProto(String eventId, Principal principal) {
        return VersionRequest.newBuilder()
                .setEventId(eventId)
                .setMethod(method)
                .setMethodUse(MethodUse.METHOD_USE_CHANGE)
                .setReason("Method changed to %s by %s: %s".formatted(method, principal.name(), reason))
                .build();
    }
}
