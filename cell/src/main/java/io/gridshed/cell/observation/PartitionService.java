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
import java.util.List;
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
            List<Integer> nodeHashes = request.getNodeHashesList();
            NodeRanks ranks = exchange.getRanks();
            // With another set of nodes than the caller's, this partition could overlap the others.
            DigestPeers peers = exchange.getPeers()
                    .findPeersWithNodes(nodeHashes)
                    .filter(_ -> nodeHashes.contains(ranks.getNodeHash(ranks.getLocalNodeIndex())))
                    .orElseThrow(() -> Status.FAILED_PRECONDITION
                            .withDescription("node_hashes=" + nodeHashes + " do not match this node's node list")
                            .asRuntimeException());
            int nodeMask = peers.getRanks().toNodeMask(nodeHashes);
            if (!peers.hasRecentCopies(nodeMask)) {
                throw Status.UNAVAILABLE
                        .withDescription("This node lacks observations of node_hashes=" + request.getNodeHashesList())
                        .asRuntimeException();
            }
            if (state.getAppliedIndex() < request.getQuery().getLogIndex()) {
                startReadBarrier.get().join();
            }
            return executor.answerLocally(request.getQuery(), peers, nodeMask);
        });
    }
}
