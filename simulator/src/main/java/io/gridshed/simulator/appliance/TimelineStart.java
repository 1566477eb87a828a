package io.gridshed.simulator.appliance;

/** The time from which a fleet's {@code start_at_s} values count. Thread-safe. */
final class TimelineStart {
    /** Later than any simulated time, and low enough that an offset can be added. */
    static final long NOT_STARTED = Long.MAX_VALUE / 2;

    private volatile long startMillis;

    TimelineStart(long startMillis) {
        this.startMillis = startMillis;
    }

    void setStartMillis(long timeMillis) {
        startMillis = timeMillis;
    }

    long toWallMillis(double timelineSeconds) {
        return startMillis + Math.min(NOT_STARTED, Math.round(timelineSeconds * 1000));
    }
}
