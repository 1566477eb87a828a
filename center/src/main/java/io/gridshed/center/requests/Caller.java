package io.gridshed.center.requests;

import io.gridshed.server.http.Request;

/**
 * Who requests a change, and under which idempotency key.
 *
 * @param principal the name that the audit log records
 * @param tokenId the token that authenticated the request, or empty for the center's own work
 */
public record Caller(String principal, String requestId, String tokenId) {
    public Caller(String principal, String requestId) {
        this(principal, requestId, "");
    }

    public static Caller fromRequest(Request request) {
        return new Caller(
                request.getPrincipal().name(),
                request.getIdempotencyKey(),
                request.getPrincipal().tokenId());
    }
}
