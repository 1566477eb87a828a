package io.gridshed.cellstate;

import io.gridshed.proto.cell.RegistryChange;

/** Selects the registry changes that the center sends only once it has archived them. */
public final class GatedChanges {
    private GatedChanges() {}

    /** The others add to sets that only grow, which a restored center takes from the cells or derives again. */
    public static boolean isGated(RegistryChange change) {
        return !change.hasAddRestriction()
                && !change.hasRemoveRestrictions()
                && !change.hasNarrowRestriction()
                && !change.hasRevokeTokens()
                && !change.hasEndOptOutsEventId();
    }
}
