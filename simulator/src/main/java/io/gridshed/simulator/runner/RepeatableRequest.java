package io.gridshed.simulator.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.OperatorStep;
import io.gridshed.simulator.scenario.Step;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A change that can be sent any number of times under one idempotency key.
 *
 * @param step the step that first sent it
 * @param requestedEnd the end of the event, if the request names one
 */
record RepeatableRequest(
        String requestId,
        Step step,
        List<String> deviceIds,
        @Nullable Instant requestedEnd,
        @Nullable List<TargetStep> requestedSteps,
        Function<OperatorClient, OperationResponse> call) {

    RepeatableRequest(
            String requestId, Step step, List<String> deviceIds, Function<OperatorClient, OperationResponse> call) {
        this(requestId, step, deviceIds, /* requestedEnd= */ null, /* requestedSteps= */ null, call);
    }

    String getAction() {
        return step.source().path("action").asText();
    }

    @Nullable
    String getEventId() {
        return step.source().path("event_id").textValue();
    }

    @Nullable
    String getDestinationRegion() {
        return step.source().path("destination_region").textValue();
    }

    OperatorRecord describeAttempt(
            double atSeconds,
            long sentMicros,
            long receivedMicros,
            OperationResponse response,
            Map<String, String> destinationCells) {
        EventSummary event = response.event();
        JsonNode target = step.source().path("target_mw");
        JsonNode scope = step.source().get("scope");
        if (scope == null && getAction().equals(OperatorRecord.SUBMIT_EVENT)) {
            scope = TextNode.valueOf(OperatorStep.ALL);
        }
        return new OperatorRecord(
                requestId,
                getAction(),
                atSeconds,
                getEventId(),
                sentMicros,
                receivedMicros,
                OperatorRecord.Outcome.valueOf(response.outcome().name()),
                response.effectiveRegions(),
                response.refusedRegions(),
                deviceIds,
                scope,
                event == null ? null : ReferenceClock.toMicros(event.hardEnd()),
                event == null ? null : event.revision(),
                target.isNumber() ? target.doubleValue() : null,
                event == null ? null : ReferenceClock.toMicros(event.start()),
                event == null ? null : ReferenceClock.toMicros(event.end()),
                event == null ? null : event.restoreWindowS(),
                requestedEnd == null ? null : ReferenceClock.toMicros(requestedEnd),
                getDestinationRegion(),
                OperatorRecord.RequestedStep.describeSteps(requestedSteps),
                response.effectiveCells(),
                response.refusedCells(),
                destinationCells);
    }
}
