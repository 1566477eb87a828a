package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What an event would do if it were created now. Nothing is reserved.
 *
 * @param rampInS seconds before the start over which the shed rises to the target
 * @param capacityMw what the reachable regions can hold for the whole event
 * @param capacityCaveat present if earlier events have not measured enough of the forecast to rely on it
 * @param sustainableUntil until when at least 95% of the target holds; absent if {@code plan} is
 * @param plan absent if a region stopped answering during the preview
 * @param deviceCount the devices needed at the start
 * @param homeCount an estimate of the homes of those devices
 * @param unreachableRegions those that are cut off, wholly or in {@code unreachableCells}. The sums and {@code regions} omit that part.
 * @param warnings reasons for which creating the event needs {@code confirm}
 * @param event as it would be created. Its identifier is empty unless the request has one.
 * @param hasFeederWindow whether feeder limits have lengthened the restore window, which only their devices then use
 * @param approvalTotalMw the sum of all events' targets, if the event would await a second person
 */
public record EventPreview(
        double targetMw,
        Instant start,
        Instant end,
        Instant hardEnd,
        long rampInS,
        int priority,
        double capacityMw,
        @Nullable String capacityCaveat,
        double shortfallMw,
        @Nullable Instant sustainableUntil,
        @Nullable Plan plan,
        @Nullable LoadReturn loadReturn,
        long deviceCount,
        long homeCount,
        List<Region> regions,
        List<String> unreachableRegions,
        List<String> warnings,
        EventSummary event,
        boolean hasFeederWindow,
        @Nullable Double approvalTotalMw,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> unreachableCells) {
    /**
     * One region's quote.
     *
     * @param hourlyCapacityMw one value per hour from the start, if every device were commanded at the start
     * @param unmeasuredFraction the share of that forecast that no earlier event has measured; it may be off by half
     */
    public record Region(
            String region,
            ZoneId timeZone,
            double shareMw,
            double capacityMw,
            List<Double> hourlyCapacityMw,
            double unmeasuredFraction,
            long candidateCount,
            long deviceCount,
            long homeCount) {
        /** Adds the quote of another cell of the region. */
        public Region addQuote(Region other) {
            double sumMw = Megawatts.addValues(capacityMw, other.capacityMw);
            return new Region(
                    region,
                    timeZone,
                    Megawatts.addValues(shareMw, other.shareMw),
                    sumMw,
                    IntStream.range(0, Math.max(hourlyCapacityMw.size(), other.hourlyCapacityMw.size()))
                            .mapToObj(hour -> Megawatts.addValues(
                                    Iterables.get(hourlyCapacityMw, hour, 0.0),
                                    Iterables.get(other.hourlyCapacityMw, hour, 0.0)))
                            .toList(),
                    sumMw > 0
                            ? Math.min(
                                    1,
                                    (unmeasuredFraction * capacityMw + other.unmeasuredFraction * other.capacityMw)
                                            / sumMw)
                            : Math.max(unmeasuredFraction, other.unmeasuredFraction),
                    candidateCount + other.candidateCount,
                    deviceCount + other.deviceCount,
                    homeCount + other.homeCount);
        }
    }
}
