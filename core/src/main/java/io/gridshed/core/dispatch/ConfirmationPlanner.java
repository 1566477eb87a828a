package io.gridshed.core.dispatch;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.ConfirmationsEntry;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Selects the observed confirmations that the control log needs, because they end a curtailment period. */
public final class ConfirmationPlanner {
    private ConfirmationPlanner() {}

    /** Returns nothing if an entry would change no period. The entry's time must be read after this call. */
    public static Optional<ConfirmationsEntry> planEntry(RegionObservations observations, long nowMillis) {
        RegionState state = observations.state();
        long appliedIndex = state.getAppliedIndex();
        RoaringBitmap confirmed = observations.filterConfirmedDevices(state.findUnconfirmedDevices());
        return confirmed.isEmpty() && !state.hasExpiredPeriods(nowMillis)
                ? Optional.empty()
                : Optional.of(ConfirmationsEntry.newBuilder()
                        .setDevices(Bitmaps.encodeBitmap(confirmed))
                        .setObservedLogIndex(appliedIndex)
                        .build());
    }
}
