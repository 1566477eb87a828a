package io.gridshed.server.log;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.auth.AuditRecorder;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * The routes that back up the answering node's logs, or change their members or leader.
 *
 * @param logs by {@link LogKind#getLogName}
 * @param audit records each change before it starts, since a node that removes itself could not do so afterwards
 */
public record LogRoutes(NodeContext context, Map<String, ReplicatedLog> logs, AuditRecorder audit) {
    public static final String MEMBERS_PATH = "/v1/logs/members";
    public static final String LEADERSHIP_TRANSFER_PATH = "/v1/logs/leadership-transfers";

    /** All nodes that the site is to have, as in {@code cluster.yaml}. */
    public record MembersRequest(List<NodeConfig> nodes) {}

    /** The identifiers of each log's members. */
    public record Members(Map<String, List<String>> nodeIdsByLog) {}

    public List<Route> createRoutes() {
        return List.of(
                new SnapshotArchives(context, logs).createRoute(),
                Route.defineRoute(
                                "GET", MEMBERS_PATH, Permission.READ_MONITORING, "List the members of the site's logs")
                        .respondWithJson(Members.class, _ -> getMembers()),
                Route.defineRoute("PUT", MEMBERS_PATH, Permission.ADMINISTER, "Replace the members of the site's logs")
                        .acceptJson(MembersRequest.class)
                        .respondWithJson(Members.class, this::setMembers),
                Route.defineRoute("POST", LEADERSHIP_TRANSFER_PATH, Permission.ADMINISTER, "Make this node lead no log")
                        .respondWithJson(Members.class, this::transferLeadership));
    }

    private Members getMembers() {
        Map<String, List<String>> nodeIds = new TreeMap<>();
        logs.forEach((name, log) -> nodeIds.put(
                name, log.getStatus().members().stream().map(LogPeer::nodeId).toList()));
        return new Members(nodeIds);
    }

    private Members setMembers(Request request) throws IOException {
        String site = context.node().site();
        if (!context.node().isVoter()) {
            throw ProblemType.UNAVAILABLE.createException(
                    "node=" + context.node().id() + " is no member of the readings log. Send this to a voter.");
        }
        List<NodeConfig> nodes = request.readJson(MembersRequest.class).nodes();
        if (nodes == null
                || nodes.stream().anyMatch(node -> node == null || !node.site().equals(site))) {
            throw new InvalidInputException("nodes must list nodes of site=" + site);
        }
        ClusterConfig config = createConfig(nodes);
        checkMembersKeepTheirAddresses(config);
        audit.recordAction(
                request.getPrincipal().name(),
                "set_log_members",
                Map.of("node_ids", nodes.stream().map(NodeConfig::id).toList()));
        for (LogKind kind : LogKind.getKinds(context.node())) {
            ReplicatedLog log = Objects.requireNonNull(logs.get(kind.getLogName()));
            awaitChange(kind.getLogName(), log.changeMembers(kind.getPeers(config, site)));
        }
        return getMembers();
    }

    /** Ratis compares members by their identifiers, so it would report success and keep the old address. */
    private void checkMembersKeepTheirAddresses(ClusterConfig config) {
        for (LogKind kind : LogKind.getKinds(context.node())) {
            List<LogPeer> members = Objects.requireNonNull(logs.get(kind.getLogName()))
                    .getStatus()
                    .members();
            for (LogPeer peer : kind.getPeers(config, context.node().site())) {
                if (members.stream()
                        .anyMatch(member -> member.nodeId().equals(peer.nodeId())
                                && (member.port() != peer.port()
                                        || !member.host().equalsIgnoreCase(peer.host())))) {
                    throw new InvalidInputException("node=" + peer.nodeId() + " is a member at another host or port."
                            + " Replace it under a new identifier, with 'gridshed cluster add-node --replace'.");
                }
            }
        }
    }

    private ClusterConfig createConfig(List<NodeConfig> siteNodes) {
        Stream<NodeConfig> otherNodes = context.config().nodes().stream()
                .filter(node -> !node.site().equals(context.node().site()));
        try {
            return context.config()
                    .withNodes(Stream.concat(otherNodes, siteNodes.stream()).toList());
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("nodes is invalid: " + e.getMessage());
        }
    }

    private Members transferLeadership(Request request) {
        audit.recordAction(
                request.getPrincipal().name(),
                "transfer_log_leadership",
                Map.of("node_id", context.node().id()));
        logs.forEach((name, log) -> awaitChange(name, log.transferLeadership()));
        return getMembers();
    }

    private static void awaitChange(String logName, CompletableFuture<Void> change) {
        try {
            change.join();
        } catch (CompletionException e) {
            throw ProblemType.OUTCOME_UNKNOWN.createException(
                    "Log " + logName + " did not confirm the change, which may be repeated: " + e.getMessage());
        }
    }
}
