package io.gridshed.connector.link;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.ConnectorLinkServiceGrpc;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.server.rpc.RpcChannels;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens each stream on a new connection with mutual TLS, so that a dead connection never outlives its stream. */
public final class GrpcLinkTransport implements LinkTransport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcLinkTransport.class);
    private static final double MAX_WARNINGS_PER_SECOND = 1.0 / 60;

    private final ChannelCredentials credentials;
    private final Set<ManagedChannel> channels = ConcurrentHashMap.newKeySet();
    private final Map<String, RateLimiter> warningLimiters = new ConcurrentHashMap<>();

    public GrpcLinkTransport(AdapterContext.CredentialFiles files) {
        credentials = RpcChannels.readCredentials(files.certificateFile(), files.keyFile(), files.authorityFile());
    }

    @Override
    public LinkStream<ConnectorBatch> openStream(
            CellNode node, Lane lane, Consumer<NodeBatch> batchListener, Runnable closeListener) {
        ManagedChannel channel = RpcChannels.createChannelBuilder(node.getHost(), node.getRpcPort(), credentials)
                .directExecutor()
                .build();
        channels.add(channel);
        var call = channel.newCall(ConnectorLinkServiceGrpc.getExchangeBatchesMethod(), CallOptions.DEFAULT);
        StreamObserver<ConnectorBatch> requests = ClientCalls.asyncBidiStreamingCall(call, new StreamObserver<>() {
            @Override
            public void onNext(NodeBatch batch) {
                batchListener.accept(batch);
            }

            @Override
            public void onError(Throwable failure) {
                if (channels.contains(channel)
                        && warningLimiters
                                .computeIfAbsent(node.getNodeId(), _ -> RateLimiter.create(MAX_WARNINGS_PER_SECOND))
                                .tryAcquire()) {
                    LOG.warn(
                            "The link to node={} failed with status={}: {}",
                            node.getNodeId(),
                            Status.fromThrowable(failure).getCode(),
                            Throwables.getRootCause(failure).toString());
                }
                closeListener.run();
            }

            @Override
            public void onCompleted() {
                closeListener.run();
            }
        });
        return new LinkStream<>() {
            @Override
            public boolean isReady() {
                return call.isReady();
            }

            @Override
            public void sendBatch(ConnectorBatch batch) {
                requests.onNext(batch);
            }

            @Override
            public void closeStream() {
                closeChannel(channel);
            }
        };
    }

    @Override
    public void close() {
        channels.forEach(this::closeChannel);
    }

    private void closeChannel(ManagedChannel channel) {
        channels.remove(channel);
        channel.shutdownNow();
    }
}
