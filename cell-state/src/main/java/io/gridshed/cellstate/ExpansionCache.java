package io.gridshed.cellstate;

import com.google.common.base.Suppliers;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.cellstate.selection.RoundExpander;
import io.gridshed.proto.cell.RoundEntry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the expansion of the newest compact round from its announcement until it is applied. A compact round names its event, its
 * previous round and its candidate table, and those determine its basis. Thread-safe.
 */
final class ExpansionCache {
    private record Expansion(RoundEntry compact, Supplier<RoundEntry> expanded) {}

    private @Nullable Expansion newest;

    /** Returns {@link RoundExpander#expandRound}, and waits for another thread that is computing it. A failure is not kept. */
    RoundEntry expandRound(RoundBasis basis, RoundEntry compact) {
        return findExpansion(basis, compact).expanded().get();
    }

    synchronized void discardExpansion(RoundEntry compact) {
        if (newest != null && newest.compact().equals(compact)) {
            newest = null;
        }
    }

    private synchronized Expansion findExpansion(RoundBasis basis, RoundEntry compact) {
        if (newest == null || !newest.compact().equals(compact)) {
            newest = new Expansion(compact, Suppliers.memoize(() -> RoundExpander.expandRound(basis, compact)));
        }
        return newest;
    }
}
