package io.gridshed.simulator.runner;

import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.OperatorStep;
import io.gridshed.simulator.scenario.Timeline;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/** Sends operator requests, retries them, and records every attempt in the history. Thread-safe. */
final class RequestSender {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final Map<String, OperatorClient> clientsBySite;
    private final HistoryWriter history;
    private final Fleet fleet;
    private final RunLog log;
    private final Set<String> submittedEventIds = new CopyOnWriteArraySet<>();
    private final Set<String> acceptedEventIds = new CopyOnWriteArraySet<>();

    RequestSender(Map<String, OperatorClient> clientsBySite, HistoryWriter history, Fleet fleet, RunLog log) {
        this.clientsBySite = clientsBySite;
        this.history = history;
        this.fleet = fleet;
        this.log = log;
    }

    /** Returns the events that any response so far has shown to exist. */
    List<String> getAcceptedEventIds() {
        return List.copyOf(acceptedEventIds);
    }

    /** Adds an event that another shard submits to {@link #getAcceptedEventIds}, whatever the response was. */
    void observeEvent(String eventId) {
        acceptedEventIds.add(eventId);
    }

    /** Returns the submitted events that the center has, which includes those whose outcome stayed unknown. */
    List<String> findExistingEventIds(OperatorClient center) {
        return ConcurrentRequests.sendRequests(List.copyOf(submittedEventIds), eventId -> {
                    try {
                        center.getEventStatus(eventId);
                        return List.of(eventId);
                    } catch (ProblemException e) {
                        if (e.getProblem().status() != HttpURLConnection.HTTP_NOT_FOUND) {
                            throw e;
                        }
                        return List.<String>of();
                    }
                })
                .flatMap(List::stream)
                .toList();
    }

    void sendRequest(RepeatableRequest request, double atSeconds, OperatorStep.Delivery delivery)
            throws InterruptedException {
        OperatorClient client = Objects.requireNonNull(
                clientsBySite.get(Objects.requireNonNullElse(delivery.viaRegion(), ClusterConfig.CENTER)));
        long retryUntilMicros = log.getStartMicros() + Timeline.toMicros(delivery.retryUntilSeconds());
        Outcome outcome = sendAttempt(client, request, atSeconds, delivery.dropResponse());
        while ((outcome == Outcome.UNKNOWN || outcome == Outcome.PENDING)
                && ReferenceClock.getMicros() < retryUntilMicros) {
            Thread.sleep(RETRY_DELAY);
            outcome = sendAttempt(client, request, atSeconds, false);
        }
        OperatorRecord.Outcome expected = delivery.expectedResponse();
        if (expected != null && !expected.name().equals(outcome.name())) {
            log.addViolation("%s at_s=%s: the outcome is %s, but expected_response=%s"
                    .formatted(
                            request.getAction(),
                            atSeconds,
                            EnumNames.formatConstant(outcome),
                            EnumNames.formatConstant(expected)));
        }
        String destinationRegion = request.getDestinationRegion();
        if (destinationRegion != null && outcome != Outcome.REFUSED) {
            fleet.recordMove(request.deviceIds(), destinationRegion);
        }
    }

    private Outcome sendAttempt(
            OperatorClient client, RepeatableRequest request, double atSeconds, boolean isResponseDropped) {
        if (request.getAction().equals(OperatorRecord.SUBMIT_EVENT)) {
            submittedEventIds.add(Objects.requireNonNull(request.getEventId()));
        } else {
            fleet.recordOperatorChange(ReferenceClock.getMicros());
        }
        long sentMicros = ReferenceClock.getMicros();
        OperationResponse response;
        try {
            response = request.call().apply(client);
        } catch (ProblemException e) {
            // An invalid request, such as an amendment of an event that was refused, changes nothing.
            response = OperationResponse.createFailure(
                    Outcome.REFUSED, request.requestId(), e.getProblem().detail(), List.of());
        }
        long receivedMicros = ReferenceClock.getMicros();
        if (response.event() != null) {
            acceptedEventIds.add(response.event().eventId());
        }
        if (isResponseDropped) {
            response = OperationResponse.createFailure(
                    Outcome.UNKNOWN, request.requestId(), "the response was dropped", List.of());
        }
        history.appendRecord(
                HistoryFile.OPERATOR,
                request.describeAttempt(
                        atSeconds,
                        sentMicros,
                        receivedMicros,
                        response,
                        findDestinationCells(client, request, response)));
        log.printProgress("%s %s: %s after %d ms%s%s"
                .formatted(
                        request.getAction(),
                        Objects.requireNonNullElse(
                                request.getEventId(), request.deviceIds().size() + " devices"),
                        EnumNames.formatConstant(response.outcome()),
                        (receivedMicros - sentMicros) / 1000,
                        response.pendingRegions().isEmpty() ? "" : ", pending in " + response.pendingRegions(),
                        response.detail() == null ? "" : " (" + response.detail() + ")"));
        return response.outcome();
    }

    /** The center chooses the cells. The checkers allow for any cell of the destination if this does not name a device's. */
    private static Map<String, String> findDestinationCells(
            OperatorClient center, RepeatableRequest request, OperationResponse response) {
        Map<String, String> cellsByDeviceId = new HashMap<>();
        if (request.getDestinationRegion() == null
                || response.outcome() != Outcome.ACKNOWLEDGED
                || response.effectiveCells().isEmpty()) {
            return cellsByDeviceId;
        }
        ApiRequest export = ApiRequest.createRequest("POST", OperatorClient.CREDENTIAL_EXPORTS_PATH)
                .withJson(new CredentialsRequest(null, request.deviceIds()));
        try (CsvReader reader = CsvReader.openReader(
                center.openResponse(export), "credentials", List.of("device_id", "region", "cell"))) {
            while (reader.nextRow()) {
                // A later move may have taken the device on.
                if (reader.getColumn("region").getText().equals(request.getDestinationRegion())) {
                    cellsByDeviceId.put(
                            reader.getColumn("device_id").getText(),
                            reader.getColumn("cell").getOptionalText());
                }
            }
        } catch (IOException | ProblemException _) {
            return Map.of();
        }
        return Maps.filterValues(cellsByDeviceId, cell -> !cell.isEmpty());
    }
}
