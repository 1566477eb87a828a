package io.gridshed.server.console;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.config.ClusterConfig;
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
    /** One region of the configuration, with the addresses of its nodes. */
    public record Region(String region, ZoneId timeZone, List<String> urls) {}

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
                        .map(region -> new Region(region.name(), region.timeZone(), listUrls(config, region.name())))
                        .toList());
    }

    private static List<String> listUrls(ClusterConfig config, String site) {
        return config.getSiteNodes(site).stream()
                .map(node -> node.getOperatorUri().toString())
                .toList();
    }
}
