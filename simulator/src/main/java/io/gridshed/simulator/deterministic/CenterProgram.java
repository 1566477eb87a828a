package io.gridshed.simulator.deterministic;

import io.gridshed.center.CenterNode;
import io.gridshed.center.WallClockService;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.centerstate.CenterState;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.upgrade.NodeVersionService;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.log.SimulatedLog;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A center node. */
final class CenterProgram extends NodeProgram {
    private final List<Route> routes;

    CenterProgram(SimulatedProcess process, LogGroup group, SimulatedCluster cluster) throws IOException {
        super(process, cluster, Map.of(LogKind.CENTER, group));
        endpoint.addService(new WallClockService(process.getHost()));
        endpoint.addService(new NodeVersionService(Map::of));
        routes = CenterNode.startSubsystems(cluster.createNodeContext(this), cluster.createCloser())
                .routes();
    }

    <T> T readState(Function<CenterState, T> reader) {
        return ((CenterStateMachine) getMainLog().getStateMachine()).readState(reader);
    }

    @Override
    List<Route> getRoutes() {
        return routes;
    }

    @Override
    SimulatedLog getMainLog() {
        return getLog(LogKind.CENTER);
    }
}
