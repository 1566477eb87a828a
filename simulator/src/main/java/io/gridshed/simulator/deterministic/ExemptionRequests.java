package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.Outcome;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.model.ExemptionModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.history.OperatorRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Draws exemptions and opt-outs of devices and homes, and their removals, at the center and at the regions. */
final class ExemptionRequests extends RequestSource {
    private record Removable(String exemptionId, ExemptionModel.Entry entry) {}

    private final List<Removable> removables = new ArrayList<>();
    private final List<SimulatedOperator.Change> acknowledgedChanges = new ArrayList<>();
    private int exemptionCount;

    ExemptionRequests(Dependencies dependencies) {
        super(dependencies);
    }

    /** Adds an exemption that is never removed, which is the kind that the history's checker knows. */
    void exemptDevices() {
        ExemptionRequest request = ExemptionRequest.ofDevices(
                ExemptionKind.EXEMPTION, chooseDeviceIds(homes, Coverage.CURTAILED_DEVICE_EXEMPTED), createReason());
        SimulatedOperator.Change change = sendRequest(OperatorRecord.SET_EXEMPTION, chooseSite(0.4), request, null);
        model.exemptions.addExemption(change.operation, request);
    }

    /** Adds an exemption of a home that is never removed. */
    void exemptHome(String homeId) {
        var request = new ExemptionRequest(ExemptionKind.EXEMPTION, null, List.of(homeId), createReason(), null, null);
        model.exemptions.addExemption(sendRequest("exempt_home", CENTER, request, null).operation, request);
    }

    void addRemovableExemption() {
        addExemption(chooseSite(0.4), null);
    }

    /** The site must refuse the request or, if it has lost the key, carry it out. */
    void reuseIdempotencyKey() {
        if (!acknowledgedChanges.isEmpty()) {
            SimulatedOperator.Change earlier = random.chooseItem(acknowledgedChanges);
            addExemption(earlier.operation.getSite(), earlier.idempotencyKey);
        }
    }

    void removeExemption() {
        if (removables.isEmpty()) {
            return;
        }
        Removable removable = random.chooseItem(removables);
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofDevices("remove_exemption", List.of()),
                chooseSite(0.5),
                ApiCall.createCall("DELETE", "/v1/exemptions/{exemption_id}")
                        .withParameter("exemption_id", removable.exemptionId()));
        removable.entry().removals().add(change.operation);
        countIfAcknowledged(change, Coverage.EXEMPTION_REMOVED);
    }

    private void addExemption(String site, @Nullable String reusedKey) {
        boolean namesHome = random.nextBoolean();
        String eventId = random.drawBoolean(0.25) ? chooseRecentEventId() : null;
        var request = new ExemptionRequest(
                eventId != null || random.nextBoolean() ? ExemptionKind.OPT_OUT : ExemptionKind.EXEMPTION,
                namesHome ? null : chooseDeviceIds(homes, Coverage.CURTAILED_DEVICE_EXEMPTED),
                namesHome ? List.of(chooseHomeId()) : null,
                createReason(),
                random.drawBoolean(0.2) ? context.getNow().plusSeconds(drawDurationSeconds()) : null,
                eventId);
        SimulatedOperator.Change change = sendRequest("add_removable_exemption", site, request, reusedKey);
        ExemptionModel.Entry entry = model.exemptions.addExemption(change.operation, request);
        change.addCompletionListener(response -> {
            if (response.outcome() == Outcome.ACKNOWLEDGED) {
                removables.add(new Removable(requireNonNull(response.exemptionId()), entry));
                acknowledgedChanges.add(change);
            }
        });
    }

    private SimulatedOperator.Change sendRequest(
            String action, String site, ExemptionRequest request, @Nullable String reusedKey) {
        return operator.sendChange(
                Description.ofDevices(action, request.deviceIds()),
                site,
                ApiCall.createCall("POST", "/v1/exemptions").withJson(request),
                reusedKey);
    }

    private String createReason() {
        return "reason-" + exemptionCount++;
    }
}
