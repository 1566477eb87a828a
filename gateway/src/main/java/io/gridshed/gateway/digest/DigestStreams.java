package io.gridshed.gateway.digest;

import com.google.common.util.concurrent.MoreExecutors;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.gateway.proto.DigestServiceGrpc;
import io.gridshed.gateway.proto.SubscribeRequest;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TaskRunner;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link DigestExchange} to each other node of the cell, by one long-lived gRPC stream in each direction. */
public final class DigestStreams extends DigestServiceGrpc.DigestServiceImplBase implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DigestStreams.class);

    private final NodeContext context;
    private final DigestExchange exchange;
    private final TaskRunner tasks;
    private final Signal urgency;
    private final Counter sentRowCounter;
    private final Counter sentByteCounter;
    private final Map<String, InboundStream> streamsByNodeId = new ConcurrentHashMap<>();
    private final Map<StreamObserver<Digest>, Integer> nodeHashesByOutboundStream =
            Collections.synchronizedMap(new LinkedHashMap<>());
    private ClusterConfig config;
    private boolean hasCaughtUp;

    private DigestStreams(NodeContext context, DigestExchange exchange) {
        this.context = context;
        this.exchange = exchange;
        config = context.config();
        tasks = context.createTaskRunner();
        urgency = new Signal(context.runtime().getWaiter());
        sentRowCounter = context.metrics().counter("gridshed.gateway.digest.rows");
        sentByteCounter = context.metrics().counter("gridshed.gateway.digest.bytes");
    }

    /**
     * Starts the streams. The node's RPC server must offer the result as a service.
     *
     * @param startReadBarrier the node subscribes after its first barrier, because its slots depend on the registry
     */
    public static DigestStreams startStreams(
            NodeContext context, DigestExchange exchange, Supplier<CompletableFuture<?>> startReadBarrier) {
        var streams = new DigestStreams(context, exchange);
        exchange.setUrgencyListener(streams.urgency::notifyWaiter);
        streams.tasks.repeatTask("gateway-digest", exchange::getUrgentInterval, streams::sendDigests);
        streams.tasks.repeatTask(
                "gateway-subscriptions",
                () -> streams.hasCaughtUp ? DigestExchange.IDLE_INTERVAL : Duration.ZERO,
                () -> streams.renewSubscriptions(startReadBarrier));
        return streams;
    }

    @Override
    public void subscribe(SubscribeRequest request, StreamObserver<Digest> response) {
        DigestPeers peers = exchange.getPeers();
        int nodeIndex = peers.getRanks().findNodeIndex(request.getNodeHash());
        if (nodeIndex == DeviceObservations.NO_NODE) {
            response.onError(Status.FAILED_PRECONDITION
                    .withDescription("node_hash=" + request.getNodeHash() + " is not in the node list of node="
                            + context.node().id())
                    .asException());
            return;
        }
        var stream = (ServerCallStreamObserver<Digest>) response;
        var cancellation = new CompletableFuture<Void>();
        // With this handler set, a write to a cancelled stream is ignored instead of throwing.
        stream.setOnCancelHandler(() -> cancellation.complete(null));
        nodeHashesByOutboundStream.put(stream, request.getNodeHash());
        var _ = cancellation.thenRun(() -> nodeHashesByOutboundStream.remove(stream));
        var _ = cancellation.thenRun(peers.addSubscriber(nodeIndex, new DigestOutput() {
            @Override
            public boolean isReady() {
                return stream.isReady();
            }

            @Override
            public void sendDigest(Digest digest) {
                stream.onNext(digest);
                sentRowCounter.increment(digest.getHeard().getDeviceIndexCount()
                        + digest.getCopied().getDeviceIndexCount());
                sentByteCounter.increment(digest.getSerializedSize());
            }
        }));
    }

    @Override
    public void close() {
        tasks.close();
        streamsByNodeId.values().forEach(InboundStream::cancelCall);
    }

    private void sendDigests() throws InterruptedException {
        urgency.awaitNotification(DigestExchange.IDLE_INTERVAL.minus(exchange.getUrgentInterval()));
        exchange.sendDigests();
        // A removed node notices an ended stream sooner than a silent one.
        for (StreamObserver<Digest> stream : List.copyOf(nodeHashesByOutboundStream.keySet())) {
            Integer nodeHash = nodeHashesByOutboundStream.get(stream);
            if (nodeHash != null
                    && exchange.getRanks().findNodeIndex(nodeHash) == DeviceObservations.NO_NODE
                    && nodeHashesByOutboundStream.remove(stream) != null) {
                stream.onCompleted();
            }
        }
    }

    private void renewSubscriptions(Supplier<CompletableFuture<?>> startReadBarrier) {
        if (!hasCaughtUp) {
            startReadBarrier.get().join();
            hasCaughtUp = true;
        }
        String site = context.node().site();
        ClusterConfig newConfig = context.config();
        if (!newConfig.getSiteNodes(site).equals(config.getSiteNodes(site))) {
            exchange.replaceNodes(newConfig, context.node());
            for (NodeConfig previous : config.getSiteNodes(site)) {
                boolean isRetained = newConfig
                        .findNode(previous.id())
                        .filter(node -> node.toNodeAddress().equals(previous.toNodeAddress()))
                        .isPresent();
                InboundStream stream = isRetained ? null : streamsByNodeId.remove(previous.id());
                if (stream != null) {
                    stream.cancelCall();
                }
            }
            config = newConfig;
        }
        exchange.getRanks().rankNewDevices();
        for (NodeConfig peer : config.getSiteNodes(site)) {
            InboundStream previous = streamsByNodeId.get(peer.id());
            if (!peer.id().equals(context.node().id())
                    && (previous == null || previous.subscription().hasFailed())) {
                if (previous != null) {
                    previous.cancelCall();
                }
                streamsByNodeId.put(peer.id(), openStream(peer));
            }
        }
    }

    private InboundStream openStream(NodeConfig peer) {
        NodeRanks ranks = exchange.getRanks();
        var stream = new InboundStream(
                peer.id(),
                context.channels()
                        .getChannel(peer.id())
                        .newCall(
                                DigestServiceGrpc.getSubscribeMethod(),
                                CallOptions.DEFAULT.withExecutor(MoreExecutors.directExecutor())),
                exchange.getPeers().addSubscription(ranks.getNodeIndex(peer.toNodeAddress())));
        ClientCalls.asyncServerStreamingCall(
                stream.call(),
                SubscribeRequest.newBuilder()
                        .setNodeHash(ranks.getNodeHash(ranks.getLocalNodeIndex()))
                        .build(),
                stream);
        return stream;
    }

    private record InboundStream(String nodeId, ClientCall<SubscribeRequest, Digest> call, Subscription subscription)
            implements StreamObserver<Digest> {
        @Override
        public void onNext(Digest digest) {
            subscription.receiveDigest(digest);
        }

        @Override
        public void onError(Throwable failure) {
            LOG.debug(
                    "The digest stream from node={} ended: {}",
                    nodeId,
                    Status.fromThrowable(failure).getCode());
            subscription.closeStream();
        }

        @Override
        public void onCompleted() {
            subscription.closeStream();
        }

        void cancelCall() {
            call.cancel("The subscriber has closed or replaced the stream", null);
        }
    }
}
