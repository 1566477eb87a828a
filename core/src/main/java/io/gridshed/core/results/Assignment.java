package io.gridshed.core.results;

import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.region.AssignmentChange;

/**
 * One addition of a device to an event, with the period for which the device was commanded to curtail. The period is empty
 * if the device was released before it began.
 *
 * @param eventIndex identifies the event among those that are compared
 * @param restoreMillis the latest end of the period for a device that does not receive the release
 * @param releaseLogIndex {@link Long#MAX_VALUE} if the device was not released
 */
record Assignment(
        int eventIndex, long logIndex, long beginMillis, long endMillis, long restoreMillis, long releaseLogIndex) {
    Assignment(int eventIndex, long logIndex, long beginMillis, long restoreMillis) {
        this(eventIndex, logIndex, beginMillis, restoreMillis, restoreMillis, Long.MAX_VALUE);
    }

    boolean hasCurtailed() {
        return beginMillis < endMillis;
    }

    long countCurtailedMillis(long fromMillis, long toMillis) {
        return Math.max(0, Math.min(endMillis, toMillis) - Math.max(beginMillis, fromMillis));
    }

    Assignment withRelease(AssignmentChange release) {
        return new Assignment(
                eventIndex,
                logIndex,
                beginMillis,
                Math.min(endMillis, release.timeMillis()),
                Math.min(restoreMillis, release.timeMillis() + ReadingMarkers.MAX_LEASE_MILLIS),
                release.logIndex());
    }

    /** Returns the assignment as it is known to a device that has applied the log up to {@code appliedIndex}. */
    Assignment limitToIndex(long appliedIndex) {
        return releaseLogIndex <= appliedIndex
                ? this
                : new Assignment(eventIndex, logIndex, beginMillis, restoreMillis);
    }
}
