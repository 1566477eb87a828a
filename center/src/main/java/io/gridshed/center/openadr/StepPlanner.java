package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.openadr.OpenAdrSettings.ProgramSettings;
import io.gridshed.center.openadr.OpenAdrSettings.ShedSign;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Interval;
import io.gridshed.server.openadr.Messages.IntervalPeriod;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.Messages.ValuesMap;
import io.gridshed.server.openadr.Times;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns the intervals of an event into steps. They depend only on the document, the settings and the anchor times. */
final class StepPlanner {

    /** The lowest target of a dispatch event. */
    private static final long MIN_WATTS = 1000;

    private static final double MAX_KILOWATTS = 1e9;
    private static final String UNITS = "KW";
    private static final String ZERO_DURATION_ERROR = "Every interval has intervalPeriod.duration=PT0S";

    /** Infinity is written {@code P9999Y}. Anything longer than this means the same. */
    private static final long INFINITE_MILLIS = Duration.ofDays(36_500).toMillis();

    /** The previous and the present cycle, and for each of two events a partial cycle and the pause that follows it. */
    private static final int SPARE_CYCLE_COUNT = 6;

    private final Event event;
    private final ProgramSettings settings;
    private final IntervalPeriod defaultPeriod;
    private final List<Interval> intervals;
    private final long openEndedMillis;

    StepPlanner(Event event, Program program, OpenAdrSettings settings) {
        this.event = event;
        this.settings = settings.getProgram(program.programName());
        defaultPeriod = requireNonNullElse(event.intervalPeriod(), IntervalPeriod.EMPTY);
        intervals = requireNonNullElse(event.intervals(), List.of());
        openEndedMillis = settings.openEndedDuration().toMillis();
        String payloadType = this.settings.payloadType();
        checkInput(
                !hasPayload()
                        || intervals.stream()
                                .anyMatch(interval -> findPayload(interval).isPresent()),
                "No interval has a payload of type=%s, which is the shed of programName='%s'"
                        .formatted(payloadType, program.programName()));
        String units = Stream.of(event.payloadDescriptors(), program.payloadDescriptors())
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .filter(descriptor -> descriptor.payloadType().equals(payloadType))
                .flatMap(descriptor -> Stream.ofNullable(descriptor.units()))
                .findFirst()
                .orElse(UNITS);
        checkInput(
                units.equals(UNITS) || this.settings.hasLevels(),
                "units='%s' of payloadType=%s must be %s".formatted(units, payloadType, UNITS));
    }

    /** Returns whether any interval has a payload. An amendment without one stops the shed. */
    boolean hasPayload() {
        return intervals.stream().anyMatch(interval -> !interval.payloads().isEmpty());
    }

    /** Returns whether any interval, past ones too, has a value other than 0. */
    boolean hasShed() {
        return planIntervals(0).stream().anyMatch(step -> step.getWatts() > 0);
    }

    /** Refuses the documents whose only meaning is to end an event. */
    void checkFirstRevision(long anchorMillis) {
        checkInput(hasPayload(), "No interval has a payload of type=" + settings.payloadType());
        checkInput(!planIntervals(anchorMillis).isEmpty(), ZERO_DURATION_ERROR);
    }

    /** Returns whether the first interval starts "now". The event must have a payload. */
    boolean isAnchored() {
        return Times.isBeginningOfTime(getFirstStart());
    }

    /** Returns the start of the first interval, whatever its value. The event must have a payload. */
    private long getStartMillis(long anchorMillis) {
        return isAnchored()
                ? anchorMillis
                : Times.parseTime("start", getFirstStart()).toEpochMilli();
    }

    /** Returns whether the event asks for a shed that never ends. */
    boolean isOpenEnded(long anchorMillis) {
        List<EventStep> cycle = planIntervals(anchorMillis);
        return !cycle.isEmpty()
                && isInfinite(cycle, computeRequestedEndMillis(cycle))
                && (isInfinite(cycle, cycle.getLast().getEndMillis())
                        ? cycle.getLast().getWatts() > 0
                        : !hasPause(cycle));
    }

    /** Returns whether the event repeats sheds and pauses without an end. */
    boolean isRecurring(long anchorMillis) {
        List<EventStep> cycle = planIntervals(anchorMillis);
        return cycle.stream().anyMatch(step -> step.getWatts() > 0)
                && isInfinite(cycle, computeRequestedEndMillis(cycle))
                && !isInfinite(cycle, cycle.getLast().getEndMillis())
                && hasPause(cycle);
    }

