package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.gridshed.files.format.Checks;
import org.jspecify.annotations.Nullable;

/**
 * A request to cancel an event, at the center or at one region.
 *
 * @param rampS seconds over which devices return; if absent, as few as the ramp limits permit. A ramp over 420 s is shortened to that.
 * @param immediate returns all devices at once, whatever the ramp limits are
 */
public record CancelRequest(
        @Nullable Long rampS,
        @Nullable String reason,
        @Nullable Boolean immediate) {
    public static final CancelRequest DEFAULT = new CancelRequest(null, null);

    /** No lease is renewed after a cancel, and one that is due for renewal may end this soon. */
    public static final long MAX_EFFECTIVE_RAMP_S = 420;

    public CancelRequest {
        Checks.checkRange("ramp_s", rampS, 0, EventRequest.MAX_RAMP_S);
        Checks.checkText("reason", reason);
        Checks.checkInput(
                !Boolean.TRUE.equals(immediate) || rampS == null || rampS == 0,
                "Give at most one of immediate and ramp_s");
    }

    public CancelRequest(@Nullable Long rampS, @Nullable String reason) {
        this(rampS, reason, null);
    }

    @JsonIgnore
    public boolean isRampLimited() {
        return !Boolean.TRUE.equals(immediate);
    }

    /** Returns the part of {@code rampMillis} that the devices' leases cover. */
    public static long limitRampMillis(long rampMillis) {
        return Math.min(rampMillis, MAX_EFFECTIVE_RAMP_S * 1000);
    }

    @JsonIgnore
    public long getRampMillis() {
        return rampS == null ? 0 : limitRampMillis(rampS * 1000);
    }
}
