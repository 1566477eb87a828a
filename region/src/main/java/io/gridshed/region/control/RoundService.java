package io.gridshed.region.control;

import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.RoundEntry;
import io.gridshed.core.selection.RoundBasis;
import io.gridshed.core.selection.RoundExpander;
import io.gridshed.core.selection.RoundMismatchException;
import io.gridshed.server.region.proto.DerivedRound;
import io.gridshed.server.region.proto.GetAppliedRoundRequest;
import io.gridshed.server.region.proto.RegionRoundServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers the {@link RoundConfirmer} and the {@link ListedRoundFetcher} of the cell's other nodes. */
final class RoundService extends RegionRoundServiceGrpc.RegionRoundServiceImplBase {
    private final RegionStateMachine state;
    private final Supplier<CompletableFuture<?>> startReadBarrier;

    RoundService(RegionStateMachine state, Supplier<CompletableFuture<?>> startReadBarrier) {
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

    @Override
    public void getAppliedRound(GetAppliedRoundRequest request, StreamObserver<RoundEntry> observer) {
        RoundEntry compact = request.getCompactRound();
        RpcResponses.sendResponse(
                observer,
                () -> state.findEvent(compact.getEventId())
                        .flatMap(event -> event.findListedRound(request.getLogIndex(), compact))
                        .orElseThrow(Status.NOT_FOUND::asRuntimeException));
    }

    private int deriveChecksum(RoundEntry compact) {
        RoundBasis basis = state.findRoundBasis(compact)
                .or(() -> {
                    startReadBarrier.get().join();
                    return state.findRoundBasis(compact);
                })
                .orElseThrow(Status.FAILED_PRECONDITION::asRuntimeException);
        try {
            var _ = RoundExpander.expandRound(basis, compact);
            return compact.getDerivation().getChecksum();
        } catch (RoundMismatchException mismatch) {
            return mismatch.getDerivedChecksum();
        }
    }
}
