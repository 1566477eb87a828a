package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntry;
import java.util.Optional;

/** Supplies the listed form of a committed round that this replica cannot derive. */
@FunctionalInterface
public interface ListedRoundSourceV4 {
    /** Returns {@code compact} as a replica that derived it has applied it. It runs on the apply thread, and may block. */
    Optional<RoundEntry> findListedRound(long logIndex, RoundEntry compact);
}
