package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRevision;

/**
 * Detects a decrease whose rebound exceeds the new target. Forecast errors, and the commands that offset the rebound,
 * are then proportional to the decrease instead of the target.
 */
final class LargeDecrease {
    /** A decrease is large if the earlier target exceeds this multiple of the present one, that is, above 50%. */
    private static final double MINIMUM_TARGET_RATIO = 2;

    /** An earlier target counts in full for one preview interval, and its weight falls by 1 over this many more. */
    private static final double EXPIRY_HOURS = 3;

    /** The replacements of rebounding devices rebound in turn, so this weight remains until the event ends. */
    private static final double MINIMUM_WEIGHT = 0.25;

    private LargeDecrease() {}

    /**
     * Returns by how much the recent targets of {@code event} exceed {@link #MINIMUM_TARGET_RATIO} times its present one,
     * or 0. It depends only on the event's revisions.
     */
    static double computeExcessWatts(CellEvent event, long nowMillis, DispatchSettings settings) {
        long beginMillis = CommandTimes.getPlannedBeginMillis(event);
        double thresholdWatts = MINIMUM_TARGET_RATIO * event.getSpec().getTargetWatts();
        double excessWatts = 0;
        long replacedMillis = nowMillis;
        for (EventRevision revision : event.revisions().reversed()) {
            double ageHours = (double) (nowMillis - replacedMillis)
                    / settings.previewInterval().toMillis();
            double weight = Math.clamp(1 - (ageHours - 1) / EXPIRY_HOURS, MINIMUM_WEIGHT, 1);
            excessWatts = Math.max(excessWatts, weight * (revision.spec().getTargetWatts() - thresholdWatts));
            if (revision.timeMillis() <= beginMillis) {
                break;
            }
            replacedMillis = revision.timeMillis();
        }
        return excessWatts;
    }
}
