package io.gridshed.centerstate;

import io.gridshed.proto.center.AmendedValues;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;

/** Derives what a region sheds under the revisions that it may hold while the newest is undelivered. */
public final class FollowedShares {
    private FollowedShares() {}

    /** Returns the lowest target of {@code region} under the replaced revisions that it may hold, or infinity if there are none. */
    public static double computeWatts(EventRecord event, String region, long nowMillis) {
        Share share = event.getSharesOrThrow(region);
        if (share.getDeliveredRevision() == 0) {
            return 0;
        }
        return event.getAmendedValuesList().stream()
                .filter(values -> values.getAmendRevision() > share.getDeliveredRevision())
                .mapToDouble(values -> (double) values.getShareWattsOrDefault(region, 0)
                        / Math.max(1, values.getTargetWatts())
                        * getTargetWatts(values, Math.max(nowMillis, event.getStartMillis())))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private static long getTargetWatts(AmendedValues values, long timeMillis) {
        return EventSchedules.getTargetWatts(
                EventRecord.newBuilder()
                        .setStartMillis(values.getStartMillis())
                        .setEndMillis(values.getEndMillis())
                        .setTargetWatts(values.getTargetWatts())
                        .addAllSteps(values.getStepsList()),
                timeMillis);
    }
}
