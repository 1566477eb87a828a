package io.gridshed.migration.v4.device;

import org.jspecify.annotations.Nullable;

/** What a node encodes of a {@link DesiredStateV4}, from the record or from a reusable cursor over its shadows. */
public interface DesiredStateViewV4 {
    long getEpoch();

    long getIndex();

    String eventId();

    int eventRevision();

    /** Returns null for a release. */
    ActionV4.@Nullable Curtailment getCurtailment();

    /** Returns {@link ActionV4.Release#releaseAtMillis}, or 0 for a curtailment. */
    long getReleaseAtMillis();

    /** Returns {@link ComfortLimitV4#toPackedInt}. */
    int getPackedComfortLimit();

    long notBeforeMillis();

    long expiresAtMillis();

    default boolean isCurtailment() {
        return getCurtailment() != null;
    }

    /** Returns an immutable copy. */
    default DesiredStateV4 toState() {
        ActionV4 action = getCurtailment();
        if (action == null) {
            action = getReleaseAtMillis() == 0 ? ActionV4.RELEASE : new ActionV4.Release(getReleaseAtMillis());
        }
        return new DesiredStateV4(
                new SequenceNumberV4(getEpoch(), getIndex()),
                eventId(),
                eventRevision(),
                action,
                ComfortLimitV4.fromPackedInt(getPackedComfortLimit()),
                notBeforeMillis(),
                expiresAtMillis());
    }
}
