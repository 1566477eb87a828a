package io.gridshed.migration.v4.device;

import org.jspecify.annotations.Nullable;

/**
 * The whole desired state of one device. No field changes without a new sequence number.
 *
 * @param eventId the event that the state belongs to, or the empty string
 * @param notBeforeMillis the region time before which a curtailment does not start; 0 for immediately
 * @param expiresAtMillis the end of a curtailment's lease, in region time; a device ignores it in a release
 */
public record DesiredStateV4(
        SequenceNumberV4 sequenceNumber,
        String eventId,
        int eventRevision,
        ActionV4 action,
        ComfortLimitV4 comfortLimit,
        long notBeforeMillis,
        long expiresAtMillis)
        implements DesiredStateViewV4 {

    public DesiredStateV4 {
        LimitsV4.checkIdentifier("eventId", eventId);
        LimitsV4.checkRange("eventRevision", eventRevision, 0, Integer.MAX_VALUE);
        LimitsV4.checkTime("notBeforeMillis", notBeforeMillis);
        LimitsV4.checkTime("expiresAtMillis", expiresAtMillis);
    }

    /** Returns an immediate release that belongs to no event: the state of a newly enrolled device. */
    public static DesiredStateV4 createIdle(SequenceNumberV4 sequenceNumber) {
        return new DesiredStateV4(sequenceNumber, "", 0, ActionV4.RELEASE, ComfortLimitV4.APPLIANCE_DEFAULT, 0, 0);
    }

    @Override
    public long getEpoch() {
        return sequenceNumber.epoch();
    }

    @Override
    public long getIndex() {
        return sequenceNumber.index();
    }

    @Override
    public int getPackedComfortLimit() {
        return comfortLimit.toPackedInt();
    }

    @Override
    public ActionV4.@Nullable Curtailment getCurtailment() {
        return action instanceof ActionV4.Curtailment curtailment ? curtailment : null;
    }

    @Override
    public long getReleaseAtMillis() {
        return action instanceof ActionV4.Release release ? release.releaseAtMillis() : 0;
    }
}
