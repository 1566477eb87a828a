package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.registry.format.Bitmaps;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Selects the observed confirmations that the control log needs, because they end a curtailment period. */
public final class ConfirmationPlanner {
    private ConfirmationPlanner() {}

    /** Returns nothing if an entry would change no period. The entry's time must be read after this call. */
    public static Optional<ConfirmationsEntry> planEntry(CellObservations observations, long nowMillis) {
        CellState state = observations.state();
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
