package io.gridshed.centerstate;

import com.google.common.base.Ascii;
import io.gridshed.proto.center.ApprovalRule;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.GrantApproval;
import io.gridshed.proto.center.HeldRequest;
import io.gridshed.proto.center.OperatorRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** The creations and amends that await a second person. A held request changes no event, so no region learns of it. */
public final class ApprovalTable {
    /** Starts the identifier of each token of single sign-on. */
    public static final String SIGN_ON_TOKEN_PREFIX = "oidc-";

    /** The principal and the action of an expiry in the audit log. */
    public static final String EXPIRY_PRINCIPAL = "timeout";

    public static final String EXPIRY_ACTION = "expire_request";

    private static final String WITHDRAWAL_ACTION = "withdraw_request";
    private static final int MAX_HELD_COUNT = 100;

    /** How long an emergency override stays listed. */
    public static final long OVERRIDE_ALERT_MILLIS = Duration.ofHours(8).toMillis();

    private final Map<String, HeldRequest> requests = new LinkedHashMap<>();
    private final EventTable events;
    private final DecisionTable decisions;
    private final AuditLog auditLog;

    /** Can replace the decision that is about to store a revision of an event. */
    @FunctionalInterface
    interface Gate {
        Decision reviewDecision(Decision decision);
    }

    ApprovalTable(EventTable events, DecisionTable decisions, AuditLog auditLog) {
        this.auditLog = auditLog;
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
        closeRequests(
                held -> held.getExpiresMillis() <= nowMillis,
                "Nobody approved the request in time",
                createAuditRecord(EXPIRY_PRINCIPAL, EXPIRY_ACTION, nowMillis));
        Decision outcome = request.hasGrantApproval()
                ? grantApproval(request, nowMillis, earliestMillis, operation)
                : operation.apply(decision -> request.hasApprovalRule() && !decision.hasRefusal()
                        ? holdIfLarge(request, decision, earliestMillis)
                        : decision);
        if (outcome.getEventsCount() > 0 && !events.isVersion5()) {
            closeRequests(
                    held -> held.getOverrideReason().isEmpty()
                            && held.getEventId().equals(outcome.getEvents(0).getEventId()),
                    "The event was amended or created before the request was approved. Check it, and request the change again.",
                    createAuditRecord(request.getPrincipal(), WITHDRAWAL_ACTION, nowMillis));
        }
        HeldRequest newest = requests.get(outcome.getApprovalId());
        if (newest != null && request.hasAmendEvent() && events.isAtLeastVersion7()) {
            closeRequests(
                    held -> held.getOverrideReason().isEmpty()
                            && held.getEventId().equals(newest.getEventId())
                            && !held.getApprovalId().equals(newest.getApprovalId()),
                    "A newer amend of the event awaits approval, with approval_id=" + newest.getApprovalId(),
                    createAuditRecord(request.getPrincipal(), WITHDRAWAL_ACTION, nowMillis));
        }
        return outcome;
    }

    /** Returns the total that an approval of {@code held} would cause now, or the stored one if that is unknown. */
    public long computeTotalWatts(HeldRequest held, long nowMillis) {
        long watts = held.hasProposedEvent()
                ? ApprovalThreshold.computeRaisedWatts(
                        events, held.getProposedEvent(), held.getIsScopeNarrowed(), nowMillis)
                : 0;
        return watts == 0 ? held.getTotalWatts() : watts;
    }

    /** Makes {@code record} say that its request has had no effect, if {@code decision} has held it. */
    AuditRecord.Builder markHeldRequest(Decision decision, AuditRecord.Builder record) {
        HeldRequest held = requests.get(decision.getApprovalId());
        return held == null || events.isVersion5()
                ? record
                : record.setDetail("%s action=%s request=%s"
                                .formatted(describeRequest(held), record.getAction(), record.getDetail()))
                        .setAction("hold_request");
    }

    /** Names {@code held} in the detail of an audit record. */
    public static String describeRequest(HeldRequest held) {
        return "approval_id=%s event_id=%s requested_by=%s"
                .formatted(held.getApprovalId(), held.getEventId(), held.getPrincipal());
    }

    /** A restored center cannot know whether a request was withdrawn after its archive's end. */
    void closeOpenRequests(String principal, long nowMillis) {
        closeRequests(
                held -> held.getOverrideReason().isEmpty(),
                "The center was restored while the request awaited approval. Check the event, and request it again.",
                createAuditRecord(principal, WITHDRAWAL_ACTION, nowMillis));
    }

    Decision rejectRequest(String approvalId, String principal) {
        HeldRequest held = findOpenRequest(approvalId).orElse(null);
        if (held == null) {
            return refuseAsClosed(approvalId);
        }
        closeRequest(held, Decisions.refuseAsConflict("The request was rejected by " + principal));
        return Decision.getDefaultInstance();
    }

    /** Withdraws the open requests that a cancel concerns. Returns the cancel's decision, for which a held creation is an event. */
    Decision withdrawRequests(OperatorRequest request, long nowMillis, Decision decision) {
        CancelEvents cancel = request.getCancelEvents();
        boolean isAnyWithdrawn = closeRequests(
                held -> held.getOverrideReason().isEmpty()
                        && (cancel.getEventId().isEmpty() || cancel.getEventId().equals(held.getEventId())),
                "The event was cancelled before the request was approved",
                createAuditRecord(request.getPrincipal(), WITHDRAWAL_ACTION, nowMillis));
        return isAnyWithdrawn && decision.hasRefusal() ? Decision.getDefaultInstance() : decision;
    }

