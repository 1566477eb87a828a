package io.gridshed.core.dispatch;

import io.gridshed.core.plan.PlanGrid;
import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.EventStep;
import io.gridshed.core.region.proto.TimePeriod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Divides an event's schedule into plans. A gap that outlasts the rebound before it separates two plans. */
final class PlanSchedule {
    private PlanSchedule() {}

    /** Returns the grid of each plan that has not ended, in order of time, and at least one. */
    static List<PlanGrid> listGrids(EventSpec spec, long nowMillis, DispatchSettings settings) {
        EventSpec whole = EventSteps.getWholeSpec(spec);
        List<PlanGrid> grids = new ArrayList<>();
        long startMillis = whole.getStartMillis();
        for (TimePeriod occurrence : EventSteps.listOccurrences(whole.getStepsList(), nowMillis)) {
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

    private static PlanGrid createGrid(
            EventSpec spec, long startMillis, long endMillis, long nowMillis, DispatchSettings settings) {
        return PlanGrid.createGrid(
                Math.max(nowMillis, startMillis),
                endMillis,
                spec.getRestoreWindowMillis(),
                ApplianceTimes.getReboundMillis(endMillis - startMillis, settings),
                settings.roundInterval().toMillis());
    }

    /** Returns the highest target in each step of {@code grid}, relative to the event's peak. */
    static double[] computeTargetFractions(EventSpec spec, PlanGrid grid) {
        List<EventStep> steps = EventSteps.getWholeSpec(spec).getStepsList();
        double peakWatts = (double)
                Math.max(1, steps.stream().mapToLong(EventStep::getWatts).max().orElse(0));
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
