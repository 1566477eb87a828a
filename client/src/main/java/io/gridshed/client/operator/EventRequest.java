package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.gridshed.centerstate.EventTable;
import io.gridshed.files.format.Checks;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request to create or preview an event.
 *
 * @param eventId generated if absent
 * @param scope the whole fleet if absent
 * @param start when the target must hold; now if absent
 * @param durationS seconds from the start to the end; give either this or {@code end}
 * @param restoreWindowS seconds after the end over which devices return; by default a tenth of the event, capped, or what the limits on the return need
 * @param rampInS seconds before a scheduled start over which the shed rises to the target; 0 if absent
 * @param priority an event displaces events of a lower priority; {@link #DEFAULT_PRIORITY} if absent
 * @param confirm accepts a target far above capacity, a very long event, or a limit that cannot be met
 * @param expectedRegions the regions of a preview that were not unreachable; a creation is refused if others would take part with all their cells
 * @param steps in place of {@code targetMw} and {@code start}. A last step of 0 MW can stand for the end.
 * @param maxReboundMw the most by which the load may exceed its baseline after the end
 * @param maxRampMwPerMinute the most load that may return in a minute, also at a cancel
 * @param setpointOffsetCelsius how far thermostats move their setpoint; by default as in the cluster's settings
 * @param cyclingOffPercent makes thermostats keep the compressor off for this share of the time instead
 * @param precoolS seconds before a scheduled begin for which the selected thermostats pre-cool or pre-heat
 */
public record EventRequest(
        @Nullable String eventId,
        @Nullable String name,
        @Nullable Scope scope,
        @Nullable Double targetMw,
        @Nullable Instant start,
        @Nullable Instant end,
        @Nullable Long durationS,
        @Nullable Long restoreWindowS,
        @Nullable Long rampInS,
        @Nullable Integer priority,
        @Nullable Boolean confirm,
        @Nullable List<String> expectedRegions,
        @Nullable List<TargetStep> steps,
        @Nullable Double maxReboundMw,
        @Nullable Double maxRampMwPerMinute,
        @Nullable Double setpointOffsetCelsius,
        @Nullable Integer cyclingOffPercent,
        @Nullable Long precoolS) {
    public static final int DEFAULT_PRIORITY = 50;
    public static final long MAX_DURATION_S = EventTable.MAX_DURATION_MILLIS / 1000;

    static final double MIN_TARGET_MW = 0.001;
    static final double MAX_TARGET_MW = 1_000_000;
    static final long MAX_RESTORE_WINDOW_S = 8 * 3600;
    static final long MAX_RAMP_S = 7200;

    public EventRequest {
        Checks.checkName("event_id", eventId);
        Checks.checkText("name", name);
        new LoadShape(maxReboundMw, maxRampMwPerMinute, setpointOffsetCelsius, cyclingOffPercent, precoolS)
                .checkValues();
        TargetStep.checkSteps(steps);
        if (steps == null) {
            Checks.checkPresent("target_mw", targetMw);
        } else {
            Checks.checkInput(targetMw == null && start == null, "Give steps without target_mw and start");
            Checks.checkInput(
                    steps.stream().anyMatch(step -> step.targetMw() > 0), "steps must have a target_mw above 0");
            Instant lastStart = steps.getLast().start();
            Checks.checkInput(
                    (end == null || end.isAfter(lastStart))
                            && (durationS == null
                                    || durationS
                                            > Duration.between(steps.getFirst().start(), lastStart)
                                                    .toSeconds()),
                    "The end must be after the last step's start=" + lastStart);
        }
        Checks.checkRange("target_mw", targetMw, MIN_TARGET_MW, MAX_TARGET_MW);
        Checks.checkTime("start", start);
        Checks.checkTime("end", end);
        Checks.checkInput(
                end == null ? durationS != null || TargetStep.findEnd(steps).isPresent() : durationS == null,
                "Give exactly one of end and duration_s");
        Checks.checkInput(
                start == null || end == null || end.isAfter(start), "end=" + end + " must be after start=" + start);
        Checks.checkRange("duration_s", durationS, 1, (double) MAX_DURATION_S);
        Checks.checkRange("restore_window_s", restoreWindowS, 0, MAX_RESTORE_WINDOW_S);
        Checks.checkRange("ramp_in_s", rampInS, 0, MAX_RAMP_S);
        Checks.checkInput(
                precoolS == null || precoolS == 0 || start != null || steps != null, "precool_s needs a start");
        Checks.checkRange("priority", priority, 0, 100);
        Checks.checkInput(
                expectedRegions == null || expectedRegions.stream().allMatch(Objects::nonNull),
                "expected_regions must not contain null");
    }

    /** Creates a request without an action or a limit on the return. */
    public EventRequest(
            @Nullable String eventId,
            @Nullable String name,
            @Nullable Scope scope,
            @Nullable Double targetMw,
            @Nullable Instant start,
            @Nullable Instant end,
            @Nullable Long durationS,
            @Nullable Long restoreWindowS,
            @Nullable Long rampInS,
            @Nullable Integer priority,
            @Nullable Boolean confirm,
            @Nullable List<String> expectedRegions,
            @Nullable List<TargetStep> steps) {
        this(
                eventId,
                name,
                scope,
                targetMw,
                start,
                end,
                durationS,
                restoreWindowS,
                rampInS,
                priority,
                confirm,
                expectedRegions,
                steps,
                null,
                null,
                null,
                null,
                null);
    }

    /** Describes a request that accepts whichever regions of its scope are reachable. */
    public EventRequest(
            @Nullable String eventId,
            @Nullable String name,
            @Nullable Scope scope,
            Double targetMw,
            @Nullable Instant start,
            @Nullable Instant end,
            @Nullable Long durationS,
            @Nullable Long restoreWindowS,
            @Nullable Long rampInS,
            @Nullable Integer priority,
            @Nullable Boolean confirm) {
        this(
                eventId,
                name,
                scope,
                targetMw,
                start,
                end,
                durationS,
                restoreWindowS,
                rampInS,
                priority,
                confirm,
                null,
                null);
    }

    /** Returns a request that starts now, with default options. */
    public static EventRequest createRequest(String eventId, Scope scope, double targetMw, Instant end) {
        return new EventRequest(eventId, null, scope, targetMw, null, end, null, null, null, null, null);
    }

    @JsonIgnore
    public LoadShape getLoadShape() {
        return new LoadShape(maxReboundMw, maxRampMwPerMinute, setpointOffsetCelsius, cyclingOffPercent, precoolS);
    }
}