    private static boolean hasPause(List<EventStep> cycle) {
        return EventSchedules.fillGaps(cycle).stream().anyMatch(step -> step.getWatts() == 0);
    }

    /**
     * Returns contiguous steps over the whole period, or none if it is empty. Those of a recurring event begin before
     * {@code dispatchMillis}, and reach beyond the event that has begun then and its successor.
     *
     * @param anchorMillis the time for which "now" stands
     * @param dispatchMillis the earliest time from which {@code open_ended_duration} counts
     */
    List<EventStep> planSteps(long anchorMillis, long dispatchMillis) {
        List<EventStep> cycle = planIntervals(anchorMillis);
        if (cycle.isEmpty()) {
            return List.of();
        }
        long startMillis = cycle.getFirst().getStartMillis();
        long cycleMillis = cycle.getLast().getEndMillis() - startMillis;
        long endMillis = Math.min(computeRequestedEndMillis(cycle), startMillis + INFINITE_MILLIS);
        if (cycle.stream().allMatch(step -> step.getWatts() == 0)) {
            return List.of(EventSteps.createStep(startMillis, endMillis, 0));
        }
        long skippedCycleCount = 0;
        if (isOpenEnded(anchorMillis)) {
            endMillis = computeBoundedEndMillis(cycle, dispatchMillis);
            skippedCycleCount = Math.max(0, dispatchMillis - startMillis) / cycleMillis;
        } else if (isRecurring(anchorMillis)) {
            // A shed can begin in the previous cycle.
            skippedCycleCount = Math.max(0, (dispatchMillis - startMillis) / cycleMillis - 1);
            long cycleCount = 2 * EventTable.MAX_DURATION_MILLIS / cycleMillis + SPARE_CYCLE_COUNT;
            endMillis = startMillis + (skippedCycleCount + cycleCount) * cycleMillis;
        }
        List<EventStep> steps = new ArrayList<>();
        for (int index = 0; ; index++) {
            long offsetMillis = (skippedCycleCount + index / cycle.size()) * cycleMillis;
            EventStep step = cycle.get(index % cycle.size());
            if (step.getStartMillis() + offsetMillis >= endMillis) {
                return EventSchedules.fillGaps(steps);
            }
            checkStepCount(index + 1);
            steps.add(EventSteps.createStep(
                    step.getStartMillis() + offsetMillis,
                    Math.min(endMillis, step.getEndMillis() + offsetMillis),
                    step.getWatts() == 0 ? 0 : Math.max(MIN_WATTS, step.getWatts())));
        }
    }

    /** Returns whether the event asks for a shed after {@code timeMillis}, whatever {@code open_ended_duration} is. */
    boolean shedsAfter(long anchorMillis, long timeMillis) {
        return isOpenEnded(anchorMillis)
                || EventSteps.findShedStep(planSteps(anchorMillis, timeMillis), timeMillis)
                        .isPresent();
    }

    private long computeRequestedEndMillis(List<EventStep> cycle) {
        return Times.findPositiveDuration(event.duration())
                .map(duration -> Times.addDuration(cycle.getFirst().getStartMillis(), duration))
                .orElse(cycle.getLast().getEndMillis());
    }

    /** Returns the end of an open-ended shed. */
    private long computeBoundedEndMillis(List<EventStep> cycle, long dispatchMillis) {
        List<EventStep> shedSteps =
                cycle.stream().filter(step -> step.getWatts() > 0).toList();
        long endMillis = Math.max(dispatchMillis, shedSteps.getFirst().getStartMillis()) + openEndedMillis;
        EventStep last = cycle.getLast();
        if (isInfinite(cycle, last.getEndMillis())) {
            return last.getStartMillis() < endMillis ? endMillis : last.getStartMillis() + openEndedMillis;
        }
        return endMillis;
    }

    private static boolean isInfinite(List<EventStep> cycle, long endMillis) {
        return endMillis - cycle.getFirst().getStartMillis() > INFINITE_MILLIS;
    }

