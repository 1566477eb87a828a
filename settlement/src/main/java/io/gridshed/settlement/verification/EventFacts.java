package io.gridshed.settlement.verification;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the control log says about an event besides its window and its participants.
 *
 * @param rampInIntervalCount the intervals before the window in which a device was commanded
 * @param rampOutIntervalCount the intervals after the window that its restore window or cancel ramp reaches
 * @param unfinishedIntervalCount the intervals of the window that had not ended at the version's cut
 * @param firstIntervals by stratum, the offset of the first interval that is measured; empty without strata
 * @param usedHoldoutCounts by stratum, the devices of the minimum holdout that the event selected; empty without strata
 * @param hasPrecooling true if the ramp-in has added load, and so serves for no same-day adjustment; otherwise absent
 * @param occurrences the intervals in which the event was in force, if it had a pause; absent before method version 5, which lists no single one
 */
public record EventFacts(
        int rampInIntervalCount,
        int rampOutIntervalCount,
        int unfinishedIntervalCount,
        List<Integer> firstIntervals,
        List<Integer> usedHoldoutCounts,
        @Nullable Boolean hasPrecooling,
        @Nullable List<IntervalRange> occurrences) {
    public static final EventFacts NONE = new EventFacts(0, 0, 0, List.of(), List.of());

    public EventFacts {
        checkArgument(
                rampInIntervalCount >= 0 && rampOutIntervalCount >= 0,
                "ramp_in_interval_count=%s and ramp_out_interval_count=%s must not be negative",
                rampInIntervalCount,
                rampOutIntervalCount);
    }

    public EventFacts(
            int rampInIntervalCount,
            int rampOutIntervalCount,
            int unfinishedIntervalCount,
            List<Integer> firstIntervals,
            List<Integer> usedHoldoutCounts) {
        this(
                rampInIntervalCount,
                rampOutIntervalCount,
                unfinishedIntervalCount,
                firstIntervals,
                usedHoldoutCounts,
                /* hasPrecooling= */ null,
                /* occurrences= */ null);
    }

    /**
     * Returns the offset from which {@code stratum} is measured. A late stratum is measured from its survey. The second part of a
     * divided stratum has its number plus the number of strata.
     */
    public int findFirstInterval(int stratum) {
        return stratum >= 0 && !firstIntervals.isEmpty()
                ? firstIntervals.get(stratum % firstIntervals.size())
                : -rampInIntervalCount;
    }

    /** Returns the stratum of the design, which both parts of a divided one share. */
    public int findDesignStratum(int stratum) {
        return stratum >= 0 && !usedHoldoutCounts.isEmpty() ? stratum % usedHoldoutCounts.size() : stratum;
    }

    public int countUsedHoldout(int stratum) {
        return stratum >= 0 && stratum < usedHoldoutCounts.size() ? usedHoldoutCounts.get(stratum) : 0;
    }

    EventFacts withFinishedWindow() {
        return new EventFacts(
                rampInIntervalCount,
                rampOutIntervalCount,
                0,
                firstIntervals,
                usedHoldoutCounts,
                hasPrecooling,
                occurrences);
    }
}
