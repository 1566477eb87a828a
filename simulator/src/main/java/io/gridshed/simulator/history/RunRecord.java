package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The parameters of a run, written when the timeline starts.
 *
 * @param startMicros the time from which the scenario's {@code *_s} values count
 * @param intervalSeconds the interval grid of readings
 */
public record RunRecord(
        int formatVersion,
        String name,
        long seed,
        int deviceCount,
        @JsonProperty("start_us") long startMicros,
        @JsonProperty("duration_s") double durationSeconds,
        @JsonProperty("interval_s") int intervalSeconds) {
    /** The version of the whole history directory's format. */
    public static final int FORMAT_VERSION = 1;
}
