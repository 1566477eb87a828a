package io.gridshed.client.operator;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The highest target that an event of {@code durationS} holds, from each of the next 48 whole hours.
 *
 * @param hours the sums over {@code regions}, whose errors count as fully correlated
 * @param unreachableRegions those that the sums omit, because one of their cells has not answered
 */
public record Forecast(long durationS, List<Hour> hours, List<Region> regions, List<String> unreachableRegions) {
    public static final String PATH = "/v1/forecast";

    /** The forecast of one region. */
    public record Region(String region, List<Hour> hours) {}

    /**
     * Percentiles of the capacity of an event that begins at {@code start}.
     *
     * @param p50Mw the {@code capacity_mw} of that event's preview
     * @param temperatureC the imported one; absent without it, and in a sum of several regions
     * @param hasLoadHistory false if some device type lacks a day of readings, so that its load is assumed to stay as it is
     * @param unmeasuredFraction the share of the capacity whose response no event has measured
     * @param isCommandLimited whether the limit on commanded load, which an amend can raise, bounds the capacity
     */
    public record Hour(
            Instant start,
            double p10Mw,
            double p50Mw,
            double p90Mw,
            @Nullable Double temperatureC,
            boolean hasLoadHistory,
            double unmeasuredFraction,
            boolean isCommandLimited) {}
}
