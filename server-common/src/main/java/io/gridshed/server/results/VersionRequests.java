package io.gridshed.server.results;

import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.server.http.Request;
import io.gridshed.server.results.proto.MethodUse;
import io.gridshed.server.results.proto.VersionRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts an operator's request for a result version to the RPC message for a cell. */
public final class VersionRequests {
    /** See RFC 7240. */
    private static final Pattern WAIT_PREFERENCE =
            Pattern.compile("(?:^|[,;])\\s*wait\\s*=\\s*\"?(\\d{1,9})", Pattern.CASE_INSENSITIVE);

    private static final int MAX_WAIT_SECONDS = 120;

    private VersionRequests() {}

    public static VersionRequest createRequest(ResultRequest body, Request request) {
        return createBuilder(request)
                .setMethod(body.method() == null ? "" : body.method())
                .setReason("Requested by " + request.getPrincipal().name()
                        + (body.reason() == null ? "" : ": " + body.reason()))
                .build();
    }

    public static VersionRequest createMethodChange(MethodChangeRequest body, Request request) {
        return createBuilder(request)
                .setMethod(body.method())
                .setMethodUse(MethodUse.METHOD_USE_CHANGE)
                .setReason("Method changed to %s by %s: %s"
                        .formatted(body.method(), request.getPrincipal().name(), body.reason()))
                .build();
    }

    private static VersionRequest.Builder createBuilder(Request request) {
        Matcher wait = WAIT_PREFERENCE.matcher(
                request.findHeader(ApiRequest.PREFER_HEADER).orElse(""));
        return VersionRequest.newBuilder()
                .setEventId(request.getPathParameter("event_id"))
                .setRequestId(request.getIdempotencyKey())
                .setWaitSeconds(wait.find() ? Math.clamp(Long.parseLong(wait.group(1)), 1, MAX_WAIT_SECONDS) : 0);
    }
}
