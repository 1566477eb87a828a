package io.gridshed.cellstate.selection;

import java.util.Optional;

/** Tells a region's leader which devices report. One background task calls it, so it may block. */
@FunctionalInterface
public interface PresenceSource {
    /** Returns nothing if presence is unknown. The committed presence then stays as it is. */
    Optional<Presence> findPresence(long nowMillis);
}
