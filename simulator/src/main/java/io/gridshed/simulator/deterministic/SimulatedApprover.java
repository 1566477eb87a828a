package io.gridshed.simulator.deterministic;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.Problem;
import io.gridshed.client.operator.Approval;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers each held request at random: with the requester's own approval, a second person's, an override or a rejection. */
final class SimulatedApprover {
    private static final long MAX_DELAY_MICROS = 20 * EventQueue.SECOND;

    private static final Pattern RAISED_TOTAL = Pattern.compile("approve it with total_mw=(\\S+)");

    private final SimulationContext context;
    private final SimulatedOperator operator;
    private final Set<String> busyApprovalIds = new HashSet<>();

    private final Map<String, Double> reviewedMegawattsByApprovalId = new HashMap<>();

    /** A request that can no longer be approved, as after its end, stays open for an hour unless it is rejected. */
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
        boolean isOwnApproval = !isGranted && !isStale && context.random().drawBoolean(0.7);
        ApiCall call;
        if (isGranted) {
            Double totalMegawatts = reviewedMegawattsByApprovalId.get(approvalId);
            context.model().approvedEventIds.add(eventId);
            call = context.random().drawBoolean(0.8)
                    ? approval.withPrincipal("approver").withJson(new Approval.Request(null, totalMegawatts))
                    : approval.withJson(new Approval.Request("emergency", null));
        } else {
            call = isOwnApproval ? approval : ApiCall.createCall("POST", "/v1/approvals/{approval_id}/reject");
        }
        operator.sendUntilAnswered(
                ClusterConfig.CENTER,
                call.withParameter("approval_id", approvalId),
                operator.createRequestId(),
                response -> {
                    context.observer()
                            .countCaseIf(isGranted && response.isSuccessful(), Coverage.HELD_REQUEST_APPROVED);
                    if (isGranted || isOwnApproval) {
                        context.observer()
                                .checkInvariant(
                                        Invariant.APPROVER_IDENTITY,
                                        isGranted
                                                ? !String.valueOf(response.problem())
                                                        .contains("made this request")
                                                : !response.isSuccessful(),
                                        () -> call + " was answered with " + response);
                    }
                    if (isGranted && response.problem() != null) {
                        handleRefusal(approvalId, response.problem());
                    }
                    busyApprovalIds.remove(approvalId);
                });
    }

    /** A request is approved again after a raised total or a cut-off region, and rejected after any other refusal. */
    private void handleRefusal(String approvalId, Problem problem) {
        Matcher raisedTotal = RAISED_TOTAL.matcher(problem.detail());
        if (raisedTotal.find()) {
            reviewedMegawattsByApprovalId.put(approvalId, Double.valueOf(raisedTotal.group(1)));
        } else if (problem.refusedRegions() == null || !context.hasFaults()) {
            staleApprovalIds.add(approvalId);
        }
    }
}
