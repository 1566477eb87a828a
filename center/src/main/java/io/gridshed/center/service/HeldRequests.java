package io.gridshed.center.service;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.core.center.ApprovalTable;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.HeldRequest;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The requester's side of an approval: what lets the state machine hold a request, and what became of it. */
record HeldRequests(ApprovalSettings settings, CenterReplica replica) {
    /** Subjects {@code operation}, which was prepared from {@code request}, to the threshold. */
    void addRule(OperatorRequest.Builder operation, Object request) {
        settings.createRule()
                .ifPresent(rule -> operation.setApprovalRule(rule.setHeldRequest(HeldRequest.newBuilder()
                        .setApprovalId(RegionViews.deriveId("a-", operation.getRequestId()))
                        .setEventId(
                                operation.hasAmendEvent()
                                        ? operation.getAmendEvent().getEventId()
                                        : operation.getCreateEvent().getEvent().getEventId())
                        .setIsAmend(operation.hasAmendEvent())
                        .setRequestJson(Mappers.JSON.valueToTree(request).toString())
                        .setExpiresMillis(
                                replica.getEpochMillis() + settings.timeout().toMillis()))));
    }

    static void expireRequest(CenterReplica replica, HeldRequest held) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setRequest(OperatorRequest.newBuilder()
                        .setRequestId("expiry of " + held.getApprovalId())
                        .setPrincipal(ApprovalTable.EXPIRY_PRINCIPAL)
                        .setAction(ApprovalTable.EXPIRY_ACTION)
                        .setDetail(ApprovalTable.describeRequest(held))
                        .setRejectApprovalId(held.getApprovalId())));
    }

    /** Answers the request that {@code decision} has held: as pending, or with its final outcome. */
    OperationResponse describeOutcome(Decision decision, Duration deliveryTimeout) {
        String approvalId = decision.getApprovalId();
        var runner = new RequestRunner(replica);
        Optional<HeldRequest> held =
                replica.readCurrentState(state -> state.getApprovals().findOpenRequest(approvalId));
        if (held.isPresent() && replica.getEpochMillis() < held.get().getExpiresMillis()) {
            String detail = String.format(
                    Locale.ROOT,
                    "Nothing is in effect yet. Events would total %.3f MW, so a second person must approve this in the console, or with 'gridshed event approve %s'.",
                    RegionViews.toMegawatts(held.get().getTotalWatts()),
                    approvalId);
            return new OperationResponse(
                    Outcome.PENDING,
                    decision.getRequestId(),
                    detail,
                    null,
                    null,
                    List.of(),
                    List.of(),
                    List.of(),
                    null,
                    null,
                    approvalId);
        }
        if (held.isPresent()) {
            // Logged first, so that a node whose clock is behind cannot approve a request that was reported as refused.
            expireRequest(replica, held.get());
        }
        Decision outcome = replica.readCurrentState(
                        state -> state.getApprovals().findOutcome(approvalId))
                .orElseThrow();
        replica.protectDecision(outcome).join();
        outcome = outcome.toBuilder().setRequestId(decision.getRequestId()).build();
        if (outcome.hasRefusal()) {
            throw RequestRunner.createRefusal(outcome, outcome.getRefusal(), List.of());
        }
        return runner.awaitDelivery(outcome, deliveryTimeout);
    }
}
