package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.SupplyCurve.Allocation;
import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.dispatch.proto.SupplyPoint;
import io.gridshed.core.region.proto.EventSpec;
import java.util.List;

/** Turns a supply curve into the answer to a quote or preview. */
final class CapacityQuotes {
    private static final int SUPPLY_POINTS_PER_TIER = 8;
    private static final int MAXIMUM_HOUR_COUNT = 48;

    private CapacityQuotes() {}

    static CapacityQuote createQuote(
            EventSpec spec,
            CandidateSurvey survey,
            SupplyCurve supply,
            ResponseCurves curves,
            DispatchSettings settings) {
        List<SupplyPoint> points = supply.samplePoints(SUPPLY_POINTS_PER_TIER);
        var quote = CapacityQuote.newBuilder()
                .setCandidateCount(survey.strata().getCandidates().getCardinality())
                .setDispatchableCount(points.getLast().getDeviceCount())
                .setCapacityWatts(supply.getCapacityWatts())
                .addAllSupplyCurve(points);
        Allocation everything = supply.allocateWatts(Double.POSITIVE_INFINITY);
        int periodCount = Math.clamp(
                Math.ceilDiv(spec.getEndMillis() - spec.getStartMillis(), ResponseCurves.getPeriodMillis(settings)),
                1,
                MAXIMUM_HOUR_COUNT * ResponseCurves.PERIODS_PER_HOUR);
        for (int firstPeriod = 0; firstPeriod < periodCount; firstPeriod += ResponseCurves.PERIODS_PER_HOUR) {
            var hourWatts = new Moments();
            for (int period = firstPeriod;
                    period < Math.min(periodCount, firstPeriod + ResponseCurves.PERIODS_PER_HOUR);
                    period++) {
                double watts = 0;
                for (int i = 0; i < survey.strata().getStratumCount(); i++) {
                    watts += everything.unusedCounts()[i]
                            * survey.design().getStrata(i).getControllableWatts()
                            * curves.getRatio(survey.strata().getDeviceType(i), period);
                }
                hourWatts.addValue(watts);
            }
            quote.addHourlyCapacityWatts(hourWatts.getMean());
        }
        return quote.build();
    }
}
