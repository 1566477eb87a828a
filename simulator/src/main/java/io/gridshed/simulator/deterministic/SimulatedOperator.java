package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.client.http.Problem;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ReferenceClock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends the operator's requests to random nodes, repeats them, and records every attempt of a change. */
final class SimulatedOperator {
    private static final long ATTEMPT_TIMEOUT_MICROS = 20 * EventQueue.SECOND;
    private static final long MAX_RETRY_DELAY_MICROS = 8 * EventQueue.SECOND;
    private static final double RESPONSE_LOSS_PROBABILITY = 0.05;

    /** The idempotency keys that a server generates are the one value that the seed does not determine. */
    private static final Pattern GENERATED_KEY = Pattern.compile("\\p{XDigit}{8}-[\\p{XDigit}-]{27}");

    /** Marks the rejection of an unknown identifier. It ends the retries, but promises nothing about a replay. */
    private static final String INVALID = "invalid";

    /** What the history records about a request, besides its responses. */
    record Description(
            String action,
            @Nullable String eventId,
            List<String> deviceIds,
            @Nullable JsonNode scope,
            @Nullable Long requestedEndMicros,
            @Nullable String destinationRegion,
            @Nullable List<TargetStep> steps) {
        static Description ofEvent(String action, String eventId, @Nullable JsonNode scope) {
            return new Description(action, eventId, List.of(), scope, null, null, null);
        }

        static Description ofDevices(String action, List<String> deviceIds) {
            return new Description(action, null, deviceIds, null, null, null, null);
        }

        static Description ofMove(List<String> deviceIds, String destinationRegion) {
            return new Description(OperatorRecord.MOVE_DEVICES, null, deviceIds, null, null, destinationRegion, null);
        }

        Description withSchedule(@Nullable Instant end, @Nullable List<TargetStep> requestedSteps) {
            return new Description(
                    action,
                    eventId,
                    deviceIds,
                    scope,
                    end == null ? null : ReferenceClock.toMicros(end),
                    destinationRegion,
                    requestedSteps);
        }
    }

    /** A request that is answered with an {@link OperationResponse}, and repeated under one idempotency key. */
    final class Change {
        final Operation operation;
        final String idempotencyKey;

        private final String requestId = createRequestId();
        private final Description description;
        private final ApiCall call;
        private final List<OperatorRecord> records = new ArrayList<>();
        private final CompletableFuture<OperationResponse> finalResponse = new CompletableFuture<>();

        /** For a request to a region: by cell, a sequence of its local actions that includes the request. */
        private final Map<String, Long> localActionSequences = new HashMap<>();

        /** Whether the site was lost, with its idempotency keys. The request must not be repeated then. */
        private boolean isAbandoned;

        private Change(Description description, String site, ApiCall call, @Nullable String reusedKey) {
            this.description = description;
            this.call = call;
            operation = new Operation(site, context.getNowMicros());
            idempotencyKey = requireNonNullElse(reusedKey, requestId);
        }

        /** Runs {@code action} once the request is acknowledged, refused, invalid or abandoned. */
        void addCompletionListener(Consumer<OperationResponse> action) {
            var _ = finalResponse.thenAccept(response -> runLater(0, () -> action.accept(response)));
        }
    }

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final SimulatedApprover approver;
    private final List<Change> changes = new ArrayList<>();
    private final List<String> openTasks = new ArrayList<>();
    private final Multiset<String> lossCounts = HashMultiset.create();
    private int requestCount;
    private long unreleasedUntilMicros;

    SimulatedOperator(SimulationContext context, SimulatedCluster cluster) {
        this.context = context;
        this.cluster = cluster;
        approver = new SimulatedApprover(context, this);
        process = new SimulatedProcess(new Host(
                "operator", "operator", context.parameters().serverLatencyMicros(), context.queue(), context.random()));
    }

    /** Describes the requests in flight and the steps that are still to come. */
    List<String> getOpenTasks() {
        return openTasks;
    }

    String createRequestId() {
        return "request-" + requestCount++;
    }

    /** Runs the next step of a procedure after a random delay. The run does not end before it. */
    void runLater(long maxDelayMicros, Runnable step) {
        scheduleStep("next step", maxDelayMicros, step);
    }

    /** Returns whether a request is being repeated because equipment has not confirmed its release. */
    boolean hasUnreleasedEquipment() {
        return context.getNowMicros() < unreleasedUntilMicros;
    }

    void retryLater(String description, Runnable step) {
        scheduleStep(description, MAX_RETRY_DELAY_MICROS, step);
    }

    /** Sends the request until it is acknowledged or refused. */
    Change sendChange(Description description, String site, ApiCall call) {
        return sendChange(description, site, call, null);
    }

    Change sendChange(Description description, String site, ApiCall call, @Nullable String reusedKey) {
        var change = new Change(description, site, call, reusedKey);
        changes.add(change);
        sendAttempt(change);
        return change;
    }

