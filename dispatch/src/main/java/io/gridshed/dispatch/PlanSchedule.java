package io.gridshed.dispatch;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.dispatch.plan.PlanGrid;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.TimePeriod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides an event's schedule into plans. A gap that outlasts the rebound before it separates two plans. */
final class PlanSchedule {
    private static final long MINUTE_MILLIS = 60_000;

    /** The end of an occurrence, with the target of its last step. */
    private record End(long timeMillis, double watts, double energy, long windowMillis) {}

    private PlanSchedule() {}

    /** Returns the grid of each plan that has not ended, in order of time, and at least one. */
    static List<PlanGrid> listGrids(EventSpec spec, long nowMillis, DispatchSettings settings) {
        EventSpec whole = EventSteps.getWholeSpec(spec);
        List<PlanGrid> grids = new ArrayList<>();
        long startMillis = whole.getStartMillis();
        for (TimePeriod occurrence :
                EventSteps.listOccurrences(whole.getStepsList(), Math.max(nowMillis, startMillis))) {
            if (!grids.isEmpty()
                    && occurrence.getStartMillis() < grids.getLast().reboundEndMillis()) {
                grids.removeLast();
            } else {
                startMillis = occurrence.getStartMillis();
            }
            grids.add(createGrid(whole, startMillis, occurrence.getEndMillis(), nowMillis, settings));
        }
        return grids.isEmpty()
                ? List.of(createGrid(whole, startMillis, whole.getEndMillis(), nowMillis, settings))
                : grids;
    }

    /**
     * Returns the parts of {@code grid} up to the earlier ends whose returns need a plan: the first, and those that can come closest to a
     * limit. A ramp grows with the last step and with a shorter window, and a rebound with the energy of the occurrence.
     */
    static List<PlanGrid> listEarlierEnds(EventSpec spec, PlanGrid grid, DispatchSettings settings) {
        EventSpec whole = EventSteps.getWholeSpec(spec);
        List<End> ends = new ArrayList<>();
        double energy = 0;
        for (int index = 0; index < whole.getStepsCount() - 1; index++) {
            EventStep step = whole.getSteps(index);
            energy = step.getWatts() == 0
                    ? 0
                    : energy + (double) step.getWatts() * (step.getEndMillis() - step.getStartMillis());
            long endMillis = step.getEndMillis();
            if (step.getWatts() > 0
                    && whole.getSteps(index + 1).getWatts() == 0
                    && grid.startMillis() < endMillis
                    && endMillis < grid.endMillis()) {
                ends.add(new End(
                        endMillis,
                        (double) step.getWatts(),
                        energy,
                        EventSteps.computeRestoreWindowMillis(whole, endMillis, endMillis)));
            }
        }
        return Stream.<ToDoubleFunction<End>>of(
                        end -> (double) -end.timeMillis(),
                        End::watts,
                        End::energy,
                        end -> end.watts() / Math.max(MINUTE_MILLIS, end.windowMillis()),
                        end -> end.energy() / Math.max(MINUTE_MILLIS, end.windowMillis()))
                .flatMap(key -> ends.stream().max(Comparator.comparingDouble(key)).stream())
                .distinct()
                .map(end -> createGrid(whole, grid.startMillis(), end.timeMillis(), grid.startMillis(), settings))
                .toList();
    }

    /** Returns the plans after the first as a new event, if there are any. It keeps all steps, and so the unit of the first. */
    static Optional<EventSpec> findLaterSpec(EventSpec spec, long nowMillis, DispatchSettings settings) {
        return listGrids(spec, nowMillis, settings).stream()
                .skip(1)
                .findFirst()
                .map(grid -> EventSteps.getWholeSpec(spec).toBuilder()
                        .clearEventId()
                        .clearRampInMillis()
                        .clearPrecoolMillis()
                        .setStartMillis(grid.startMillis())
                        .build());
    }

    private static PlanGrid createGrid(
            EventSpec spec, long startMillis, long endMillis, long nowMillis, DispatchSettings settings) {
        return PlanGrid.createGrid(
                Math.max(nowMillis, startMillis),
                endMillis,
                spec.getRestoreWindowMillis(),
                ApplianceTimes.getReboundMillis(endMillis - startMillis, settings),
                settings.roundInterval().toMillis());
    }

    /** Returns the highest target in each step of {@code grid}, relative to the highest that has not ended at {@code nowMillis}. */
    static double[] computeTargetFractions(EventSpec spec, PlanGrid grid, long nowMillis) {
        List<EventStep> steps = EventSteps.getWholeSpec(spec).getStepsList();
        double peakWatts = (double) Math.max(1, EventSteps.findPeakWatts(steps, nowMillis));
        double[] fractions = IntStream.range(0, grid.eventStepCount())
                .mapToDouble(i -> steps.stream()
                        .filter(step -> step.getStartMillis() < grid.getStartMillis(i + 1)
                                && step.getEndMillis() > grid.getStartMillis(i))
                        .mapToDouble(step -> (double) step.getWatts() / peakWatts)
                        .max()
                        .orElse(1))
                .toArray();
        return Arrays.copyOf(fractions, grid.getStepCount());
    }
}
