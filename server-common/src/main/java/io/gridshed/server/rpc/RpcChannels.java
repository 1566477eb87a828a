package io.gridshed.server.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.config.ReloadingKeyManager;
import io.gridshed.client.config.ReloadingTrustManager;
import io.gridshed.server.node.LiveConfig;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's gRPC channels to the others. A channel is opened on first use and then kept connected. */
public final class RpcChannels implements NodeChannels {
    private static final Logger LOG = LoggerFactory.getLogger(RpcChannels.class);
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(200);

    /** A host without power drops connection attempts, and TCP doubles its delay between them. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    private final NodeConfig localNode;
    private final ChannelCredentials credentials;
    private final Map<Endpoint, ManagedChannel> channels = new ConcurrentHashMap<>();

    /** Keeps removed nodes, which a caller may have read from the previous configuration. */
    private final Map<String, Endpoint> endpointsByNodeId = new ConcurrentHashMap<>();

    private final TaskRunner tasks;
    private volatile SiteClients siteClients;

    private record Endpoint(String nodeId, String host, int port) {}

    private record SiteClients(ClusterConfig config, Map<String, SiteClient> bySite) {}

    public RpcChannels(ClusterConfig config, NodeConfig localNode, ClusterSecrets secrets, MeterRegistry metrics) {
        this(new LiveConfig(config), localNode, secrets, metrics);
    }

    public RpcChannels(LiveConfig liveConfig, NodeConfig localNode, ClusterSecrets secrets, MeterRegistry metrics) {
        siteClients = new SiteClients(liveConfig.getConfig(), Map.of());
        this.localNode = localNode;
        credentials = readCredentials(
                secrets.getNodeCertificateFile(localNode.id()),
                secrets.getNodeKeyFile(localNode.id()),
                secrets.getAuthorityCertificateFile());
        tasks = new TaskRunner(NodeRuntime.SYSTEM, metrics);
        liveConfig.addListener(this::applyConfig);
        tasks.repeatTask("rpc-reconnect", RECONNECT_INTERVAL, this::reconnectChannels);
    }

    @Override
    public ManagedChannel getChannel(String nodeId) {
        Endpoint endpoint = endpointsByNodeId.get(nodeId);
        checkArgument(endpoint != null, "node=%s is unknown", nodeId);
        return channels.computeIfAbsent(endpoint, this::openChannel);
    }

    @Override
    public Channel getChannel(String nodeId, Duration timeout) {
        return SiteClient.applyDeadline(getChannel(nodeId), Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS));
    }

    @Override
    public SiteCaller getSiteClient(String site) {
        var _ = getCurrentClient(site);
        return new SiteCaller() {
            @Override
            public <R> CompletableFuture<R> callSiteAsync(
                    Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
                return getCurrentClient(site).callSiteAsync(timeout, hedgeDelay, request);
            }

            @Override
            public <R> R callSite(Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
                return getCurrentClient(site).callSite(timeout, hedgeDelay, request);
            }
        };
    }

    @Override
    public List<BindableService> createServices() {
        return localNode.isCenter()
                ? List.of(new RelayService(site -> getCurrentClient(site).getPreferredChannel()))
                : List.of();
    }

    @Override
    public boolean isConnected(String nodeId) {
        return endpointsByNodeId.containsKey(nodeId)
                && getChannel(nodeId).getState(/* requestConnection= */ true) == ConnectivityState.READY;
    }

    @Override
    public void close() {
        tasks.close();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    public static ChannelCredentials readCredentials(Path certificateFile, Path keyFile, Path authorityFile) {
        return TlsChannelCredentials.newBuilder()
                .keyManager(new ReloadingKeyManager(certificateFile, keyFile))
                .trustManager(new ReloadingTrustManager(authorityFile))
                .build();
    }

    public static NettyChannelBuilder createChannelBuilder(String host, int port, ChannelCredentials credentials) {
        return NettyChannelBuilder.forAddress(host, port, credentials)
                .proxyDetector(_ -> null)
                .disableServiceConfigLookUp()
                .disableRetry()
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .maxInboundMessageSize(RpcServer.MAX_MESSAGE_BYTES);
    }

    private void applyConfig(ClusterConfig config) {
        config.nodes()
                .forEach(node -> endpointsByNodeId.put(
                        node.id(), new Endpoint(node.id(), node.host(), node.getPort(NodePort.RPC))));
        siteClients = new SiteClients(config, new ConcurrentHashMap<>());
        channels.forEach((endpoint, channel) -> {
            if (config.findNode(endpoint.nodeId()).isEmpty()
                    || !endpoint.equals(endpointsByNodeId.get(endpoint.nodeId()))) {
                channels.remove(endpoint);
                channel.shutdown();
            }
        });
    }

    private SiteClient getCurrentClient(String site) {
        SiteClients current = siteClients;
        return current.bySite().computeIfAbsent(site, _ -> createSiteClient(current.config(), site));
    }

    private SiteClient createSiteClient(ClusterConfig config, String site) {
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

    private ManagedChannel openChannel(Endpoint endpoint) {
        return createChannelBuilder(endpoint.host(), endpoint.port(), credentials)
                .intercept(new ConnectionFailureLogger(endpoint.nodeId(), LOG::warn))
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
