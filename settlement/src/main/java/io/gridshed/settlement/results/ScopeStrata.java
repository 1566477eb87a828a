package io.gridshed.settlement.results;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ScopeRecords;
import io.gridshed.settlement.verification.VerificationParameters;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * A concurrent event for some feeders or substations changes their share in one arm of a stratum. The stratum is therefore divided at
 * the border of such scopes, and each part is compared with its own controls.
 */
final class ScopeStrata {
    /** A part with fewer controls has no variance. */
    private static final int MIN_CONTROL_COUNT = 2;

    private ScopeStrata() {}

    /** Returns the candidates that form the second part of their stratum. */
    static RoaringBitmap findSeparatedDevices(
            Strata strata,
            RoaringBitmap treated,
            List<CellEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters) {
        var labelled = new RoaringBitmap();
        var unavailable = new RoaringBitmap();
        for (CellEvent other : otherEvents) {
            if (ScopeRecords.hasLabels(other.getSpec().getScope())
                    && RoaringBitmap.intersects(other.selectedDevices(), strata.getCandidates())
                    && WindowIntervals.overlapsWindow(
                            EventWindow.computeWindow(other, parameters.intervalSeconds()), parameters)) {
                labelled.or(registry.findLabelledDevices(other.getSpec()));
                unavailable.or(other.selectedDevices());
            }
        }
        var separated = new RoaringBitmap();
        if (unavailable.isEmpty()) {
            return separated;
        }
        unavailable.or(treated);
        for (int stratum = 0; stratum < strata.getStratumCount(); stratum++) {
            RoaringBitmap inScope = RoaringBitmap.and(strata.getMembers(stratum), labelled);
            RoaringBitmap outOfScope = RoaringBitmap.andNot(strata.getMembers(stratum), inScope);
            if (!outOfScope.isEmpty()
                    && isMeasurable(inScope, treated, unavailable)
                    && isMeasurable(outOfScope, treated, unavailable)) {
                separated.or(inScope);
            }
        }
        return separated;
    }

    private static boolean isMeasurable(RoaringBitmap part, RoaringBitmap treated, RoaringBitmap unavailable) {
        return !RoaringBitmap.intersects(part, treated)
                || RoaringBitmap.andNotCardinality(part, unavailable) >= MIN_CONTROL_COUNT;
    }
}
