package io.gridshed.settlement.results;

import com.google.common.collect.Range;
import io.gridshed.settlement.results.EventExtent.Phase;
import io.gridshed.settlement.verification.IntervalShare;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One device's or home's curtailment periods in all events, and the division of its intervals among those events.
 *
 * <p>The division does not know for which event it is asked. No log entry after an interval's end takes that interval from an
 * event, and only an earlier reading does, so versions with different cuts agree.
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

        Period withEnd(long newEndMillis) {
            Range<Long> missed = missedPause == null || missedPause.lowerEndpoint() >= newEndMillis
                    ? null
                    : missedPause.intersection(Range.lessThan(newEndMillis));
            return new Period(
                    extent, commandIndex, startMillis, newEndMillis, deviceIndex, weight, overrunEndMillis, missed);
        }

        /** Returns whether an interval is in this period's overrun, or in a pause that it missed. */
        boolean isOverrun(long fromMillis, long toMillis) {
            return extent.hasEndedBy(fromMillis)
                    ? overrunEndMillis >= toMillis
                    : missedPause != null && missedPause.contains(fromMillis);
        }
    }

    /**
     * The division of one interval. An event's share is its weight divided by the sum of all events' weights.
     *
     * @param precedence see {@link IntervalShare}. Every interval with a period precedes those without.
     */
    record Weights(long ownMillis, long totalMillis, int precedence) {}

    private record Selection(long logIndex, EventExtent extent) {}

    private static final int CURTAILED_PRECEDENCE = Phase.WINDOW.precedence + 1;

    private final List<Period> periods = new ArrayList<>(2);
    private final List<Selection> selections = new ArrayList<>(2);

    /** Returns whether weights with {@code precedence} give their interval to the windows of events. */
    static boolean isSettled(int precedence) {
        return precedence % CURTAILED_PRECEDENCE == Phase.WINDOW.precedence;
    }

    void addSelection(long logIndex, EventExtent extent) {
        int index = selections.size();
        while (index > 0 && selections.get(index - 1).logIndex >= logIndex) {
            index--;
        }
        if (index < selections.size() && selections.get(index).logIndex == logIndex) {
            selections.remove(index);
        }
        selections.add(index, new Selection(logIndex, extent));
    }

    void addPeriod(Period period) {
        if (period.startMillis < period.endMillis) {
            int index = periods.size();
            while (index > 0 && periods.get(index - 1).commandIndex > period.commandIndex) {
                index--;
            }
            periods.add(index, period);
        }
    }

    /** Ends each period where its device is known to have had another event's newer command. Call it after the last {@link #addPeriod}. */
    void endDisplacedPeriods(AppliedCommands commands) {
        for (int index = periods.size() - 2; index >= 0; index--) {
            Period older = periods.get(index);
            long endMillis = older.endMillis;
            for (Period newer : periods.subList(index + 1, periods.size())) {
                if (newer.deviceIndex == older.deviceIndex && !newer.extent.equals(older.extent)) {
                    endMillis = Math.min(endMillis, commands.findEndMillis(older, newer));
                }
            }
            if (endMillis <= older.startMillis) {
                periods.remove(index);
            } else if (endMillis < older.endMillis) {
                periods.set(index, older.withEnd(endMillis));
            }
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

    int countSelections() {
        return selections.size();
    }

    /** Returns the event of a selection of the device. The oldest has {@code index} 0. */
    EventExtent getSelection(int index) {
        return selections.get(index).extent;
    }

    boolean hasSelectionByOther(EventExtent own) {
        for (Selection selection : selections) {
            if (!selection.extent.equals(own)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the weight of {@code own} and of all events in one interval, or null
     * if the interval has no period, and no event that has selected the device measures it.
     *
     * <p>Of the events with a period in the interval, only those in the highest {@link Phase} count, so no unsettled ramp takes
     * a payment from a window. Where periods overlap, the older applies: the device is not known to have the newer command.
     * Outside their windows, an overrun or a missed pause is settled: by an event that has curtailed the device and still lasts, or else by its own.
     */
    @Nullable
    Weights computeWeights(EventExtent own, long fromMillis, long toMillis) {
        Phase highestPhase = null;
        boolean hasOverrun = false;
        for (Period period : periods) {
            if (period.overlapsRange(fromMillis, toMillis)) {
                Phase phase = period.extent.findPhase(fromMillis);
                highestPhase = highestPhase == null || phase.compareTo(highestPhase) > 0 ? phase : highestPhase;
                hasOverrun |= period.isOverrun(fromMillis, toMillis);
            }
        }
        if (highestPhase == null) {
            return computeIdleWeights(own, fromMillis, toMillis);
        }
        if (highestPhase == Phase.WINDOW || !hasOverrun) {
            return divideTime(own, fromMillis, toMillis, highestPhase, CURTAILED_PRECEDENCE + highestPhase.precedence);
        }
        EventExtent lasting = findCurtailingEvent(fromMillis, toMillis, Phase.WINDOW);
        return lasting == null
                ? divideTime(own, fromMillis, toMillis, /* phase= */ null, IntervalShare.CURTAILED_WINDOW_PRECEDENCE)
                : assignInterval(own, lasting, toMillis - fromMillis, IntervalShare.CURTAILED_WINDOW_PRECEDENCE);
    }

    /** @param phase that of the events whose periods count; null for the overruns of any event */
    private Weights divideTime(EventExtent own, long fromMillis, long toMillis, @Nullable Phase phase, int precedence) {
        List<Period> olderPeriods = new ArrayList<>(periods.size());
        long ownMillis = 0;
        long totalMillis = 0;
        for (Period period : periods) {
            if (period.overlapsRange(fromMillis, toMillis)
                    && (phase == null
                            ? period.isOverrun(fromMillis, toMillis)
                            : period.extent.findPhase(fromMillis) == phase)) {
                long millis = period.weight
                        * countUncoveredMillis(
                                olderPeriods,
                                0,
                                period.deviceIndex,
                                Math.max(fromMillis, period.startMillis),
                                Math.min(toMillis, period.endMillis));
                ownMillis += period.extent.equals(own) ? millis : 0;
                totalMillis += millis;
                olderPeriods.add(period);
            }
        }
        return new Weights(ownMillis, totalMillis, precedence);
    }

    /** Returns how much of a range lies in none of the device's periods in {@code covering} from {@code firstIndex} on. */
    private static long countUncoveredMillis(
            List<Period> covering, int firstIndex, int deviceIndex, long fromMillis, long toMillis) {
        for (int index = firstIndex; index < covering.size() && fromMillis < toMillis; index++) {
            Period period = covering.get(index);
            if (period.deviceIndex == deviceIndex && period.overlapsRange(fromMillis, toMillis)) {
                return countUncoveredMillis(covering, index + 1, deviceIndex, fromMillis, period.startMillis)
                        + countUncoveredMillis(covering, index + 1, deviceIndex, period.endMillis, toMillis);
            }
        }
        return Math.max(0, toMillis - fromMillis);
    }

    /** Returns the event of the newest command whose period starts before the interval's end, and that has at least {@code minPhase} in it. */
    private @Nullable EventExtent findCurtailingEvent(long fromMillis, long toMillis, Phase minPhase) {
        for (int index = periods.size() - 1; index >= 0; index--) {
            Period period = periods.get(index);
            if (period.startMillis < toMillis
                    && period.extent.findPhase(fromMillis).compareTo(minPhase) >= 0) {
                return period.extent;
            }
        }
        return null;
    }

    /** An interval without a period belongs to the event that curtailed the device last or, before that, selected it first. */
    private @Nullable Weights computeIdleWeights(EventExtent own, long fromMillis, long toMillis) {
        EventExtent owner = findCurtailingEvent(fromMillis, toMillis, Phase.REBOUND);
        for (int index = 0; owner == null && index < selections.size(); index++) {
            owner = getSelection(index).findPhase(fromMillis) == Phase.UNMEASURED ? null : getSelection(index);
        }
        return owner == null
                ? null
                : assignInterval(own, owner, toMillis - fromMillis, owner.findPhase(fromMillis).precedence);
    }

    private static Weights assignInterval(EventExtent own, EventExtent owner, long intervalMillis, int precedence) {
        return new Weights(owner.equals(own) ? intervalMillis : 0, intervalMillis, precedence);
    }
}
