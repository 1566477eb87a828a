package io.gridshed.cell.observation;

import io.gridshed.cellstate.CellState;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.DigestPeers;
import io.gridshed.gateway.proto.PartitionServiceGrpc;
import io.gridshed.gateway.proto.QueryPartitionRequest;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers the queries of the other nodes for this node's partition. */
final class PartitionService extends PartitionServiceGrpc.PartitionServiceImplBase {
    private final CellState state;
    private final Supplier<CompletableFuture<?>> startReadBarrier;
    private final CellQueryExecutor executor;
    private final DigestExchange exchange;

    PartitionService(
            CellState state,
            Supplier<CompletableFuture<?>> startReadBarrier,
            CellQueryExecutor executor,
            DigestExchange exchange) {
        this.state = state;
        this.startReadBarrier = startReadBarrier;
        this.executor = executor;
        this.exchange = exchange;
    }

    @Override
    public void queryPartition(QueryPartitionRequest request, StreamObserver<ObservationAnswer> observer) {
        RpcResponses.sendResponse(observer, () -> {
            DigestPeers peers = exchange.getPeers();
            NodeRanks ranks = peers.getRanks();
            int nodeMask = ranks.toNodeMask(request.getNodeHashesList());
            // With another set of nodes than the caller's, this partition could overlap the others.
            if (Integer.bitCount(nodeMask) != request.getNodeHashesCount()
                    || !NodeRanks.containsNode(nodeMask, ranks.getLocalNodeIndex())) {
                throw Status.FAILED_PRECONDITION
                        .withDescription(
                                "node_hashes=" + request.getNodeHashesList() + " do not match this node's node list")
                        .asRuntimeException();
            }
            if (!peers.hasRecentCopies(nodeMask)) {
                throw Status.UNAVAILABLE
                        .withDescription("This node lacks observations of node_hashes=" + request.getNodeHashesList())
                        .asRuntimeException();
            }
            if (state.getAppliedIndex() < request.getQuery().getLogIndex()) {
                startReadBarrier.get().join();
            }
            return executor.answerLocally(request.getQuery(), ranks, nodeMask);
        });
    }
}
