package io.gridshed.center.events;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.ApprovalTable;
import io.gridshed.centerstate.EventAmendment;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.HeldRequest;
import io.gridshed.proto.center.OperatorRequest;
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
                        .setExpiresMillis(Math.min(
                                replica.getEpochMillis() + settings.timeout().toMillis(),
                                findStepEndMillis(operation.getAmendEvent()))))));
    }

    /** Returns the end of the step whose target {@code amend} changes, after which it would change another, or else the latest time. */
    private long findStepEndMillis(AmendEvent amend) {
        long nowMillis = replica.getEarliestEpochMillis();
        return replica.readState(state -> state.getEvents().findEvent(amend.getEventId()))
                .filter(event -> amend.hasTargetWatts() && event.getStepsCount() > 0)
                .flatMap(event -> EventSteps.findShedStep(
                        EventAmendment.previewAmend(event, amend, nowMillis).getStepsList(), nowMillis))
                .map(EventStep::getEndMillis)
                .orElse(Long.MAX_VALUE);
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
                    approvalId,
                    List.of(),
                    List.of(),
                    List.of());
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
            throw runner.createRefusal(outcome, outcome.getRefusal(), List.of());
        }
        return runner.awaitDelivery(outcome, deliveryTimeout);
    }
}
