package io.gridshed.center.markets;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement;
import io.gridshed.settlement.results.SummedLoad;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies a market's rules and a resource's terms to the regions' summed loads. */
final class HourlyPerformance {
    private static final int HOUR_SECONDS = 3600;
    private static final int FACTOR_SCALE = 3;

    /** One of the market's intervals, or one reading interval if that is longer. */
    private static final class MarketInterval {
        private final RangeSet<Long> dispatchedMillis = TreeRangeSet.create();
        private long baselineWh;
        private long loadWh;

        /** Returns for how long the event was in force in any region. */
        double sumDispatchedSeconds() {
            return (double) dispatchedMillis.asRanges().stream()
                            .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                            .sum()
                    / 1000;
        }
    }

    private HourlyPerformance() {}

    static List<MarketSettlement.Hour> computeHours(MarketResource resource, Collection<SummedLoad> loads) {
        int marketSeconds = requireNonNull(resource.market()).getIntervalSeconds();
        Map<Long, Map<Long, MarketInterval>> intervalsByHour = new TreeMap<>();
        for (SummedLoad load : loads) {
            RangeSet<Long> dispatchedMillis = TreeRangeSet.create();
            requireNonNull(load.dispatchedPeriods())
                    .forEach(period -> dispatchedMillis.add(Range.closedOpen(
                            period.start().toEpochMilli(), period.end().toEpochMilli())));
            for (int offset = 0; offset < load.parameters().countWindowIntervals(); offset++) {
                long startSeconds =
                        load.parameters().computeIntervalStart(offset).getEpochSecond();
                RangeSet<Long> intervalMillis = dispatchedMillis.subRangeSet(Range.closedOpen(
                        startSeconds * 1000, (startSeconds + load.parameters().intervalSeconds()) * 1000));
                // Only a long row that overlaps an occurrence gives a pause any load.
                if (intervalMillis.isEmpty() && load.intervals().deviceCounts().get(offset) == 0) {
                    continue;
                }
                MarketInterval interval = intervalsByHour
                        .computeIfAbsent(startSeconds / HOUR_SECONDS, _ -> new TreeMap<>())
                        .computeIfAbsent(startSeconds / marketSeconds, _ -> new MarketInterval());
                interval.dispatchedMillis.addAll(intervalMillis);
                interval.baselineWh += load.intervals().baselineWh().get(offset);
                interval.loadWh += load.intervals().loadWh().get(offset);
            }
        }
        return intervalsByHour.entrySet().stream()
                .map(hour -> sumHour(
                        resource,
                        Instant.ofEpochSecond(hour.getKey() * HOUR_SECONDS),
                        hour.getValue().values()))
                .toList();
    }

    private static MarketSettlement.Hour sumHour(
            MarketResource resource, Instant start, Collection<MarketInterval> intervals) {
        BigDecimal lossFactor = requireNonNull(resource.lossFactor());
        double committedWhPerSecond = requireNonNull(resource.commitmentMw()).doubleValue() * 1e6 / HOUR_SECONDS;
        var hour = new MarketInterval();
        long reductionWh = 0;
        double deliveredWh = 0;
        for (MarketInterval interval : intervals) {
            long differenceWh = interval.baselineWh - interval.loadWh;
            reductionWh +=
                    requireNonNull(resource.market()).floorsIntervals() ? Math.max(0, differenceWh) : differenceWh;
            deliveredWh += Math.clamp(
                    (double) differenceWh * lossFactor.doubleValue(),
                    0,
                    committedWhPerSecond * interval.sumDispatchedSeconds());
            hour.dispatchedMillis.addAll(interval.dispatchedMillis);
            hour.baselineWh += interval.baselineWh;
            hour.loadWh += interval.loadWh;
        }
        double committedWh = committedWhPerSecond * hour.sumDispatchedSeconds();
        return new MarketSettlement.Hour(
                start,
                Math.round(hour.sumDispatchedSeconds()),
                hour.baselineWh,
                hour.loadWh,
                BigDecimal.valueOf(reductionWh)
                        .multiply(lossFactor)
                        .setScale(0, RoundingMode.HALF_UP)
                        .longValueExact(),
                Math.round(committedWh),
                committedWh == 0
                        ? null
                        : BigDecimal.valueOf(deliveredWh / committedWh).setScale(FACTOR_SCALE, RoundingMode.HALF_UP));
    }
}
