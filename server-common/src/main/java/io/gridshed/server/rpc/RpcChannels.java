package io.gridshed.server.rpc;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.task.TaskRunner;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's gRPC channels to the others. A channel is opened on first use and then kept connected. */
public final class RpcChannels implements NodeChannels {
    private static final Logger LOG = LoggerFactory.getLogger(RpcChannels.class);
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(200);

    /** A host without power drops connection attempts, and TCP doubles its delay between them. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    private final ClusterConfig config;
    private final NodeConfig localNode;
    private final ChannelCredentials credentials;
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Map<String, SiteClient> siteClients = new ConcurrentHashMap<>();
    private final TaskRunner tasks;

    public RpcChannels(ClusterConfig config, NodeConfig localNode, ClusterSecrets secrets, MeterRegistry metrics) {
        this.config = config;
        this.localNode = localNode;
        credentials = readCredentials(
                secrets.getNodeCertificateFile(localNode.id()),
                secrets.getNodeKeyFile(localNode.id()),
                secrets.getAuthorityCertificateFile());
        tasks = new TaskRunner(NodeRuntime.SYSTEM, metrics);
        tasks.repeatTask("rpc-reconnect", RECONNECT_INTERVAL, this::reconnectChannels);
    }

    @Override
    public ManagedChannel getChannel(String nodeId) {
        return channels.computeIfAbsent(nodeId, id -> openChannel(config.getNode(id)));
    }

    @Override
    public Channel getChannel(String nodeId, Duration timeout) {
        return SiteClient.applyDeadline(getChannel(nodeId), Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS));
    }

    @Override
    public SiteClient getSiteClient(String site) {
        return siteClients.computeIfAbsent(site, this::createSiteClient);
    }

    @Override
    public List<BindableService> createServices() {
        return localNode.isCenter()
                ? List.of(new RelayService(site -> getSiteClient(site).getPreferredChannel()))
                : List.of();
    }

    @Override
    public boolean isConnected(String nodeId) {
        return getChannel(nodeId).getState(/* requestConnection= */ true) == ConnectivityState.READY;
    }

    @Override
    public void close() {
        tasks.close();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    public static ChannelCredentials readCredentials(Path certificateFile, Path keyFile, Path authorityFile) {
        try {
            return TlsChannelCredentials.newBuilder()
                    .keyManager(certificateFile.toFile(), keyFile.toFile())
                    .trustManager(authorityFile.toFile())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the TLS files of certificateFile=" + certificateFile, e);
        }
    }

    public static NettyChannelBuilder createChannelBuilder(String host, int port, ChannelCredentials credentials) {
        return NettyChannelBuilder.forAddress(host, port, credentials)
                .proxyDetector(_ -> null)
                .disableServiceConfigLookUp()
                .disableRetry()
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .maxInboundMessageSize(RpcServer.MAX_MESSAGE_BYTES);
    }

    private SiteClient createSiteClient(String site) {
        List<Channel> directChannels = config.getVoters(site).stream()
                .<Channel>map(node -> getChannel(node.id()))
                .toList();
        List<Channel> relayChannels = config.getSiteNodes(localNode.site()).stream()
                .filter(peer -> peer.isCenter()
                        && !peer.site().equals(site)
                        && !peer.id().equals(localNode.id()))
                .map(peer -> RelayService.createChannel(getChannel(peer.id()), site))
                .toList();
        return new SiteClient(site, directChannels, relayChannels);
    }

    private ManagedChannel openChannel(NodeConfig node) {
        return createChannelBuilder(node.host(), node.getPort(NodePort.RPC), credentials)
                .intercept(new ConnectionFailureLogger(node.id(), LOG::warn))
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
