package io.gridshed.region;

import com.google.common.io.Closer;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.gateway.Gateway;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.region.control.RegionControl;
import io.gridshed.region.readings.ReadingsStorage;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.RpcServer;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;

/** The files and sockets of a real node. */
record SystemAdapters(StartupListener listener) implements RegionAdapters {

    @Override
    public ReadingsStorage openReadingsStorage(NodeContext context, ReplicatedLog controlLog) throws IOException {
        return ReadingsStorage.openStorage(context, controlLog.awaitReady());
    }

    @Override
    public void startGateway(
            NodeContext context, RegionControl control, DigestExchange digests, ReadingSink readingSink, Closer closer)
            throws IOException {
        Gateway gateway = Gateway.startGateway(context, control, digests, readingSink, listener);
        closer.register(gateway::close);
    }

    @Override
    public void startRpcServer(NodeContext context, List<BindableService> services, Closer closer) throws IOException {
        closer.register(RpcServer.startServer(context, services)::close);
    }
}
