package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One sample of a server process, from its metrics.
 *
 * @param uptimeSeconds since the process started
 * @param cpuSeconds since the process started
 * @param residentBytes null if the node does not export it
 */
public record NodeUsageRecord(
        @JsonProperty("time_us") long timeMicros,
        String nodeId,
        @JsonProperty("uptime_s") double uptimeSeconds,
        @JsonProperty("cpu_s") double cpuSeconds,
        @Nullable Long residentBytes) {
    /** Returns when the process started, on the reference clock. It is late by the delay of the sample's response. */
    public long computeStartMicros() {
        return timeMicros - Math.round(uptimeSeconds * 1e6);
    }
}