    private Decision holdIfLarge(OperatorRequest request, Decision decision, long earliestMillis) {
        ApprovalRule rule = request.getApprovalRule();
        boolean isScopeNarrowed = request.getAmendEvent().getIsScopeNarrowed();
        long totalWatts = events.isVersion5()
                ? Version5ConcurrentTargets.computeRaisedWatts(events, decision.getEvents(0), earliestMillis)
                : ApprovalThreshold.computeRaisedWatts(events, decision.getEvents(0), isScopeNarrowed, earliestMillis);
        if (totalWatts <= rule.getThresholdWatts()) {
            return events.isVersion5()
                    ? decision
                    : decision.toBuilder()
                            .setEvents(
                                    0,
                                    ApprovalThreshold.deferIncreases(
                                            events,
                                            decision.getEvents(0),
                                            isScopeNarrowed,
                                            rule.getThresholdWatts(),
                                            earliestMillis))
                            .build();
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
        HeldRequest.Builder held = rule.getHeldRequest().toBuilder()
                .setPrincipal(request.getPrincipal())
                .setTokenId(request.getTokenId())
                .setTotalWatts(totalWatts);
        if (!events.isVersion5()) {
            held.setProposedEvent(decision.getEvents(0)).setIsScopeNarrowed(isScopeNarrowed);
        }
        putRequest(held.build());
        return Decision.newBuilder()
                .setApprovalId(rule.getHeldRequest().getApprovalId())
                .build();
    }

    /** A refused operation leaves the request open, since a region may be reachable again soon. */
    private Decision grantApproval(
            OperatorRequest request, long nowMillis, long earliestMillis, Function<Gate, Decision> operation) {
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
        boolean isOtherKind = !events.isVersion5()
                && held.getTokenId().startsWith(SIGN_ON_TOKEN_PREFIX)
                        != request.getTokenId().startsWith(SIGN_ON_TOKEN_PREFIX);
        if (isOtherKind && grant.getOverrideReason().isEmpty()) {
            return Decisions.refuseAsConflict(
                    "principal=%s made this request with %s, so its approver must use that too: one person can have both single sign-on and a local token. In an emergency, give an override reason (--emergency-override)."
                            .formatted(
                                    held.getPrincipal(),
                                    held.getTokenId().startsWith(SIGN_ON_TOKEN_PREFIX)
                                            ? "single sign-on"
                                            : "a local token"));
        }
        boolean isOverride = isRequester || isOtherKind;
        HeldRequest.Builder override = held.toBuilder()
                .setOverrideReason(grant.getOverrideReason())
                .setExpiresMillis(nowMillis + OVERRIDE_ALERT_MILLIS)
                .clearProposedEvent();
        Decision decision = operation.apply(accepted -> {
            if (accepted.hasRefusal() || events.isVersion5()) {
                return accepted;
            }
            EventRecord proposed = accepted.getEvents(0);
            long totalWatts = ApprovalThreshold.computeRaisedWatts(
                    events, proposed, request.getAmendEvent().getIsScopeNarrowed(), earliestMillis);
            long reviewedWatts = grant.hasReviewedWatts() ? grant.getReviewedWatts() : held.getTotalWatts();
            override.setTotalWatts(totalWatts);
            if (isOverride || totalWatts <= reviewedWatts) {
                return accepted;
            }
            // The list then shows the total of this quote.
            putRequest(held.toBuilder().setProposedEvent(proposed).build());
            return Decisions.refuseAsConflict(
                    "Events would now total %1$s MW, and not %2$s MW. Review the request again, and approve it with total_mw=%1$s (--total-mw)."
                            .formatted(totalWatts / 1e6, reviewedWatts / 1e6));
        });
        if (!decision.hasRefusal()) {
            closeRequest(held, decision);
            if (isOverride) {
                putRequest(override.build());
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

    /** @param record is appended to the audit log for each open request, with its detail */
    private boolean closeRequests(Predicate<HeldRequest> filter, String refusalDetail, AuditRecord record) {
        List<HeldRequest> selected = requests.values().stream().filter(filter).toList();
        for (HeldRequest held : selected) {
            if (findOutcome(held.getApprovalId()).isEmpty()
                    && held.getOverrideReason().isEmpty()
                    && !events.isVersion5()) {
                auditLog.appendRecord(record.toBuilder()
                        .setRequestId(getOutcomeKey(held.getApprovalId()))
                        .setDetail(describeRequest(held) + " cause=" + refusalDetail));
            }
            closeRequest(held, Decisions.refuseAsConflict(refusalDetail));
        }
        return !selected.isEmpty();
    }

    private static AuditRecord createAuditRecord(String principal, String action, long nowMillis) {
        return AuditRecord.newBuilder()
                .setTimeMillis(nowMillis)
                .setSite(CenterState.CENTER_SITE)
                .setPrincipal(principal)
                .setAction(action)
                .build();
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
