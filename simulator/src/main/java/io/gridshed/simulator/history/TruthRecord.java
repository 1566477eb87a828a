package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The true shed of an event's devices in one region: load without curtailment minus actual load, per second. Rebound
 * is negative. Records of the same event, region and second add up.
 *
 * @param startSeconds the Unix time of the first element
 */
public record TruthRecord(
        String eventId,
        String region,
        @JsonProperty("start_epoch_s") long startSeconds,
        @JsonProperty("shed_wh") double[] shedWattHours) {}
