package io.gridshed.center.exemptions;

import io.gridshed.center.CenterSettings;
import io.gridshed.center.devices.EquipmentCheck;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestBatcher;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.server.http.BodyBudget;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.server.registry.RegionViews;
import java.util.stream.Stream;

/** Adds and removes exemptions and operator opt-outs. */
public final class ExemptionService {
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final ConnectorService connectors;
    private final RequestRunner runner;
    private final RequestRunner optOutRunner;
    private final ExemptionAdmission admission = new ExemptionAdmission(
            ConnectionBudget::readOpenFileLimit,
            BodyBudget.computeBudgetBytes(Runtime.getRuntime().maxMemory()));

    public ExemptionService(CenterSettings settings, CenterReplica replica, ConnectorService connectors) {
        this.connectors = connectors;
        this.settings = settings;
        this.replica = replica;
        runner = new RequestRunner(replica);
        optOutRunner = new RequestRunner(replica, new RequestBatcher(replica)::commitRequest);
    }

    public OperationResponse addExemption(Caller caller, ExemptionRequest request) {
        // A restore forgets idempotency keys but raises the sequence, so a reused key names no earlier exemption.
        long sequence = replica.readState(state -> state.getOutbox().getLastSequence());
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        Restriction restriction =
                RegionViews.createRestriction(ClusterConfig.CENTER + " " + sequence, caller.requestId(), request)
                        .toBuilder()
                        .clearHomeIds()
                        .addAllHomeIds(directory.listHomeSpellings(request.homeIds()))
                        .clearDeviceIds()
                        .addAllDeviceIds(directory.listDeviceSpellings(request.deviceIds()))
                        .build();
        RequestRunner committer = request.kind() == ExemptionKind.OPT_OUT ? optOutRunner : runner;
        OperationResponse response = admission.runRequest(
                request.kind(),
                request.estimateJsonBytes(),
                settings.exemptionTimeout(),
                deliveryTimeout -> runner.awaitDelivery(
                        committer.commitRequest(
                                caller,
                                "add_exemption",
                                request,
                                operation -> operation.setAddRestriction(restriction)),
                        deliveryTimeout));
        return new EquipmentCheck(connectors).checkExemption(response, restriction.getEventId());
    }

    public OperationResponse removeExemption(Caller caller, String exemptionId) {
        Checks.checkName("exemption_id", exemptionId);
        Decision decision = runner.commitRequest(
                caller, "remove_exemption", exemptionId, operation -> operation.setRemoveRestrictionId(exemptionId));
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    /** Streams the restrictions that are neither removed nor past their end, oldest first. */
    public static Stream<RestrictionRecord> streamRecordsInForce(CenterReplica replica) {
        return streamRecordsInForce(replica, 0);
    }

    /** Streams those whose number is above {@code afterNumber}, and reads none of the others. */
    public static Stream<RestrictionRecord> streamRecordsInForce(CenterReplica replica, long afterNumber) {
        long nowMillis = replica.getEarliestEpochMillis();
        return replica.readCurrentState(state -> state.getRestrictions().streamActiveRestrictions(afterNumber))
                .filter(record -> isInForce(record, nowMillis));
    }

    private static boolean isInForce(RestrictionRecord record, long nowMillis) {
        long endMillis = record.getRestriction().getEndMillis();
        return !record.getIsRemoved() && (endMillis == 0 || nowMillis < endMillis);
    }
}
