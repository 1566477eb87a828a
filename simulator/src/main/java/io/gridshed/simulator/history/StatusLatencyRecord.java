package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One status request to the center, failed or not.
 *
 * @param subject {@code event} or {@code device}, followed by {@code _in_storm} for the requests that probe a storm
 */
public record StatusLatencyRecord(
        String subject,
        @JsonProperty("sent_us") long sentMicros,
        @JsonProperty("received_us") long receivedMicros,
        boolean hasFailed) {}
