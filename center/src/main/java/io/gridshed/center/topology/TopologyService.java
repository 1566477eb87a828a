package io.gridshed.center.topology;

import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.proto.center.Decision;
import io.gridshed.server.http.Route;
import io.gridshed.server.log.LoggedTopology;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/** Reads and changes the cluster's regions and nodes. */
public record TopologyService(NodeContext context, CenterSettings settings, CenterReplica replica) {
    public List<Route> createRoutes() {
        return List.of(
                Route.defineRoute("GET", Topology.PATH, Permission.ADMINISTER, "Read the cluster's regions and nodes")
                        .respondWithJson(Topology.class, _ -> readTopology().topology()),
                Route.defineRoute(
                                "PUT",
                                Topology.PATH,
                                Permission.ADMINISTER,
                                "Replace the cluster's regions and nodes by a higher version")
                        .acceptJson(Topology.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request ->
                                        changeTopology(Caller.fromRequest(request), request.readJson(Topology.class))));
    }

    private OperationResponse changeTopology(Caller caller, Topology topology) throws IOException {
        var runner = new RequestRunner(replica);
        Decision decision = runner.commitRequest(caller, "change_topology", topology, request -> {
            LoggedTopology current = readTopology();
            // The state machine refuses any other version, which explains the differences better.
            if (topology.version() > current.topology().version()) {
                checkChange(context.config().withTopology(current.topology()), topology);
            }
            if (!topology.cells().isEmpty()) {
                replica.requireVersion7("A region of several cells");
            }
            Checks.checkInput(topology.version() > 0, "version must be positive");
            request.setPutTopology(current.catchUpWith(context.config().getTopology())
                    .createSuccessor(topology)
                    .toRecord());
        });
        context.liveConfig().applyTopology(topology, context.node());
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    private LoggedTopology readTopology() {
        TopologyRecord record =
                replica.readCurrentState(state -> state.getPolicies().getTopology());
        ClusterConfig config = context.config();
        return record.getVersion() > 0
                ? LoggedTopology.parseRecord(record)
                : new LoggedTopology(config.getTopology().withVersion(0), List.of(), List.of());
    }

    private static void checkChange(ClusterConfig current, Topology topology) {
        ClusterConfig next;
        try {
            next = current.withTopology(topology);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("The topology is invalid: " + e.getMessage(), e);
        }
        Checks.checkInput(
                Collections.indexOfSubList(next.listCellConfigs(), current.listCellConfigs()) == 0,
                "regions or cells must begin with " + current.getCellNames()
                        + ", because a cell cannot be removed, reordered or given to another region");
        for (ConnectorConfig connector : current.connectors()) {
            Checks.checkInput(
                    next.connectors().stream()
                            .noneMatch(changed -> changed.name().equals(connector.name())
                                    && !changed.kind().equals(connector.kind())),
                    "connector=" + connector.name()
                            + " cannot change its kind. Add another, and import its devices again.");
        }
        for (NodeConfig node : current.nodes()) {
            NodeConfig changed = next.findNode(node.id()).orElse(node);
            Checks.checkInput(
                    changed.site().equals(node.site()) && changed.role() == node.role(),
                    "node=" + node.id() + " cannot change its site or role. Replace it under a new identifier.");
        }
    }
}
