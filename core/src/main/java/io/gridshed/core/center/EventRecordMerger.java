package io.gridshed.core.center;

import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;

/**
 * Merges the recovery record of an event into a restored center. The record is the state that a request has committed, so
 * it is not validated again. Each region decides on delivery whether a revision comes too late, as after a restart.
 */
final class EventRecordMerger {
    private final EventTable events;

    EventRecordMerger(EventTable events) {
        this.events = events;
    }

    void mergeRecord(EventRecord record) {
        EventRecord known = events.findEvent(record.getEventId()).orElse(null);
        if (known == null) {

            return;
        }
        EventRecord.Builder event = known.toBuilder()
                .setName(record.getName())
                .clearNamedRegions()
                .addAllNamedRegions(record.getNamedRegionsList())
                .clearLeftOutRegions()
                .addAllLeftOutRegions(record.getLeftOutRegionsList())
                .setQuotedCapacityWatts(record.getQuotedCapacityWatts())
                .setUnreportedRatedWatts(record.getUnreportedRatedWatts());
        // A region that has cancelled by itself takes the revision of the center's cancel, but not its content.
        if (record.getRevision() > known.getRevision() || (record.getIsCancelled() && !known.getIsCancelled())) {
            copyRevision(record, event);
        }
        if (record.getIsCancelled()) {
            event.setIsCancelled(true)
                    .setCancelMillis(record.getCancelMillis())
                    .setCancelRampMillis(Math.min(
                            record.getCancelRampMillis(),
                            known.getIsCancelled() ? known.getCancelRampMillis() : Long.MAX_VALUE));
        }
        record.getSharesMap().forEach((region, recorded) -> {
            Share share = known.getSharesOrDefault(region, recorded);
            if (share.getDeliveredRevision() >= recorded.getRevision()) {
                event.putShares(region, share);
                return;
            }
            event.putShares(
                    region,
                    share.toBuilder()
                            .setRevision(event.getRevision())
                            .setIsOutOfScope(recorded.getIsOutOfScope())
                            .setWatts(scaleWatts(recorded.getWatts(), record.getTargetWatts(), event.getTargetWatts()))
                            .setHardEndMillis(Math.max(share.getHardEndMillis(), recorded.getHardEndMillis()))
                            .build());
        });
        events.putEvent(event.build());
    }

    /** Returns a share of {@code oldTargetWatts} as an amend to {@code newTargetWatts} leaves it. A target of 0 is unknown. */
    static long scaleWatts(long shareWatts, long oldTargetWatts, long newTargetWatts) {
        return oldTargetWatts == 0 || newTargetWatts == 0
                ? shareWatts
                : Math.round((double) shareWatts / oldTargetWatts * newTargetWatts);
    }

    private static void copyRevision(EventRecord record, EventRecord.Builder event) {
        event.setRevision(Math.max(record.getRevision(), event.getRevision()))
                .setTargetWatts(record.getTargetWatts())
                .setStartMillis(record.getStartMillis())
                .setEndMillis(record.getEndMillis())
                .setRestoreWindowMillis(record.getRestoreWindowMillis())
                .setCommandLimitPercent(record.getCommandLimitPercent())
                .clearSteps()
                .addAllSteps(record.getStepsList())
                .setScope(record.getScope())
                .setPriority(record.getPriority())
                .clearAmendedValues()
                .addAllAmendedValues(record.getAmendedValuesList());
    }
}
