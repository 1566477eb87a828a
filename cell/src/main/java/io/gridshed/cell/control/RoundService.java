package io.gridshed.cell.control;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.cellstate.selection.RoundMismatchException;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.server.cell.proto.DerivedRound;
import io.gridshed.server.cell.proto.RegionRoundServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers the {@link RoundConfirmer} of the cell's other nodes. */
final class RoundService extends RegionRoundServiceGrpc.RegionRoundServiceImplBase {
    private final CellStateMachine state;
    private final Supplier<CompletableFuture<?>> startReadBarrier;

    RoundService(CellStateMachine state, Supplier<CompletableFuture<?>> startReadBarrier) {
        this.state = state;
        this.startReadBarrier = startReadBarrier;
    }

    @Override
    public void deriveRound(RoundEntry compact, StreamObserver<DerivedRound> observer) {
        RpcResponses.sendResponse(
                observer,
                () -> DerivedRound.newBuilder()
                        .setChecksum(deriveChecksum(compact))
                        .build());
    }

    private int deriveChecksum(RoundEntry compact) {
        RoundBasis basis = state.findRoundBasis(compact)
                .or(() -> {
                    startReadBarrier.get().join();
                    return state.findRoundBasis(compact);
                })
                .orElseThrow(Status.FAILED_PRECONDITION::asRuntimeException);
        try {
            var _ = state.expandRound(basis, compact);
            return compact.getDerivation().getChecksum();
        } catch (RoundMismatchException mismatch) {
            return mismatch.getDerivedChecksum();
        }
    }
}