    /** Sends an earlier request again, under its idempotency key. */
    void replayRequest() {
        if (!changes.isEmpty()) {
            sendAttempt(context.random().chooseItem(changes));
        }
    }

    /** Tells the history's checkers that a change may take effect from now on, without a request of that kind. */
    void recordPossibleChange(Description description) {
        context.history()
                .appendRecord(
                        HistoryFile.OPERATOR,
                        createRecord(
                                createRequestId(),
                                description,
                                context.getNowMicros(),
                                Outcome.UNKNOWN,
                                createUnknownOutcome("")));
    }

    void sendOnce(String site, ApiCall call, String idempotencyKey, Consumer<ApiResponse> listener) {
        String description = idempotencyKey + " to " + site + ": " + call;
        openTasks.add(description);
        var response = new CompletableFuture<ApiResponse>();
        NodeProgram program =
                context.random().chooseItem(cluster.getOperatorNodes(site)).getProgram();
        SimulatedProcess server = program.getProcess();
        context.observer().writeTrace(() -> "The operator sends " + description);
        boolean isResponseLost = context.hasFaults() && context.random().drawBoolean(RESPONSE_LOSS_PROBABILITY);
        process.sendMessage(
                server,
                () -> server.startThread(() -> {
                    ApiResponse answer = program.handleCall(call, idempotencyKey);
                    if (!isResponseLost) {
                        server.sendMessage(process, () -> response.complete(answer));
                    }
                }));
        process.scheduleTask(
                server.isKilled() ? 0 : ATTEMPT_TIMEOUT_MICROS, () -> response.complete(ApiResponse.TIMEOUT));
        var _ = response.thenAccept(answer -> process.scheduleTask(0, () -> {
            context.observer()
                    .writeTrace(() -> idempotencyKey + " is answered with problem="
                            + GENERATED_KEY
                                    .matcher(String.valueOf(answer.problem()))
                                    .replaceAll("..."));
            if (answer.body().contains("has yet to confirm a release")) {
                unreleasedUntilMicros = context.getNowMicros() + MAX_RETRY_DELAY_MICROS + ATTEMPT_TIMEOUT_MICROS;
            }
            openTasks.remove(description);
            listener.accept(answer);
        }));
    }

    /** Repeats the request after each status 5xx, unless the site has been lost meanwhile. */
    void sendUntilAnswered(String site, ApiCall call, String idempotencyKey, Consumer<ApiResponse> listener) {
        repeatCall(site, lossCounts.count(site), call, idempotencyKey, listener);
    }

    /** Sends a request until it is answered, and passes its JSON to {@code listener} if it succeeds. */
    <T> void fetchJson(String site, ApiCall call, Class<T> type, Consumer<T> listener) {
        sendUntilAnswered(site, call, createRequestId(), response -> {
            if (response.isSuccessful()) {
                listener.accept(response.parseJson(type));
            }
        });
    }

    /**
     * Stops repeating the requests to a lost site, or to its region, none of whose own responses is still in transit. A cell loses the local
     * actions that the center has not merged, and the center the requests that are still pending.
     *
     * @param lossMicros what was acknowledged before this time must survive in any case
     */
    void abandonRequests(String site, long lossMicros, boolean isCenterLost) {
        String region = cluster.getCellMap().getRegion(site);
        lossCounts.add(region);
        for (Change change : changes) {
            if (change.isAbandoned || !change.operation.getSite().equals(region)) {
                continue;
            }
            change.isAbandoned = true;
            boolean isKept = change.operation.getAcknowledgedMicros() < lossMicros
                    || (change.operation.isAtCenter()
                            ? (lossMicros == Operation.NEVER && isCancelInEffect(change))
                            : (!isCenterLost
                                    && change.localActionSequences.getOrDefault(site, Long.MAX_VALUE)
                                            <= cluster.readCenterState(state -> state.getCells()
                                                    .getCell(site)
                                                    .getLocalActionSequence())));
            if (!isKept) {
                change.operation.forgetResponses();
                change.records.stream()
                        .filter(record -> record.outcome() != OperatorRecord.Outcome.REFUSED)
                        .forEach(record -> context.history()
                                .replaceRecord(
                                        record,
                                        createRecord(
                                                change.requestId,
                                                change.description,
                                                record.sentMicros(),
                                                Outcome.UNKNOWN,
                                                createUnknownOutcome(""))));
            }
        }
    }

    /** A pending cancel holds in the regions that it has reached, and a restored center recovers it from them. */
    private static boolean isCancelInEffect(Change change) {
        return change.description.action().equals(OperatorRecord.CANCEL_EVENT)
                && change.records.stream()
                        .anyMatch(record -> !record.effectiveRegions().isEmpty()
                                || !record.effectiveCells().isEmpty());
    }

    private void scheduleStep(String description, long maxDelayMicros, Runnable step) {
        openTasks.add(description);
        process.scheduleTask(context.random().nextLong(maxDelayMicros + 1), () -> {
            openTasks.remove(description);
            step.run();
        });
    }

