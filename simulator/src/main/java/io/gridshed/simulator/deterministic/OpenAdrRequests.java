package io.gridshed.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.history.OperatorRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Draws a grid operator's requests to the center's OpenADR server. */
final class OpenAdrRequests extends RequestSource {
    private static final String BASE_PATH = "/openadr3/3.1.0";
    private static final String EVENT_PATH = BASE_PATH + "/events/{eventID}";

    /** @param possibleIds {@code eventId}, and one more for each amendment, which creates an event if it sheds after the last one's end */
    private record Event(String eventId, Instant start, List<String> possibleIds) {}

    private final List<Event> events = new ArrayList<>();
    private @Nullable String programId;

    OpenAdrRequests(Dependencies dependencies) {
        super(dependencies);
    }

    void createProgram() {
        operator.fetchJson(
                CENTER,
                ApiCall.createCall("POST", BASE_PATH + "/programs").withJson(Map.of("programName", "emergency")),
                JsonNode.class,
                program -> programId = program.path("id").asText());
    }

    void sendRequest() {
        if (programId == null) {
            return;
        }
        if (events.isEmpty() || random.drawBoolean(0.2)) {
            createEvent();
        } else if (random.drawBoolean(0.8)) {
            changeEvent(events.getLast());
        } else {
            deleteEvent(events.getLast());
        }
    }

    private void createEvent() {
        String requestId = operator.createRequestId();
        var event = new Event(RegionViews.deriveId("oe-", requestId), context.getNow(), new ArrayList<>());
        events.add(event);
        eventIds.add(event.eventId());
        addPossibleEvent(event, event.eventId());
        operator.sendUntilAnswered(
                CENTER,
                ApiCall.createCall("POST", BASE_PATH + "/events").withBody(drawDocument(event)),
                requestId,
                _ -> {});
    }

    private void addPossibleEvent(Event event, String eventId) {
        event.possibleIds().add(eventId);
        operator.recordPossibleChange(Description.ofEvent(OperatorRecord.SUBMIT_EVENT, eventId, null));
    }

    private void changeEvent(Event event) {
        addPossibleEvent(event, event.eventId() + "-" + (event.possibleIds().size() + 1));

        operator.sendOnce(
                CENTER,
                ApiCall.createCall("PUT", EVENT_PATH)
                        .withParameter("eventID", event.eventId())
                        .withBody(drawDocument(event)),
                operator.createRequestId(),
                response -> context.observer().countCaseIf(response.isSuccessful(), Coverage.OPENADR_EVENT_CHANGED));
    }

    private void deleteEvent(Event event) {
        var operation = new Operation(CENTER, context.getNowMicros());
        event.possibleIds().forEach(eventId -> model.events.addCancel(operation, eventId));
        operator.sendUntilAnswered(
                CENTER,
                ApiCall.createCall("DELETE", EVENT_PATH).withParameter("eventID", event.eventId()),
                operator.createRequestId(),
                response -> {
                    if (response.isSuccessful()) {
                        operation.recordResponse(context.getNowMicros(), Outcome.ACKNOWLEDGED, cluster.listCells());
                    }
                });
    }

    private String drawDocument(Event event) {
        long stepSeconds = drawDurationSeconds() / 3;
        boolean hasGap = random.nextBoolean();
        List<TargetStep> steps = List.of(
                new TargetStep(event.start().plusSeconds(stepSeconds), hasGap ? 0.0 : 1.0),
                new TargetStep(event.start().plusSeconds(2 * stepSeconds), 1.0));
        event.possibleIds().forEach(eventId -> model.events.addSchedule(context.getNowMicros(), eventId, steps));
        return """
                {"programID": "%s", "priority": %d, "intervalPeriod": {"start": "%s", "duration": "PT%dS"}, "intervals": [
                {"id": 0, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [%d]}]},
                {"id": 1, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [%d]}]},
                  {"id": 2, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [%d]}]}]}""".formatted(
                        programId,
                        random.nextInt(49, 52),
                        event.start(),
                        stepSeconds,
                        drawTargetKilowatts(),
                        hasGap ? 0 : drawTargetKilowatts(),
                        drawTargetKilowatts());
    }

    /** Stays low, because OpenADR cannot confirm a target far above capacity. */
    private long drawTargetKilowatts() {
        return Math.round(drawTargetMegawatts() * 500);
    }
}
