package io.gridshed.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.api.format.Mappers;
import io.gridshed.api.operator.AmendRequest;
import io.gridshed.api.operator.CancelRequest;
import io.gridshed.api.operator.EventRequest;
import io.gridshed.api.operator.Scope;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.scenario.OperatorStep;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Draws events, amends and cancels. */
final class EventRequests extends RequestSource {
    static final List<String> FEEDERS = List.of("feeder-a", "feeder-b");

    EventRequests(Dependencies dependencies) {
        super(dependencies);
    }

    void submitEvent() {
        String eventId = "event-" + eventIds.size();
        eventIds.add(eventId);
        String region = random.chooseItem(SimulatedCluster.REGIONS);
        String feeder = random.chooseItem(FEEDERS);
        Map.Entry<Scope, JsonNode> scope = switch (random.nextInt(4)) {
            case 0 ->
                Map.entry(
                        Scope.ofRegion(region), Mappers.JSON.createObjectNode().put("region", region));
            case 1 ->
                Map.entry(
                        Scope.ofFeeder(feeder), Mappers.JSON.createObjectNode().put("feeder", feeder));
            default -> Map.entry(Scope.ALL, TextNode.valueOf(OperatorStep.ALL));
        };
        var request = new EventRequest(
                eventId,
                null,
                scope.getKey(),
                drawTargetMegawatts(),
                random.drawBoolean(0.2) ? context.getNow().plusSeconds(random.nextLong(20)) : null,
                drawEnd(),
                null,
                random.nextLong(20),
                null,
                random.nextInt(49, 52),
                /* confirm= */ true);
        operator.sendChange(
                Description.ofEvent(OperatorRecord.SUBMIT_EVENT, eventId, scope.getValue()),
                CENTER,
                ApiCall.createCall("POST", "/v1/events").withJson(request));
    }

    void amendEvent() {
        String eventId = chooseRecentEventId();
        var request = new AmendRequest(
                drawTargetMegawatts(), random.nextBoolean() ? drawEnd() : null, null, /* confirm= */ true);
        operator.sendChange(
                Description.ofEvent(OperatorRecord.AMEND_EVENT, eventId, null),
                CENTER,
                ApiCall.createCall("PATCH", "/v1/events/{event_id}")
                        .withParameter("event_id", eventId)
                        .withJson(request));
    }

    void cancelRecentEvent() {
        cancelEvent(
                chooseRecentEventId(),
                chooseSite(0.25),
                new CancelRequest(random.drawBoolean(0.2) ? random.nextLong(30) : null, null));
    }

    /** Ends the events that still run, so that each gets a result. */
    void cancelRunningEvents() {
        SimulatedCluster.REGIONS.stream()
                .flatMap(region -> cluster.getCellState(region).getEvents().stream())
                .filter(RegionEvent::isRunning)
                .map(RegionEvent::getEventId)
                .distinct()
                .forEach(eventId -> cancelEvent(eventId, CENTER, CancelRequest.IMMEDIATE));
    }

    private void cancelEvent(String eventId, String site, CancelRequest request) {
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofEvent(OperatorRecord.CANCEL_EVENT, eventId, null),
                site,
                ApiCall.createCall("POST", "/v1/events/{event_id}/cancel")
                        .withParameter("event_id", eventId)
                        .withJson(request));
        model.events.addCancel(change.operation, eventId, /* coversReplacements= */ false);
    }

    private Instant drawEnd() {
        return context.getNow().plusSeconds(drawDurationSeconds());
    }
}
