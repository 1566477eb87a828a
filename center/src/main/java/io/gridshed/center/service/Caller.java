package io.gridshed.center.service;

/**
 * Who requests a change, and under which idempotency key.
 *
 * @param principal the name that the audit log records
 */
public record Caller(String principal, String requestId) {}
