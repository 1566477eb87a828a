package io.gridshed.simulator.history;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;

/**
 * The true shed of an event's devices in one region: load without curtailment minus actual load, per second. Rebound
 * is negative. Records of the same event, region and second add up.
 *
 * @param startSeconds the Unix time of the first element
 * @param earlierReboundWattHours by earlier event, the rebound that the same devices would have had without this event. It
 *     is part of this event's shed if the earlier one had finished when this one chose its devices.
 */
public record TruthRecord(
        String eventId,
        String region,
        @JsonProperty("start_epoch_s") long startSeconds,
        @JsonProperty("shed_wh") double[] shedWattHours,
        @JsonProperty("earlier_rebound_wh") Map<String, double[]> earlierReboundWattHours) {
    public TruthRecord {
        earlierReboundWattHours = requireNonNullElse(earlierReboundWattHours, Map.of());
    }

    /** Returns the shed between two Unix times, against the load that {@code finishedEventIds} alone would have left. */
    public double sumWattHours(long fromSeconds, long toSeconds, Set<String> finishedEventIds) {
        double sum = sumSeries(shedWattHours, fromSeconds, toSeconds);
        for (String eventId : finishedEventIds) {
            sum += sumSeries(earlierReboundWattHours.getOrDefault(eventId, new double[0]), fromSeconds, toSeconds);
        }
        return sum;
    }

    private double sumSeries(double[] wattHours, long fromSeconds, long toSeconds) {
        int fromIndex = Math.clamp(fromSeconds - startSeconds, 0, wattHours.length);
        return Arrays.stream(wattHours, fromIndex, Math.clamp(toSeconds - startSeconds, fromIndex, wattHours.length))
                .sum();
    }
}
