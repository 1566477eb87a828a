package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.jspecify.annotations.Nullable;

/**
 * A request to cancel an event, at the center or at one region.
 *
 * @param rampS seconds over which devices return; at once if absent
 */
public record CancelRequest(@Nullable Long rampS, @Nullable String reason) {
    public static final CancelRequest IMMEDIATE = new CancelRequest(null, null);

    public CancelRequest {
        Checks.checkRange("ramp_s", rampS, 0, EventRequest.MAX_RESTORE_WINDOW_S);
        Checks.checkText("reason", reason);
    }

    @JsonIgnore
    public long getRampMillis() {
        return rampS == null ? 0 : rampS * 1000;
    }
}
