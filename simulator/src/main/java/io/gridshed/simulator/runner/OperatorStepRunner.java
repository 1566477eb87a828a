package io.gridshed.simulator.runner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.files.format.Checks;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.OperatorStep;
import io.gridshed.simulator.scenario.Step;
import io.gridshed.simulator.scenario.Timeline;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the operator steps of a timeline into requests. Thread-safe. */
final class OperatorStepRunner {
    private final RequestSender sender;
    private final ResultRecorder results;
    private final PaymentRecorder payments;
    private final Fleet fleet;
    private final long startMicros;
    /** The first request of each step, by step index. */
    private final ConcurrentNavigableMap<Integer, RepeatableRequest> requests = new ConcurrentSkipListMap<>();

    OperatorStepRunner(
            RequestSender sender, ResultRecorder results, PaymentRecorder payments, Fleet fleet, long startMicros) {
        this.payments = payments;
        this.sender = sender;
        this.results = results;
        this.fleet = fleet;
        this.startMicros = startMicros;
    }

    void runStep(Step step, Step.ByOperator action, int stepIndex, Runnable startedCallback)
            throws IOException, InterruptedException {
        List<RepeatableRequest> batches = createRequests(step, action.step(), stepIndex);
        if (!batches.isEmpty()) {
            requests.put(stepIndex, batches.getFirst());
        }
        startedCallback.run();
        long firstSendMicros = ReferenceClock.getMicros();
        for (int index = 0; index < batches.size(); index++) {
            double offsetSeconds = step.source().path("spread_s").asDouble() * index / batches.size();
            Timeline.sleepUntil(firstSendMicros + Timeline.toMicros(offsetSeconds));
            sender.sendRequest(batches.get(index), step.atSeconds(), action.delivery());
        }
        switch (action.step()) {
            case OperatorStep.RequestResults(String eventId) -> {
                fleet.logAcknowledgedReadings();
                results.requestResults(
                        getEventIds(eventId),
                        startMicros + Timeline.toMicros(action.delivery().retryUntilSeconds()));
            }
            case OperatorStep.ReadResultVersions(String eventId) -> results.readVersions(getEventIds(eventId));
            case OperatorStep.RunPayments run -> payments.runPayments(run, step.atSeconds());
            default -> {}
        }
    }

    /** Keeps the fleet of a shard that does not act as the operator in step with the one that does. */
    void observeStep(Step step, OperatorStep action, int stepIndex) {
        if (action instanceof OperatorStep.SubmitEvent submit) {
            sender.observeEvent(submit.eventId());
        }
        for (RepeatableRequest request : createRequests(step, action, stepIndex)) {
            String destinationRegion = request.getDestinationRegion();
            if (destinationRegion != null) {
                fleet.recordMove(request.deviceIds(), destinationRegion);
            }
        }
        switch (action) {
            case OperatorStep.RequestResults _ -> fleet.logAcknowledgedReadings();
            case OperatorStep.SubmitEvent _, OperatorStep.ReadResultVersions _ -> {}
            default -> fleet.recordOperatorChange(ReferenceClock.getMicros());
        }
    }

    private List<String> getEventIds(String eventId) {
        return eventId.equals(OperatorStep.ALL) ? sender.getAcceptedEventIds() : List.of(eventId);
    }

