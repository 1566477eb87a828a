package io.gridshed.center.reconciliation;

import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.replication.LogUnavailableException;
import java.util.EnumSet;
import java.util.Set;

/** A region rejected a change. The change stays undelivered, and is sent again. */
final class RejectedChangeException extends RuntimeException {
    /** These last until the cell or the center has caught up with a rebuild or a restore, as its health shows. */
    private static final Set<Rejection> FENCE_REJECTIONS = EnumSet.of(
            Rejection.REJECTION_NO_EPOCH,
            Rejection.REJECTION_STALE_EPOCH,
            Rejection.REJECTION_WRONG_CELL,
            Rejection.REJECTION_REBUILDING);

    private RejectedChangeException(String message) {
        super(message);
    }

    static void checkAccepted(String region, ControlResult result) {
        if (result.getRejection() != Rejection.REJECTION_NONE) {
            String message = "region=%s rejected a change with %s: %s"
                    .formatted(region, result.getRejection(), result.getDetail());
            throw FENCE_REJECTIONS.contains(result.getRejection())
                    ? new LogUnavailableException(message)
                    : new RejectedChangeException(message);
        }
    }
}
