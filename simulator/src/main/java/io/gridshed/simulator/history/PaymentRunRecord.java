package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** @param durationSeconds from the request until the run was ready for its approval */
public record PaymentRunRecord(
        @JsonProperty("at_s") double atSeconds,
        long run,
        @JsonProperty("duration_s") double durationSeconds,
        long lineCount,
        long amountCents,
        List<String> omissions) {}
