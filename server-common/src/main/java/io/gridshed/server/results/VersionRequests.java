package io.gridshed.server.results;

import io.gridshed.client.auth.Principal;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.server.results.proto.MethodUse;
import io.gridshed.server.results.proto.VersionRequest;

/** Converts an operator's request for a result version to the RPC message for a region. */
public final class VersionRequests {
    private VersionRequests() {}

    public static VersionRequest createRequest(ResultRequest body, String eventId, Principal principal) {
        return VersionRequest.newBuilder()
                .setEventId(eventId)
                .setMethod(body.method() == null ? "" : body.method())
                .setReason("Requested by " + principal.name() + (body.reason() == null ? "" : ": " + body.reason()))
                .build();
    }

    public static VersionRequest createMethodChange(MethodChangeRequest body, String eventId, Principal principal) {
        return VersionRequest.newBuilder()
                .setEventId(eventId)
                .setMethod(body.method())
                .setMethodUse(MethodUse.METHOD_USE_CHANGE)
                .setReason("Method changed to %s by %s: %s".formatted(body.method(), principal.name(), body.reason()))
                .build();
    }
}
