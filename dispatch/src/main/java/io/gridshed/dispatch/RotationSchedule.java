package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.DeviceOffsets;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.proto.cell.EventSpec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * When rounds release an event's devices ahead of their duration limits. A command's expiry enforces the limit itself.
 *
 * @param endRevisions the first revision, and each one that changed the end or the restore window
 */
record RotationSchedule(
        List<EventRevision> endRevisions, DeviceOffsets offsets, long orderKey, DispatchSettings settings) {
    /** The rotation time of a device that the event's end restores within its limit. */
    static final long NO_ROTATION = Long.MAX_VALUE;

    /** The window that a plan keeps unless a wider one raises the capacity. */
    static final double DEFAULT_WINDOW_FRACTION = 0.25;

    /** The windows among which a plan chooses for devices that begin together. See journal/planned-rotation.md. */
    static final List<Double> WINDOW_FRACTIONS = List.of(DEFAULT_WINDOW_FRACTION, 0.5, 0.7, 0.9);

    /** Replacements begin at different times, and so need almost no window. */
    private static final double MINIMUM_WINDOW_FRACTION = 0.04;

    private static final int MINIMUM_WINDOW_ROUND_COUNT = 3;

    /** A shortened window keeps at least this many rounds, because its devices reach their limits together. */
    private static final int MINIMUM_ROUND_COUNT = 10;

    static RotationSchedule fromEvent(CellEvent event, long orderKey, DispatchSettings settings) {
        List<EventRevision> endRevisions = new ArrayList<>();
        EventSpec previous = null;
        for (EventRevision revision : event.revisions()) {
            EventSpec spec = revision.spec();
            if (previous == null
                    || spec.getEndMillis() != previous.getEndMillis()
                    || ReturnLimitShares.getMinWindowMillis(spec) != ReturnLimitShares.getMinWindowMillis(previous)) {
                endRevisions.add(revision);
            }
            previous = spec;
        }
        return new RotationSchedule(endRevisions, event.periods().offsets(), orderKey, settings);
    }

    /**
     * Returns the last share of their duration limit over which the additions of one round are replaced.
     *
     * @param burstFraction the share of the event's devices that begin together with them
     */
    static double scaleWindowFraction(double plannedFraction, double burstFraction) {
        return Math.max(MINIMUM_WINDOW_FRACTION, plannedFraction * burstFraction);
    }

    /**
     * Returns when a device is replaced, or {@link #NO_ROTATION}.
     *
     * @param limitMillis that of the device's program now, which may have changed since the device was selected
     * @param remainingMillis from the device's begin in this event to its limit; less than {@code limitMillis} if inherited
     * @param windowFraction as logged by the round that added the device
     */
    long computeRotationMillis(
            int deviceIndex, long limitEndMillis, long limitMillis, long remainingMillis, double windowFraction) {
        long roundMillis = settings.roundInterval().toMillis();
        double windowMillis = computeWindowMillis(limitMillis, remainingMillis, windowFraction, settings);
        long hash = HashCommon.murmurHash3(orderKey + offsets.getUnitKey(deviceIndex));
        long rotationMillis = NO_ROTATION;
        for (EventRevision revision : endRevisions) {
            if (rotationMillis <= revision.timeMillis()) {
                break;
            }
            EventSpec spec = revision.spec();
            long restoreMillis = offsets.getRestoreMillis(
                    spec.getEventId(), deviceIndex, spec.getEndMillis(), ReturnLimitShares.getMinWindowMillis(spec));
            if (restoreMillis <= limitEndMillis) {
                rotationMillis = NO_ROTATION;
                continue;
            }
            // No round follows the event's end.
            long deadlineMillis = Math.min(limitEndMillis, spec.getEndMillis());
            double finalWindowMillis = computeFinalWindowMillis(spec, limitEndMillis, windowMillis, roundMillis);
            rotationMillis = Math.max(
                    limitEndMillis - computeLeadMillis(windowMillis, hash),
                    deadlineMillis - computeLeadMillis(finalWindowMillis, hash));
            if (rotationMillis < revision.timeMillis()) {
                // After an extension, the overdue devices would otherwise leave in one round.
                long leftMillis = Math.max(0, deadlineMillis - revision.timeMillis());
                rotationMillis = deadlineMillis - computeLeadMillis((double) leftMillis, HashCommon.murmurHash3(hash));
            }
        }
        return rotationMillis;
    }

    /** Returns the share of the devices that began at {@code beginMillis} for which {@link #computeRotationMillis} is after {@code timeMillis}. */
    static double computeRemainingFraction(
            EventSpec spec,
            long beginMillis,
            long limitEndMillis,
            long limitMillis,
            long timeMillis,
            double windowFraction,
            DispatchSettings settings) {
        long roundMillis = settings.roundInterval().toMillis();
        long overrunMillis = spec.getEndMillis() + ReturnLimitShares.getMinWindowMillis(spec) - limitEndMillis;
        if (overrunMillis <= 0) {
            return 1;
        }
        double affectedFraction =
                Math.min(1, (double) overrunMillis / Math.max(1, ReturnLimitShares.getMinWindowMillis(spec)));
        double windowMillis = computeWindowMillis(limitMillis, limitEndMillis - beginMillis, windowFraction, settings);
        double remainingFraction = Math.max(
                computeLeadProbability(windowMillis, limitEndMillis - timeMillis, roundMillis),
                computeLeadProbability(
                        computeFinalWindowMillis(spec, limitEndMillis, windowMillis, roundMillis),
                        Math.min(limitEndMillis, spec.getEndMillis()) - timeMillis,
                        roundMillis));
        return 1 - affectedFraction * (1 - remainingFraction);
    }

    private static double computeWindowMillis(
            long limitMillis, long remainingMillis, double windowFraction, DispatchSettings settings) {
        long roundMillis = settings.roundInterval().toMillis();
        double defaultMillis = DEFAULT_WINDOW_FRACTION * remainingMillis;
        double windowMillis = Math.clamp(
                windowFraction * remainingMillis,
                Math.min(defaultMillis, (double) MINIMUM_WINDOW_ROUND_COUNT * roundMillis),
                Math.max(defaultMillis, (double)
                        (remainingMillis - settings.minimumOnTime().toMillis())));
        return remainingMillis + roundMillis < limitMillis
                ? Math.min((double) remainingMillis, Math.max(windowMillis, (double) MINIMUM_ROUND_COUNT * roundMillis))
                : windowMillis;
    }

    /** Shortens the window to the time by which the hard end exceeds the limit, which keeps the restore window's rate. */
    private static double computeFinalWindowMillis(
            EventSpec spec, long limitEndMillis, double windowMillis, long roundMillis) {
        long overrunMillis = spec.getEndMillis() + ReturnLimitShares.getMinWindowMillis(spec) - limitEndMillis;
        return Math.min(windowMillis, (double) Math.max(overrunMillis, MINIMUM_ROUND_COUNT * roundMillis));
    }

    private long computeLeadMillis(double windowMillis, long hash) {
        double minimumMillis =
                getMinimumLeadMillis(windowMillis, settings.roundInterval().toMillis());
        return (long) (minimumMillis + (hash >>> 11) * 0x1.0p-53 * (windowMillis - minimumMillis));
    }

    /** Returns the probability that {@link #computeLeadMillis} is below {@code leadMillis}. */
    private static double computeLeadProbability(double windowMillis, long leadMillis, long roundMillis) {
        double minimumMillis = getMinimumLeadMillis(windowMillis, roundMillis);
        return Math.clamp((leadMillis - minimumMillis) / Math.max(1, windowMillis - minimumMillis), 0, 1);
    }

    /** A device that is due after the last round before its limit would end without a replacement. */
    private static double getMinimumLeadMillis(double windowMillis, long roundMillis) {
        return windowMillis < 2 * roundMillis ? 0 : (double) roundMillis;
    }
}
