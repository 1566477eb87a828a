package io.gridshed.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * The whole desired state of one device. No field changes without a new sequence number.
 *
 * @param eventId the event that the state belongs to, or the empty string
 * @param notBeforeMillis the region time before which a curtailment does not start; 0 for immediately
 * @param expiresAtMillis the end of a curtailment's lease, in region time; a device ignores it in a release
 * @param startByMillis the region time from which the curtailment only continues a running one; 0 for no such limit
 */
public record DesiredState(
        SequenceNumber sequenceNumber,
        String eventId,
        int eventRevision,
        Action action,
        ComfortLimit comfortLimit,
        long notBeforeMillis,
        long expiresAtMillis,
        long startByMillis)
        implements DesiredStateView {

    public DesiredState {
        Limits.checkIdentifier("eventId", eventId);
        Limits.checkRange("eventRevision", eventRevision, 0, Integer.MAX_VALUE);
        Limits.checkTime("notBeforeMillis", notBeforeMillis);
        Limits.checkTime("expiresAtMillis", expiresAtMillis);
        Limits.checkTime("startByMillis", startByMillis);
    }

    /** Creates a state without {@code startByMillis}. */
    public DesiredState(
            SequenceNumber sequenceNumber,
            String eventId,
            int eventRevision,
            Action action,
            ComfortLimit comfortLimit,
            long notBeforeMillis,
            long expiresAtMillis) {
        this(sequenceNumber, eventId, eventRevision, action, comfortLimit, notBeforeMillis, expiresAtMillis, 0);
    }

    public DesiredState withStartBy(long newStartByMillis) {
        return newStartByMillis == startByMillis
                ? this
                : new DesiredState(
                        sequenceNumber,
                        eventId,
                        eventRevision,
                        action,
                        comfortLimit,
                        notBeforeMillis,
                        expiresAtMillis,
                        newStartByMillis);
    }

    /** Returns an immediate release that belongs to no event: the state of a newly enrolled device. */
    public static DesiredState createIdle(SequenceNumber sequenceNumber) {
        return new DesiredState(sequenceNumber, "", 0, Action.RELEASE, ComfortLimit.APPLIANCE_DEFAULT, 0, 0);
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
    public Action.@Nullable Curtailment getCurtailment() {
        return action instanceof Action.Curtailment curtailment ? curtailment : null;
    }

    @Override
    public long getReleaseAtMillis() {
        return action instanceof Action.Release release ? release.releaseAtMillis() : 0;
    }
}
