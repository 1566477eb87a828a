package io.gridshed.center;

import static io.gridshed.server.rpc.RpcResponses.sendResponse;

import io.gridshed.core.region.OwnershipEnds;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.ControlEntry;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.server.region.proto.GetDeviceStatusRequest;
import io.gridshed.server.region.proto.GetRegionStatusRequest;
import io.gridshed.server.region.proto.ListLocalActionsRequest;
import io.gridshed.server.region.proto.ListLocalActionsResponse;
import io.gridshed.server.region.proto.RegionControlServiceGrpc;
import io.gridshed.server.region.proto.RegionDeviceStatus;
import io.gridshed.server.region.proto.RegionStatus;
import io.gridshed.server.registry.LocalActionPages;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The registry calls of a region's RPC service, on a real state machine without a log or devices. */
final class StateMachineRegion extends RegionControlServiceGrpc.RegionControlServiceImplBase {
    final RegionStateMachine state = new RegionStateMachine();
    volatile boolean isReachable = true;
    /** Runs after each registry change, before the next one. */
    volatile Runnable changeListener = () -> {};

    StateMachineRegion() {
        applyEntry(entry -> entry.setInitializeCellId("cell"));
    }

    @Override
    public void getRegionStatus(GetRegionStatusRequest request, StreamObserver<RegionStatus> observer) {
        answerCall(
                observer,
                () -> RegionStatus.newBuilder()
                        .setCellId(state.getHeader().getCellId())
                        .setEpoch(state.getEpoch())
                        .setAppliedIndex(state.getAppliedIndex())
                        .setLastCenterSequence(state.getHeader().getLastCenterSequence())
                        .setLastLocalActionSequence(state.getLastAuditSequence())
                        .build());
    }

    @Override
    public void applyRegistryChange(RegistryChange change, StreamObserver<ControlResult> observer) {
        answerCall(observer, () -> applyChange(change));
    }

    @Override
    public void getDeviceStatus(GetDeviceStatusRequest request, StreamObserver<RegionDeviceStatus> observer) {
        answerCall(observer, () -> {
            int deviceIndex = state.getRegistry().findDeviceIndex(request.getDeviceId());
            return RegionDeviceStatus.newBuilder()
                    .setIsOwned(state.getRegistry().isOwned(deviceIndex))
                    .addAllRestrictions(state.findRestrictions(deviceIndex))
                    .build();
        });
    }

    @Override
    public void listLocalActions(ListLocalActionsRequest request, StreamObserver<ListLocalActionsResponse> observer) {
        answerCall(observer, () -> LocalActionPages.readPage(state, request));
    }

    void applyLocalAction(LocalAction.Builder action) {
        applyEntry(entry -> entry.setLocalAction(
                action.setRequestId(UUID.randomUUID().toString()).setPrincipal("operator")));
    }

    synchronized boolean isExempt(String deviceId) {
        return state.getExemptDevices().contains(state.getRegistry().findDeviceIndex(deviceId));
    }

    private synchronized ControlResult applyChange(RegistryChange change) {
        ControlResult result = applyEntry(entry -> entry.setRegistryChange(change));
        var ends = new OwnershipEnds(state, change);
        ends.planEntry(devices -> devices, System::currentTimeMillis, 300)
                .ifPresent(close -> applyEntry(entry -> entry.setCloseOwnership(close)));
        changeListener.run();
        return ends.addTransferRecords(result);
    }

    private synchronized ControlResult applyEntry(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = RegionStateMachine.createEntry(System.currentTimeMillis());
        setContent.accept(entry);
        return state.applyEntry(state.getAppliedIndex() + 1, entry.build());
    }

    private <T> void answerCall(StreamObserver<T> observer, Supplier<T> response) {
        sendResponse(observer, () -> {
            if (!isReachable) {
                throw Status.UNAVAILABLE.asRuntimeException();
            }
            return response.get();
        });
    }
}
