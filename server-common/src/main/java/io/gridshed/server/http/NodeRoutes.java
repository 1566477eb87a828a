package io.gridshed.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.Health;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.client.http.ProblemType;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.console.Session;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The routes that every node has: health, identity, metrics and the OpenAPI description. */
public final class NodeRoutes {
    public static final String NOT_CAUGHT_UP_DETAIL = "This node has not caught up since its start; try another";

    /** They say no more than {@code /health/ready} does without a token, and the alerts for a lost quorum need them. */
    private static final Set<String> READINESS_METRICS = Set.of("gridshed_log_ready", "gridshed_log_leader");

    private static final String METRICS_MEDIA_TYPE = "text/plain; version=0.0.4";

    /** A replaced node is still a member of its site's logs, and these routes call no other site. */
    private static final Set<String> MEMBERSHIP_PATHS =
            Set.of(LogRoutes.MEMBERS_PATH, LogRoutes.LEADERSHIP_TRANSFER_PATH);

    private NodeRoutes() {}

    static List<Route> addTo(List<Route> otherRoutes, NodeContext context, Map<String, ReplicatedLog> logs) {
        Instant startedAt = Instant.ofEpochMilli(context.timeSource().getEpochMillis());
        List<Route> routes = new ArrayList<>();
        otherRoutes.forEach(route -> routes.add(requireCaughtUp(requireNotRetired(route, context), logs)));
        routes.add(Route.defineRoute("GET", "/health/live", null, "Check that the process answers")
                .respondWithJson(Health.class, _ -> new Health("live")));
        routes.add(
                Route.defineRoute("GET", "/health/ready", null, "Check that the node has caught up and knows a leader")
                        .respondWithJson(Health.class, _ -> checkReadiness(describeNode(context, startedAt, logs))));
        routes.add(requireCaughtUp(
                Route.defineRoute(
                                "GET",
                                "/v1/node",
                                Permission.READ_MONITORING,
                                "Read the node's identity and the state of its logs")
                        .respondWithJson(NodeInfo.class, _ -> describeNode(context, startedAt, logs)),
                logs));
        routes.add(requireCaughtUp(Session.createRoute(context), logs));
        routes.add(Route.defineRoute(
                        "GET", "/metrics", Permission.READ_MONITORING, "Read the node's Prometheus metrics")
                .respondWithStream(
                        METRICS_MEDIA_TYPE,
                        (_, output) -> output.write(ScanThrottle.runSlice(() -> context.metrics()
                                        .scrape(METRICS_MEDIA_TYPE, isCaughtUp(logs) ? null : READINESS_METRICS))
                                .getBytes(StandardCharsets.UTF_8))));
        // This route needs no token and has no limit, so a request must cost little.
        Supplier<byte[]> description = Suppliers.memoize(() -> formatDescription(routes));
        routes.add(
                Route.defineRoute("GET", "/v1/openapi.json", null, "Read the OpenAPI description of this node's routes")
                        .respondWith(
                                new Route.Content(MediaTypes.JSON, JsonNode.class),
                                (_, output) -> output.write(description.get())));
        return routes;
    }

    private static byte[] formatDescription(List<Route> routes) {
        try {
            return HttpServer.formatJson(OpenApi.describeRoutes(routes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Other nodes refuse the calls of a replaced one, so it would answer as if every region were cut off. */
    private static Route requireNotRetired(Route route, NodeContext context) {
        if (MEMBERSHIP_PATHS.contains(route.path())) {
            return route;
        }
        return route.withHandler((request, output) -> {
            if (context.liveConfig().isRetired()) {
                throw ProblemType.UNAVAILABLE.createException(
                        "node=" + context.node().id() + " has been replaced; try another");
            }
            route.handler().handleRequest(request, output);
        });
    }

    private static Route requireCaughtUp(Route route, Map<String, ReplicatedLog> logs) {
        return route.withHandler((request, output) -> {
            if (!isCaughtUp(logs)) {
                throw ProblemType.UNAVAILABLE.createException(NOT_CAUGHT_UP_DETAIL);
            }
            route.handler().handleRequest(request, output);
        });
    }

    /** Until its control state has caught up, a restarted node may not know that the caller's token was revoked. */
    private static boolean isCaughtUp(Map<String, ReplicatedLog> logs) {
        ReplicatedLog log = logs.getOrDefault(LogKind.CENTER.getLogName(), logs.get(LogKind.CONTROL.getLogName()));
        return log == null || log.getStatus().isReady();
    }

    private static Health checkReadiness(NodeInfo node) {
        if (!node.isReady()) {
            throw ProblemType.UNAVAILABLE.createException(
                    "The node has not caught up, knows no leader, is draining, has been replaced, or its log has stalled");
        }
        return new Health("ready");
    }

    private static NodeInfo describeNode(NodeContext context, Instant startedAt, Map<String, ReplicatedLog> logs) {
        Map<String, NodeInfo.Log> replicas = new TreeMap<>();
        logs.forEach((name, log) -> {
            LogStatus status = log.getStatus();
            replicas.put(
                    name,
                    new NodeInfo.Log(
                            status.isReady(),
                            status.isLeader(),
                            status.leaderId(),
                            status.term(),
                            status.appliedIndex()));
        });
        boolean isDraining = context.liveConfig().isDraining();
        boolean isReady = !isDraining
                && !context.liveConfig().isRetired()
                && logs.values().stream().allMatch(log -> log.getStatus().canServe());
        return new NodeInfo(context.node().id(), context.node().site(), isReady, isDraining, startedAt, replicas);
    }
}
