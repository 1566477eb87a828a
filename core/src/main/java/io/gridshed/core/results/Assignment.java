package io.gridshed.core.results;

/**
 * One addition of a device to an event, with the period for which the device was commanded to curtail. The period is empty
 * if the device was released before it began.
 *
 * @param eventIndex identifies the event among those that are compared
 */
record Assignment(int eventIndex, long logIndex, long beginMillis, long endMillis) {
    boolean hasCurtailed() {
        return beginMillis < endMillis;
    }

    long countCurtailedMillis(long fromMillis, long toMillis) {
        return Math.max(0, Math.min(endMillis, toMillis) - Math.max(beginMillis, fromMillis));
    }

    Assignment withReleaseAt(long releaseMillis) {
        return new Assignment(eventIndex, logIndex, beginMillis, Math.min(endMillis, releaseMillis));
    }
}
