package io.gridshed.agent;

import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.protocol.message.Reading;

/**
 * Turns the meter's running total into readings on the region's interval grid. An interval that was not observed from
 * start to end yields no reading, because a partial one would look like shed load.
 */
final class IntervalMeter {
    /** A slower exchange locates region time too vaguely to improve an existing estimate. */
    private static final long MAX_ROUND_TRIP_MILLIS = 2_000;

    /** Region time that is further behind the recorded intervals was reset. After a smaller step, the meter waits for it. */
    private static final long MIN_RESET_MILLIS = 3_600_000;

    /** How long syncs must show a reset, so that one node with an old time cannot make the device delete readings. */
    private static final long RESET_CONFIRMATION_MILLIS = 300_000;

    private static final long UNSET = Long.MIN_VALUE;
    private static final int JOULES_PER_WATT_HOUR = 3600;

    private DevicePlatform platform;
    private final int intervalMillis;

    /** The estimate of region time minus monotonic time. */
    private long offsetMillis = UNSET;

    /** The next point of the grid, in region time. */
    private long boundaryMillis = UNSET;

    /** The rounded total at the previous boundary. Rounding totals, not differences, loses no energy. */
    private long startWattHours = UNSET;

    /** The monotonic time since which every sync has shown a reset. */
    private long resetSinceMillis = UNSET;

    private long advancedUntilMillis;
    private int curtailedMillis;

    IntervalMeter(DevicePlatform platform, int intervalSeconds, long nowMillis) {
        this.platform = platform;
        this.intervalMillis = intervalSeconds * 1000;
        this.advancedUntilMillis = nowMillis;
    }

    void resumeInterval(long intervalStartMillis, long startEnergyJoules) {
        if (offsetMillis != UNSET
                || intervalStartMillis % intervalMillis != 0
                || intervalStartMillis < platform.getRecordedUntilMillis()) {
            throw new IllegalArgumentException("Cannot resume intervalStartMillis=" + intervalStartMillis
                    + ": it must be an unused point of the grid, given before the first sync");
        }
        boundaryMillis = intervalStartMillis + intervalMillis;
        startWattHours = roundToWattHours(startEnergyJoules);
    }

    /** Call {@link #advanceTime} first. */
    void synchronizeClock(long regionTimeMillis, long requestSentMillis, long nowMillis) {
        long roundTripMillis = nowMillis - requestSentMillis;
        if (offsetMillis != UNSET && roundTripMillis > MAX_ROUND_TRIP_MILLIS) {
            return;
        }
        long estimateMillis = regionTimeMillis + roundTripMillis / 2;
        long toleranceMillis = Math.max(intervalMillis / 4, MAX_ROUND_TRIP_MILLIS);
        boolean isContinuous = offsetMillis == UNSET
                ? boundaryMillis != UNSET && estimateMillis < boundaryMillis + toleranceMillis
                : Math.abs(nowMillis + offsetMillis - estimateMillis) <= toleranceMillis;
        offsetMillis = estimateMillis - nowMillis;
        if (rewindAfterReset(estimateMillis, nowMillis) || !isContinuous) {
            long earliestMillis = Math.max(estimateMillis, platform.getRecordedUntilMillis());
            boundaryMillis = Math.ceilDiv(earliestMillis, intervalMillis) * intervalMillis;
            startWattHours = UNSET;
        }
    }

    /** Returns whether the readings of the wrong time were deleted, so that their intervals can be recorded. */
    private boolean rewindAfterReset(long regionTimeMillis, long nowMillis) {
        if (platform.getRecordedUntilMillis() - regionTimeMillis <= MIN_RESET_MILLIS) {
            resetSinceMillis = UNSET;
            return false;
        }
        if (resetSinceMillis == UNSET) {
            resetSinceMillis = nowMillis;
        }
        if (nowMillis - resetSinceMillis < RESET_CONFIRMATION_MILLIS) {
            return false;
        }
        resetSinceMillis = UNSET;
        platform.rewindReadings(Math.ceilDiv(regionTimeMillis, intervalMillis) * intervalMillis);
        return true;
    }

    /** Records the intervals that have ended. {@code shadow} has not changed since the previous call. */
    void advanceTime(long nowMillis, ShadowStateMachine shadow) {
        while (getIntervalEndMillis() <= nowMillis) {
            accumulateUntil(Math.max(getIntervalEndMillis(), advancedUntilMillis), shadow);
            long endWattHours = roundToWattHours(platform.readEnergyJoules(advancedUntilMillis));
            if (startWattHours != UNSET && platform.hasMeter()) {
                platform.appendReading(new Reading(
                        boundaryMillis - intervalMillis,
                        Math.clamp(endWattHours - startWattHours, Integer.MIN_VALUE, Integer.MAX_VALUE),
                        Math.round(curtailedMillis / 1000f),
                        shadow.getDurableState().sequenceNumber()));
            }
            startWattHours = endWattHours;
            curtailedMillis = 0;
            boundaryMillis += intervalMillis;
        }
        accumulateUntil(nowMillis, shadow);
    }

    /** Returns the monotonic time of the next boundary, or {@link Long#MAX_VALUE} before the first sync. */
    long getIntervalEndMillis() {
        return offsetMillis == UNSET ? Long.MAX_VALUE : boundaryMillis - offsetMillis;
    }

    private void accumulateUntil(long timeMillis, ShadowStateMachine shadow) {
        if (shadow.isCurtailing()) {
            curtailedMillis = Math.clamp(curtailedMillis + timeMillis - advancedUntilMillis, 0, intervalMillis);
        }
        advancedUntilMillis = timeMillis;
    }

    private static long roundToWattHours(long joules) {
        return Math.floorDiv(joules + JOULES_PER_WATT_HOUR / 2, JOULES_PER_WATT_HOUR);
    }

    void attachDevice(AgentTable.Device device) {
        platform = device;
    }

    void transferState(AgentRecords records) {
        advancedUntilMillis = records.transferPresentTime(advancedUntilMillis);
        offsetMillis = records.transferLong(offsetMillis);
        boundaryMillis = records.transferLong(boundaryMillis);
        startWattHours = records.transferLong(startWattHours);
        resetSinceMillis = records.transferLong(resetSinceMillis);
        curtailedMillis = records.transferInt(curtailedMillis);
    }
}
