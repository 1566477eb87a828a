package io.gridshed.replication.raft;

import com.google.common.primitives.Longs;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.Members;
import io.gridshed.replication.consensus.PeerCaller;
import io.gridshed.replication.proto.FileProgress;
import io.gridshed.replication.proto.ReplicaStatus;
import io.gridshed.replication.proto.TransferRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.NettyUtils;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/** Calls {@link PeerProtocol} on other replicas. Thread-safe. Futures complete on its event loop. */
final class PeerClient implements PeerCaller, AutoCloseable {
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(50);

    /** A host without power drops connection attempts, and TCP doubles its delay between them. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    /** Long enough for a TLS handshake in a new JVM on an overloaded machine, which would otherwise start over. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofMinutes(30);

    /** The receiver verifies a whole file before it answers its last chunk. */
    private static final Duration TRANSFER_REQUEST_TIMEOUT = Duration.ofMinutes(1);

    private final PeerProtocol protocol;
    private final SslContext sslContext;
    private final EventLoopGroup eventLoops;
    private final Map<LogPeer, Connection> connections = new HashMap<>();
    private boolean isClosed;

    private static final class Connection {
        final ManagedChannel channel;

        @Nullable
        StatusStream statusStream;

        Timestamp lastReconnectTime = Timestamp.currentTime();

        Connection(ManagedChannel channel) {
            this.channel = channel;
        }
    }

    PeerClient(LogOptions options) {
        protocol = new PeerProtocol(options.groupName());
        sslContext = GrpcUtil.buildSslContextForClient(RatisSettings.createTlsConfig(options));
        eventLoops = NettyUtils.newEventLoopGroup(options.groupName() + "-peer-client", 1, /* useEpoll= */ true);
    }

    /** The future fails if the peer is unreachable, or when {@link #closeSilentConnections} closes its connection. */
    @Override
    public CompletableFuture<ReplicaStatus> getStatus(LogPeer peer) {
        StatusStream stream;
        synchronized (this) {
            if (isClosed) {
                return failAsClosed();
            }
            Connection connection = getConnection(peer);
            stream = connection.statusStream;
            if (stream == null || stream.isClosed()) {
                stream = StatusStream.startStream(
                        createCall(connection, protocol.getStatusMethod(), CallOptions.DEFAULT));
                connection.statusStream = stream;
            }
        }
        return stream.requestStatus();
    }

    /** Drops connections that a partition has stalled, so that the next call connects anew. Call this regularly. */
    void closeSilentConnections() {
        List<Connection> silent;
        synchronized (this) {
            silent = connections.values().stream()
                    .filter(connection -> connection.statusStream != null
                            && connection.statusStream.getLongestWaitMillis() > SILENCE_TIMEOUT.toMillis())
                    .toList();
            connections.values().removeAll(silent);
        }
        silent.forEach(connection -> connection.channel.shutdownNow());
    }

    /** Returns a future of true if {@code leader} certainly did not append {@code entry}. */
    CompletableFuture<Boolean> proposeEntry(LogPeer leader, byte[] entry, Duration timeout) {
        // A failed call cannot be repeated in the same term, so it waits for a connection instead of failing.
        return callPeer(
                        leader,
                        protocol.getProposeMethod(),
                        entry,
                        createOptions(timeout).withWaitForReady())
                .thenApply(reply -> reply.length > 0)
                // CallerFilter refuses a node that is still being added, before the leader sees its entry.
                .exceptionallyCompose(failure -> Status.fromThrowable(failure).getCode() == Status.Code.UNAUTHENTICATED
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<Void> fenceTerm(LogPeer peer, long term, Duration timeout) {
        return callPeer(peer, protocol.getFenceTermMethod(), Longs.toByteArray(term), createOptions(timeout))
                .thenAccept(_ -> {});
    }

    CompletableFuture<FileProgress> sendTransferRequest(LogPeer follower, TransferRequest request) {
        if (request.hasManifest()) {
            // An unanswered status request replaces a connection that stalled the previous transfer.
            var _ = getStatus(follower);
        }
        return callPeer(
                        follower,
                        protocol.getTransferMethod(),
                        request.toByteArray(),
                        createOptions(TRANSFER_REQUEST_TIMEOUT))
                .thenApply(reply -> PeerProtocol.parseMessage(FileProgress.parser(), reply));
    }

    CompletableFuture<Void> changeMembers(LogPeer leader, List<LogPeer> members) {
        byte[] request = Members.toMemberList(members).toByteArray();
        return callPeer(leader, protocol.getChangeMembersMethod(), request, createOptions(MEMBERSHIP_CHANGE_TIMEOUT))
                .thenAccept(_ -> {});
    }

    /** Does not wait for the outcome, since the caller repeats this while {@code follower} does not answer. */
    void announceMembers(LogPeer follower, List<LogPeer> members) {
        byte[] request = Members.toMemberList(members).toByteArray();
        var _ = callPeer(follower, protocol.getAnnounceMembersMethod(), request, createOptions(SILENCE_TIMEOUT));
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

    private CompletableFuture<byte[]> callPeer(
            LogPeer peer, MethodDescriptor<byte[], byte[]> method, byte[] request, CallOptions options) {
        var result = new CompletableFuture<byte[]>();
        Connection connection;
        synchronized (this) {
            if (isClosed) {
                return failAsClosed();
            }
            connection = getConnection(peer);
        }
        var observer = new StreamObserver<byte[]>() {
            @Override
            public void onNext(byte[] reply) {
                result.complete(reply);
            }

            @Override
            public void onError(Throwable error) {
                if (Status.fromThrowable(error).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                    // A status request shows whether the connection itself has stalled.
                    var _ = getStatus(peer);
                }
                result.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
        };
        ClientCalls.asyncUnaryCall(createCall(connection, method, options), request, observer);
        return result;
    }

    /** The root context keeps the end of an inbound call on this thread from cancelling the new call. */
    private static ClientCall<byte[], byte[]> createCall(
            Connection connection, MethodDescriptor<byte[], byte[]> method, CallOptions options) {
        Context previous = Context.ROOT.attach();
        try {
            return connection.channel.newCall(method, options);
        } finally {
            Context.ROOT.detach(previous);
        }
    }

    private static <T> CompletableFuture<T> failAsClosed() {
        return CompletableFuture.failedFuture(new IllegalStateException("The peer client is closed"));
    }

    /** Returns a connection that is not in a long reconnect backoff. */
    private Connection getConnection(LogPeer peer) {
        Connection connection = connections.get(peer);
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
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .build();
    }
}
