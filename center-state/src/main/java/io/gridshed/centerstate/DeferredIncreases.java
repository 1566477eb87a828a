package io.gridshed.centerstate;

import com.google.common.collect.Maps;
import io.gridshed.proto.center.AmendedValues;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.List;
import java.util.Map;

/**
 * Moves shares between regions without a time at which both hold them. A region whose fraction of the target rises keeps the old
 * one, and gets the rest as the regions whose fractions fall apply that.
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
        revised.getSharesMap().forEach((region, revisedShare) -> {
            // An earlier decrease counts only while an increase depends on it.
            Share share = hasDeferredIncrease(current)
                    ? revisedShare
                    : revisedShare.toBuilder().clearDecreaseRevision().build();
            deferred.putShares(region, share);
            double heldFraction =
                    (double) getGrantedWatts(current, current.getSharesOrDefault(region, Share.getDefaultInstance()))
                            / Math.max(1, current.getTargetWatts());
            double increaseWatts = share.getWatts() - heldFraction * revised.getTargetWatts();
            if ((hasDeferredIncrease(current) || !EventTable.isClosed(share))
                    && share.getRevision() == revised.getRevision()
                    && Math.abs(increaseWatts) > TOLERANCE_WATTS) {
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

    /**
     * Returns {@code event} with a revision that grants the deferred increases, as far as the decreases are applied.
     *
     * @param replacedValues those that {@code event} had before the last delivery, which may have removed them
     */
    static EventRecord grantIncreases(EventRecord event, List<AmendedValues> replacedValues) {
        if (event.getIsCancelled() || !hasDeferredIncrease(event)) {
            return event;
        }
        if (hasUnconfirmedDecrease(event)) {
            boolean isRefused = event.getSharesMap().values().stream()
                    .filter(DeferredIncreases::isDecreaseUnconfirmed)
                    .allMatch(EventTable::isClosed);
            return isRefused
                    ? discardIncreases(grantPartialIncreases(event, computeUnrefusedWatts(event, replacedValues)))
                    : grantPartialIncreases(event, computeConfirmedWatts(event));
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

    /** Returns the part of the deferred increases that no region with an unconfirmed decrease can hold. */
    private static double computeConfirmedWatts(EventRecord event) {
        return sumDeferredWatts(event)
                - event.getSharesMap().entrySet().stream()
                        .filter(entry -> isDecreaseUnconfirmed(entry.getValue()))
                        .mapToDouble(entry -> computeUnconfirmedWatts(event, entry.getKey(), entry.getValue()))
                        .sum();
    }

    /**
     * Returns the part of the deferred increases that the open shares have given each other. With it, they have together at most
     * the fraction of the target that they had before each refused revision.
     */
    private static double computeUnrefusedWatts(EventRecord event, List<AmendedValues> replacedValues) {
        int appliedRevision = event.getSharesMap().values().stream()
                .filter(DeferredIncreases::isDecreaseUnconfirmed)
                .mapToInt(Share::getAppliedRevision)
                .min()
                .orElseThrow();
        Map<String, Share> openShares = Maps.filterValues(event.getSharesMap(), share -> !EventTable.isClosed(share));
        double openFraction = replacedValues.stream()
                .filter(values -> values.getAmendRevision() > appliedRevision)
                .mapToDouble(values -> openShares.keySet().stream()
                        .mapToDouble(region -> getReplacedFraction(values, region))
                        .sum())
                .min()
                .orElse(0);
        long grantedWatts = openShares.values().stream()
                .mapToLong(share -> getGrantedWatts(event, share))
                .sum();
        return Math.min((double) sumDeferredWatts(event), openFraction * event.getTargetWatts() - grantedWatts);
    }

    private static double getReplacedFraction(AmendedValues values, String region) {
        return (double) values.getShareWattsOrDefault(region, 0) / Math.max(1, values.getTargetWatts());
    }

    private static long sumDeferredWatts(EventRecord event) {
        return event.getSharesMap().values().stream()
                .filter(share -> !EventTable.isClosed(share))
                .mapToLong(share -> share.getWatts() - getGrantedWatts(event, share))
                .sum();
    }

    /** Grants {@code availableWatts} of the deferred increases, in proportion. */
    private static EventRecord grantPartialIncreases(EventRecord event, double availableWatts) {
        Map<String, Share> waiting = Maps.filterValues(
                event.getSharesMap(),
                share -> !EventTable.isClosed(share) && getGrantedWatts(event, share) < share.getWatts());
        long deferredWatts = sumDeferredWatts(event);
        if (availableWatts <= TOLERANCE_WATTS * event.getSharesCount()) {
            return event;
        }
        EventRecord.Builder granted = event.toBuilder().setRevision(event.getRevision() + 1);
        waiting.forEach((region, share) -> {
            long heldWatts = getGrantedWatts(event, share);
            double watts = heldWatts + availableWatts * (share.getWatts() - heldWatts) / deferredWatts;
            EventTable.reviseShare(event, granted, region, share.getWatts());
            granted.putShares(
                    region,
                    granted.getSharesOrThrow(region).toBuilder()
                            .setMaxTargetFraction(watts / Math.max(1, event.getTargetWatts()))
                            .build());
        });
        return granted.build();
    }

    /** Returns how much {@code region} may hold beyond what it is granted. The replaced values of a closed share are not kept. */
    private static double computeUnconfirmedWatts(EventRecord event, String region, Share share) {
        double heldFraction = event.getAmendedValuesList().stream()
                .filter(values -> !EventTable.isClosed(share) && values.getAmendRevision() > share.getAppliedRevision())
                .mapToDouble(values -> getReplacedFraction(values, region))
                .max()
                .orElse(1);
        return Math.max(0, heldFraction * event.getTargetWatts() - getGrantedWatts(event, share));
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
