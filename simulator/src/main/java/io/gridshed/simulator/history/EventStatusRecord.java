package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** The shed that the operator API reported for an event at one poll. */
public record EventStatusRecord(
        @JsonProperty("time_us") long timeMicros,
        String eventId,
        @JsonProperty("reported_shed_mw") double reportedShedMegawatts,
        @JsonProperty("margin_mw") @Nullable Double marginMegawatts) {}
