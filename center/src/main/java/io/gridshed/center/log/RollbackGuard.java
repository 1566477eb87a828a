package io.gridshed.center.log;

import io.gridshed.centerstate.CenterState;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import java.util.Set;

/**
 * Decides what a center may do once it knows that it has lost committed entries. It answers no request, because the lost entries may
 * have decided the same key, or changed what the request refers to.
 */
public final class RollbackGuard {
    /** These can release devices or end an access, so they are committed although they are never acknowledged. */
    private static final Set<String> ATTEMPTED_ACTIONS = Set.of(
            "amend_event",
            "cancel_event",
            "cancel_all_events",
            "openadr_amend_event",
            "openadr_cancel_event",
            "openadr_delete_event",
            "revoke_token");

    private RollbackGuard() {}

    /** Returns whether the archive or a cell has proven that the center's log lacks committed entries. */
    public static boolean isRolledBack(CenterReplica replica) {
        return replica.readState(state -> isRolledBack(replica, state));
    }

    /** For a caller that holds the lock of {@code state}. */
    public static boolean isRolledBack(CenterReplica replica, CenterState state) {
        return replica.conflictsWithArchive() || state.getCells().hasCenterRollback();
    }

    public static boolean isAttempted(String action) {
        return ATTEMPTED_ACTIONS.contains(action);
    }

    /** @throws ProblemException if {@link #isRolledBack} */
    public static void checkNotRolledBack(CenterReplica replica) {
        if (isRolledBack(replica)) {
            throw createException();
        }
    }

    public static ProblemException createException() {
        return ProblemType.CENTER_ROLLED_BACK.createException(
                "The center has lost committed changes, as after a start from old disks, so it cannot confirm any request, and the"
                        + " regions may run events that it does not know. Send cancels and exemptions to each region's own API, as in"
                        + " 'gridshed event cancel-all --site REGION'. Then restore the center with 'gridshed archive restore --site"
                        + " center', and repeat the request.");
    }
}
