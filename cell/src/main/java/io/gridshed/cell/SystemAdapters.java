package io.gridshed.cell;

import com.google.common.io.Closer;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cell.readings.ReadingsStorage;
import io.gridshed.gateway.Gateway;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.link.ConnectorLinkService;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.RegisterStore;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The files and sockets of a real node. */
record SystemAdapters(StartupListener listener) implements CellAdapters {

    @Override
    public ReadingsStorage openReadingsStorage(NodeContext context, ReplicatedLog controlLog) throws IOException {
        return ReadingsStorage.openStorage(context, controlLog.awaitReady());
    }

    @Override
    public ConnectorHub startGateway(
            NodeContext context,
            CellControl control,
            DigestExchange digests,
            ReadingSink readingSink,
            RegisterStore registers,
            Closer closer)
            throws IOException {
        Gateway gateway = Gateway.startGateway(context, control, digests, readingSink, registers, listener);
        closer.register(gateway::close);
        closer.register(context.runtime().getCommandBursts().watchBacklog(gateway::hasBacklog));
        return gateway.getConnectorHub();
    }

    @Override
    public void startRpcServer(
            NodeContext context, ConnectorHub connectorHub, List<BindableService> services, Closer closer)
            throws IOException {
        var link = new ConnectorLinkService(connectorHub, context);
        closer.register(link::close);
        closer.register(RpcServer.startServer(
                context, Stream.concat(services.stream(), Stream.of(link)).toList())::close);
    }
}
