package io.gridshed.center.routes;

import io.gridshed.center.CenterServices;
import io.gridshed.center.devices.DeviceService;
import io.gridshed.center.events.EventService;
import io.gridshed.center.exemptions.ExemptionService;
import io.gridshed.center.programs.ProgramService;
import io.gridshed.center.requests.AuditService;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.TokenService;
import io.gridshed.center.topology.RegionService;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.AmendPreview;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.AuditEntry;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.DeviceListRequest;
import io.gridshed.client.operator.EventPreview;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.KeyStatus;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.ProgramDefinition;
import io.gridshed.client.operator.ProgramLimits;
import io.gridshed.client.operator.ScheduledEvents;
import io.gridshed.client.operator.TokenDetails;
import io.gridshed.client.operator.TokenRequest;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.RoundBudget;
import io.gridshed.server.http.Route;
import io.gridshed.server.http.SearchText;
import io.gridshed.server.registry.RegistryReader;
import io.gridshed.server.registry.RegistryRoutes;
import io.gridshed.settlement.results.RegionalManifest;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Maps the center's services to HTTP routes, and sets the permission that each requires. */
public final class CenterRoutes {

    private CenterRoutes() {}

    public static List<Route> createRoutes(CenterServices services) {
        return Stream.of(
                        createEventRoutes(services.events()),
                        ImportRoutes.createRoutes(services),
                        ForecastRoutes.createRoutes(services),
                        createDeviceRoutes(services.devices()),
                        createLimitRoutes(services.exemptions(), services.programs()),
                        RegistryRoutes.createRoutes(services.registry(), services.regions()::getCellMap),
                        createAuditRoutes(services.audit(), services.registry()),
                        createAdministrationRoutes(services))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Route> createEventRoutes(EventService events) {
        return List.of(
                Route.defineRoute(
                                "POST",
                                "/v1/event-previews",
                                Permission.PREVIEW_EVENTS,
                                "Preview an event without creating it")
                        .acceptJson(EventRequest.class)
                        .respondWithJson(
                                EventPreview.class,
                                request -> events.previewEvent(request.readJson(EventRequest.class))),
                defineChange(
                        "POST",
                        "/v1/events",
                        Permission.DISPATCH_EVENTS,
                        "Create an event",
                        EventRequest.class,
                        (request, body) -> events.createEvent(Caller.fromRequest(request), body)),
                defineChange(
                        "PATCH",
                        "/v1/events/{event_id}",
                        Permission.DISPATCH_EVENTS,
                        "Amend an event",
                        AmendRequest.class,
                        (request, body) -> events.amendEvent(
                                Caller.fromRequest(request), request.getPathParameter("event_id"), body)),
                Route.defineRoute(
                                "POST",
                                "/v1/events/{event_id}/amend-previews",
                                Permission.DISPATCH_EVENTS,
                                "Preview an amend without applying it")
                        .acceptJson(AmendRequest.class)
                        .respondWithJson(
                                AmendPreview.class,
                                request -> events.previewAmend(
                                        request.getPathParameter("event_id"), request.readJson(AmendRequest.class))),
                defineChange(
                        "POST",
                        "/v1/events/{event_id}/cancel",
                        Permission.DISPATCH_EVENTS,
                        "Cancel an event",
                        CancelRequest.class,
                        (request, body) -> events.cancelEvent(
                                Caller.fromRequest(request), request.getPathParameter("event_id"), body)),
                defineChange(
                        "POST",
                        "/v1/cancel-all",
                        Permission.DISPATCH_EVENTS,
                        "Cancel every event",
                        CancelRequest.class,
                        (request, body) -> events.cancelAllEvents(Caller.fromRequest(request), body)),
                Route.defineRoute("GET", "/v1/events", Permission.READ_EVENTS, "List events, newest first")
                        .addQueryParameter(
                                "unfinished_only", "If true, leave out events that can no longer curtail any device.")
                        .respondWithPage(
                                EventSummary.class,
                                request -> events.listEvents(
                                        request.getPageRequest(), request.getBooleanQueryParameter("unfinished_only"))),
                new RoundBudget()
                        .limitRoute(
                                Route.defineRoute(
                                                "GET",
                                                "/v1/events/{event_id}",
                                                Permission.READ_EVENTS,
                                                "Read an event with its live state and rounds")
                                        .addQueryParameter(
                                                "after_round", "Return only the rounds with a higher number.")
                                        .addQueryParameter(
                                                "max_age_ms",
                                                "Accept regions' figures up to this age, instead of waiting for the regions.")
                                        .respondWithJson(
                                                EventStatus.class,
                                                request -> events.getEventStatus(
                                                        request.getPathParameter("event_id"),
                                                        request.getAfterRoundNumber(),
                                                        Duration.ofMillis(request.findIntegerQueryParameter(
                                                                        "max_age_ms", 0, 60_000)
                                                                .orElse(0L)))),
                                request -> events.estimateRoundCount(
                                        request.getPathParameter("event_id"), request.getAfterRoundNumber())),
                Route.defineRoute(
                                "GET",
                                "/v1/events/{event_id}/regions/{region}/rounds/{round}/devices",
                                Permission.READ_DEVICES,
                                "List the devices that a round added and released")
                        .addQueryParameter(
                                "cell", "Required if the region has several cells, each of which has its own rounds.")
                        .respondWithStream(
                                MediaTypes.CSV,
                                (request, output) -> events.writeRoundDevices(
                                        request.getPathParameter("event_id"),
                                        request.getPathParameter("region"),
                                        request.findQueryParameter("cell").orElse(null),
                                        (int) request.getIntegerPathParameter("round", 1, Integer.MAX_VALUE),
                                        output)));
    }

    private static List<Route> createDeviceRoutes(DeviceService devices) {
        return List.of(
                Route.defineRoute(
                                "POST",
                                "/v1/credential-exports",
                                Permission.ADMINISTER,
                                "Export device keys and bootstrap addresses")
                        .acceptJson(CredentialsRequest.class)
                        .respondWithStream(
                                MediaTypes.CSV,
                                (request, output) -> devices.exportCredentials(
                                        request.getPrincipal().name(),
                                        request.readJson(CredentialsRequest.class),
                                        output)),
                defineChange(
                        "POST",
                        "/v1/device-moves",
                        Permission.ADMINISTER,
                        "Move devices to another region",
                        MoveRequest.class,
                        (request, body) -> devices.moveDevices(Caller.fromRequest(request), body)),
                defineChange(
                        "POST",
                        "/v1/device-removals",
                        Permission.ADMINISTER,
                        "Remove devices",
                        DeviceListRequest.class,
                        (request, body) -> devices.removeDevices(Caller.fromRequest(request), body)),
                defineChange(
                        "POST",
                        "/v1/key-rotations",
                        Permission.ADMINISTER,
                        "Revoke the keys of devices and derive new ones",
                        DeviceListRequest.class,
                        (request, body) -> devices.rotateKeys(Caller.fromRequest(request), body)),
                Route.defineRoute(
                                "GET",
                                KeyStatus.PATH,
                                Permission.ADMINISTER,
                                "Count the devices whose keys an earlier bundle can derive")
                        .respondWithJson(KeyStatus.class, _ -> devices.getKeyStatus()));
    }

    private static List<Route> createLimitRoutes(ExemptionService exemptions, ProgramService programs) {
        return List.of(
                defineChange(
                        "POST",
                        "/v1/exemptions",
                        Permission.ADD_EXEMPTIONS,
                        "Add an exemption or an opt-out",
                        ExemptionRequest.class,
                        (request, body) -> exemptions.addExemption(Caller.fromRequest(request), body)),
                Route.defineRoute(
                                "DELETE",
                                "/v1/exemptions/{exemption_id}",
                                Permission.ADMINISTER,
                                "Remove an exemption or an opt-out")
                        .respondWithJson(
                                OperationResponse.class,
                                request -> exemptions.removeExemption(
                                        Caller.fromRequest(request), request.getPathParameter("exemption_id"))),
                defineChange(
                        "PUT",
                        "/v1/programs/{name}",
                        Permission.ADMINISTER,
                        "Replace all limits of a program",
                        ProgramLimits.class,
                        (request, body) -> programs.putProgram(
                                Caller.fromRequest(request), request.getPathParameter("name"), body)),
                defineChange(
                        "PATCH",
                        "/v1/programs/{name}",
                        Permission.ADMINISTER,
                        "Change the given limits of a program, and keep the others",
                        ProgramLimits.class,
                        (request, body) -> programs.updateProgram(
                                Caller.fromRequest(request), request.getPathParameter("name"), body)),
                Route.defineRoute("GET", "/v1/programs", Permission.READ_EVENTS, "List programs")
                        .respondWithPage(
                                ProgramDefinition.class, request -> programs.listPrograms(request.getPageRequest())));
    }

    private static List<Route> createAuditRoutes(AuditService audit, RegistryReader registry) {
        String searchDescription = "Part of a principal, action, request_id, detail or subject, in any letter case.";
        return List.of(
                Route.defineRoute("GET", "/v1/audit", Permission.READ_AUDIT_LOG, "List the audit log, oldest first")
                        .addQueryParameter("newest_first", "If true, reverse the order.")
                        .addQueryParameter(SearchText.PARAMETER, searchDescription)
                        .respondWithPage(
                                AuditEntry.class,
                                request -> audit.listEntries(
                                        request.getPageRequest(),
                                        request.getBooleanQueryParameter("newest_first"),
                                        RegistryRoutes.createExemptionSearch(request, registry),
                                        request.getPrincipal().role())),
                Route.defineRoute(
                                "GET",
                                "/v1/audit-exports",
                                Permission.READ_AUDIT_LOG,
                                "Export the audit log, oldest first")
                        .addQueryParameter(SearchText.PARAMETER, searchDescription)
                        .respondWithStream(
                                MediaTypes.CSV,
                                (request, output) -> audit.exportEntries(
                                        RegistryRoutes.createExemptionSearch(request, registry),
                                        request.getPrincipal().role(),
                                        output)));
    }

    private static List<Route> createAdministrationRoutes(CenterServices services) {
        TokenService tokens = services.tokens();
        return List.of(
                Route.defineRoute("POST", "/v1/tokens", Permission.ADMINISTER, "Issue a bearer token")
                        .acceptJson(TokenRequest.class)
                        .respondWithJson(
                                TokenDetails.class,
                                request -> tokens.issueToken(
                                        Caller.fromRequest(request), request.readJson(TokenRequest.class))),
                Route.defineRoute("GET", "/v1/tokens", Permission.ADMINISTER, "List tokens")
                        .respondWithPage(TokenDetails.class, request -> tokens.listTokens(request.getPageRequest())),
                Route.defineRoute("DELETE", "/v1/tokens/{token_id}", Permission.ADMINISTER, "Revoke a token")
                        .respondWithJson(
                                OperationResponse.class,
                                request -> tokens.revokeToken(
                                        Caller.fromRequest(request),
                                        request.getPrincipal().tokenId(),
                                        request.getPathParameter("token_id"))),
                Route.defineRoute("GET", "/v1/regions", Permission.READ_MONITORING, "Read the health of every region")
                        .respondWithJson(
                                ClusterHealth.class, _ -> services.regions().getHealth()));
    }

    /** @param listResultVersions returns, by event, a region's newest result version that the center lists */
    public static Route createRebuildRoute(
            RegionService regions, Function<String, List<RegionalManifest>> listResultVersions) {
        return Route.defineRoute(
                        "POST",
                        "/v1/regions/{region}/rebuild",
                        Permission.ADMINISTER,
                        "Rebuild a region's empty or restored cell under a new epoch")
                .addQueryParameter(
                        "exemptions_reconciled",
                        "Required for a restored cell: true if the center has every exemption that the archive may lack.")
                .addQueryParameter(
                        "scheduled_events", "Required if a restored cell would run unfinished events: keep or cancel.")
                .respondWithJson(OperationResponse.class, request -> {
                    String region = request.getPathParameter("region");
                    return regions.rebuildCell(
                            Caller.fromRequest(request),
                            region,
                            request.getBooleanQueryParameter("exemptions_reconciled"),
                            request.findQueryParameter("scheduled_events")
                                    .map(ScheduledEvents::parseName)
                                    .orElse(null),
                            listResultVersions.apply(region));
                });
    }

    private static <T> Route defineChange(
            String method,
            String path,
            Permission permission,
            String summary,
            Class<T> bodyType,
            BiFunction<Request, T, OperationResponse> change) {
        return Route.defineRoute(method, path, permission, summary)
                .acceptJson(bodyType)
                .respondWithJson(OperationResponse.class, request -> change.apply(request, request.readJson(bodyType)));
    }
}
