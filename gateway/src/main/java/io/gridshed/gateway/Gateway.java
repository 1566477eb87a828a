package io.gridshed.gateway;

import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.operator.BootstrapNodes;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.mqtt.CoreBackend;
import io.gridshed.gateway.mqtt.MqttTransport;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayDependencies;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.gateway.udp.UdpPorts;
import io.gridshed.gateway.udp.UdpTransport;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.RegisterStore;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A cell node's gateway: its core and its device-facing ports. */
public final class Gateway implements AutoCloseable {

    private final MqttTransport mqttTransport;
    private final UdpTransport udpTransport;
    private final ConnectorHub connectorHub;
    private final List<GatewayShard> shards;

    private Gateway(
            MqttTransport mqttTransport,
            UdpTransport udpTransport,
            ConnectorHub connectorHub,
            List<GatewayShard> shards) {
        this.connectorHub = connectorHub;
        this.shards = shards;
        this.mqttTransport = mqttTransport;
        this.udpTransport = udpTransport;
    }

    /** Starts serving on the sockets of {@code listener}. CoAP requests wait for the first barrier of {@code control}. */
    public static Gateway startGateway(
            NodeContext context,
            ControlReplica control,
            DigestExchange digests,
            ReadingSink readingSink,
            RegisterStore registers,
            StartupListener listener)
            throws IOException {
        NodeConfig node = context.node();
        ClusterConfig config = context.config();
        ClusterSecrets secrets = context.secrets();
        List<Secret> deviceSecrets =
                secrets.readDeviceSecrets(context.config(), context.node().site());
        Map<String, NodeList> nodeLists = new ConcurrentHashMap<>();
        context.liveConfig()
                .addListener(newConfig -> nodeLists.putAll(Maps.toMap(
                        newConfig.getCellNames(), region -> BootstrapNodes.createNodeList(newConfig, region))));
        GatewaySettings settings =
                config.getSettings(GatewaySettings.SECTION, GatewaySettings.class, GatewaySettings.DEFAULTS);

        GatewayCore core = GatewayCore.createCore(
                settings,
                UdpPorts.PROCESSOR_COUNT,
                new GatewayDependencies(control, digests, readingSink, context.timeSource(), node.site(), nodeLists));
        MqttTransport mqttTransport = MqttTransport.startTransport(
                new CoreBackend(core, deviceSecrets),
                settings,
                core.getCounters(),
                node.getBindAddress(NodePort.MQTT),
                secrets.getNodeCertificateFile(node.id()),
                secrets.getNodeKeyFile(node.id()));
        UdpTransport udpTransport = UdpTransport.startTransport(core, deviceSecrets, listener);
        core.getCounters().registerMetrics(context.metrics());
        core.getCongestion().registerMetrics(context.metrics());
        mqttTransport.registerMetrics(context.metrics());
        Gauge.builder("gridshed.gateway.udp.sessions", udpTransport::getSessionCount)
                .register(context.metrics());
        return new Gateway(
                mqttTransport,
                udpTransport,
                new ConnectorHub(
                        core, deviceSecrets, registers, () -> context.config().nodes()),
                core.getShards().workers());
    }

    public ConnectorHub getConnectorHub() {
        return connectorHub;
    }

    /** Returns whether commands or requests wait in such numbers that background work should give way. */
    public boolean hasBacklog() {
        return shards.stream().anyMatch(GatewayShard::hasBacklog);
    }

    @Override
    public void close() {
        // The UDP threads drive the core, which writes to MQTT connections.
        udpTransport.close();
        mqttTransport.close();
    }
}
