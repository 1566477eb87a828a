package io.gridshed.simulator.deterministic;

import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.OperatorRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Enrolls the equipment of a run with connectors, and draws its reconnects, exemptions and moves. */
final class EquipmentRequests extends RequestSource {
    private static final int DEVICES_PER_REGION = 4;
    private static final long START_DELAY_MICROS = 20 * EventQueue.SECOND;

    private final List<SimulatedEquipment> equipment = new ArrayList<>();

    EquipmentRequests(Dependencies dependencies) {
        super(dependencies);
    }

    List<SimulatedEquipment> getEquipment() {
        return equipment;
    }

    /** Returns the identifiers of the new devices. */
    List<String> createEquipment(SimulatedConnectors connectors, String region) {
        List<String> deviceIds = IntStream.range(0, context.parameters().hasConnectors() ? DEVICES_PER_REGION : 0)
                .mapToObj(index -> region + "-charger-" + index)
                .toList();
        for (String deviceId : deviceIds) {
            cluster.awaitPlacement(deviceId, region, cell -> {
                equipment.add(new SimulatedEquipment(context, connectors, deviceId, cell));
                equipment.getLast().pollConnection();
            });
        }
        return deviceIds;
    }

    void startRequests() {
        if (!equipment.isEmpty()) {
            long faultMicros = context.parameters().faultMicros();
            context.repeatDuringFaults(
                    START_DELAY_MICROS,
                    faultMicros / 30,
                    () -> random.chooseItem(equipment).reconnectEquipment());
            context.repeatDuringFaults(START_DELAY_MICROS, faultMicros / 4, this::exemptDevice);
            context.repeatDuringFaults(START_DELAY_MICROS, faultMicros / 3, this::moveDevice);
        }
    }

    private void exemptDevice() {
        List<String> deviceIds = List.of(random.chooseItem(equipment).deviceId);
        ExemptionRequest request =
                ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, deviceIds, "reason-" + context.getNowMicros());
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofDevices(OperatorRecord.SET_EXEMPTION, deviceIds),
                chooseSite(0.4),
                ApiCall.createCall("POST", "/v1/exemptions").withJson(request));
        model.exemptions.addExemption(change.operation, request);
    }

    private void moveDevice() {
        var request = new MoveRequest(
                List.of(random.chooseItem(equipment).deviceId), random.chooseItem(SimulatedCluster.REGIONS));
        operator.sendChange(
                Description.ofMove(request.deviceIds(), request.destinationRegion()),
                CENTER,
                ApiCall.createCall("POST", "/v1/device-moves").withJson(request));
    }
}
