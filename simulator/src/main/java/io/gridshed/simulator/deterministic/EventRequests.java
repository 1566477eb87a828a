package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Comparators;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.scenario.OperatorStep;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws events, amends and cancels. */
final class EventRequests extends RequestSource {
    static final List<String> FEEDERS = List.of("feeder-a", "feeder-b");

    private static final long MAX_RAMP_SECONDS = 30;
    private static final long MAX_LIMITED_RAMP_SECONDS = 720;
    private static final long MAX_SHAPED_WINDOW_SECONDS = 60;
    private static final long PRECOOL_SECONDS = 40;
    private static final Duration MAX_CLOCK_ERROR = Duration.ofSeconds(2);

    private final List<String> submittedEventIds = new ArrayList<>();
    private final Set<String> rampLimitedEventIds = new HashSet<>();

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
        Instant end = drawEnd();
        Instant start = random.drawBoolean(0.2) ? context.getNow().plusSeconds(random.nextLong(20)) : null;
        boolean isPrecooled = hasLoadShapes() && random.drawBoolean(0.3);
        if (isPrecooled) {
            start = context.getNow().plusSeconds(PRECOOL_SECONDS);
            end = end.plusSeconds(PRECOOL_SECONDS);
        }
        List<TargetStep> steps =
                random.drawBoolean(0.4) ? drawSteps(requireNonNullElse(start, context.getNow()), end) : null;
        var request = new EventRequest(
                eventId,
                null,
                scope.getKey(),
                steps == null ? drawTargetMegawatts() : null,
                steps == null ? start : null,
                end,
                null,
                random.nextLong(hasLoadShapes() ? MAX_SHAPED_WINDOW_SECONDS : 20),
                null,
                random.nextInt(49, 52),
                /* confirm= */ true,
                /* expectedRegions= */ null,
                steps,
                drawLimitMegawatts(),
                drawLimitMegawatts(),
                /* setpointOffsetCelsius= */ null,
                /* cyclingOffPercent= */ null,
                isPrecooled ? Long.valueOf(PRECOOL_SECONDS) : null);
        if (request.maxRampMwPerMinute() != null) {
            rampLimitedEventIds.add(eventId);
        }
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofEvent(OperatorRecord.SUBMIT_EVENT, eventId, scope.getValue())
                        .withSchedule(request.end(), request.steps()),
                CENTER,
                ApiCall.createCall("POST", "/v1/events").withJson(request));
        submittedEventIds.add(eventId);
        model.events.addSchedule(context.getNowMicros(), eventId, steps);
        model.events.addEnd(change.operation, eventId, requireNonNull(request.end()));
    }

    /** A quarter of the runs have limits on the return of load, and pre-cooling. */
    private boolean hasLoadShapes() {
        return context.parameters().snapshotIntervalCount() % 4 == 0;
    }

    private @Nullable Double drawLimitMegawatts() {
        return hasLoadShapes() && random.nextBoolean()
                ? Double.valueOf(Math.max(0.001, drawTargetMegawatts() / 4))
                : null;
    }

    void amendEvent() {
        amendEvent(chooseRecentEventId(), random.nextBoolean() ? drawEnd() : null);
    }

    void extendEvent(String eventId) {
        amendEvent(eventId, drawEnd());
    }

    private void amendEvent(String eventId, @Nullable Instant end) {
        List<TargetStep> steps =
                end != null && isOwnEvent(eventId) && random.drawBoolean(0.4) ? drawSteps(context.getNow(), end) : null;
        var request = new AmendRequest(
                steps == null ? drawTargetMegawatts() : null,
                /* start= */ null,
                end,
                /* restoreWindowS= */ null,
                /* commandLimitPercent= */ null,
                /* confirm= */ true,
                steps,
                /* scope= */ null,
                random.drawBoolean(0.2) ? random.nextInt(49, 52) : null);
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofEvent(OperatorRecord.AMEND_EVENT, eventId, null)
                        .withSchedule(request.end(), request.steps()),
                CENTER,
                ApiCall.createCall("PATCH", "/v1/events/{event_id}")
                        .withParameter("event_id", eventId)
                        .withJson(request));
        // An operator's end of an OpenADR event is a gap until the next step.
        model.events.addSchedule(
                context.getNowMicros(),
                eventId,
                end == null || isOwnEvent(eventId) ? steps : List.of(new TargetStep(end, 0.0)));
        if (request.end() != null) {
            model.events.addEnd(change.operation, eventId, request.end());
        }
    }

    /** Checks that each event shows the end of a request that was neither refused nor superseded. */
    void compareEnds() {
        for (String eventId : submittedEventIds) {
            operator.fetchJson(
                    CENTER,
                    ApiCall.createCall("GET", "/v1/events/{event_id}").withParameter("event_id", eventId),
                    EventStatus.class,
                    status -> checkEnds(status.event()));
        }
    }

    private void checkEnds(EventSummary event) {
        context.observer()
                .checkModelCase(
                        Promise.P3,
                        model.events.isPossibleEnd(event.eventId(), event.end(), context.getNowMicros()),
                        () -> "event_id=" + event.eventId() + " must not have end=" + event.end());
        long cancelMicros = cluster
                .getCellMap()
                .listNamedCells(
                        event.sharesMw().keySet(),
                        event.cellSharesMw().values().stream()
                                .flatMap(shares -> shares.keySet().stream())
                                .toList())
                .stream()
                .mapToLong(region -> model.events.findCancelMicros(event.eventId(), region))
                .max()
                .orElse(Operation.NEVER);
        if (cancelMicros != Operation.NEVER) {
            checkHardEnd(CENTER, event);
        }
    }

    /** Checks an event that is cancelled in all of its regions, possibly with a ramp. */
    private void checkHardEnd(String site, EventSummary event) {
        Instant latestEnd = Comparators.max(event.start(), context.getNow())
                .plusSeconds(
                        rampLimitedEventIds.contains(event.eventId()) ? MAX_LIMITED_RAMP_SECONDS : MAX_RAMP_SECONDS)
                .plus(MAX_CLOCK_ERROR);
        context.observer()
                .checkModelCase(
                        Promise.P4,
                        !event.hardEnd().isAfter(latestEnd),
                        () -> "site=" + site + " shows the cancelled event_id=" + event.eventId() + " with hard_end="
                                + event.hardEnd());
    }

    void cancelRecentEvent() {
        cancelEvent(
                chooseRecentEventId(),
                chooseSite(0.25),
                new CancelRequest(random.drawBoolean(0.2) ? random.nextLong(MAX_RAMP_SECONDS) : null, null));
    }

    /** Ends the events that still run, so that each gets a result. */
    void cancelRunningEvents() {
        cluster.listCells().stream()
                .flatMap(region -> cluster.getCellState(region).getEvents().stream())
                .filter(CellEvent::isOpen)
                .map(CellEvent::getEventId)
                .distinct()
                .forEach(eventId -> cancelEvent(eventId, CENTER, CancelRequest.DEFAULT));
    }

    private void cancelEvent(String eventId, String site, CancelRequest request) {
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofEvent(OperatorRecord.CANCEL_EVENT, eventId, null),
                site,
                ApiCall.createCall("POST", "/v1/events/{event_id}/cancel")
                        .withParameter("event_id", eventId)
                        .withJson(request));
        model.events.addCancel(change.operation, eventId);
        change.addCompletionListener(response -> {
            EventSummary event = response.event();
            if (response.outcome() == Outcome.ACKNOWLEDGED && event != null) {
                checkHardEnd(site, event);
            }
        });
    }

    /** Returns false for an event of the OpenADR server. */
    boolean isOwnEvent(String eventId) {
        return submittedEventIds.contains(eventId);
    }

    /** Returns two to five steps of equal length. Any but the last may be a gap. */
    private List<TargetStep> drawSteps(Instant start, Instant end) {
        int stepCount = random.nextInt(2, 6);
        long stepSeconds = Duration.between(start, end).toSeconds() / stepCount;
        return IntStream.range(0, stepCount)
                .mapToObj(index -> new TargetStep(
                        start.plusSeconds(index * stepSeconds),
                        index < stepCount - 1 && random.drawBoolean(0.4) ? 0 : drawTargetMegawatts()))
                .toList();
    }

    private Instant drawEnd() {
        return context.getNow().plusSeconds(drawDurationSeconds());
    }
}
