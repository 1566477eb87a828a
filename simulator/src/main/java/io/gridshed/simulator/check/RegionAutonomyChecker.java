package io.gridshed.simulator.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.RoundRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * P9: while a region is cut off and has a quorum, each of its running events keeps committing rounds, and no lease of
 * a reachable device runs out.
 */
final class RegionAutonomyChecker extends PromiseChecker {
    /** Several round intervals and an election. */
    private static final long MAX_ROUND_GAP_MICROS = 60 * RunFacts.MICROS_PER_SECOND;

    /** A renewal interval, and a keepalive to carry the renewal, with margin. */
    private static final long RENEWAL_TIMEOUT_MICROS = 300 * RunFacts.MICROS_PER_SECOND;

    /** A device's clock bound ends a curtailment at most this long before its expiry. */
    private static final long EARLY_EXPIRY_MICROS = 5 * RunFacts.MICROS_PER_SECOND;

    private record RegionalEvent(String eventId, String region) {}

    private final Map<RegionalEvent, NavigableSet<Long>> roundTimes = new HashMap<>();
    private final Map<String, RangeSet<Long>> autonomousPeriods = new HashMap<>();

    RegionAutonomyChecker(RunFacts facts) {
        super(Promise.P9, facts);
        for (String region : facts.faults.getSites()) {
            RangeSet<Long> periods = TreeRangeSet.create(facts.faults.getCutOffPeriods(region));
            periods.removeAll(facts.faults.getOutagePeriods(region));
            periods.remove(Range.atLeast(facts.endMicros));
            autonomousPeriods.put(region, periods);
        }
    }

    @Override
    void checkRound(RoundRecord round) {
        roundTimes
                .computeIfAbsent(new RegionalEvent(round.eventId(), round.region()), _ -> new TreeSet<>())
                .add(round.committedMicros());
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        DeviceStates states = facts.deviceStates;
        EventFacts event = states.curtailmentEvent[device];
        List<String> regions = facts.devices.getRegions(device);
        if (row.kind() != DeviceLogKind.CURTAILMENT_ENDED || event == null || regions.size() > 1) {
            return;
        }
        long sinceMicros = row.timeMicros() - RENEWAL_TIMEOUT_MICROS;
        RangeSet<Long> periods = autonomousPeriods.get(regions.getFirst());
        if (periods != null
                && periods.encloses(Range.closed(sinceMicros, row.timeMicros()))
                && states.onlineSinceMicros[device] <= sinceMicros
                && states.expiresAtMicros[device] < event.getRunningUntilMicros()
                && !event.steps.getPossibleGaps().contains(states.expiresAtMicros[device])) {
            checkCase(
                    !states.holdsCurtailment[device]
                            || row.timeMicros() < states.expiresAtMicros[device] - EARLY_EXPIRY_MICROS,
                    () -> describeRow(row) + ": the lease of an online device was not renewed in a cut-off region");
        }
    }

    @Override
    void finishRun(DeviceFindings findings) {
        roundTimes.forEach((regionalEvent, times) -> {
            EventFacts event = facts.findEvent(regionalEvent.eventId());
            RangeSet<Long> periods = autonomousPeriods.get(regionalEvent.region());
            if (event == null || periods == null) {
                return;
            }
            long startMicros = Math.max(times.first(), event.startMicros);
            if (startMicros < event.getRunningUntilMicros()) {
                findStepPeriods(event, periods)
                        .subRangeSet(Range.closedOpen(startMicros, event.getRunningUntilMicros()))
                        .asRanges()
                        .forEach(period -> checkRoundGaps(regionalEvent, times, period));
            }
        });
    }

    /** Returns {@code periods} without the gaps of {@code event}. */
    private static RangeSet<Long> findStepPeriods(EventFacts event, RangeSet<Long> periods) {
        RangeSet<Long> stepPeriods = TreeRangeSet.create(periods);
        stepPeriods.removeAll(event.steps.getPossibleGaps());
        return stepPeriods;
    }

    private void checkRoundGaps(RegionalEvent regionalEvent, NavigableSet<Long> times, Range<Long> period) {
        long fromMicros = period.lowerEndpoint();
        while (fromMicros < period.upperEndpoint()) {
            long gapStartMicros = fromMicros;
            long gapEndMicros = Math.min(
                    Objects.requireNonNullElse(times.higher(fromMicros), RunFacts.NEVER), period.upperEndpoint());
            checkCase(
                    gapEndMicros - gapStartMicros <= MAX_ROUND_GAP_MICROS,
                    () -> "event_id=%s had no round in the cut-off region=%s from time_us=%d to time_us=%d"
                            .formatted(regionalEvent.eventId(), regionalEvent.region(), gapStartMicros, gapEndMicros));
            fromMicros = gapEndMicros;
        }
    }
}