    private List<RepeatableRequest> createRequests(Step step, OperatorStep action, int stepIndex) {
        String requestId = "run-" + startMicros + "-step-" + stepIndex;
        return switch (action) {
            case OperatorStep.SubmitEvent submit -> {
                var request = new EventRequest(
                        submit.eventId(),
                        null,
                        toScope(submit.scope()),
                        submit.targetMw(),
                        toInstant(submit.startAtSeconds()),
                        toInstant(submit.endAtSeconds()),
                        null,
                        submit.restoreWindowSeconds(),
                        submit.rampInSeconds(),
                        submit.priority(),
                        /* confirm= */ true,
                        /* expectedRegions= */ null,
                        toTargetSteps(submit.steps()),
                        submit.maxReboundMw(),
                        submit.maxRampMwPerMinute(),
                        /* setpointOffsetCelsius= */ null,
                        /* cyclingOffPercent= */ null,
                        submit.precoolSeconds());
                yield List.of(new RepeatableRequest(
                        requestId,
                        step,
                        List.of(),
                        request.end(),
                        request.steps(),
                        client -> client.createEvent(requestId, request)));
            }
            case OperatorStep.AmendEvent amend -> {
                var request = new AmendRequest(
                        amend.targetMw(),
                        /* start= */ null,
                        toInstant(amend.endAtSeconds()),
                        amend.restoreWindowSeconds(),
                        /* commandLimitPercent= */ null,
                        /* confirm= */ true,
                        toTargetSteps(amend.steps()),
                        /* scope= */ null,
                        /* priority= */ null);
                yield List.of(new RepeatableRequest(
                        requestId,
                        step,
                        List.of(),
                        request.end(),
                        request.steps(),
                        client -> client.amendEvent(requestId, amend.eventId(), request)));
            }
            case OperatorStep.CancelEvent cancel -> {
                var request = new CancelRequest(cancel.restoreWindowSeconds(), null);
                yield List.of(new RepeatableRequest(
                        requestId,
                        step,
                        List.of(),
                        client -> client.cancelEvent(requestId, cancel.eventId(), request)));
            }
            case OperatorStep.SetExemption exemption ->
                splitRequest(
                        requestId,
                        fleet.selectDeviceIds(exemption.devices(), stepIndex, step.saveAs()),
                        exemption.spreadSeconds(),
                        (batchId, deviceIds) -> new RepeatableRequest(
                                batchId,
                                step,
                                deviceIds,
                                client -> client.addExemption(
                                        batchId,
                                        ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, deviceIds, "scenario"))));
            case OperatorStep.MoveDevices move ->
                splitRequest(
                        requestId,
                        fleet.selectDeviceIds(move.devices(), stepIndex, step.saveAs()),
                        move.spreadSeconds(),
                        (batchId, deviceIds) -> new RepeatableRequest(
                                batchId,
                                step,
                                deviceIds,
                                client -> client.moveDevices(
                                        batchId, new MoveRequest(deviceIds, move.destinationRegion()))));
            case OperatorStep.ReplayRequest replay ->
                requests.values().stream()
                        .filter(request -> request.step().atSeconds() == replay.originalAtSeconds())
                        .limit(1)
                        .flatMap(request -> Collections.nCopies(replay.repeatCount(), request).stream())
                        .toList();
            case OperatorStep.RequestResults _, OperatorStep.ReadResultVersions _, OperatorStep.RunPayments _ ->
                List.of();
        };
    }

    /** Makes one request per second of {@code spreadSeconds}, or more if the API's size limit requires it. */
    private static List<RepeatableRequest> splitRequest(
            String requestId,
            List<String> deviceIds,
            double spreadSeconds,
            BiFunction<String, List<String>, RepeatableRequest> requestFactory) {
        long batchSize = (long) Math.ceil(deviceIds.size() / Math.max(1, spreadSeconds));
        List<List<String>> batches = Lists.partition(deviceIds, Math.clamp(batchSize, 1, Checks.MAX_ID_COUNT));
        return IntStream.range(0, batches.size())
                .mapToObj(index -> requestFactory.apply(requestId + "-" + index, batches.get(index)))
                .toList();
    }

    private @Nullable List<TargetStep> toTargetSteps(@Nullable List<OperatorStep.ScheduledTarget> steps) {
        return steps == null
                ? null
                : steps.stream()
                        .map(step -> new TargetStep(requireNonNull(toInstant(step.startAtSeconds())), step.targetMw()))
                        .toList();
    }

    private @Nullable Instant toInstant(@Nullable Double atSeconds) {
        return atSeconds == null ? null : Instant.ofEpochMilli((startMicros + Timeline.toMicros(atSeconds)) / 1000);
    }

    private static Scope toScope(OperatorStep.EventScope scope) {
        return new Scope(toList(scope.region()), toList(scope.substation()), toList(scope.feeder()), null);
    }

    private static @Nullable List<String> toList(@Nullable String value) {
        return value == null ? null : List.of(value);
    }
}
