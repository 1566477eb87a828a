package io.gridshed.server.registry;

import static io.gridshed.server.registry.RegionViews.toMegawatts;
import static io.gridshed.server.registry.RegionViews.toWatts;

import io.gridshed.client.operator.Plan;
import io.gridshed.proto.plan.EventPlan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Builds the operator API's descriptions of plans. */
public final class PlanViews {
    private PlanViews() {}

    public static Plan describePlan(EventPlan plan, long nowMillis) {
        List<Plan.Interval> intervals = new ArrayList<>();
        Instant start = Instant.ofEpochMilli(plan.getStartMillis());
        for (int i = 0; i < plan.getDurationMillisCount(); i++) {
            Instant end = start.plusMillis(plan.getDurationMillis(i));
            double targetWatts = i < plan.getTargetWattsCount() ? plan.getTargetWatts(i) : 0;
            intervals.add(new Plan.Interval(start, end, toMegawatts(targetWatts), toMegawatts(plan.getShedWatts(i))));
            start = end;
        }
        return new Plan(
                Math.max(0, nowMillis - plan.getTimeMillis()),
                toMegawatts(plan.getSustainedCapacityWatts()),
                Instant.ofEpochMilli(plan.getSustainableUntilMillis()),
                plan.getHasShortfall(),
                plan.getUnmeasuredFraction(),
                intervals);
    }

    /** Adds the plans of several regions, from the start of the newest. {@code plans} must not be empty. */
    public static Plan sumPlans(List<Plan> plans) {
        Instant start = plans.stream()
                .map(plan -> plan.intervals().getFirst().start())
                .max(Comparator.naturalOrder())
                .orElseThrow();
        var ends = new TreeSet<Instant>();
        plans.forEach(plan -> plan.intervals().forEach(interval -> ends.add(interval.end())));
        List<Plan.Interval> intervals = new ArrayList<>();
        for (Instant end : ends.tailSet(start, false)) {
            intervals.add(sumIntervals(plans, start, end));
            start = end;
        }
        return new Plan(
                plans.stream().mapToLong(Plan::ageMs).max().orElseThrow(),
                toMegawatts(plans.stream()
                        .mapToLong(plan -> toWatts(plan.capacityMw()))
                        .sum()),
                plans.stream()
                        .map(Plan::sustainableUntil)
                        .min(Comparator.naturalOrder())
                        .orElseThrow(),
                plans.stream().anyMatch(Plan::hasShortfall),
                plans.stream().mapToDouble(Plan::unmeasuredFraction).max().orElseThrow(),
                intervals);
    }

    private static Plan.Interval sumIntervals(List<Plan> plans, Instant start, Instant end) {
        List<Plan.Interval> parts = plans.stream()
                .flatMap(plan -> plan.intervals().stream()
                        .filter(part -> part.end().isAfter(start))
                        .limit(1))
                .toList();
        return new Plan.Interval(
                start,
                end,
                toMegawatts(parts.stream()
                        .mapToLong(part -> toWatts(part.targetMw()))
                        .sum()),
                toMegawatts(
                        parts.stream().mapToLong(part -> toWatts(part.shedMw())).sum()));
    }
}
