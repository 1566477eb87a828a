package io.gridshed.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.Health;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.client.http.ProblemType;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.console.Session;
import io.gridshed.server.node.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The routes that every node has: health, identity, metrics and the OpenAPI description. */
public final class NodeRoutes {
    private NodeRoutes() {}

    static List<Route> addTo(List<Route> otherRoutes, NodeContext context, Map<String, ReplicatedLog> logs) {
        List<Route> routes = new ArrayList<>(otherRoutes);
        routes.add(Route.defineRoute("GET", "/health/live", null, "Check that the process answers")
                .respondWithJson(Health.class, _ -> new Health("live")));
        routes.add(
                Route.defineRoute("GET", "/health/ready", null, "Check that the node has caught up and knows a leader")
                        .respondWithJson(Health.class, _ -> checkReadiness(describeNode(context, logs))));
        routes.add(Route.defineRoute(
                        "GET",
                        "/v1/node",
                        Permission.READ_MONITORING,
                        "Read the node's identity and the state of its logs")
                .respondWithJson(NodeInfo.class, _ -> describeNode(context, logs)));
        routes.add(Session.createRoute(context));
        routes.add(
                Route.defineRoute("GET", "/metrics", Permission.READ_MONITORING, "Read the node's Prometheus metrics")
                        .respondWithStream(
                                "text/plain; version=0.0.4",
                                (_, output) -> context.metrics().scrape(output)));
        routes.add(
                Route.defineRoute("GET", "/v1/openapi.json", null, "Read the OpenAPI description of this node's routes")
                        .respondWithJson(JsonNode.class, _ -> OpenApi.describeRoutes(routes)));
        return routes;
    }

    private static Health checkReadiness(NodeInfo node) {
        if (!node.isReady()) {
            throw ProblemType.UNAVAILABLE.createException("The node has not caught up, or knows no leader");
        }
        return new Health("ready");
    }

    private static NodeInfo describeNode(NodeContext context, Map<String, ReplicatedLog> logs) {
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
        boolean isReady = replicas.values().stream().allMatch(log -> log.isReady() && log.leaderId() != null);
        return new NodeInfo(context.node().id(), context.node().site(), isReady, replicas);
    }
}
