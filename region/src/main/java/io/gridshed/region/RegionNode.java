package io.gridshed.region;

import com.google.common.io.Closer;
import io.gridshed.api.http.Route;
import io.gridshed.api.node.LogKind;
import io.gridshed.api.node.NodeContext;
import io.gridshed.api.rpc.RpcServer;
import io.gridshed.api.server.RunningNode;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.region.control.RegionControl;
import io.gridshed.region.dispatch.RoundScheduler;
import io.gridshed.region.gateway.Gateway;
import io.gridshed.region.readings.RegionReadings;
import io.gridshed.region.results.RegionResults;
import io.gridshed.region.results.ResultStore;
import io.gridshed.replication.ReplicatedLog;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One node of a region's cell. It starts the subsystems and connects them. */
public final class RegionNode {
    private RegionNode() {}

    public static RunningNode startNode(NodeContext context) throws IOException {
        return RunningNode.startNode(context, RegionNode::startSubsystems);
    }

    private static RunningNode.OperatorApi startSubsystems(NodeContext context, Closer closer) throws IOException {
        var observations = new DeviceObservations();
        RegionControl control = RegionControl.startControl(context, observations);
        closer.register(control::close);
        ResultStore resultStore = ResultStore.openStore(context);
        RegionReadings readings = RegionReadings.startReadings(context, control, resultStore, resultStore);
        closer.register(readings::close);
        RegionResults results = RegionResults.startResults(
                context, control, readings.getSource(), readings.getResultsLog(), resultStore);
        closer.register(results::close);
        RoundScheduler scheduler = RoundScheduler.startScheduler(context, control, observations);
        closer.register(scheduler::close);
        Gateway gateway = Gateway.start(context, control, observations, readings.getSink());
        closer.register(gateway::close);

        List<BindableService> services = new ArrayList<>(control.createServices(scheduler));
        services.addAll(gateway.getServices());
        services.add(results.getService());
        services.add(readings.getService());
        services.add(readings.getForwardingService());
        closer.register(RpcServer.startServer(context.node(), context.secrets(), services)::close);

        List<Route> routes = new ArrayList<>(results.getRoutes());
        routes.addAll(control.createRoutes());
        Map<String, ReplicatedLog> logs = Map.of(
                LogKind.CONTROL.getLogName(),
                control.getLog(),
                LogKind.READINGS.getLogName(),
                readings.getResultsLog());
        return new RunningNode.OperatorApi(routes, logs, control.getAuditRecorder(), control::isTokenRevoked);
    }
}