    /** Returns one step per value, up to the first that never ends. Several values divide their interval evenly. */
    private List<EventStep> planIntervals(long anchorMillis) {
        List<EventStep> steps = new ArrayList<>();
        if (!hasPayload()) {
            return List.of();
        }
        long previousEndMillis = getStartMillis(anchorMillis);
        checkStepCount(intervals.size());
        for (Interval interval : intervals) {
            IntervalPeriod period = requireNonNullElse(interval.intervalPeriod(), IntervalPeriod.EMPTY);
            String start = period.start();
            long startMillis = start == null || Times.isBeginningOfTime(start)
                    ? previousEndMillis
                    : Times.parseTime("start", start).toEpochMilli();
            checkInput(
                    startMillis >= previousEndMillis,
                    "The interval with id=%d starts before the previous one ends".formatted(interval.id()));
            previousEndMillis = Times.addDuration(startMillis, getDuration(interval, period));
            List<JsonNode> values = findPayload(interval).map(ValuesMap::values).orElse(List.of(IntNode.valueOf(0)));
            checkInput(!values.isEmpty(), "The interval with id=%d has no values".formatted(interval.id()));
            checkStepCount(steps.size() + values.size());
            long lengthMillis = previousEndMillis - startMillis;
            for (int index = 0; index < values.size(); index++) {
                steps.add(EventSteps.createStep(
                        startMillis + Math.round((double) lengthMillis * index / values.size()),
                        startMillis + Math.round((double) lengthMillis * (index + 1) / values.size()),
                        toWatts(interval, values.get(index))));
            }
        }
        steps.removeIf(step -> step.getStartMillis() == step.getEndMillis());
        if (steps.isEmpty()) {
            checkInput(Times.findPositiveDuration(event.duration()).isEmpty(), ZERO_DURATION_ERROR);
        }
        return steps.stream()
                .filter(step -> !isInfinite(steps, step.getStartMillis()))
                .toList();
    }

    /** An interval inherits the duration of the event's period and, if it is the only one, that of the event. */
    private String getDuration(Interval interval, IntervalPeriod period) {
        Optional<String> duration = Times.findPositiveDuration(
                period.duration(), defaultPeriod.duration(), intervals.size() == 1 ? event.duration() : null);
        checkInput(
                duration.isPresent() || period.duration() != null || defaultPeriod.duration() != null,
                "Neither the event nor the interval with id=%d has an intervalPeriod.duration"
                        .formatted(interval.id()));
        return duration.orElse(Times.ZERO_DURATION);
    }

    private String getFirstStart() {
        String ownStart = requireNonNullElse(intervals.getFirst().intervalPeriod(), IntervalPeriod.EMPTY)
                .start();
        String start = (ownStart == null || Times.isBeginningOfTime(ownStart)) && defaultPeriod.start() != null
                ? defaultPeriod.start()
                : ownStart;
        checkInput(start != null, "Neither the event nor its first interval has an intervalPeriod.start");
        return requireNonNull(start);
    }

    private Optional<ValuesMap> findPayload(Interval interval) {
        List<ValuesMap> payloads = interval.payloads().stream()
                .filter(payload -> payload.type().equals(settings.payloadType()))
                .toList();
        checkInput(
                payloads.size() <= 1,
                "The interval with id=%d has several payloads of type=%s"
                        .formatted(interval.id(), settings.payloadType()));
        return payloads.stream().findFirst();
    }

    private long toWatts(Interval interval, JsonNode value) {
        if (settings.hasLevels()) {
            Double megawatts = value.canConvertToExactIntegral() && value.canConvertToInt()
                    ? settings.levelsMw()
                            .getOrDefault(value.intValue(), value.intValue() == 0 ? Double.valueOf(0) : null)
                    : null;
            checkInput(
                    megawatts != null,
                    "The interval with id=%d has the value %s, but this program's levels are 0 and %s"
                            .formatted(
                                    interval.id(),
                                    InvalidInputException.truncateValue(value.toString()),
                                    settings.levelsMw().keySet()));
            return RegionViews.toWatts(requireNonNull(megawatts));
        }
        boolean isPositive = settings.shedSign() == ShedSign.POSITIVE;
        double kilowatts = isPositive ? value.doubleValue() : -value.doubleValue();
        checkInput(
                value.isNumber() && kilowatts >= 0 && kilowatts <= MAX_KILOWATTS,
                "The interval with id=%d has the value %s, but this program's shed is a number from 0 to %s1e9"
                        .formatted(
                                interval.id(),
                                InvalidInputException.truncateValue(value.toString()),
                                isPositive ? "" : "-"));
        return Math.round(kilowatts * 1000);
    }

    private static void checkStepCount(int stepCount) {
        checkInput(
                stepCount <= EventSteps.MAX_STEP_COUNT,
                "An event may have at most " + EventSteps.MAX_STEP_COUNT + " steps");
    }
}
