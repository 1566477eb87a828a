package io.gridshed.replication.raft;

import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.NettyUtils;
import org.apache.ratis.util.Timestamp;

/** Calls {@link PeerProtocol} on other replicas. Thread-safe. Futures complete on its event loop. */
final class PeerClient implements AutoCloseable {
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(200);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofMinutes(30);

    private final PeerProtocol protocol;
    private final SslContext sslContext;
    private final EventLoopGroup eventLoops;
    private final Map<LogPeer, Connection> connections = new HashMap<>();
    private boolean isClosed;

    private static final class Connection {
        final ManagedChannel channel;
        volatile Timestamp lastReplyTime = Timestamp.currentTime();
        volatile boolean hasTimedOut;
        Timestamp lastReconnectTime = Timestamp.currentTime();

        Connection(ManagedChannel channel) {
            this.channel = channel;
        }
    }

    PeerClient(LogOptions options) {
        protocol = new PeerProtocol(options.groupName());
        sslContext = GrpcUtil.buildSslContextForClient(RatisSettings.createTlsConfig(options.tlsFiles()));
        eventLoops = NettyUtils.newEventLoopGroup(options.groupName() + "-peer-client", 1, /* useEpoll= */ true);
    }

    CompletableFuture<ReplicaStatus> getStatus(LogPeer peer, Duration timeout) {
        return call(peer, protocol.getStatusMethod(), PeerProtocol.EMPTY, createOptions(timeout))
                .thenApply(reply -> PeerProtocol.parse(ReplicaStatus.parser(), reply));
    }

    /** Returns a future of true if {@code leader} certainly did not append {@code entry}. */
    CompletableFuture<Boolean> propose(LogPeer leader, byte[] entry, Duration timeout) {
        // A failed call cannot be repeated in the same term, so it waits for a connection instead of failing.
        return call(
                        leader,
                        protocol.getProposeMethod(),
                        entry,
                        createOptions(timeout).withWaitForReady())
                .thenApply(reply -> reply.length > 0);
    }

    CompletableFuture<Void> changeMembers(LogPeer leader, List<LogPeer> members) {
        byte[] request = RatisTypes.toMemberList(members).toByteArray();
        return call(leader, protocol.getChangeMembersMethod(), request, createOptions(MEMBERSHIP_CHANGE_TIMEOUT))
                .thenAccept(_ -> {});
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            connections.values().forEach(connection -> connection.channel.shutdownNow());
        }
        var _ = eventLoops.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
    }

    private static CallOptions createOptions(Duration timeout) {
        return CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<byte[]> call(
            LogPeer peer, MethodDescriptor<byte[], byte[]> method, byte[] request, CallOptions options) {
        var result = new CompletableFuture<byte[]>();
        Connection connection;
        synchronized (this) {
            if (isClosed) {
                return CompletableFuture.failedFuture(new IllegalStateException("The peer client is closed"));
            }
            connection = getConnection(peer);
        }
        var observer = new StreamObserver<byte[]>() {
            @Override
            public void onNext(byte[] reply) {
                connection.lastReplyTime = Timestamp.currentTime();
                connection.hasTimedOut = false;
                result.complete(reply);
            }

            @Override
            public void onError(Throwable error) {
                if (Status.fromThrowable(error).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                    connection.hasTimedOut = true;
                }
                result.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
        };
        // The root context keeps the cancellation of an inbound call on this thread from cancelling this one.
        Context.ROOT.run(
                () -> ClientCalls.asyncUnaryCall(connection.channel.newCall(method, options), request, observer));
        return result;
    }

    /** Returns a connection that is neither in a long reconnect backoff nor stalled by a past partition. */
    private Connection getConnection(LogPeer peer) {
        Connection connection = connections.get(peer);
        if (connection != null
                && connection.hasTimedOut
                && connection.lastReplyTime.elapsedTimeMs() > SILENCE_TIMEOUT.toMillis()) {
            connection.channel.shutdown();
            connection = null;
        }
        if (connection == null) {
            connection = new Connection(createChannel(peer));
            connections.put(peer, connection);
        } else if (connection.channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE
                && connection.lastReconnectTime.elapsedTimeMs() > RECONNECT_INTERVAL.toMillis()) {
            connection.lastReconnectTime = Timestamp.currentTime();
            connection.channel.resetConnectBackoff();
        }
        return connection;
    }

    private ManagedChannel createChannel(LogPeer peer) {
        return NettyChannelBuilder.forAddress(peer.host(), peer.port())
                .proxyDetector(_ -> null)
                .sslContext(sslContext)
                .eventLoopGroup(eventLoops)
                .channelType(NettyUtils.getSocketChannelClass(eventLoops))
                .directExecutor()
                .disableRetry()
                .build();
    }
}
