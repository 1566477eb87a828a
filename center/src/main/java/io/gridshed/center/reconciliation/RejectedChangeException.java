package io.gridshed.center.reconciliation;

import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.Rejection;

/** A region rejected a change. The change stays undelivered, and is sent again. */
final class RejectedChangeException extends RuntimeException {
    private RejectedChangeException(String message) {
        super(message);
    }

    static void checkAccepted(String region, ControlResult result) {
        if (result.getRejection() != Rejection.REJECTION_NONE) {
            throw new RejectedChangeException("region=%s rejected a change with %s: %s"
                    .formatted(region, result.getRejection(), result.getDetail()));
        }
    }
}
