package io.gridshed.cell.control;

import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.server.cell.proto.ConnectedProcesses;
import io.gridshed.server.cell.proto.ConnectedProcessesRequest;
import io.gridshed.server.cell.proto.RegionConnectorServiceGrpc;
import io.gridshed.server.cell.proto.UnreleasedEquipment;
import io.gridshed.server.cell.proto.UnreleasedEquipmentRequest;
import io.gridshed.server.node.Futures;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.stub.StreamObserver;

/** Answers other sites' questions about this region's connectors. */
public final class CellConnectorService extends RegionConnectorServiceGrpc.RegionConnectorServiceImplBase {
    private final ConnectorHub hub;
    private final EquipmentReleases releases;

    public CellConnectorService(ConnectorHub hub, EquipmentReleases releases) {
        this.hub = hub;
        this.releases = releases;
    }

    @Override
    public void listConnectedProcesses(ConnectedProcessesRequest request, StreamObserver<ConnectedProcesses> response) {
        RpcResponses.sendResponse(
                response,
                () -> ConnectedProcesses.newBuilder()
                        .putAllAttachedDeviceCountByProcessId(hub.countAttachedDevices())
                        .build());
    }

    @Override
    public void findUnreleasedEquipment(
            UnreleasedEquipmentRequest request, StreamObserver<UnreleasedEquipment> response) {
        RpcResponses.sendResponse(response, () -> {
            Futures.awaitResult(releases.control().startReadBarrier());
            return UnreleasedEquipment.newBuilder()
                    .addAllDeviceIds(releases.findUnreleasedIds(request))
                    .build();
        });
    }
}
