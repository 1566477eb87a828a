package io.gridshed.dispatch;

import io.gridshed.proto.plan.EventPlan;
import io.gridshed.proto.plan.EventPlanOrBuilder;
import io.gridshed.proto.plan.FeederExcess;
import io.gridshed.proto.plan.ReturnForecast;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Extends the plan of an event's next occurrence to the later ones. Its intervals and loads stay, and each bound becomes the worst. */
final class PlanMerger {
    private PlanMerger() {}

    static void addLaterPlan(EventPlan.Builder plan, EventPlanOrBuilder later) {
        if (!plan.getHasShortfall()) {
            plan.setHasShortfall(later.getHasShortfall()).setSustainableUntilMillis(later.getSustainableUntilMillis());
        }
        plan.setSustainedCapacityWatts(Math.min(plan.getSustainedCapacityWatts(), later.getSustainedCapacityWatts()))
                .setExpectedCapacityWatts(Math.min(plan.getExpectedCapacityWatts(), later.getExpectedCapacityWatts()))
                .setReturnForecast(addLaterReturn(plan.getReturnForecast(), later.getReturnForecast()));
    }

    static ReturnForecast addLaterReturn(ReturnForecast next, ReturnForecast later) {
        Map<String, Long> feederWatts = new TreeMap<>();
        Stream.concat(next.getFeederExcessesList().stream(), later.getFeederExcessesList().stream())
                .forEach(excess -> feederWatts.merge(excess.getFeeder(), excess.getExcessWatts(), Math::max));
        return next.toBuilder()
                .setRampWindowMillis(Math.max(next.getRampWindowMillis(), later.getRampWindowMillis()))
                .setReboundWindowMillis(Math.max(next.getReboundWindowMillis(), later.getReboundWindowMillis()))
                .setPeakReboundWatts(Math.max(next.getPeakReboundWatts(), later.getPeakReboundWatts()))
                .setRampWattsPerMinute(Math.max(next.getRampWattsPerMinute(), later.getRampWattsPerMinute()))
                .setReboundExcessWatts(Math.max(next.getReboundExcessWatts(), later.getReboundExcessWatts()))
                .setRampExcessWattsPerMinute(
                        Math.max(next.getRampExcessWattsPerMinute(), later.getRampExcessWattsPerMinute()))
                .clearFeederExcesses()
                .addAllFeederExcesses(FeederShare.selectLargest(feederWatts.entrySet().stream()
                        .map(entry -> FeederExcess.newBuilder()
                                .setFeeder(entry.getKey())
                                .setExcessWatts(entry.getValue())
                                .build())))
                .build();
    }
}
