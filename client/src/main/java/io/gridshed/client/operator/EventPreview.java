package io.gridshed.client.operator;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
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
        @Nullable Double approvalTotalMw) {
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
            long homeCount) {}
}
