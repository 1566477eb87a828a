package io.gridshed.region.gateway;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.NodePort;
import io.gridshed.api.node.NodeContext;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.region.gateway.digest.DigestPublisher;
import io.gridshed.region.gateway.digest.DigestService;
import io.gridshed.region.gateway.shard.GatewayCore;
import io.gridshed.region.gateway.shard.GatewayCounter;
import io.gridshed.region.gateway.shard.GatewayDependencies;
import io.gridshed.region.gateway.shard.GatewaySettings;
import io.gridshed.region.gateway.udp.SocketProvider;
import io.gridshed.region.gateway.udp.UdpTransport;
import io.grpc.BindableService;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A cell node's gateway: its core, its device-facing ports and its digests. */
public final class Gateway implements AutoCloseable {
    private final GatewayCore core;
    private final DigestPublisher digestPublisher;
    private final DigestService digestService;
    private final UdpTransport udpTransport;

    private Gateway(
            GatewayCore core, DigestPublisher digestPublisher, DigestService digestService, UdpTransport udpTransport) {
        this.core = core;
        this.digestPublisher = digestPublisher;
        this.digestService = digestService;
        this.udpTransport = udpTransport;
    }

    /** Binds the ports and starts serving. Devices are told "unavailable" until {@code control} completes barriers. */
    public static Gateway start(
            NodeContext context, ControlPlane control, DeviceObservations observations, ReadingSink readingSink)
            throws IOException {
        String region = context.node().site();
        GatewaySettings settings =
                context.config().getSettings(GatewaySettings.SECTION, GatewaySettings.class, GatewaySettings.DEFAULTS);
        Map<String, NodeList> nodeLists = context.config().getRegionNames().stream()
                .collect(Collectors.toUnmodifiableMap(name -> name, name -> createNodeList(context.config(), name)));
        byte[] deviceSecret = context.secrets().readDeviceSecret();
        DigestPublisher publisher = DigestPublisher.start(
                region,
                context.getPeers().stream()
                        .map(peer -> context.channels().getChannel(peer.id()))
                        .toList(),
                observations);
        try {
            GatewayCore core = GatewayCore.create(
                    settings,
                    Runtime.getRuntime().availableProcessors(),
                    new GatewayDependencies(
                            control,
                            observations,
                            readingSink,
                            context.timeSource(),
                            region,
                            nodeLists,
                            publisher::publishDigest));
            UdpTransport udpTransport = UdpTransport.start(
                    core,
                    deviceSecret,
                    context.node().getBindAddress(NodePort.DEVICE_UDP),
                    context.node().getBindAddress(NodePort.BACKLOG_UDP),
                    SocketProvider.getDefault());
            var gateway = new Gateway(
                    core, publisher, new DigestService(region, core.getRegistry(), observations), udpTransport);
            gateway.registerMetrics(context.metrics());
            return gateway;
        } catch (IOException | RuntimeException e) {
            publisher.close();
            throw e;
        }
    }

    /** Returns the gRPC services that the node's RPC server must offer. */
    public List<BindableService> getServices() {
        return List.of(digestService);
    }

    @Override
    public void close() {
        udpTransport.close();
        digestPublisher.close();
    }

    private void registerMetrics(MeterRegistry metrics) {
        for (GatewayCounter counter : GatewayCounter.values()) {
            FunctionCounter.builder(counter.getMetricName(), core.getCounters(), counters -> counters.getCount(counter))
                    .register(metrics);
        }
        FunctionCounter.builder("gridshed.gateway.digests.dropped", digestPublisher, DigestPublisher::getDroppedCount)
                .register(metrics);
        Gauge.builder("gridshed.gateway.udp.sessions", udpTransport::getSessionCount)
                .register(metrics);
    }

    private static NodeList createNodeList(ClusterConfig config, String region) {
        return new NodeList(config.getSiteNodes(region).stream()
                .map(node -> new NodeAddress(
                        node.publicHost(),
                        node.getPort(NodePort.DEVICE_UDP),
                        node.getPort(NodePort.BACKLOG_UDP),
                        node.getPort(NodePort.MQTT)))
                .toList());
    }
}
