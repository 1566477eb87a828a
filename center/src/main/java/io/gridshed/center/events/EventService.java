package io.gridshed.center.events;

import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.EventGuards;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.AmendPreview;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventPreview;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.server.cell.proto.RoundDevices;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.StepViews;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Previews, creates, amends, cancels and reads events. */
public final class EventService {
    private final Supplier<ClusterConfig> getConfig;
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final CellLinks links;
    private final RequestRunner runner;
    private final EventQuoter quoter;
    private final HeldRequests heldRequests;
    private final EventStatusCache statusCache;
    private final UnfinishedEventFilter unfinishedEvents;
    private final long roundIntervalMillis;

    public EventService(
            Supplier<ClusterConfig> getConfig, CenterSettings settings, CenterReplica replica, CellLinks links) {
        this.getConfig = getConfig;
        this.settings = settings;
        this.replica = replica;
        this.links = links;
        runner = new RequestRunner(replica);
        heldRequests = new HeldRequests(ApprovalSettings.readSettings(getConfig.get()), replica);
        quoter = new EventQuoter(getConfig, settings, replica, links);
        roundIntervalMillis = Math.max(
                1,
                getConfig
                        .get()
                        .getSettings("dispatch", DispatchSettings.class, DispatchSettings.DEFAULT)
                        .roundInterval()
                        .toMillis());
        statusCache = new EventStatusCache(replica.getTimeSource());
        unfinishedEvents = new UnfinishedEventFilter(replica.getWaiter(), this::fetchIsFinished);
    }

    public EventPreview previewEvent(EventRequest request) {
        return quoter.previewEvent(request);
    }

    /** Quotes, commits and delivers a new event. */
    public OperationResponse createEvent(Caller caller, EventRequest request) {
        return markStoppedEvent(runRequest(caller, "create_event", request, operation -> {
            prepareCreation(request, operation);
            heldRequests.addRule(operation, request);
        }));
    }

    void prepareCreation(EventRequest request, OperatorRequest.Builder operation) {
        quoter.prepareCreation(request, operation);
    }

    public OperationResponse amendEvent(Caller caller, String eventId, AmendRequest request) {
        Checks.checkName("event_id", eventId);
        return markStoppedEvent(runRequest(caller, "amend_event", List.of(eventId, request), builder -> {
            prepareAmend(eventId, request, builder);
            heldRequests.addRule(builder, request);
        }));
    }

    public AmendPreview previewAmend(String eventId, AmendRequest request) {
        EventRecord current = getEvent(eventId);
        OperatorRequest.Builder operation = OperatorRequest.newBuilder();
        prepareAmend(eventId, request, operation);
        EventStatus status = getEventStatus(eventId, Integer.MAX_VALUE, Duration.ZERO);
        return new AmendPreviewer(replica, quoter, heldRequests.settings())
                .previewAmend(current, status, operation.build());
    }

    void prepareAmend(String eventId, AmendRequest request, OperatorRequest.Builder operation) {
        AmendEvent.Builder amendment = AmendEvent.newBuilder().setEventId(eventId);
        Optional.ofNullable(request.targetMw()).map(RegionViews::toWatts).ifPresent(amendment::setTargetWatts);
        Optional.ofNullable(request.start()).map(Instant::toEpochMilli).ifPresent(amendment::setStartMillis);
        Optional.ofNullable(request.steps()).map(StepViews::parseSteps).ifPresent(amendment::addAllSteps);
        Optional.ofNullable(request.priority()).ifPresent(amendment::setPriority);
        Optional.ofNullable(request.end())
                .or(() -> TargetStep.findEnd(request.steps()))
                .map(Instant::toEpochMilli)
                .ifPresent(amendment::setEndMillis);
        Optional.ofNullable(request.restoreWindowS())
                .ifPresent(seconds -> amendment.setRestoreWindowMillis(seconds * 1000));
        Optional.ofNullable(request.precoolS()).ifPresent(seconds -> amendment.setPrecoolMillis(seconds * 1000));
        Optional.ofNullable(request.commandLimitPercent()).ifPresent(amendment::setCommandLimitPercent);
        if (!Boolean.TRUE.equals(request.confirm())) {
            amendment.setGuardLimits(quoter.getGuardLimits());
        }

        operation.setAmendEvent(amendment);
        EventRecord current = replica.readCurrentState(
                        state -> state.getEvents().findEvent(eventId))
                .orElse(null);
        if (current == null) {
            return;
        }
        EventGuards.findRequestedStart(current, amendment.build(), replica.getEpochMillis())
                .ifPresent(startMillis -> {
                    var _ = quoter.refuseUnconfirmedStart(
                            Instant.ofEpochMilli(startMillis), request.confirm(), operation);
                });
        Scope scope = request.scope();
        if (scope != null && operation.hasAmendEvent()) {
            quoter.prepareScopeChange(current, scope, operation);
        }
        if (operation.hasAmendEvent()) {
            quoter.prepareShapeChange(current, request, operation);
        }
    }

    public OperationResponse cancelEvent(Caller caller, String eventId, CancelRequest request) {
        Checks.checkName("event_id", eventId);
        CancelEvents.Builder cancel = CancelEvents.newBuilder()
                .setEventId(eventId)
                .setRampMillis(request.getRampMillis())
                .setIsImmediate(!request.isRampLimited());
        return new PendingCancels(getConfig, replica, links)
                .explainResponse(runRequest(
                        caller,
                        "cancel_event",
                        List.of(eventId, request),
                        operation -> operation.setCancelEvents(cancel)));
    }

