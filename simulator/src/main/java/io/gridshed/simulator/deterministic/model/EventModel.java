package io.gridshed.simulator.deterministic.model;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** When events end and pause, and what is cancelled. A cancel is final in each region where it is in effect. */
public final class EventModel {

    private record Cancel(Operation operation, String eventId) {}

    private record Schedule(long sentMicros, RangeSet<Long> gapMillis) {}

    private record RegionalEvent(String region, String eventId) {}

    /** The target that a region had at its own cancel, and until when its devices may hold it. */
    private record CancelRamp(long watts, long endMillis) {}

    private final Map<RegionalEvent, NavigableMap<Long, RangeSet<Long>>> gapsByDeliveryMillis = new HashMap<>();
    private final ListMultimap<String, Schedule> schedulesByEventId = ArrayListMultimap.create();
    private final List<Cancel> cancels = new ArrayList<>();
    private final Map<RegionalEvent, EventSpec> deliveredSpecs = new HashMap<>();
    private final Map<RegionalEvent, CancelRamp> localCancels = new HashMap<>();

    private final Map<String, Register<Instant>> ends = new HashMap<>();

    public void addEnd(Operation operation, String eventId, Instant end) {
        ends.computeIfAbsent(eventId, _ -> new Register<>(end)).addWrite(operation, end);
    }

    /** Returns whether the event may have {@code end} at {@code nowMicros}. A cancel can bring the end forward, but never extends it. */
    public boolean isPossibleEnd(String eventId, Instant end, long nowMicros) {
        Register<Instant> register = requireNonNull(ends.get(eventId));
        Set<Instant> values = register.findCommittedValues(nowMicros, nowMicros);
        return values.contains(end)
                || (values.stream().anyMatch(end::isBefore)
                        && cancels.stream()
                                .anyMatch(cancel -> cancel.eventId().equals(eventId)
                                        && !cancel.operation().isRefused()));
    }

    public void addCancel(Operation operation, String eventId) {
        cancels.add(new Cancel(operation, eventId));
    }

    /** Records that {@code region} has committed a cancel from its own API. */
    public void addLocalCancel(String region, String eventId, long timeMillis, long rampMillis) {
        var event = new RegionalEvent(region, eventId);
        EventSpec spec = deliveredSpecs.getOrDefault(event, EventSpec.getDefaultInstance());
        var ramp = new CancelRamp(
                computeShareWatts(spec, timeMillis), Math.min(timeMillis + rampMillis, spec.getEndMillis()));
        localCancels.merge(
                event,
                ramp,
                (first, second) -> new CancelRamp(first.watts, Math.min(first.endMillis, second.endMillis)));
    }

    /**
     * Returns the total target of {@code spec}. A share that another cell has cancelled counts only during its ramp. The shares of any
     * further cells are then unknown, so the result is a lower bound.
     */
    public long computeCommandedWatts(String region, EventSpec spec, long timeMillis) {
        Collection<CancelRamp> ramps = Maps.filterKeys(
                        localCancels, event -> event.eventId.equals(spec.getEventId()) && !event.region.equals(region))
                .values();
        long rampWatts = ramps.stream()
                .mapToLong(ramp -> timeMillis < ramp.endMillis ? ramp.watts : 0)
                .sum();
        return ramps.isEmpty()
                ? spec.getTotalTargetWatts()
                : Math.max(spec.getTargetWatts(), computeShareWatts(spec, timeMillis) + rampWatts);
    }

    /** Returns the region's part of the step that is in force at {@code timeMillis}. */
    private static long computeShareWatts(EventSpec spec, long timeMillis) {
        if (spec.getIsCancelled()
                || spec.getIsOutOfScope()
                || timeMillis < spec.getStartMillis()
                || timeMillis >= spec.getEndMillis()) {
            return 0;
        }
        long totalWatts = spec.getStepsList().stream()
                .filter(step -> step.getStartMillis() <= timeMillis)
                .map(EventStep::getWatts)
                .reduce((_, later) -> later)
                .orElse(spec.getTotalTargetWatts());
        return totalWatts * spec.getTargetWatts() / Math.max(1, spec.getTotalTargetWatts());
    }

