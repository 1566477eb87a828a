package io.gridshed.center.service;

/** Commits an audit entry for a request that a client may repeat, or throws. */
@FunctionalInterface
public interface RequestAuditor {
    /**
     * Adds no entry if one with the same caller, action and arguments exists.
     *
     * @param arguments a JSON-serializable value
     */
    void recordRequest(Caller caller, String action, Object arguments);
}
