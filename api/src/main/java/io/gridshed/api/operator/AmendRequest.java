package io.gridshed.api.operator;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A change to a scheduled or running event. An absent field keeps its value.
 *
 * @param start can change until the event or its ramp-in begins. The end does not move with it.
 * @param confirm accepts a target far above capacity, or a very long event
 */
public record AmendRequest(
        @Nullable Double targetMw,
        @Nullable Instant start,
        @Nullable Instant end,
        @Nullable Long restoreWindowS,
        @Nullable Boolean confirm) {
    public AmendRequest {
        Checks.checkInput(
                targetMw != null || start != null || end != null || restoreWindowS != null,
                "Give at least one of target_mw, start, end and restore_window_s");
        Checks.checkRange("target_mw", targetMw, EventRequest.MIN_TARGET_MW, EventRequest.MAX_TARGET_MW);
        Checks.checkTime("start", start);
        Checks.checkTime("end", end);
        Checks.checkRange("restore_window_s", restoreWindowS, 0, EventRequest.MAX_RESTORE_WINDOW_S);
    }

    /** Creates a request that keeps the start. */
    public AmendRequest(
            @Nullable Double targetMw,
            @Nullable Instant end,
            @Nullable Long restoreWindowS,
            @Nullable Boolean confirm) {
        this(targetMw, null, end, restoreWindowS, confirm);
    }
}
