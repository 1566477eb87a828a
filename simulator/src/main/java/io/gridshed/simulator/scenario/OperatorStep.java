package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.history.OperatorRecord;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A timeline action that uses the operator API. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
@JsonSubTypes({
    @JsonSubTypes.Type(value = OperatorStep.SubmitEvent.class, name = OperatorRecord.SUBMIT_EVENT),
    @JsonSubTypes.Type(value = OperatorStep.AmendEvent.class, name = OperatorRecord.AMEND_EVENT),
    @JsonSubTypes.Type(value = OperatorStep.CancelEvent.class, name = OperatorRecord.CANCEL_EVENT),
    @JsonSubTypes.Type(value = OperatorStep.SetExemption.class, name = OperatorRecord.SET_EXEMPTION),
    @JsonSubTypes.Type(value = OperatorStep.MoveDevices.class, name = OperatorRecord.MOVE_DEVICES),
    @JsonSubTypes.Type(value = OperatorStep.ReplayRequest.class, name = "replay_request"),
    @JsonSubTypes.Type(value = OperatorStep.RequestResults.class, name = OperatorRecord.REQUEST_RESULTS),
    @JsonSubTypes.Type(value = OperatorStep.ReadResultVersions.class, name = "read_result_versions"),
    @JsonSubTypes.Type(value = OperatorStep.RunPayments.class, name = "run_payments")
})
public sealed interface OperatorStep {
    /** The value of {@code scope} and {@code event_id} that selects everything. */
    String ALL = "all";

    /**
     * How a step's request is sent. These keys stand beside the action's own arguments.
     *
     * @param viaRegion sends a cancel or exemption to that region's own API instead of the center
     * @param dropResponse discards the first response, so that the operator does not learn the outcome
     * @param retryUntilSeconds repeats the request until this time while its outcome is unknown or pending
     * @param expectedResponse any other final outcome counts as a violation
     */
    record Delivery(
            @Nullable String viaRegion,
            boolean dropResponse,
            @JsonProperty("retry_until_s") double retryUntilSeconds,
            OperatorRecord.@Nullable Outcome expectedResponse) {}

    /** The {@code scope} of an event. Without a filter it is the whole fleet. */
    record EventScope(
            @Nullable String region,
            @Nullable String substation,
            @Nullable String feeder) {
        public static final EventScope FLEET = new EventScope(null, null, null);

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static EventScope ofName(String name) {
            checkArgument(name.equals(ALL), "scope=%s must be all, {region}, {substation} or {feeder}", name);
            return FLEET;
        }
    }

    /** One of the {@code steps} of an event. */
    record ScheduledTarget(@JsonProperty("start_at_s") Double startAtSeconds, Double targetMw) {
        public ScheduledTarget {
            checkPresent("start_at_s", startAtSeconds);
            checkPresent("target_mw", targetMw);
        }
    }

    record SubmitEvent(
            String eventId,
            EventScope scope,
            @Nullable Double targetMw,
            @Nullable List<ScheduledTarget> steps,
            @JsonProperty("start_at_s") @Nullable Double startAtSeconds,
            @JsonProperty("end_at_s") Double endAtSeconds,
            @JsonProperty("restore_window_s") @Nullable Long restoreWindowSeconds,
            @JsonProperty("ramp_in_s") @Nullable Long rampInSeconds,
            @Nullable Integer priority,
            @Nullable Double maxReboundMw,
            @Nullable Double maxRampMwPerMinute,
            @JsonProperty("precool_s") @Nullable Long precoolSeconds)
            implements OperatorStep {
        public SubmitEvent {
            checkPresent("event_id", eventId);
            checkPresent("end_at_s", endAtSeconds);
            checkArgument(
                    (targetMw == null) != (steps == null), "submit_event needs exactly one of target_mw and steps");
            checkArgument(targetMw == null || targetMw > 0, "target_mw=%s must be positive", targetMw);
            scope = requireNonNullElse(scope, EventScope.FLEET);
        }
    }

    record AmendEvent(
            String eventId,
            @Nullable Double targetMw,
            @Nullable List<ScheduledTarget> steps,
            @JsonProperty("end_at_s") @Nullable Double endAtSeconds,
            @JsonProperty("restore_window_s") @Nullable Long restoreWindowSeconds)
            implements OperatorStep {
        public AmendEvent {
            checkPresent("event_id", eventId);
            checkArgument(
                    targetMw != null || steps != null || endAtSeconds != null || restoreWindowSeconds != null,
                    "amend_event needs target_mw, steps, end_at_s or restore_window_s");
        }
    }

    /** @param restoreWindowSeconds the ramp over which devices return; at once if absent */
    record CancelEvent(
            String eventId,
            @JsonProperty("restore_window_s") @Nullable Long restoreWindowSeconds) implements OperatorStep {
        public CancelEvent {
            checkPresent("event_id", eventId);
        }
    }

    record SetExemption(
            DeviceSelector devices,
            @JsonProperty("spread_s") double spreadSeconds) implements OperatorStep {
        public SetExemption {
            checkPresent("devices", devices);
        }
    }

    record MoveDevices(
            DeviceSelector devices,
            String destinationRegion,
            @JsonProperty("spread_s") double spreadSeconds) implements OperatorStep {
        public MoveDevices {
            checkPresent("devices", devices);
            checkPresent("destination_region", destinationRegion);
        }
    }

    /** Sends the first request of {@code originalAtSeconds} again, under its idempotency key. */
    record ReplayRequest(@JsonProperty("original_at_s") Double originalAtSeconds, int repeatCount)
            implements OperatorStep {
        public ReplayRequest {
            checkPresent("original_at_s", originalAtSeconds);
            repeatCount = Math.max(1, repeatCount);
        }
    }

    record RequestResults(String eventId) implements OperatorStep {
        public RequestResults {
            eventId = requireNonNullElse(eventId, ALL);
        }
    }

    record ReadResultVersions(String eventId) implements OperatorStep {
        public ReadResultVersions {
            eventId = requireNonNullElse(eventId, ALL);
        }
    }

    /** Sets the rates of all devices for the whole run, and then starts and approves a payment run. */
    record RunPayments(BigDecimal usdPerKwh, BigDecimal usdPerEvent) implements OperatorStep {
        public RunPayments {
            usdPerKwh = requireNonNullElse(usdPerKwh, BigDecimal.ONE);
            usdPerEvent = requireNonNullElse(usdPerEvent, BigDecimal.ONE);
        }
    }
}
