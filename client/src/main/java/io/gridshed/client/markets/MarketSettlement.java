package io.gridshed.client.markets;

import io.gridshed.settlement.results.SummedLoad;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The signed performance of one market's resources in one event.
 *
 * @param customerResult the newest version of the result from which the customers are paid
 */
public record MarketSettlement(
        String eventId, Market market, Instant computedAt, CustomerResult customerResult, List<Performance> resources) {
    public static final String PATH = "/v1/events/{event_id}/settlements/{market}";

    /** Names a result version. {@code shedWh} is that of the whole event. */
    public record CustomerResult(int version, String hash, long shedWh) {}

    /**
     * One resource.
     *
     * @param membersHash the SHA-256 of the homes in UTF-8 byte order, each followed by a line feed
     * @param deviceCount the devices of those homes, or one per home with the premises source, of which each region's sum has the measurable ones
     * @param regions the load of each region or, under {@code REGION/CELL}, of each of its cells
     * @param splitHomeIds with the premises source: the homes whose meters the sums omit while several cells have their devices; null if there is none
     */
    public record Performance(
            MarketResource resource,
            int homeCount,
            String membersHash,
            int deviceCount,
            Map<String, SummedLoad> regions,
            List<Hour> hours,
            @Nullable List<String> splitHomeIds) {}

    /**
     * The part of one clock hour in which the event was in force.
     *
     * @param performanceWh the reduction under the market's rules, times the loss factor
     * @param performanceFactor the time-weighted mean of performance over commitment, which is limited to 0..1 in each of the market's intervals
     */
    public record Hour(
            Instant start,
            long eventSeconds,
            long baselineWh,
            long loadWh,
            long performanceWh,
            long committedWh,
            @Nullable BigDecimal performanceFactor) {}
}
