package io.gridshed.cell.region;

import io.gridshed.cell.control.CellChanges;
import io.gridshed.cell.control.LocalOperations;
import io.gridshed.cell.control.LocalRoutes;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.RegionViews;
import io.grpc.BindableService;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Extends a cell's own operator API to its region. In a region of one cell, each route runs as it is. */
public final class RegionApi {
    /** A GET route that is absent here cannot sum, and needs the parameter {@code cell}. */
    private static final Map<String, Function<RegionRead, Object>> SUMS_BY_PATH = Map.of(
            "/v1/regions", RegionRead::getHealth,
            "/v1/events", RegionRead::listEvents,
            "/v1/events/{event_id}", RegionRead::getEventStatus,
            "/v1/devices", RegionRead::listDevices,
            "/v1/devices/{device_id}", RegionRead::getDevice,
            "/v1/homes/{home_id}", RegionRead::getHome,
            "/v1/exemptions", RegionRead::listExemptions);

    private final RegionCells cells;
    private final CellChanges changes;
    private final List<Route> cellRoutes;

    public RegionApi(NodeContext context, CellChanges changes, List<Route> cellRoutes) {
        cells = new RegionCells(context);
        this.changes = changes;
        this.cellRoutes = cellRoutes;
    }

    public BindableService createService() {
        return new RegionOperatorRpcService(changes, cellRoutes);
    }

    public List<Route> createRoutes() {
        return cellRoutes.stream()
                .map(route -> route.method().equals("GET") ? extendRead(route) : extendChange(route))
                .toList();
    }

    private Route extendRead(Route route) {
        return route.withQueryParameter("cell", "In a region of several cells: only this one's part.")
                .withHandler((request, output) -> {
                    String cell = request.findQueryParameter("cell").orElse(null);
                    Function<RegionRead, Object> sum = SUMS_BY_PATH.get(route.path());
                    if (cell == null && sum != null && cells.isSplit()) {
                        Route.writeAsJson(_ -> sum.apply(new RegionRead(cells, route, request)))
                                .handleRequest(request, output);
                        return;
                    }
                    String resolvedCell = cells.getCellMap().resolveCell(cells.getRegion(), cell);
                    if (resolvedCell.equals(cells.context().node().site())) {
                        route.handler().handleRequest(request, output);
                        return;
                    }
                    Checks.checkInput(
                            route.responseContent().mediaType().equals(MediaTypes.JSON),
                            "Only the nodes of cell=" + resolvedCell + " serve its exports");
                    new RegionRead(cells, route, request).readCell(resolvedCell).writeTo(output);
                });
    }

    private Route extendChange(Route route) {
        Route.JsonHandler<LocalAction.Builder> readAction = switch (route.path()) {
            case "/v1/events/{event_id}/cancel" ->
                request -> LocalOperations.setCancel(
                        LocalRoutes.createAction(request),
                        LocalCancel.newBuilder().addEventIds(request.getPathParameter("event_id")),
                        request.readJson(CancelRequest.class));
            case "/v1/cancel-all" ->
                request -> LocalOperations.setCancel(
                        LocalRoutes.createAction(request),
                        LocalCancel.newBuilder().setIsForAllEvents(true),
                        request.readJson(CancelRequest.class));
            case "/v1/exemptions" ->
                request -> LocalRoutes.createAction(request)
                        .setAddRestriction(
                                RegionViews.createRestriction("", "", request.readJson(ExemptionRequest.class)));
            case "/v1/exemptions/{exemption_id}" ->
                request -> LocalRoutes.createAction(request)
                        .setNarrowRestrictionId(request.getPathParameter("exemption_id"));
            default -> null;
        };
        // The other changes are an administrator's, and concern the node's own cell.
        if (readAction == null) {
            return route;
        }
        Route.Handler regionHandler = Route.writeAsJson(
                request -> new RegionChange(cells, changes, readAction.handleRequest(request)).applyChange());
        return route.withHandler((request, output) ->
                (cells.isSplit() ? regionHandler : route.handler()).handleRequest(request, output));
    }
}
