package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * One result manifest, as read from the cluster.
 *
 * @param requestedMicros when the step that caused this version was sent; null if the version was only read
 * @param region null for the center's version, which totals the regions
 * @param manifest the complete response
 */
public record ResultRecord(
        @JsonProperty("requested_us") @Nullable Long requestedMicros,
        @JsonProperty("read_us") long readMicros,
        String eventId,
        @Nullable String region,
        int version,
        String manifestHash,
        @Nullable String previousManifestHash,
        @JsonProperty("verified_shed_kwh") double verifiedShedKilowattHours,
        JsonNode manifest) {}
