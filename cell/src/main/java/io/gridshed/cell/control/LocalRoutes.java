package io.gridshed.cell.control;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.RoundBudget;
import io.gridshed.server.http.Route;
import io.gridshed.server.registry.RegistryRoutes;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/** The routes of a region's own operator API. Paths and permissions equal the center's, so one client serves both. */
public final class LocalRoutes {
    private LocalRoutes() {}

    static List<Route> createRoutes(LocalOperations operations, ZoneId timeZone) {
        return Stream.concat(
                        createOperationRoutes(operations, timeZone).stream(),
                        RegistryRoutes.createRoutes(operations.createRegistryReader(), operations::getCellMap).stream())
                .toList();
    }

    private static List<Route> createOperationRoutes(LocalOperations operations, ZoneId timeZone) {
        return List.of(
                Route.defineRoute(
                                "POST",
                                "/v1/events/{event_id}/cancel",
                                Permission.DISPATCH_EVENTS,
                                "Cancel an event in this region")
                        .acceptJson(CancelRequest.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> operations.cancelEvent(
                                        createAction(request),
                                        request.getPathParameter("event_id"),
                                        request.readJson(CancelRequest.class))),
                Route.defineRoute(
                                "POST",
                                "/v1/cancel-all",
                                Permission.DISPATCH_EVENTS,
                                "Cancel every event in this region")
                        .acceptJson(CancelRequest.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> operations.cancelAllEvents(
                                        createAction(request), request.readJson(CancelRequest.class))),
                Route.defineRoute(
                                "POST",
                                "/v1/exemptions",
                                Permission.ADD_EXEMPTIONS,
                                "Exempt or opt out devices of this region")
                        .acceptJson(ExemptionRequest.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> operations.addExemption(
                                        createAction(request), request.readJson(ExemptionRequest.class))),
                Route.defineRoute(
                                "DELETE",
                                "/v1/exemptions/{exemption_id}",
                                Permission.ADMINISTER,
                                "Remove an exemption here")
                        .respondWithJson(
                                OperationResponse.class,
                                request -> operations.removeExemption(
                                        createAction(request), request.getPathParameter("exemption_id"))),
                Route.defineRoute(
                                "GET", "/v1/events", Permission.READ_EVENTS, "List this region's events, newest first")
                        .addQueryParameter(
                                "unfinished_only", "If true, leave out events that can no longer curtail any device.")
                        .respondWithPage(
                                EventSummary.class,
                                request -> operations.listEvents(
                                        request.getPageRequest(), request.getBooleanQueryParameter("unfinished_only"))),
                new RoundBudget()
                        .limitRoute(
                                Route.defineRoute(
                                                "GET",
                                                "/v1/events/{event_id}",
                                                Permission.READ_EVENTS,
                                                "Read this region's share of an event")
                                        .addQueryParameter(
                                                "after_round", "Return only the rounds with a higher number.")
                                        .respondWithJson(
                                                EventStatus.class,
                                                request -> operations.getEventStatus(
                                                        request.getPathParameter("event_id"),
                                                        request.getAfterRoundNumber())),
                                request -> operations.countRounds(request.getPathParameter("event_id"))
                                        - request.getAfterRoundNumber()),
                Route.defineRoute(
                                "GET",
                                "/v1/local-actions",
                                Permission.READ_AUDIT_LOG,
                                "List the actions taken here, oldest first")
                        .addQueryParameter("newest_first", "If true, reverse the order.")
                        .respondWithPage(
                                LocalAuditEntry.class,
                                request -> operations.listActions(
                                        request.getPageRequest(),
                                        request.getBooleanQueryParameter("newest_first"),
                                        request.getPrincipal().role())),
                Route.defineRoute(
                                "POST",
                                CenterFence.PATH,
                                Permission.ADMINISTER,
                                "Reject the center's messages until it is restored from a backup")
                        .acceptJson(CenterFence.class)
                        .respondWithJson(
                                CenterFence.class,
                                request -> operations.fenceCenter(request.readJson(CenterFence.class))),
                Route.defineRoute("GET", "/v1/regions", Permission.READ_MONITORING, "Read this region's health")
                        .respondWithJson(ClusterHealth.class, _ -> operations.getHealth(timeZone)));
    }

    public static LocalAction.Builder createAction(Request request) {
        return LocalAction.newBuilder()
                .setRequestId(request.getIdempotencyKey())
                .setPrincipal(request.getPrincipal().name())
                .setTokenId(request.getPrincipal().tokenId());
    }
}
