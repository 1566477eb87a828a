package io.gridshed.server.auth;

/** Commits an entry to the audit log, or throws. */
@FunctionalInterface
public interface AuditRecorder {
    /** @param arguments a JSON-serializable value */
    void recordAction(String principal, String action, Object arguments);
}
