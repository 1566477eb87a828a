package io.gridshed.center.service;

import io.gridshed.server.http.Request;

/**
 * Who requests a change, and under which idempotency key.
 *
 * @param principal the name that the audit log records
 */
public record Caller(String principal, String requestId) {
    public static Caller fromRequest(Request request) {
        return new Caller(request.getPrincipal().name(), request.getIdempotencyKey());
    }
}
