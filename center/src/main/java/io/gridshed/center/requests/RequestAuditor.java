package io.gridshed.center.requests;

import io.gridshed.proto.center.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Commits an audit entry for a request that a client may repeat, or throws. */
@FunctionalInterface
public interface RequestAuditor {
    /**
     * Adds no entry for a repetition, and throws if the caller's key belongs to another request.
     *
     * @param arguments a JSON-serializable value
     * @param deviceIds the entry's subject
     * @param findRefusal is not called for a repetition. Its refusal is recorded in the entry, and thrown for the request and each repetition.
     * @return false if the request repeats one that release 0.2.0 recorded. Such an entry does not say whether it was refused.
     */
    boolean recordRequest(
            Caller caller,
            String action,
            Object arguments,
            Collection<String> deviceIds,
            Supplier<Optional<Refusal>> findRefusal);

    default boolean recordRequest(
            Caller caller, String action, Object arguments, Supplier<Optional<Refusal>> findRefusal) {
        return recordRequest(caller, action, arguments, List.of(), findRefusal);
    }

    /** Records a request that has no precondition. */
    default void recordRequest(Caller caller, String action, Object arguments) {
        var _ = recordRequest(caller, action, arguments, Optional::empty);
    }
}
