package io.gridshed.settlement.verification;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One device's result for one event. A control has a row too, with zero shed, because its readings are inputs.
 *
 * @param method the method that produced this row, which differs from the version's for batteries and fallbacks
 * @param shedWh baseline minus metered energy over the credited intervals; may be negative
 * @param meteredWh metered energy over those intervals
 * @param reboundWh metered minus baseline energy over the three hours after the window and its ramp-out
 * @param grossDischargeWh energy exported during the credited intervals
 * @param missingIntervalCount intervals of the window that lack a usable reading or a baseline
 * @param selectedDays the baseline days, as days before the event day
 * @param adjustment the same-day adjustment as an exact fraction, such as {@code multiply 6/5} or {@code add 1405/3}; the Wh that
 *     handovers add to the shed, such as {@code handover 2150/1000}; or empty
 * @param readingCount the number of readings that the row depends on
 * @param inputHash the SHA-256 of those readings, in hexadecimal
 * @param ramps null in method version 1
 * @param missedRelease null unless it has an element
 */
public record ResultRow(
        Participant participant,
        BaselineMethod method,
        long shedWh,
        long meteredWh,
        long reboundWh,
        long grossDischargeWh,
        int missingIntervalCount,
        List<Integer> selectedDays,
        String adjustment,
        Set<ResultFlag> flags,
        int readingCount,
        String inputHash,
        @Nullable RampShed ramps,
        @Nullable MissedRelease missedRelease) {
    public ResultRow {
        // The iteration order is part of the row's hash.
        flags = Sets.immutableEnumSet(flags);
        missedRelease = missedRelease == null || missedRelease.isEmpty() ? null : missedRelease;
    }

    public MissedRelease resolveMissedRelease() {
        return missedRelease == null ? MissedRelease.NONE : missedRelease;
    }

    /** Returns the part of {@code shedWh} that belongs to the row's own home and program. */
    public long computeOwnShedWh() {
        long ownShedWh = shedWh;
        for (OtherHome home : participant.resolveOtherHomes()) {
            ownShedWh -= home.shedWh();
        }
        return ownShedWh;
    }

    /** Returns a new map that divides {@code shedWh} among the homes in which the device was treated. */
    public Map<String, Long> divideShedByHome() {
        Map<String, Long> shedByHomeId = new TreeMap<>(Map.of(participant.homeId(), computeOwnShedWh()));
        participant.resolveOtherHomes().stream()
                .filter(OtherHome::treated)
                .forEach(home -> shedByHomeId.merge(home.homeId(), home.shedWh(), Long::sum));
        return shedByHomeId;
    }

    /** Returns the intervals of the window that belong to this event. */
    public int countExpectedIntervals(VerificationParameters parameters) {
        int windowCount = parameters.countWindowIntervals();
        return windowCount
                - resolveMissedRelease().countUnsettledIntervals(windowCount)
                - IntervalRange.countIntervalsWithin(participant.excludedIntervals(), 0, windowCount);
    }

    /** Returns the expected intervals that have a usable reading and a baseline. */
    public int countMeasuredIntervals(VerificationParameters parameters) {
        return flags.contains(ResultFlag.INSUFFICIENT_HISTORY)
                ? 0
                : countExpectedIntervals(parameters) - missingIntervalCount;
    }
}