    private void repeatCall(
            String site, int lossCount, ApiCall call, String idempotencyKey, Consumer<ApiResponse> listener) {
        if (lossCounts.count(site) > lossCount) {
            listener.accept(ApiResponse.TIMEOUT);
            return;
        }
        sendOnce(site, call, idempotencyKey, response -> {
            if (response.isRetryable()) {
                retryLater(
                        call + " after " + response.problem(),
                        () -> repeatCall(site, lossCount, call, idempotencyKey, listener));
            } else {
                listener.accept(response);
            }
        });
    }

    private void sendAttempt(Change change) {
        if (change.isAbandoned) {
            change.finalResponse.complete(createUnknownOutcome("The site was lost"));
            return;
        }
        long sentMicros = context.getNowMicros();
        sendOnce(change.operation.getSite(), change.call, change.idempotencyKey, response -> {
            // Another cell of the region may still pass on what a lost one has answered.
            Problem problem = change.isAbandoned && !change.operation.isAtCenter()
                    ? ApiResponse.TIMEOUT.problem()
                    : response.problem();
            finishAttempt(
                    change,
                    sentMicros,
                    problem == null
                            ? handleApproval(change, response.parseJson(OperationResponse.class))
                            : OperationResponse.fromProblem(change.requestId, problem)
                                    .orElseGet(() -> createUnknownOutcome(INVALID)));
        });
    }

    /** A held request may take effect at any later time, or never. For the checkers that is an unknown outcome. */
    private OperationResponse handleApproval(Change change, OperationResponse response) {
        if (response.approvalId() == null) {
            return response;
        }
        approver.handleHeldRequest(response.approvalId(), Objects.requireNonNull(change.description.eventId()));
        return createUnknownOutcome("The request awaits approval");
    }

    private void finishAttempt(Change change, long sentMicros, OperationResponse response) {
        // The checkers take the regions of an acknowledged cancel for all regions of its event.
        boolean isPartialCancel = response.outcome() == Outcome.ACKNOWLEDGED
                && !change.operation.isAtCenter()
                && change.description.action().equals(OperatorRecord.CANCEL_EVENT);
        change.records.add(createRecord(
                change.requestId,
                change.description,
                sentMicros,
                isPartialCancel ? Outcome.PENDING : response.outcome(),
                response));
        context.history().appendRecord(HistoryFile.OPERATOR, change.records.getLast());
        change.operation.recordResponse(
                context.getNowMicros(), response.outcome(), response.listEffectiveCells(cluster.getCellMap()));
        countCellCases(change, response);
        if (response.outcome() == Outcome.ACKNOWLEDGED && !change.operation.isAtCenter()) {
            cluster.getCellMap()
                    .listCells(change.operation.getSite())
                    .forEach(cell -> change.localActionSequences.merge(
                            cell, cluster.getCellState(cell).getLastAuditSequence(), Math::min));
        }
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
            change.finalResponse.complete(response);
        } else {
            retryLater(change.requestId, () -> sendAttempt(change));
        }
    }

    private void countCellCases(Change change, OperationResponse response) {
        RunObserver observer = context.observer();
        observer.countCaseIf(
                !change.operation.isAtCenter() && response.effectiveCells().size() > 1,
                Coverage.LOCAL_CHANGE_IN_SEVERAL_CELLS);
        observer.countCaseIf(
                Strings.nullToEmpty(response.detail()).contains("is in effect in cells="),
                Coverage.LOCAL_CHANGE_IN_SOME_CELLS);
        observer.countCaseIf(
                !response.effectiveCells().isEmpty() && !response.refusedCells().isEmpty(),
                Coverage.EVENT_IN_SOME_CELLS);
    }

    private OperatorRecord createRecord(
            String requestId, Description description, long sentMicros, Outcome outcome, OperationResponse response) {
        EventSummary event = response.event();
        return new OperatorRecord(
                requestId,
                description.action(),
                null,
                description.eventId(),
                sentMicros,
                context.getNowMicros(),
                OperatorRecord.Outcome.valueOf(outcome.name()),
                response.effectiveRegions(),
                response.refusedRegions(),
                description.deviceIds(),
                description.scope(),
                event == null ? null : ReferenceClock.toMicros(event.hardEnd()),
                event == null ? null : event.revision(),
                event == null ? null : event.targetMw(),
                event == null ? null : ReferenceClock.toMicros(event.start()),
                event == null ? null : ReferenceClock.toMicros(event.end()),
                event == null ? null : event.restoreWindowS(),
                description.requestedEndMicros(),
                description.destinationRegion(),
                OperatorRecord.RequestedStep.describeSteps(description.steps()),
                response.effectiveCells(),
                response.refusedCells(),
                Map.of());
    }

    private static OperationResponse createUnknownOutcome(String detail) {
        return OperationResponse.createFailure(Outcome.UNKNOWN, "", detail, List.of());
    }
}
