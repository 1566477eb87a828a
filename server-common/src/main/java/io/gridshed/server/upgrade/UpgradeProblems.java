package io.gridshed.server.upgrade;

import io.gridshed.client.http.ProblemType;

/** The refusal of a feature that nodes of the previous release could not apply. */
public final class UpgradeProblems {
    private UpgradeProblems() {}

    /**
     * Fails with status 409 unless {@code isAtLeastVersion7}.
     *
     * @param feature the subject of the message, such as {@code "Adding a cell"}
     */
    public static void requireVersion7(boolean isAtLeastVersion7, String feature) {
        if (!isAtLeastVersion7) {
            throw ProblemType.REFUSED.createException(
                    feature
                            + " needs cluster version 7. Upgrade every node and connector, then run 'gridshed cluster upgrade finalize'.");
        }
    }
}
