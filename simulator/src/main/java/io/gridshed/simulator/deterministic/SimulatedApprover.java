package io.gridshed.simulator.deterministic;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.Approval;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.HashSet;
import java.util.Set;

/** Answers each held request at random: with the requester's own approval, a second person's, an override or a rejection. */
final class SimulatedApprover {
    private static final long MAX_DELAY_MICROS = 20 * EventQueue.SECOND;

    private final SimulationContext context;
    private final SimulatedOperator operator;
    private final Set<String> busyApprovalIds = new HashSet<>();

    /** A request whose approval has failed, as after its end, stays open for an hour unless it is rejected. */
    private final Set<String> staleApprovalIds = new HashSet<>();

    SimulatedApprover(SimulationContext context, SimulatedOperator operator) {
        this.context = context;
        this.operator = operator;
    }

    /** The requester repeats its request, and so calls this, until the request is closed. */
    void handleHeldRequest(String approvalId, String eventId) {
        if (busyApprovalIds.add(approvalId)) {
            context.observer().countCase(Coverage.REQUEST_HELD);
            operator.runLater(MAX_DELAY_MICROS, () -> sendAnswer(approvalId, eventId));
        }
    }

    private void sendAnswer(String approvalId, String eventId) {
        ApiCall approval = ApiCall.createCall("POST", "/v1/approvals/{approval_id}/approve");
        boolean isStale = staleApprovalIds.contains(approvalId);
        boolean isGranted = !isStale && context.random().drawBoolean(0.6);
        ApiCall call;
        if (isGranted) {
            context.model().approvedEventIds.add(eventId);
            call = context.random().drawBoolean(0.8)
                    ? approval.withPrincipal("approver")
                    : approval.withJson(new Approval.Request("emergency", null));
        } else {
            call = !isStale && context.random().drawBoolean(0.7)
                    ? approval
                    : ApiCall.createCall("POST", "/v1/approvals/{approval_id}/reject");
        }
        operator.sendUntilAnswered(
                ClusterConfig.CENTER,
                call.withParameter("approval_id", approvalId),
                operator.createRequestId(),
                response -> {
                    context.observer()
                            .countCaseIf(isGranted && response.isSuccessful(), Coverage.HELD_REQUEST_APPROVED);
                    if (isGranted && !response.isSuccessful()) {
                        staleApprovalIds.add(approvalId);
                    }
                    busyApprovalIds.remove(approvalId);
                });
    }
}
