package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.settlement.verification.IntervalRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One device's row of a regional result version.
 *
 * @param actualWattHours the metered energy that the row counts in the event's window
 * @param readingCount the readings that the row counts in the event's window
 * @param firstInterval the offset in the window from which the device's stratum is measured
 * @param isControl whether no round selected the device
 * @param excludedIntervals the offsets that the row does not claim for its event; null if the history does not say
 * @param partialShares by offset, the event's share of each interval of the window that it shares with other events
 */
public record ResultRowRecord(
        String eventId,
        String region,
        int version,
        String deviceId,
        @JsonProperty("shed_wh") @Nullable Double shedWattHours,
        @JsonProperty("actual_wh") @Nullable Long actualWattHours,
        @Nullable Integer readingCount,
        int firstInterval,
        @JsonProperty("is_control") boolean isControl,
        @Nullable List<IntervalRange> excludedIntervals,
        @Nullable Map<Integer, Double> partialShares) {
    /** Describes a treated device that is measured over the whole window. */
    public ResultRowRecord(
            String eventId,
            String region,
            int version,
            String deviceId,
            @Nullable Double shedWattHours,
            @Nullable Long actualWattHours,
            @Nullable Integer readingCount) {
        this(
                eventId,
                region,
                version,
                deviceId,
                shedWattHours,
                actualWattHours,
                readingCount,
                0,
                /* isControl= */ false,
                /* excludedIntervals= */ List.of(),
                Map.of());
    }
}
