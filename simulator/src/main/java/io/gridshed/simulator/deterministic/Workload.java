package io.gridshed.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.api.format.Mappers;
import io.gridshed.api.operator.AmendRequest;
import io.gridshed.api.operator.CancelRequest;
import io.gridshed.api.operator.DeviceListRequest;
import io.gridshed.api.operator.EventRequest;
import io.gridshed.api.operator.ExemptionKind;
import io.gridshed.api.operator.ExemptionRequest;
import io.gridshed.api.operator.MoveRequest;
import io.gridshed.api.operator.OperationResponse;
import io.gridshed.api.operator.Scope;
import io.gridshed.center.service.Caller;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.scenario.OperatorStep;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Draws the operator's requests: events, amends, cancels, exemptions, moves, removals and replays. */
final class Workload {
    static final List<String> FEEDERS = List.of("feeder-a", "feeder-b");
    private static final String PRINCIPAL = "operator";
    /** By then the cluster has usually enrolled the devices, and they have connected. */
    private static final long START_DELAY_MICROS = 15 * EventQueue.SECOND;

    private final SimulationContext context;
    private final SeededRandom random;
    private final SimulatedCluster cluster;
    private final SimulatedOperator operator;
    private final List<SimulatedHome> homes;
    private final List<String> eventIds = new ArrayList<>();

    Workload(
            SimulationContext context,
            SimulatedCluster cluster,
            SimulatedOperator operator,
            List<SimulatedHome> homes) {
        this.context = context;
        this.cluster = cluster;
        this.operator = operator;
        this.homes = homes;
        random = context.random();
    }

    void startRequests() {
        context.queue().scheduleTask(START_DELAY_MICROS, this::submitEvent);
        List<Runnable> actions = List.of(
                this::submitEvent,
                this::submitEvent,
                this::amendEvent,
                this::amendEvent,
                this::cancelEvent,
                this::cancelEvent,
                this::exemptDevices,
                this::moveDevices,
                this::removeAndEnrollDevice,
                operator::replayRequest);
        context.repeatDuringFaults(
                START_DELAY_MICROS + 1,
                context.parameters().requestGapMicros(),
                () -> random.chooseItem(actions).run());
    }

    private void submitEvent() {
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
                random.drawBoolean(0.2) ? getNow().plusSeconds(random.nextLong(20)) : null,
                drawEnd(),
                null,
                random.nextLong(20),
                null,
                random.nextInt(49, 52),
                /* confirm= */ true);
        operator.sendRequest(
                Description.ofEvent(OperatorRecord.SUBMIT_EVENT, eventId, scope.getValue()),
                cluster.getCenter(),
                (center, requestId) -> center.events.createEvent(new Caller(PRINCIPAL, requestId), request));
    }

    private void amendEvent() {
        String eventId = chooseRecentEventId();
        var request = new AmendRequest(
                drawTargetMegawatts(), random.nextBoolean() ? drawEnd() : null, null, /* confirm= */ true);
        operator.sendRequest(
                Description.ofEvent(OperatorRecord.AMEND_EVENT, eventId, null),
                cluster.getCenter(),
                (center, requestId) -> center.events.amendEvent(new Caller(PRINCIPAL, requestId), eventId, request));
    }

    private void cancelEvent() {
        String eventId = chooseRecentEventId();
        var request = new CancelRequest(random.drawBoolean(0.2) ? random.nextLong(30) : null, null);
        Description description = Description.ofEvent(OperatorRecord.CANCEL_EVENT, eventId, null);
        if (random.drawBoolean(0.25)) {
            operator.sendRequest(
                    description,
                    cluster.getCell(random.chooseItem(SimulatedCluster.REGIONS)),
                    (cell, requestId) -> cell.localOperations.cancelEvent(createAction(requestId), eventId, request));
        } else {
            operator.sendRequest(
                    description,
                    cluster.getCenter(),
                    (center, requestId) ->
                            center.events.cancelEvent(new Caller(PRINCIPAL, requestId), eventId, request));
        }
    }

    private void exemptDevices() {
        List<String> deviceIds = chooseDeviceIds(homes, Coverage.CURTAILED_DEVICE_EXEMPTED);
        ExemptionRequest request = ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, deviceIds, "simulation");
        var description = new Description(OperatorRecord.SET_EXEMPTION, null, deviceIds, null, null);
        if (random.drawBoolean(0.4)) {
            operator.sendRequest(
                    description,
                    cluster.getCell(random.chooseItem(SimulatedCluster.REGIONS)),
                    (cell, requestId) -> cell.localOperations.addExemption(createAction(requestId), request));
        } else {
            operator.sendRequest(
                    description,
                    cluster.getCenter(),
                    (center, requestId) -> center.exemptions.addExemption(new Caller(PRINCIPAL, requestId), request));
        }
    }

    private void moveDevices() {
        var request = new MoveRequest(
                chooseDeviceIds(homes.subList(1, homes.size()), Coverage.CURTAILED_DEVICE_MOVED),
                random.chooseItem(SimulatedCluster.REGIONS));
        operator.sendRequest(
                new Description(
                        OperatorRecord.MOVE_DEVICES, null, request.deviceIds(), null, request.destinationRegion()),
                cluster.getCenter(),
                (center, requestId) -> center.devices.moveDevices(new Caller(PRINCIPAL, requestId), request));
    }

    /** Uses the one device that never moves, since a removed device gets no redirect to another region. */
    private void removeAndEnrollDevice() {
        SimulatedHome home = homes.getFirst();
        context.observer().countCaseIf(home.isCurtailed(), Coverage.CURTAILED_DEVICE_REMOVED);
        var request = new DeviceListRequest(List.of(home.deviceId));
        Duration absence = Duration.ofMillis(random.nextLong(15_000));
        operator.sendRequest(
                new Description("remove_devices", null, request.deviceIds(), null, null),
                cluster.getCenter(),
                (center, requestId) -> {
                    OperationResponse response =
                            center.devices.removeDevices(new Caller(PRINCIPAL, requestId), request);
                    center.getProcess().sleepFor(absence);
                    center.enrollAgain(home.deviceId);
                    return response;
                });
    }

    /** Prefers the first few devices, so that moves and exemptions of one device race each other. */
    private List<String> chooseDeviceIds(List<SimulatedHome> eligible, Coverage curtailedCase) {
        List<SimulatedHome> candidates = random.nextBoolean() ? eligible.subList(0, 3) : eligible;
        List<SimulatedHome> chosen = random.shuffleItems(candidates).subList(0, random.drawBoolean(0.7) ? 1 : 2);
        chosen.forEach(home -> context.observer().countCaseIf(home.isCurtailed(), curtailedCase));
        return chosen.stream().map(home -> home.deviceId).toList();
    }

    private String chooseRecentEventId() {
        return random.chooseItem(eventIds.subList(Math.max(0, eventIds.size() - 3), eventIds.size()));
    }

    private double drawTargetMegawatts() {
        return random.nextDouble(0.1, 0.8) * homes.size() * HomeHardware.RATED_WATTS / 1e6;
    }

    private Instant drawEnd() {
        return getNow().plusSeconds(random.nextLong(25, context.parameters().faultMicros() / EventQueue.SECOND));
    }

    private Instant getNow() {
        return Instant.ofEpochMilli(context.getNowMicros() / 1000);
    }

    private static LocalAction.Builder createAction(String requestId) {
        return LocalAction.newBuilder().setRequestId(requestId).setPrincipal(PRINCIPAL);
    }
}
