package io.gridshed.server.console;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;

/**
 * The caller, the node that answered, and where the other sites are.
 *
 * @param time the node's clock, from which a client computes ages
 * @param centerUrls the addresses of the center's nodes
 */
public record Session(
        Principal principal,
        List<Permission> permissions,
        String nodeId,
        String site,
        Instant time,
        List<String> centerUrls,
        List<Region> regions) {
    /**
     * One region of the configuration, with the addresses of its nodes.
     *
     * @param cells empty if the region has one cell
     */
    public record Region(
            String region,
            ZoneId timeZone,
            List<String> urls,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Cell> cells) {
        /** Returns whether {@code name} is that of this region or of one of its cells. */
        public boolean hasSite(String name) {
            return region.equals(name)
                    || cells.stream().anyMatch(cell -> cell.cell().equals(name));
        }
    }

    /** One cell of a region that has several, with the addresses of its nodes. */
    public record Cell(String cell, List<String> urls) {}

    public static Route createRoute(NodeContext context) {
        return Route.defineRoute(
                        "GET",
                        "/v1/session",
                        Permission.READ_SESSION,
                        "Read the caller's identity and the sites' addresses")
                .respondWithJson(Session.class, request -> describeSession(context, request.getPrincipal()));
    }

    private static Session describeSession(NodeContext context, Principal principal) {
        ClusterConfig config = context.config();
        return new Session(
                principal,
                principal.role().getPermissions().asList(),
                context.node().id(),
                context.node().site(),
                Instant.ofEpochMilli(context.timeSource().getEpochMillis()),
                listUrls(config, ClusterConfig.CENTER),
                config.regions().stream()
                        .map(region -> describeRegion(config, region))
                        .toList());
    }

    private static Region describeRegion(ClusterConfig config, RegionConfig region) {
        List<Cell> cells = config.getCellMap().listCells(region.name()).stream()
                .map(cell -> new Cell(cell, listUrls(config, cell)))
                .toList();
        return new Region(
                region.name(),
                region.timeZone(),
                cells.stream().flatMap(cell -> cell.urls().stream()).toList(),
                cells.size() == 1 ? List.of() : cells);
    }

    private static List<String> listUrls(ClusterConfig config, String site) {
        return config.getSiteNodes(site).stream()
                .map(node -> node.getOperatorUri().toString())
                .toList();
    }
}