    /** Returns since when the event is cancelled in {@code region}, or {@link Operation#NEVER}. */
    public long findCancelMicros(String eventId, String region) {
        return cancels.stream()
                .filter(cancel -> cancel.eventId().equals(eventId))
                .mapToLong(cancel -> cancel.operation().getEffectiveMicros(region))
                .min()
                .orElse(Operation.NEVER);
    }

    /** Records a request that sets or changes the event's schedule, with its steps if it has any. */
    public void addSchedule(long sentMicros, String eventId, @Nullable List<TargetStep> steps) {
        RangeSet<Long> gaps = TreeRangeSet.create();
        for (TargetStep step : requireNonNullElse(steps, List.<TargetStep>of())) {
            applyStep(gaps, step.start().toEpochMilli(), step.targetMw());
        }
        schedulesByEventId.put(eventId, new Schedule(sentMicros, gaps));
    }

    /** Records a revision that {@code region} committed at {@code timeMillis}. */
    public void addDelivery(String region, long timeMillis, EventSpec spec) {
        deliveredSpecs.put(new RegionalEvent(region, spec.getEventId()), spec);
        RangeSet<Long> gaps = TreeRangeSet.create();
        spec.getStepsList().forEach(step -> applyStep(gaps, step.getStartMillis(), (double) step.getWatts()));
        gapsByDeliveryMillis
                .computeIfAbsent(new RegionalEvent(region, spec.getEventId()), _ -> new TreeMap<>())
                .put(timeMillis, gaps);
    }

    private static void applyStep(RangeSet<Long> gaps, long startMillis, double target) {
        if (target == 0) {
            gaps.add(Range.atLeast(startMillis));
        } else {
            gaps.remove(Range.atLeast(startMillis));
        }
    }

    /** Returns whether the gaps of the revisions that {@code region} had during {@code millis} together cover it. */
    boolean isInDeliveredGap(String region, String eventId, Range<Long> millis) {
        var deliveries = gapsByDeliveryMillis.getOrDefault(new RegionalEvent(region, eventId), new TreeMap<>());
        long firstMillis = requireNonNullElse(deliveries.floorKey(millis.lowerEndpoint()), millis.lowerEndpoint());
        RangeSet<Long> gaps = TreeRangeSet.create();
        deliveries.subMap(firstMillis, millis.upperEndpoint()).values().forEach(gaps::addAll);
        return gaps.encloses(millis);
    }

    /** Returns whether a gap begins within {@code millis} by the revision that {@code region} has at that time. */
    boolean hasDeliveredGapStart(String region, String eventId, Range<Long> millis) {
        var deliveries = gapsByDeliveryMillis.getOrDefault(new RegionalEvent(region, eventId), new TreeMap<>());
        return deliveries.entrySet().stream()
                .anyMatch(delivery -> delivery.getValue().asRanges().stream()
                        .map(Range::lowerEndpoint)
                        .anyMatch(startMillis -> millis.contains(startMillis)
                                && delivery.getKey().equals(deliveries.floorKey(startMillis))));
    }

    /** Returns whether the gaps of the requests that were sent before the end of {@code millis} together cover it. */
    boolean mayBeInGap(String eventId, Range<Long> millis) {
        RangeSet<Long> gaps = TreeRangeSet.create();
        schedulesByEventId.get(eventId).stream()
                .filter(schedule -> schedule.sentMicros() < 1000 * millis.upperEndpoint())
                .forEach(schedule -> gaps.addAll(schedule.gapMillis()));
        return gaps.encloses(millis);
    }

    /** Returns whether {@code millis} lies within a gap of each of the event's requests. */
    boolean isInGap(String eventId, Range<Long> millis) {
        return mayBeInGap(eventId, millis)
                && schedulesByEventId.get(eventId).stream()
                        .allMatch(schedule -> schedule.gapMillis().encloses(millis));
    }
}
