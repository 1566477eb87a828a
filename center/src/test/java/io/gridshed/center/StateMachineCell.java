package io.gridshed.center;

import static io.gridshed.server.rpc.RpcResponses.sendResponse;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.server.cell.proto.GetDeviceStatusRequest;
import io.gridshed.server.cell.proto.GetRegionStatusRequest;
import io.gridshed.server.cell.proto.ListLocalActionsRequest;
import io.gridshed.server.cell.proto.ListLocalActionsResponse;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.registry.LocalActionPages;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The registry calls of a region's RPC service, on a real state machine without a log or devices. */
final class StateMachineCell extends RegionControlServiceGrpc.RegionControlServiceImplBase {
    final CellStateMachine state = new CellStateMachine();
    volatile boolean isReachable = true;
    /** Runs after each registry change, before the next one. */
    volatile Runnable changeListener = () -> {};

    StateMachineCell() {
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
        ControlEntry.Builder entry = CellStateMachine.createEntry(System.currentTimeMillis());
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
