package io.gridshed.server.upgrade;

import io.gridshed.server.rpc.RpcResponses;
import io.gridshed.server.upgrade.proto.GetNodeVersionRequest;
import io.gridshed.server.upgrade.proto.NodeVersion;
import io.gridshed.server.upgrade.proto.NodeVersionServiceGrpc;
import io.gridshed.server.upgrade.proto.ProcessVersion;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.function.Supplier;

/** Tells the center which cluster versions this node and its connectors support. */
public final class NodeVersionService extends NodeVersionServiceGrpc.NodeVersionServiceImplBase {
    private final Supplier<Map<String, ProcessVersion>> listConnectorVersions;

    /** @param listConnectorVersions returns the connected processes by their identifiers */
    public NodeVersionService(Supplier<Map<String, ProcessVersion>> listConnectorVersions) {
        this.listConnectorVersions = listConnectorVersions;
    }

    @Override
    public void getNodeVersion(GetNodeVersionRequest request, StreamObserver<NodeVersion> response) {
        RpcResponses.sendResponse(
                response,
                () -> NodeVersion.newBuilder()
                        .setNode(Release.THIS_VERSION)
                        .putAllConnectorProcesses(listConnectorVersions.get())
                        .build());
    }
}
