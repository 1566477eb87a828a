package io.gridshed.simulator.deterministic;

import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.ArrayList;
import java.util.List;

/** Draws imports of medical lists of one home, their repetitions, and removals of their exemptions at any site. */
final class MedicalListRequests extends RequestSource {
    private record MedicalList(String homeId, String reason, List<Operation> removals) {}

    private final RegistryRequests registry;
    private final List<MedicalList> lists = new ArrayList<>();

    MedicalListRequests(Dependencies dependencies, RegistryRequests registry) {
        super(dependencies);
        this.registry = registry;
    }

    void sendRequest() {
        if (lists.isEmpty() || random.drawBoolean(0.2)) {
            var list = new MedicalList(chooseHomeId(), "list-" + lists.size(), new ArrayList<>());
            lists.add(list);
            importList(list, () -> {
                // The import that follows this removal races with its merge at the center.
                if (context.hasFaults() && random.nextBoolean()) {
                    removeExemption(list, random.chooseItem(SimulatedCluster.REGIONS));
                }
            });
        } else if (random.nextBoolean()) {
            importList(random.chooseItem(lists), () -> {});
        } else {
            removeExemption(random.chooseItem(lists), chooseSite(0.3));
        }
    }

    private void importList(MedicalList list, Runnable nextStep) {
        Operation operation = registry.createImportOperation();
        model.exemptions.addListRow(
                operation,
                new ExemptionRequest(ExemptionKind.EXEMPTION, null, List.of(list.homeId()), list.reason(), null, null),
                list.removals());
        operator.sendOnce(
                CENTER,
                ApiCall.createCall("POST", "/v1/exemption-imports")
                        .withBody("home_id,reason\n" + list.homeId() + "," + list.reason()),
                operator.createRequestId(),
                response -> {
                    operation.recordResponse(
                            context.getNowMicros(),
                            response.parseUploadOutcome(ExemptionImportReport.class),
                            List.of());
                    nextStep.run();
                });
    }

    private void removeExemption(MedicalList list, String site) {
        List<Restriction> exemptions =
                cluster.readCenterState(state -> state.getRestrictions().listRestrictions().stream()
                        .map(RestrictionRecord::getRestriction)
                        .filter(restriction -> restriction.getReason().equals(list.reason()))
                        .toList());
        if (exemptions.isEmpty()) {
            return;
        }
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofDevices("remove_exemption", List.of()),
                site,
                ApiCall.createCall("DELETE", "/v1/exemptions/{exemption_id}")
                        .withParameter("exemption_id", exemptions.getLast().getRestrictionId()));
        list.removals().add(change.operation);
        change.addCompletionListener(_ -> {
            if (context.hasFaults()) {
                operator.runLater(EventQueue.SECOND / 10, () -> importList(list, () -> {}));
            }
        });
    }
}
