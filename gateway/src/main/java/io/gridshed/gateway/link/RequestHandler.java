package io.gridshed.gateway.link;

import io.gridshed.cellstate.CellState;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceAuthenticator;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.readings.RegisterSet;
import io.gridshed.settlement.readings.RegisterStore;
import java.util.List;
import java.util.Queue;
import org.jctools.queues.MpscChunkedArrayQueue;

/** Authorizes the requests of connectors, and answers those that need no shard. Thread-safe. */
final class RequestHandler {
    private static final int MAX_DEFERRED_COUNT = 1 << 16;

    /** Bounds how long password checks delay the pushes that the same thread sends. */
    private static final int MAX_DEFERRED_COUNT_PER_RUN = 512;

    /** Until a moved device has a register this long after its move, connectors copy those of its former regions. */
    private static final long REGISTER_TRANSFER_MILLIS = 7 * 86_400_000L;

    private record DeferredRequest(ConnectorSession session, DeviceRequest request, BarrierWait barrier) {}

    private final CellState state;
    private final DeviceRegistry registry;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DeviceAuthenticator authenticator;
    private final ShardRequests shardRequests;
    private final RegisterStore registers;
    private final DeviceListing listing;
    private final EquipmentStates equipment;

    private final Queue<DeferredRequest> deferredRequests = new MpscChunkedArrayQueue<>(1024, MAX_DEFERRED_COUNT);

    RequestHandler(GatewayCore core, List<Secret> deviceSecrets, RegisterStore registers) {
        state = core.getControl().getState();
        registry = core.getRegistry();
        barriers = core.getBarriers();
        counters = core.getCounters();
        authenticator = new DeviceAuthenticator(state, deviceSecrets);
        listing = new DeviceListing(registry, core.getControl());
        equipment = new EquipmentStates(state, core.getObservations());
        shardRequests = new ShardRequests(core, equipment);
        this.registers = registers;
    }

    EquipmentStates getEquipment() {
        return equipment;
    }

    static DeviceResponse.Builder createResponse(DeviceRequest request) {
        return DeviceResponse.newBuilder().setRequestId(request.getRequestId());
    }

    /** A shard has its own barriers. Every other answer, and so every refusal, follows one that starts now. */
    void handleRequest(ConnectorSession session, DeviceRequest request) {
        int deviceIndex = registry.findDeviceIndex(request.getDeviceId());
        if (isForShard(request) && isAuthorized(session, request, deviceIndex)) {
            shardRequests.submitRequest(session, request, deviceIndex);
        } else if (!deferredRequests.offer(new DeferredRequest(session, request, barriers.startWait()))) {
            counters.incrementCount(GatewayCounter.MESSAGES_OVERFLOWED);
        }
    }

    /** Only the hub's thread calls this. */
    void runDeferredRequests() {
        for (int count = 0; count < MAX_DEFERRED_COUNT_PER_RUN && !deferredRequests.isEmpty(); count++) {
            BarrierWait.State barrierState =
                    deferredRequests.element().barrier().pollState();
            if (barrierState == BarrierWait.State.PENDING) {
                break;
            }
            DeferredRequest deferred = deferredRequests.remove();
            if (barrierState == BarrierWait.State.COMPLETED) {
                answerRequest(deferred.session(), deferred.request());
            } else {
                sendFailure(deferred.session(), deferred.request(), LinkFailure.LINK_FAILURE_UNAVAILABLE);
            }
        }
    }

