package io.gridshed.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.gridshed.api.http.ProblemException;
import io.gridshed.api.operator.EventSummary;
import io.gridshed.api.operator.OperationResponse;
import io.gridshed.api.operator.Outcome;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ReferenceClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Sends each operator request to random nodes until its outcome is final, and records every attempt. */
final class SimulatedOperator {
    private static final long ATTEMPT_TIMEOUT_MICROS = 20 * EventQueue.SECOND;
    private static final long MAX_RETRY_DELAY_MICROS = 8 * EventQueue.SECOND;
    private static final double RESPONSE_LOSS_PROBABILITY = 0.05;
    /** Marks a region's rejection of an unknown identifier. It ends the retries, but promises nothing about a replay. */
    private static final String INVALID = "invalid";

    /** What the history records about a request, besides its responses. */
    record Description(
            String action,
            @Nullable String eventId,
            List<String> deviceIds,
            @Nullable JsonNode scope,
            @Nullable String destinationRegion) {
        static Description ofEvent(String action, String eventId, @Nullable JsonNode scope) {
            return new Description(action, eventId, List.of(), scope, null);
        }
    }

    /** @param handler runs the production service on a thread of the chosen node, with the request's identifier */
    private record Request<P extends NodeProgram>(
            String requestId,
            Description description,
            List<SimulatedServer<P>> site,
            BiFunction<P, String, OperationResponse> handler) {}

    private final SimulationContext context;
    private final SimulatedProcess process;
    private final List<Request<?>> requests = new ArrayList<>();
    private final List<String> openRequestIds = new ArrayList<>();

    SimulatedOperator(SimulationContext context) {
        this.context = context;
        process = new SimulatedProcess(new Host(
                "operator", "operator", context.parameters().serverLatencyMicros(), context.queue(), context.random()));
    }

    /** Returns the requests that are neither acknowledged nor refused yet. */
    List<String> getOpenRequestIds() {
        return openRequestIds;
    }

    <P extends NodeProgram> void sendRequest(
            Description description, List<SimulatedServer<P>> site, BiFunction<P, String, OperationResponse> handler) {
        var request = new Request<>("request-" + requests.size(), description, site, handler);
        requests.add(request);
        startRequest(request);
    }

    /** Sends an earlier request again, under its idempotency key. */
    void replayRequest() {
        if (!requests.isEmpty()) {
            startRequest(context.random().chooseItem(requests));
        }
    }

    private void startRequest(Request<?> request) {
        openRequestIds.add(request.requestId());
        sendAttempt(request);
    }

    private <P extends NodeProgram> void sendAttempt(Request<P> request) {
        long sentMicros = context.getNowMicros();
        var response = new CompletableFuture<OperationResponse>();
        P program = context.random().chooseItem(request.site()).getProgram();
        SimulatedProcess server = program.getProcess();
        boolean isResponseLost = context.hasFaults() && context.random().drawBoolean(RESPONSE_LOSS_PROBABILITY);
        process.sendMessage(
                server,
                () -> server.startThread(() -> {
                    OperationResponse answer = handleRequest(request, program);
                    if (!isResponseLost) {
                        server.sendMessage(process, () -> response.complete(answer));
                    }
                }));
        process.scheduleTask(
                server.isKilled() ? 0 : ATTEMPT_TIMEOUT_MICROS, () -> response.complete(createUnknownOutcome(request)));
        var _ = response.thenAccept(
                answer -> process.scheduleTask(0, () -> finishAttempt(request, sentMicros, answer)));
    }

    private static <P extends NodeProgram> OperationResponse handleRequest(Request<P> request, P program) {
        try {
            return request.handler().apply(program, request.requestId());
        } catch (ProblemException e) {
            return OperationResponse.fromProblem(request.requestId(), e.getProblem())
                    .orElseGet(() ->
                            OperationResponse.createFailure(Outcome.UNKNOWN, request.requestId(), INVALID, List.of()));
        } catch (LogUnavailableException | OutcomeUnknownException | CompletionException e) {
            Throwable cause = Throwables.getRootCause(e);
            if (!(cause instanceof LogUnavailableException || cause instanceof OutcomeUnknownException)) {
                throw e;
            }
            return createUnknownOutcome(request);
        }
    }

    private void finishAttempt(Request<?> request, long sentMicros, OperationResponse response) {
        recordAttempt(request, sentMicros, response);
        context.observer()
                .countCase(
                        switch (response.outcome()) {
                            case ACKNOWLEDGED -> Coverage.REQUEST_ACKNOWLEDGED;
                            case PENDING -> Coverage.REQUEST_PENDING;
                            case REFUSED -> Coverage.REQUEST_REFUSED;
                            case UNKNOWN -> Coverage.REQUEST_OUTCOME_UNKNOWN;
                        });
        if (response.outcome() == Outcome.ACKNOWLEDGED
                || response.outcome() == Outcome.REFUSED
                || INVALID.equals(response.detail())) {
            openRequestIds.remove(request.requestId());
        } else {
            process.scheduleTask(context.random().nextLong(MAX_RETRY_DELAY_MICROS), () -> sendAttempt(request));
        }
    }

    private void recordAttempt(Request<?> request, long sentMicros, OperationResponse response) {
        Description description = request.description();
        EventSummary event = response.event();
        context.history()
                .appendRecord(
                        HistoryFile.OPERATOR,
                        new OperatorRecord(
                                request.requestId(),
                                description.action(),
                                null,
                                description.eventId(),
                                sentMicros,
                                context.getNowMicros(),
                                OperatorRecord.Outcome.valueOf(
                                        response.outcome().name()),
                                response.effectiveRegions(),
                                response.refusedRegions(),
                                description.deviceIds(),
                                description.scope(),
                                event == null ? null : ReferenceClock.toMicros(event.hardEnd()),
                                event == null ? null : event.revision(),
                                event == null ? null : event.targetMw(),
                                event == null ? null : ReferenceClock.toMicros(event.start()),
                                event == null ? null : ReferenceClock.toMicros(event.end()),
                                description.destinationRegion()));
    }

    private static OperationResponse createUnknownOutcome(Request<?> request) {
        return OperationResponse.createFailure(Outcome.UNKNOWN, request.requestId(), "no answer", List.of());
    }
}
