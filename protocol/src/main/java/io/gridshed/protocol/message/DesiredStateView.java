package io.gridshed.protocol.message;

import org.jspecify.annotations.Nullable;

/** What a node encodes of a {@link DesiredState}, from the record or from a reusable cursor over its shadows. */
public interface DesiredStateView {
    long getEpoch();

    long getIndex();

    String eventId();

    int eventRevision();

    /** Returns null for a release. */
    Action.@Nullable Curtailment getCurtailment();

    /** Returns {@link Action.Release#releaseAtMillis}, or 0 for a curtailment. */
    long getReleaseAtMillis();

    /** Returns {@link ComfortLimit#toPackedInt}. */
    int getPackedComfortLimit();

    long notBeforeMillis();

    long expiresAtMillis();

    long startByMillis();

    default boolean isCurtailment() {
        return getCurtailment() != null;
    }

    /** Returns an immutable copy. */
    default DesiredState toState() {
        Action action = getCurtailment();
        if (action == null) {
            action = getReleaseAtMillis() == 0 ? Action.RELEASE : new Action.Release(getReleaseAtMillis());
        }
        return new DesiredState(
                new SequenceNumber(getEpoch(), getIndex()),
                eventId(),
                eventRevision(),
                action,
                ComfortLimit.fromPackedInt(getPackedComfortLimit()),
                notBeforeMillis(),
                expiresAtMillis(),
                startByMillis());
    }
}
