package io.gridshed.api.rpc;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.ClusterSecrets;
import io.gridshed.api.config.NodeConfig;
import io.gridshed.api.config.NodePort;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** One node's gRPC channels to the others. A channel is opened on first use and then kept connected. */
public final class RpcChannels implements AutoCloseable {
    private static final long RECONNECT_INTERVAL_MILLIS = 500;

    private final ClusterConfig config;
    private final ChannelCredentials credentials;
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Map<String, SiteClient> siteClients = new ConcurrentHashMap<>();
    private final ScheduledExecutorService reconnectTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("rpc-reconnect").daemon().factory());

    public RpcChannels(ClusterConfig config, NodeConfig localNode, ClusterSecrets secrets) {
        this.config = config;
        try {
            credentials = TlsChannelCredentials.newBuilder()
                    .keyManager(
                            secrets.getNodeCertificateFile(localNode.id()).toFile(),
                            secrets.getNodeKeyFile(localNode.id()).toFile())
                    .trustManager(secrets.getAuthorityCertificateFile().toFile())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the TLS files of node=" + localNode.id(), e);
        }
        var _ = reconnectTimer.scheduleWithFixedDelay(
                this::reconnectChannels, RECONNECT_INTERVAL_MILLIS, RECONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the channel to one node. Calls on it need a deadline, because a silent peer never fails them. */
    public Channel getChannel(String nodeId) {
        return channels.computeIfAbsent(nodeId, id -> openChannel(config.getNode(id)));
    }

    /** Returns the client that calls whichever voter of {@code site} answers, and starts connecting to them all. */
    public SiteClient getSiteClient(String site) {
        return siteClients.computeIfAbsent(
                site,
                name -> new SiteClient(
                        name,
                        config.getVoters(name).stream()
                                .map(node -> getChannel(node.id()))
                                .toList()));
    }

    @Override
    public void close() {
        reconnectTimer.shutdownNow();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    private ManagedChannel openChannel(NodeConfig node) {
        return NettyChannelBuilder.forAddress(node.host(), node.getPort(NodePort.RPC), credentials)
                .proxyDetector(_ -> null)
                .disableServiceConfigLookUp()
                .disableRetry()
                .maxInboundMessageSize(RpcServer.MAX_MESSAGE_BYTES)
                .keepAliveTime(10, TimeUnit.SECONDS)
                .keepAliveTimeout(5, TimeUnit.SECONDS)
                .keepAliveWithoutCalls(true)
                .build();
    }

    /** Overrides gRPC's reconnect backoff, which grows to 2 minutes and would delay a cancel after a partition. */
    private void reconnectChannels() {
        for (ManagedChannel channel : channels.values()) {
            if (channel.getState(/* requestConnection= */ true) == ConnectivityState.TRANSIENT_FAILURE) {
                channel.resetConnectBackoff();
            }
        }
    }
}
