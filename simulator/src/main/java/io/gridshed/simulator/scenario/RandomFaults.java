package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The scenario key {@code random_faults}: a schedule that {@link RandomFaultSchedule} draws from the seed.
 *
 * @param endSeconds every fault has ended by this time
 * @param meanGapSeconds the mean time from the end of a fault to the next one, in each site and in the fleet
 */
public record RandomFaults(
        @JsonProperty("start_s") double startSeconds,
        @JsonProperty("end_s") double endSeconds,
        @JsonProperty("mean_gap_s") double meanGapSeconds) {
    public RandomFaults {
        checkArgument(
                startSeconds >= 0 && endSeconds > startSeconds,
                "end_s=%s must be after start_s=%s, which must not be negative",
                endSeconds,
                startSeconds);
        checkArgument(meanGapSeconds >= 1, "mean_gap_s=%s must be at least 1", meanGapSeconds);
    }
}
