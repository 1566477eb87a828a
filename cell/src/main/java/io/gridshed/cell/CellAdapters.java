package io.gridshed.cell;

import com.google.common.io.Closer;
import io.gridshed.cell.control.CapacityQuoter;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cell.dispatch.NonVoterDispatch;
import io.gridshed.cell.dispatch.RoundScheduler;
import io.gridshed.cell.readings.ReadingsStorage;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.RegisterStore;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;

/** The parts of a cell's node that the deterministic simulation can replace. Each is registered with {@code closer}. */
public interface CellAdapters {
    ReadingsStorage openReadingsStorage(NodeContext context, ReplicatedLog controlLog) throws IOException;

    /** Starts proposing rounds, and returns what answers the center's quotes. */
    default CapacityQuoter startRounds(
            NodeContext context, CellControl control, CellObservations observations, Closer closer) {
        if (!context.node().isVoter()) {
            var dispatch = new NonVoterDispatch(context, control);
            closer.register(dispatch::close);
            return dispatch;
        }
        RoundScheduler scheduler = RoundScheduler.startScheduler(context, control, observations);
        closer.register(scheduler::close);
        return scheduler;
    }

    /** Starts serving devices, and returns what serves connectors. */
    ConnectorHub startGateway(
            NodeContext context,
            CellControl control,
            DigestExchange digests,
            ReadingSink readingSink,
            RegisterStore registers,
            Closer closer)
            throws IOException;

    /** Serves {@code services} to nodes, and {@code connectorHub} to connectors. */
    void startRpcServer(NodeContext context, ConnectorHub connectorHub, List<BindableService> services, Closer closer)
            throws IOException;
}
