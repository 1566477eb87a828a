package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.gridshed.files.format.Checks;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to a scheduled or running event. An absent field keeps its value.
 *
 * @param targetMw of an event with steps: that of the step in force, or else of the next one above 0 MW
 * @param start can change until the event or its ramp-in begins. The steps move with it, and the end does not.
 * @param commandLimitPercent the limit on commanded load, as a percentage of the target
 * @param confirm accepts a target far above capacity, or a very long event
 * @param steps replace the target from the first one's start on. Without {@code end}, a last step of 0 MW is the end.
 * @param scope replaces the whole scope
 * @param maxReboundMw the most by which the load may exceed its baseline after the end
 * @param maxRampMwPerMinute the most load that may return in a minute, also at a cancel
 * @param setpointOffsetCelsius how far thermostats move their setpoint; by default as in the cluster's settings
 * @param cyclingOffPercent makes thermostats keep the compressor off for this share of the time instead
 * @param precoolS seconds before a scheduled begin for which the selected thermostats pre-cool or pre-heat
 */
public record AmendRequest(
        @Nullable Double targetMw,
        @Nullable Instant start,
        @Nullable Instant end,
        @Nullable Long restoreWindowS,
        @Nullable Integer commandLimitPercent,
        @Nullable Boolean confirm,
        @Nullable List<TargetStep> steps,
        @Nullable Scope scope,
        @Nullable Integer priority,
        @Nullable Double maxReboundMw,
        @Nullable Double maxRampMwPerMinute,
        @Nullable Double setpointOffsetCelsius,
        @Nullable Integer cyclingOffPercent,
        @Nullable Long precoolS) {
    private static final int MIN_COMMAND_LIMIT_PERCENT = 100;
    private static final int MAX_COMMAND_LIMIT_PERCENT = 2000;

    public AmendRequest {
        Checks.checkInput(
                targetMw != null
                        || start != null
                        || end != null
                        || restoreWindowS != null
                        || commandLimitPercent != null
                        || steps != null
                        || scope != null
                        || priority != null
                        || !new LoadShape(
                                        maxReboundMw,
                                        maxRampMwPerMinute,
                                        setpointOffsetCelsius,
                                        cyclingOffPercent,
                                        precoolS)
                                .equals(LoadShape.NONE),
                "Give at least one of target_mw, steps, start, end, restore_window_s, scope, priority, command_limit_percent, a limit on the return and an action");
        new LoadShape(maxReboundMw, maxRampMwPerMinute, setpointOffsetCelsius, cyclingOffPercent, precoolS)
                .checkValues();
        TargetStep.checkSteps(steps);
        Checks.checkInput(
                steps == null || (targetMw == null && start == null), "Give steps without target_mw and start");
        Checks.checkRange("priority", priority, 0, 100);
        Checks.checkRange("target_mw", targetMw, EventRequest.MIN_TARGET_MW, EventRequest.MAX_TARGET_MW);
        Checks.checkTime("start", start);
        Checks.checkTime("end", end);
        Checks.checkRange("restore_window_s", restoreWindowS, 0, EventRequest.MAX_RESTORE_WINDOW_S);
        Checks.checkRange(
                "command_limit_percent", commandLimitPercent, MIN_COMMAND_LIMIT_PERCENT, MAX_COMMAND_LIMIT_PERCENT);
    }

    /** Creates a request without an action or a limit on the return. */
    public AmendRequest(
            @Nullable Double targetMw,
            @Nullable Instant start,
            @Nullable Instant end,
            @Nullable Long restoreWindowS,
            @Nullable Integer commandLimitPercent,
            @Nullable Boolean confirm,
            @Nullable List<TargetStep> steps,
            @Nullable Scope scope,
            @Nullable Integer priority) {
        this(
                targetMw,
                start,
                end,
                restoreWindowS,
                commandLimitPercent,
                confirm,
                steps,
                scope,
                priority,
                null,
                null,
                null,
                null,
                null);
    }

    /** Creates a request that keeps the steps, the scope and the priority. */
    public AmendRequest(
            @Nullable Double targetMw,
            @Nullable Instant start,
            @Nullable Instant end,
            @Nullable Long restoreWindowS,
            @Nullable Integer commandLimitPercent,
            @Nullable Boolean confirm) {
        this(targetMw, start, end, restoreWindowS, commandLimitPercent, confirm, null, null, null);
    }

    /** Creates a request that keeps the start and the limit on commanded load. */
    public AmendRequest(
            @Nullable Double targetMw,
            @Nullable Instant end,
            @Nullable Long restoreWindowS,
            @Nullable Boolean confirm) {
        this(targetMw, null, end, restoreWindowS, null, confirm);
    }

    @JsonIgnore
    public LoadShape getLoadShape() {
        return new LoadShape(maxReboundMw, maxRampMwPerMinute, setpointOffsetCelsius, cyclingOffPercent, precoolS);
    }
}
