package io.gridshed.core.center;

import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;

/**
 * Moves shares between regions without a time at which both hold them. A region whose fraction of the target rises keeps the old
 * one, until every region whose fraction falls has applied that.
 */
public final class DeferredIncreases {
    /** Each share is rounded to a watt. */
    private static final long TOLERANCE_WATTS = 2;

    private DeferredIncreases() {}

    /** Returns the part of {@code share} that its region is told to shed. */
    public static long getGrantedWatts(EventRecord event, Share share) {
        return share.hasMaxTargetFraction()
                ? Math.min(share.getWatts(), Math.round(share.getMaxTargetFraction() * event.getTargetWatts()))
                : share.getWatts();
    }

    public static boolean hasDeferredIncrease(EventRecord event) {
        return event.getSharesMap().values().stream()
                .anyMatch(share -> share.hasMaxTargetFraction() && !EventTable.isClosed(share));
    }

    /** Returns {@code revised}, the next revision of {@code current}, with the increases deferred if a decrease is unconfirmed. */
    static EventRecord deferIncreases(EventRecord current, EventRecord revised) {
        EventRecord.Builder deferred = revised.toBuilder();
        revised.getSharesMap().forEach((region, share) -> {
            double heldFraction =
                    (double) getGrantedWatts(current, current.getSharesOrDefault(region, Share.getDefaultInstance()))
                            / Math.max(1, current.getTargetWatts());
            double increaseWatts = share.getWatts() - heldFraction * revised.getTargetWatts();
            if (EventTable.isClosed(share) && !hasDeferredIncrease(current)) {
                // No increase depends on a decrease that the region refused earlier.
                deferred.putShares(
                        region, share.toBuilder().clearDecreaseRevision().build());
            } else if (share.getRevision() == revised.getRevision() && Math.abs(increaseWatts) > TOLERANCE_WATTS) {
                deferred.putShares(
                        region,
                        (increaseWatts > 0
                                        ? share.toBuilder().setMaxTargetFraction(heldFraction)
                                        : share.toBuilder().setDecreaseRevision(revised.getRevision()))
                                .build());
            }
        });
        return hasUnconfirmedDecrease(deferred.build()) ? deferred.build() : revised;
    }

    /** Returns {@code event} with a revision that grants the deferred increases, once every decrease is applied. */
    static EventRecord grantIncreases(EventRecord event) {
        if (event.getIsCancelled() || !hasDeferredIncrease(event)) {
            return event;
        }
        if (hasUnconfirmedDecrease(event)) {
            boolean isRefused = event.getSharesMap().values().stream()
                    .filter(DeferredIncreases::isDecreaseUnconfirmed)
                    .allMatch(EventTable::isClosed);
            return isRefused ? discardIncreases(event) : event;
        }
        EventRecord.Builder granted = event.toBuilder().setRevision(event.getRevision() + 1);
        event.getSharesMap().forEach((region, share) -> {
            if (share.hasMaxTargetFraction() && !EventTable.isClosed(share)) {
                EventTable.reviseShare(event, granted, region, share.getWatts());
            }
        });
        removeDeferrals(granted);
        return granted.build();
    }

    /** Grants the whole share to each region that gets the newest revision of {@code event}. */
    static void removeDeferrals(EventRecord.Builder event) {
        event.build().getSharesMap().forEach((region, share) -> {
            if (share.hasMaxTargetFraction() && share.getRevision() == event.getRevision()) {
                event.putShares(
                        region, share.toBuilder().clearMaxTargetFraction().build());
            }
        });
    }

    /** A region that refuses its decrease has cancelled or ended the event, and such a share is not redistributed. */
    private static EventRecord discardIncreases(EventRecord event) {
        EventRecord.Builder discarded = event.toBuilder();
        event.getSharesMap()
                .forEach((region, share) -> discarded.putShares(
                        region,
                        share.toBuilder()
                                .setWatts(getGrantedWatts(event, share))
                                .clearMaxTargetFraction()
                                .clearDecreaseRevision()
                                .build()));
        return discarded.build();
    }

    private static boolean hasUnconfirmedDecrease(EventRecord event) {
        return event.getSharesMap().values().stream().anyMatch(DeferredIncreases::isDecreaseUnconfirmed);
    }

    public static boolean isDecreaseUnconfirmed(Share share) {
        return share.getAppliedRevision() < share.getDecreaseRevision();
    }
}
