package io.gridshed.core.center;

import com.google.common.base.Ascii;
import io.gridshed.core.center.proto.ApprovalRule;
import io.gridshed.core.center.proto.CancelEvents;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.GrantApproval;
import io.gridshed.core.center.proto.HeldRequest;
import io.gridshed.core.center.proto.OperatorRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** The creations and amends that await a second person. A held request changes no event, so no region learns of it. */
public final class ApprovalTable {
    private static final int MAX_HELD_COUNT = 100;

    /** How long an emergency override stays listed. */
    private static final long OVERRIDE_ALERT_MILLIS = Duration.ofHours(8).toMillis();

    private final Map<String, HeldRequest> requests = new LinkedHashMap<>();
    private final EventTable events;
    private final DecisionTable decisions;

    /** Can replace the decision that is about to store a revision of an event. */
    @FunctionalInterface
    interface Gate {
        Decision reviewDecision(Decision decision);
    }

    ApprovalTable(EventTable events, DecisionTable decisions) {
        this.events = events;
        this.decisions = decisions;
    }

    /** Lists the held requests and the recent overrides, oldest first. Some may have expired. */
    public List<HeldRequest> listRequests() {
        return List.copyOf(requests.values());
    }

    /** A restored center can know the outcome of a request from a cell alone. */
    public Optional<HeldRequest> findOpenRequest(String approvalId) {
        return Optional.ofNullable(requests.get(approvalId))
                .filter(_ -> findOutcome(approvalId).isEmpty());
    }

    /** Returns the final decision on a request that was held. */
    public Optional<Decision> findOutcome(String approvalId) {
        return decisions.findRecord(getOutcomeKey(approvalId));
    }

    void putRequest(HeldRequest request) {
        requests.put(request.getApprovalId(), request);
    }

    /** Runs {@code operation}, a creation or amend, unless it must wait or the approval that it carries is invalid. */
    Decision applyOperation(
            OperatorRequest request, long nowMillis, long earliestMillis, Function<Gate, Decision> operation) {
        closeRequests(held -> held.getExpiresMillis() <= nowMillis, "Nobody approved the request in time");
        return request.hasGrantApproval()
                ? grantApproval(request, nowMillis, operation)
                : operation.apply(decision -> request.hasApprovalRule() && !decision.hasRefusal()
                        ? holdIfLarge(request, decision, earliestMillis)
                        : decision);
    }

    /** A restored center cannot know whether a request was withdrawn after its archive's end. */
    void closeOpenRequests() {
        closeRequests(
                held -> held.getOverrideReason().isEmpty(),
                "The center was restored while the request awaited approval. Check the event, and request it again.");
    }

    Decision rejectRequest(String approvalId, String principal) {
        return findOpenRequest(approvalId).isPresent()
                        && closeRequests(
                                held -> held.getApprovalId().equals(approvalId),
                                "The request was rejected by " + principal)
                ? Decision.getDefaultInstance()
                : refuseAsClosed(approvalId);
    }

    /** Withdraws the open requests that a cancel concerns. Returns the cancel's decision, for which a held creation is an event. */
    Decision withdrawRequests(CancelEvents cancel, Decision decision) {
        boolean isAnyWithdrawn = closeRequests(
                held -> held.getOverrideReason().isEmpty()
                        && (cancel.getEventId().isEmpty() || cancel.getEventId().equals(held.getEventId())),
                "The event was cancelled before the request was approved");
        return isAnyWithdrawn && decision.hasRefusal() ? Decision.getDefaultInstance() : decision;
    }

    private Decision holdIfLarge(OperatorRequest request, Decision decision, long earliestMillis) {
        ApprovalRule rule = request.getApprovalRule();
        long totalWatts = ConcurrentTargets.computeRaisedWatts(events, decision.getEvents(0), earliestMillis);
        if (totalWatts <= rule.getThresholdWatts()) {
            return decision;
        }
        if (!rule.hasHeldRequest()) {
            return Decisions.refuseAsConflict(
                    "An event of this size needs a second person's approval. Request it at /v1/events.");
        }
        if (requests.values().stream()
                        .filter(held -> held.getOverrideReason().isEmpty())
                        .count()
                >= MAX_HELD_COUNT) {
            return Decisions.refuseAsConflict(MAX_HELD_COUNT + " requests already await approval. Reject some first.");
        }
        putRequest(rule.getHeldRequest().toBuilder()
                .setPrincipal(request.getPrincipal())
                .setTokenId(request.getTokenId())
                .setTotalWatts(totalWatts)
                .build());
        return Decision.newBuilder()
                .setApprovalId(rule.getHeldRequest().getApprovalId())
                .build();
    }

    /** A refused operation leaves the request open, since a region may be reachable again soon. */
    private Decision grantApproval(OperatorRequest request, long nowMillis, Function<Gate, Decision> operation) {
        GrantApproval grant = request.getGrantApproval();
        HeldRequest held = findOpenRequest(grant.getApprovalId()).orElse(null);
        if (held == null) {
            return refuseAsClosed(grant.getApprovalId());
        }
        boolean isRequester = Ascii.equalsIgnoreCase(held.getPrincipal(), request.getPrincipal())
                || held.getTokenId().equals(request.getTokenId());
        if (isRequester && grant.getOverrideReason().isEmpty()) {
            return Decisions.refuseAsConflict(
                    "principal=%s made this request, so a different person must approve it. In an emergency, give an override reason (--emergency-override)."
                            .formatted(held.getPrincipal()));
        }
        Decision decision = operation.apply(accepted -> accepted);
        if (!decision.hasRefusal()) {
            closeRequest(held, decision);
            if (isRequester) {
                putRequest(held.toBuilder()
                        .setOverrideReason(grant.getOverrideReason())
                        .setExpiresMillis(nowMillis + OVERRIDE_ALERT_MILLIS)
                        .build());
            }
        }
        return decision;
    }

    /** Explains why no request with {@code approvalId} is open. */
    public Decision refuseAsClosed(String approvalId) {
        return findOutcome(approvalId)
                .map(outcome -> Decisions.refuseAsConflict(
                        outcome.hasRefusal() ? outcome.getRefusal().getDetail() : "The request is already approved"))
                .orElseGet(() -> Decisions.refuseAsUnknown("approval_id", List.of(approvalId)));
    }

    private boolean closeRequests(Predicate<HeldRequest> filter, String refusalDetail) {
        List<HeldRequest> selected = requests.values().stream().filter(filter).toList();
        selected.forEach(held -> closeRequest(held, Decisions.refuseAsConflict(refusalDetail)));
        return !selected.isEmpty();
    }

    private void closeRequest(HeldRequest held, Decision outcome) {
        requests.remove(held.getApprovalId());
        if (findOutcome(held.getApprovalId()).isEmpty()) {
            decisions.putRecord(outcome.toBuilder()
                    .setRequestId(getOutcomeKey(held.getApprovalId()))
                    .build());
        }
    }

    /** No client's key has a space. */
    private static String getOutcomeKey(String approvalId) {
        return "outcome of " + approvalId;
    }
}
