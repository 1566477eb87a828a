package io.gridshed.center.events;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.ApprovalTable;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.Approval;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.HeldRequest;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.server.http.Route;
import io.gridshed.server.registry.RegionViews;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Lists, approves and rejects the requests that await a second person. */
public record ApprovalService(CenterReplica replica, EventService events) {
    public static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(5);

    /** Logs the expiry of each request that nobody has approved in time, so that the audit log has it. */
    public void expireRequests() {
        if (replica.isLeader()) {
            replica.readState(state -> state.getApprovals().listRequests()).stream()
                    .filter(held -> held.getOverrideReason().isEmpty()
                            && held.getExpiresMillis() <= replica.getEarliestEpochMillis())
                    .filter(held -> replica.readState(
                                    state -> state.getApprovals().findOpenRequest(held.getApprovalId()))
                            .isPresent())
                    .forEach(held -> HeldRequests.expireRequest(replica, held));
        }
    }

    public List<Route> createRoutes() {
        String itemPath = Approval.PATH + "/{approval_id}";
        return List.of(
                Route.defineRoute(
                                "GET",
                                Approval.PATH,
                                Permission.READ_EVENTS,
                                "List the requests that await approval, and recent overrides")
                        .respondWithPage(Approval.class, request -> listApprovals(request.getPageRequest())),
                Route.defineRoute(
                                "POST",
                                itemPath + "/approve",
                                Permission.DISPATCH_EVENTS,
                                "Approve another person's request")
                        .acceptJson(Approval.Request.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> approveRequest(
                                        Caller.fromRequest(request),
                                        request.getPathParameter("approval_id"),
                                        request.readJson(Approval.Request.class))),
                Route.defineRoute(
                                "POST",
                                itemPath + "/reject",
                                Permission.DISPATCH_EVENTS,
                                "Reject or withdraw a request")
                        .respondWithJson(
                                OperationResponse.class,
                                request -> rejectRequest(
                                        Caller.fromRequest(request), request.getPathParameter("approval_id"))));
    }

    public void registerMetrics(MeterRegistry metrics) {
        Gauge.builder("gridshed.center.approvals.pending", () -> countRequests(false))
                .register(metrics);
        Gauge.builder("gridshed.center.approvals.overridden", () -> countRequests(true))
                .register(metrics);
    }

    private long countRequests(boolean isOverridden) {
        return replica.readState(this::listRequests).stream()
                .filter(held -> held.getOverrideReason().isEmpty() != isOverridden)
                .count();
    }

    private List<HeldRequest> listRequests(CenterState state) {
        return state.getApprovals().listRequests().stream()
                .filter(held -> replica.getEpochMillis() < held.getExpiresMillis())
                .sorted(Comparator.comparing(HeldRequest::getApprovalId))
                .toList();
    }

    private Page<Approval> listApprovals(PageRequest page) {
        return Page.collectPage(
                replica.readCurrentState(this::listRequests).stream()
                        .filter(held -> held.getApprovalId().compareTo(Strings.nullToEmpty(page.cursor())) > 0),
                page.limit(),
                HeldRequest::getApprovalId,
                this::describeRequest);
    }

    /** Quotes the request anew, because capacities and the present time have changed since it was held. */
    private OperationResponse approveRequest(Caller caller, String approvalId, Approval.Request request) {
        return closeRequest(caller, "approve_request", approvalId, List.of(approvalId, request), operation -> {
            HeldRequest held = replica.readCurrentState(
                            state -> state.getApprovals().findOpenRequest(approvalId))
                    .orElse(null);
            if (held == null) {
                operation.setRefusal(
                        replica.readState(state -> state.getApprovals().refuseAsClosed(approvalId))
                                .getRefusal());
                return;
            }
            if (held.getIsAmend()) {
                events.prepareAmend(held.getEventId(), parseRequest(held, AmendRequest.class), operation);
            } else {
                events.prepareCreation(parseRequest(held, EventRequest.class), operation);
            }
            operation
                    .setAction(request.overrideReason() == null ? "approve_request" : "override_approval")
                    .setDetail(Mappers.JSON
                            .<ObjectNode>valueToTree(request)
                            .put("event_id", held.getEventId())
                            .put("approval_id", approvalId)
                            .put("requested_by", held.getPrincipal())
                            .toString())
                    .getGrantApprovalBuilder()
                    .setApprovalId(approvalId)
                    .setOverrideReason(Strings.nullToEmpty(request.overrideReason()));
            Optional.ofNullable(request.totalMw())
                    .map(RegionViews::toWatts)
                    .ifPresent(operation.getGrantApprovalBuilder()::setReviewedWatts);
        });
    }

    private OperationResponse rejectRequest(Caller caller, String approvalId) {
        return closeRequest(caller, "reject_request", approvalId, approvalId, operation -> {
            operation.setRejectApprovalId(approvalId);
            replica.readCurrentState(state -> state.getApprovals().findOpenRequest(approvalId))
                    .map(ApprovalTable::describeRequest)
                    .ifPresent(operation::setDetail);
        });
    }

    private OperationResponse closeRequest(
            Caller caller,
            String action,
            String approvalId,
            Object arguments,
            Consumer<OperatorRequest.Builder> setOperation) {
        Checks.checkName("approval_id", approvalId);
        Decision decision = new RequestRunner(replica).commitRequest(caller, action, arguments, setOperation);
        // A restored center must not hold the request again.
        replica.readCurrentState(state -> state.getApprovals().findOutcome(approvalId))
                .ifPresent(outcome -> replica.protectDecision(outcome).join());
        return events.awaitOutcome(decision);
    }

    private Approval describeRequest(HeldRequest held) {
        long nowMillis = replica.getEarliestEpochMillis();
        Optional<EventRecord> proposed = Optional.of(held.getProposedEvent()).filter(_ -> held.hasProposedEvent());
        Optional<EventRecord> current = replica.readState(
                        state -> state.getEvents().findEvent(held.getEventId()))
                .filter(_ -> held.getIsAmend());
        return new Approval(
                held.getApprovalId(),
                held.getEventId(),
                held.getPrincipal(),
                RegionViews.toMegawatts(
                        replica.readState(state -> state.getApprovals().computeTotalWatts(held, nowMillis))),
                Instant.ofEpochMilli(held.getExpiresMillis()),
                held.getIsAmend() ? null : parseRequest(held, EventRequest.class),
                held.getIsAmend() ? parseRequest(held, AmendRequest.class) : null,
                Strings.emptyToNull(held.getOverrideReason()),
                proposed.map(event -> EventViews.summarizeEvent(event, replica.getCellMap(), nowMillis))
                        .orElse(null),
                current.map(event -> EventViews.summarizeEvent(event, replica.getCellMap(), nowMillis))
                        .orElse(null),
                held.getOverrideReason().isEmpty()
                        ? null
                        : Instant.ofEpochMilli(held.getExpiresMillis() - ApprovalTable.OVERRIDE_ALERT_MILLIS));
    }

    private static <T> T parseRequest(HeldRequest held, Class<T> type) {
        try {
            ObjectNode request = Mappers.JSON.readValue(held.getRequestJson(), ObjectNode.class);
            return Mappers.JSON.treeToValue(
                    held.getIsAmend() ? request : request.put("event_id", held.getEventId()), type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
