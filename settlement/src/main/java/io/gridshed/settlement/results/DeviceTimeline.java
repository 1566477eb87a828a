package io.gridshed.settlement.results;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.settlement.results.EventExtent.Phase;
import io.gridshed.settlement.verification.IntervalShare;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One device's or home's curtailment periods in all events, and the division of its intervals among those events.
 *
 * <p>The division reads no reading, and does not know for which event it is asked. No log entry after an interval's end takes
 * that interval from an event, so versions with different cuts agree.
 */
final class DeviceTimeline {
    /**
     * @param weight multiplies the time of the period, relative to those of the other devices of a home
     * @param overrunEndMillis see {@link EventExtent#findOverrunEndMillis}
     * @param missedPause the times that are settled although the event had paused
     */
    record Period(
            EventExtent extent,
            long commandIndex,
            long startMillis,
            long endMillis,
            int deviceIndex,
            long weight,
            long overrunEndMillis,
            @Nullable Range<Long> missedPause) {
        boolean overlapsRange(long fromMillis, long toMillis) {
            return startMillis < toMillis && endMillis > fromMillis;
        }
    }

    /**
     * The division of one interval. An event's share is its weight divided by the sum of the weights.
     *
     * @param precedence see {@link IntervalShare}. Every interval with a period precedes those without.
     */
    record Weights(Map<EventExtent, Long> millisByEvent, int precedence) {}

    private static final int CURTAILED_PRECEDENCE = Phase.WINDOW.precedence + 1;

    private final List<Period> periods = new ArrayList<>();
    private final SortedMap<Long, EventExtent> selectionsByLogIndex = new TreeMap<>();

    /** Returns whether weights with {@code precedence} give their interval to the windows of events. */
    static boolean isSettled(int precedence) {
        return precedence % CURTAILED_PRECEDENCE == Phase.WINDOW.precedence;
    }

    void addSelection(long logIndex, EventExtent extent) {
        selectionsByLogIndex.put(logIndex, extent);
    }

    void addPeriod(Period period) {
        if (period.startMillis < period.endMillis) {
            periods.add(period);
            periods.sort(Comparator.comparingLong(Period::commandIndex));
        }
    }

    /** Returns the periods that are not empty, oldest command first. */
    List<Period> getPeriods() {
        return periods;
    }

    /** Returns from when no older period covers {@code period}, or {@link Long#MAX_VALUE} if older ones cover it to its end. */
    long getEffectiveStartMillis(Period period) {
        long startMillis = period.startMillis;
        for (Period older : periods) {
            if (older.commandIndex < period.commandIndex && older.startMillis <= startMillis) {
                startMillis = Math.max(startMillis, older.endMillis);
            }
        }
        return startMillis < period.endMillis ? startMillis : Long.MAX_VALUE;
    }

    /** Returns the event of each selection of the device, oldest first. */
    Collection<EventExtent> getSelections() {
        return selectionsByLogIndex.values();
    }

    /**
     * Returns each event's weight in one interval, in milliseconds. The map is
     * empty if the interval has no period, and no event that has selected the device measures it.
     *
     * <p>Of the events with a period in the interval, only those in the highest {@link Phase} count, so no unsettled ramp takes
     * a payment from a window. Where periods overlap, the older applies: the device is not known to have the newer command.
     * Outside their windows, an overrun or a missed pause is settled: by an event that has curtailed the device and still lasts, or else by its own.
     */
    Weights computeWeights(long fromMillis, long toMillis) {
        List<Period> overlapping = periods.stream()
                .filter(period -> period.overlapsRange(fromMillis, toMillis))
                .toList();
        if (overlapping.isEmpty()) {
            return computeIdleWeights(fromMillis, toMillis);
        }
        Phase highestPhase = overlapping.stream()
                .map(period -> period.extent.findPhase(fromMillis))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        List<Period> overruns = overlapping.stream()
                .filter(period -> period.extent.hasEndedBy(fromMillis)
                        ? period.overrunEndMillis >= toMillis
                        : period.missedPause != null && period.missedPause.contains(fromMillis))
                .toList();
        if (highestPhase == Phase.WINDOW || overruns.isEmpty()) {
            return new Weights(
                    divideTime(
                            overlapping.stream()
                                    .filter(period -> period.extent.findPhase(fromMillis) == highestPhase)
                                    .toList(),
                            fromMillis,
                            toMillis),
                    CURTAILED_PRECEDENCE + highestPhase.precedence);
        }
        return new Weights(
                streamCurtailingEvents(toMillis)
                        .filter(extent -> extent.findPhase(fromMillis) == Phase.WINDOW)
                        .findFirst()
                        .map(extent -> Map.of(extent, toMillis - fromMillis))
                        .orElseGet(() -> divideTime(overruns, fromMillis, toMillis)),
                IntervalShare.CURTAILED_WINDOW_PRECEDENCE);
    }

    private static Map<EventExtent, Long> divideTime(List<Period> overlapping, long fromMillis, long toMillis) {
        Map<EventExtent, Long> weights = new LinkedHashMap<>();
        Map<Integer, RangeSet<Long>> remainingByDevice = new HashMap<>();
        for (Period period : overlapping) {
            RangeSet<Long> remaining = remainingByDevice.computeIfAbsent(
                    period.deviceIndex, _ -> TreeRangeSet.create(List.of(Range.closedOpen(fromMillis, toMillis))));
            Range<Long> range = Range.closedOpen(period.startMillis, period.endMillis);
            for (Range<Long> part : remaining.subRangeSet(range).asRanges()) {
                weights.merge(period.extent, period.weight * (part.upperEndpoint() - part.lowerEndpoint()), Long::sum);
            }
            remaining.remove(range);
        }
        return weights;
    }

    /** Returns the event of each period that starts before {@code timeMillis}, newest command first. */
    private Stream<EventExtent> streamCurtailingEvents(long timeMillis) {
        return periods.reversed().stream()
                .filter(period -> period.startMillis < timeMillis)
                .map(Period::extent);
    }

    /** An interval without a period belongs to the event that curtailed the device last or, before that, selected it first. */
    private Weights computeIdleWeights(long fromMillis, long toMillis) {
        return Stream.concat(streamCurtailingEvents(toMillis), getSelections().stream())
                .filter(extent -> extent.findPhase(fromMillis) != Phase.UNMEASURED)
                .findFirst()
                .map(extent ->
                        new Weights(Map.of(extent, toMillis - fromMillis), extent.findPhase(fromMillis).precedence))
                .orElse(new Weights(Map.of(), 0));
    }
}