    /** Cancels every event that exists when the request commits. */
    public OperationResponse cancelAllEvents(Caller caller, CancelRequest request) {
        CancelEvents.Builder cancel = CancelEvents.newBuilder()
                .setRampMillis(request.getRampMillis())
                .setIsImmediate(!request.isRampLimited());
        return new PendingCancels(getConfig, replica, links)
                .explainResponse(runRequest(
                        caller, "cancel_all_events", request, operation -> operation.setCancelEvents(cancel)));
    }

    /**
     * Returns the event with the live state of its regions, and their rounds that follow {@code afterRound}.
     *
     * @param maxAge of the regions' figures, which always include every change that the center has acknowledged
     */
    public EventStatus getEventStatus(String eventId, int afterRound, Duration maxAge) {
        EventRecord event = getEvent(eventId);
        var answers = links.readRegions(
                event.getSharesMap().keySet(),
                link -> statusCache.getStatus(
                        link,
                        replica.readState(state -> state.getCells().getCell(link.getRegion())),
                        eventId,
                        afterRound,
                        maxAge));
        List<RegionEventStatus> regions = new ArrayList<>();
        answers.byRegion().forEach((region, answer) -> regions.add(RegionViews.describeEvent(region, answer.status())));
        long ageMillis = answers.byRegion().values().stream()
                .mapToLong(answer -> answer.age().toMillis())
                .max()
                .orElse(0);
        return EventViews.describeStatus(
                event,
                regions,
                answers.unreachableRegions(),
                replica.getCellMap(),
                ageMillis,
                replica.getEarliestEpochMillis());
    }

    /** Returns about how many rounds {@link #getEventStatus} lists for all regions, without asking them. */
    public long estimateRoundCount(String eventId, int afterRound) {
        return replica.readState(state -> state.getEvents().findEvent(eventId))
                .map(event -> {
                    long beginMillis = event.getStartMillis() - event.getRampInMillis();
                    long runMillis =
                            Math.min(replica.getEpochMillis(), EventTable.getHardEndMillis(event)) - beginMillis;
                    return event.getSharesCount() * (runMillis / roundIntervalMillis - afterRound);
                })
                .orElse(0L);
    }

    /** Lists the events, newest first. */
    public Page<EventSummary> listEvents(PageRequest page, boolean isUnfinishedOnly) {
        long beforeNumber = page.getNumericCursor(Long.MAX_VALUE);
        Stream<EventRecord> events = isUnfinishedOnly
                ? streamUnfinishedEvents().filter(event -> event.getEventNumber() < beforeNumber)
                : replica
                        .readCurrentState(state -> state.getEvents().listNewestEvents(beforeNumber, page.limit() + 1))
                        .stream();
        return Page.collectPage(
                events,
                page.limit(),
                event -> Long.toString(event.getEventNumber()),
                event -> EventViews.summarizeEvent(event, replica.getCellMap(), replica.getEarliestEpochMillis()));
    }

    private Stream<EventRecord> streamUnfinishedEvents() {
        long nowMillis = replica.getEarliestEpochMillis();
        List<EventRecord> candidates =
                replica.readCurrentState(state -> unfinishedEvents.listCandidates(state.getEvents(), nowMillis));
        return unfinishedEvents.filterEvents(candidates, replica.getEarliestEpochMillis()).stream()
                .sorted(Comparator.comparingLong(EventRecord::getEventNumber).reversed());
    }

    /** Writes the devices that one round added and released, as CSV. */
    public void writeRoundDevices(String eventId, String region, @Nullable String cell, int round, OutputStream output)
            throws IOException {
        List<RoundDevices> chunks =
                links.getLink(replica.getCellMap().resolveCell(region, cell)).fetchRoundDevices(eventId, round);
        var writer = new CsvWriter(output, List.of("device_id", "change"));
        for (RoundDevices chunk : chunks) {
            for (String deviceId : chunk.getAddedDeviceIdsList()) {
                writer.addText(deviceId).addText("added").endRow();
            }
            for (String deviceId : chunk.getReleasedDeviceIdsList()) {
                writer.addText(deviceId).addText("released").endRow();
            }
        }
        writer.close();
    }

    /** Fails for a region that has lost the event in a rebuild, and so cannot rule out its leases. */
    private CompletableFuture<Boolean> fetchIsFinished(String region, String eventId) {
        return links.getLink(region)
                .fetchEventStatus(eventId, Integer.MAX_VALUE)
                .thenApply(status ->
                        status.getPhase() == EventPhase.EVENT_PHASE_FINISHED && !status.getHasUnconfirmedLeases());
    }

    /** A replay returns the first decision, which alone would suggest that the event is running. */
    private OperationResponse markStoppedEvent(OperationResponse response) {
        return Optional.ofNullable(response.event())
                .flatMap(event -> replica.readState(state -> state.getEvents().findEvent(event.eventId())))
                .map(event -> EventViews.getState(event, replica.getEarliestEpochMillis()))
                .filter(state ->
                        state != EventState.SCHEDULED && state != EventState.ACTIVE && state != EventState.PAUSED)
                .map(response::withStoppedEvent)
                .orElse(response);
    }

    private EventRecord getEvent(String eventId) {
        return replica.readCurrentState(state -> state.getEvents().findEvent(eventId))
                .orElseThrow(() -> ProblemType.NOT_FOUND.createException("Unknown event_id: " + eventId));
    }

    private OperationResponse runRequest(
            Caller caller, String action, Object arguments, Consumer<OperatorRequest.Builder> setOperation) {
        return awaitOutcome(runner.commitRequest(caller, action, arguments, setOperation));
    }

    OperationResponse awaitOutcome(Decision decision) {
        return decision.getApprovalId().isEmpty()
                ? runner.awaitDelivery(decision, settings.deliveryTimeout())
                : heldRequests.describeOutcome(decision, settings.deliveryTimeout());
    }
}