    private void answerRequest(ConnectorSession session, DeviceRequest request) {
        int deviceIndex = registry.findDeviceIndex(request.getDeviceId());
        Long connectorChangeMillis = request.getHasDeparted() && deviceIndex != DeviceIdTable.NOT_FOUND
                ? listing.findConnectorChangeMillis(
                        deviceIndex, session.getIdentity().connectorName())
                : null;
        if (request.hasListDevicesPosition()) {
            session.queueResponse(createResponse(request)
                    .setPage(listing.listDevices(
                            session.getIdentity().connectorName(), request.getListDevicesPosition())));
        } else if (request.hasLoginPassword()) {
            answerLogin(session, request);
        } else if (connectorChangeMillis != null) {
            answerFormerConnector(session, request, deviceIndex, connectorChangeMillis);
        } else if (!isAuthorized(session, request, deviceIndex)) {
            sendFailure(
                    session,
                    request,
                    state.isDispatchEnabled()
                            ? LinkFailure.LINK_FAILURE_REFUSED
                            : LinkFailure.LINK_FAILURE_UNAVAILABLE);
        } else if (isForShard(request)) {
            shardRequests.submitRequest(session, request, deviceIndex);

        } else if (request.hasMergeRegisters()) {
            mergeRegisters(session, request, deviceIndex);
        } else {
            sendFailure(session, request, LinkFailure.LINK_FAILURE_MALFORMED);
        }
    }

    /** A former connector gets a release and may store earlier readings. Its reports of the device's state do not count. */
    private void answerFormerConnector(
            ConnectorSession session, DeviceRequest request, int deviceIndex, long changeMillis) {
        if (request.hasSync()) {
            session.queueResponse(createResponse(request)
                    .setCurrent(CurrentState.newBuilder()
                            .setCommand(LinkCommand.newBuilder().setReleaseAtMs(0))
                            .setIsRemoved(true)));
        } else if (request.hasReadingChunk()) {
            shardRequests.submitUpload(session, request, deviceIndex, changeMillis);
        } else if (request.hasMergeRegisters()) {
            mergeRegisters(session, request, deviceIndex);
        }
    }

    private void answerLogin(ConnectorSession session, DeviceRequest request) {
        byte[] password = request.getLoginPassword().toByteArray();
        DeviceIdentity device = authenticator.authenticateDevice(request.getDeviceId(), password);
        if (device != null && session.coversDevice(device.deviceIndex())) {
            session.queueResponse(createResponse(request)
                    .setProfile(listing.createProfile(device.deviceIndex()).setKeyGeneration(device.keyGeneration())));
        } else if (device == null && authenticator.mayBecomeValid(request.getDeviceId(), password)) {
            sendFailure(session, request, LinkFailure.LINK_FAILURE_UNAVAILABLE);
        } else {
            sendFailure(session, request, LinkFailure.LINK_FAILURE_REFUSED);
        }
    }

    private void mergeRegisters(ConnectorSession session, DeviceRequest request, int deviceIndex) {
        RegisterSet additions;
        try {
            additions = RegisterSet.parseBytes(request.getMergeRegisters());
        } catch (IllegalArgumentException _) {
            sendFailure(session, request, LinkFailure.LINK_FAILURE_MALFORMED);
            return;
        }
        List<String> formerRegions = registry.listFormerRegions(deviceIndex);
        long transferEndMillis = registry.getOwnershipStartMillis(deviceIndex) + REGISTER_TRANSFER_MILLIS;
        var _ = registers.mergeRegisters(deviceIndex, additions).whenComplete((merged, failure) -> {
            if (failure == null) {
                boolean isTransferDue = merged.listRegisters().stream()
                        .allMatch(register -> register.boundaryMillis() < transferEndMillis);
                session.queueResponse(createResponse(request)
                        .setRegisters(merged.toBytes())
                        .addAllRegisterSourceRegions(isTransferDue ? formerRegions : List.of()));
            } else {
                sendFailure(session, request, LinkFailure.LINK_FAILURE_UNAVAILABLE);
            }
        });
    }

    private boolean isAuthorized(ConnectorSession session, DeviceRequest request, int deviceIndex) {
        return session.coversDevice(deviceIndex)
                && registry.getKeyGeneration(deviceIndex) == request.getKeyGeneration();
    }

    private static boolean isForShard(DeviceRequest request) {
        return request.hasSync() || request.hasStatus() || request.hasReadingChunk();
    }

    private void sendFailure(ConnectorSession session, DeviceRequest request, LinkFailure failure) {
        if (failure == LinkFailure.LINK_FAILURE_REFUSED) {
            counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
        }
        if (!request.hasStatus()) {
            session.queueResponse(createResponse(request).setFailure(failure));
        }
    }
}
