package io.gridshed.center.openadr;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.client.http.ProblemType;

/**
 * This node's knowledge of the present time. A clock that no region has checked may be ahead by any amount.
 *
 * @param earliestMillis a time that has passed. It equals {@code nowMillis} if the clock is checked.
 */
record PresentTime(long earliestMillis, long nowMillis, boolean isUnchecked) {
    static PresentTime readTime(CenterReplica replica) {
        boolean isUnchecked = replica.getTimeSource().isUnchecked();
        long nowMillis = replica.getEpochMillis();
        return new PresentTime(isUnchecked ? replica.getEarliestEpochMillis() : nowMillis, nowMillis, isUnchecked);
    }

    /** Fails a request with a status that makes the client repeat it, if its effect depends on an unchecked clock. */
    void requireCheckedClock(boolean dependsOnClock) {
        if (dependsOnClock && isUnchecked) {
            throw ProblemType.UNAVAILABLE.createException("The effect of this revision depends on the present time,"
                    + " and this node reaches no region to check its clock. Nothing has changed; repeat the request.");
        }
    }
}
