package io.gridshed.center.markets;

import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement;
import io.gridshed.settlement.results.SummedLoad;
import java.math.BigDecimal;
import java.util.List;

/** The total of a market export, for the tests of other packages. */
public final class MarketTotals {
    private MarketTotals() {}

    /** The resource has the market's first method and no losses. */
    public static long sumPerformanceWh(Market market, List<SummedLoad> loads) {
        var resource = new MarketResource(
                "R1", null, market, null, market.getMethods().getFirst(), BigDecimal.ONE, BigDecimal.ONE, null);
        return HourlyPerformance.computeHours(resource, loads).stream()
                .mapToLong(MarketSettlement.Hour::performanceWh)
                .sum();
    }
}
