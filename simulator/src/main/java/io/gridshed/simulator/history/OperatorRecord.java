package io.gridshed.simulator.history;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.operator.TargetStep;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of an operator request. Retries and replays share {@code requestId}.
 *
 * @param action the timeline's name, such as {@code submit_event}; a replay carries the original's action
 * @param atSeconds the {@code at_s} of the timeline step that sent the request
 * @param receivedMicros when the response arrived or the client gave up
 * @param scope as in the timeline: "all", or an object with {@code region} or {@code feeder}
 * @param eventRevision the revision in the response
 * @param startMicros the event's start in the response
 * @param endMicros the event's end in the response; for a cancel, the cancel time in the response
 * @param restoreWindowSeconds the event's restore window in the response
 * @param requestedEndMicros the end in the request, if it names one as a time
 * @param destinationRegion set by {@code move_devices}
 * @param steps those in the request
 * @param effectiveCells like {@code refusedCells}, as in the response
 * @param destinationCells by device, after an acknowledged move to a region of several cells
 */
public record OperatorRecord(
        String requestId,
        String action,
        @JsonProperty("at_s") @Nullable Double atSeconds,
        @Nullable String eventId,
        @JsonProperty("sent_us") long sentMicros,
        @JsonProperty("received_us") long receivedMicros,
        Outcome outcome,
        List<String> effectiveRegions,
        List<String> refusedRegions,
        List<String> deviceIds,
        @Nullable JsonNode scope,
        @JsonProperty("hard_end_us") @Nullable Long hardEndMicros,
        @Nullable Long eventRevision,
        @JsonProperty("target_mw") @Nullable Double targetMegawatts,
        @JsonProperty("start_us") @Nullable Long startMicros,
        @JsonProperty("end_us") @Nullable Long endMicros,
        @JsonProperty("restore_window_s") @Nullable Long restoreWindowSeconds,
        @JsonProperty("requested_end_us") @Nullable Long requestedEndMicros,
        @Nullable String destinationRegion,
        @Nullable List<RequestedStep> steps,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> effectiveCells,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> refusedCells,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> destinationCells) {
    public static final String SUBMIT_EVENT = "submit_event";
    public static final String AMEND_EVENT = "amend_event";
    public static final String CANCEL_EVENT = "cancel_event";
    public static final String SET_EXEMPTION = "set_exemption";
    public static final String MOVE_DEVICES = "move_devices";
    public static final String REQUEST_RESULTS = "request_results";

    public OperatorRecord {
        effectiveRegions = requireNonNullElse(effectiveRegions, List.of());
        refusedRegions = requireNonNullElse(refusedRegions, List.of());
        deviceIds = requireNonNullElse(deviceIds, List.of());
        effectiveCells = requireNonNullElse(effectiveCells, List.of());
        refusedCells = requireNonNullElse(refusedCells, List.of());
        destinationCells = requireNonNullElse(destinationCells, Map.of());
    }

    OperatorRecord withRegions(List<String> effective, List<String> refused) {
        return new OperatorRecord(
                requestId,
                action,
                atSeconds,
                eventId,
                sentMicros,
                receivedMicros,
                outcome,
                effective,
                refused,
                deviceIds,
                scope,
                hardEndMicros,
                eventRevision,
                targetMegawatts,
                startMicros,
                endMicros,
                restoreWindowSeconds,
                requestedEndMicros,
                destinationRegion,
                steps,
                effectiveCells,
                refusedCells,
                destinationCells);
    }

    public record RequestedStep(
            @JsonProperty("start_us") long startMicros,
            @JsonProperty("target_mw") double targetMegawatts) {
        public static @Nullable List<RequestedStep> describeSteps(@Nullable List<TargetStep> steps) {
            return steps == null
                    ? null
                    : steps.stream()
                            .map(step -> new RequestedStep(ReferenceClock.toMicros(step.start()), step.targetMw()))
                            .toList();
        }
    }

    public enum Outcome {
        @JsonProperty("acknowledged")
        ACKNOWLEDGED,
        @JsonProperty("pending")
        PENDING,
        @JsonProperty("refused")
        REFUSED,
        @JsonProperty("unknown")
        UNKNOWN
    }
}
