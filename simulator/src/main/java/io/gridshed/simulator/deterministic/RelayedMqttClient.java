package io.gridshed.simulator.deterministic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.MqttTransport;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.agent.platform.MqttClient;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.gateway.mqtt.MqttBackend;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a home's agent to the MQTT connector of the region that it dials, in place of TLS and MQTT packets. */
final class RelayedMqttClient implements MqttClient {
    private final SimulatedHome home;
    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final SimulatedConnectors connectors;

    /** By process: what pushes to the home's present connection there. */
    private final Map<SimulatedProcess, DeviceLink> pushLinks = new HashMap<>();

    private @Nullable MqttTransport transport;
    private @Nullable Connection connection;
    private int attemptCount;

    RelayedMqttClient(SimulatedHome home, SimulatedCluster cluster, SimulatedConnectors connectors) {
        this.home = home;
        context = home.context;
        this.cluster = cluster;
        this.connectors = connectors;
    }

    void attachAgent(DeviceAgent agent) {
        transport = agent.enableMqttOnly(this, home.getDeviceMillis());
    }

    @Override
    public void openConnection(NodeAddress node, DeviceCredentials credentials, String topicFilter) {
        String region = cluster.getCellProgram(node).getProcess().getHost().getSite();
        var opened = new Connection(
                connectors.getProcess(ConnectorConfig.MQTT_KIND, region, home.address.getPort() + attemptCount++));
        connection = opened;
        opened.sendToConnector(() -> opened.pollLogin(
                opened.backend.startLogin(home.deviceId, credentials.formatKey().getBytes(UTF_8))));
    }

    @Override
    public void publishMessage(MessageKind kind, Publication publication) {
        requireNonNull(connection).sendUplink(new MqttBinding(home.deviceId).decodeUplink(publication));
    }

    @Override
    public void closeConnection() {
        connection = null;
    }

    private boolean isLost() {
        return context.random().drawBoolean(home.getImpairment().lossProbability());
    }

    private final class Connection {
        private final SimulatedConnector connector;
        private final SimulatedProcess process;
        private final MqttBackend backend;
        private final OrderedPath uplink = new OrderedPath(context);
        private final OrderedPath downlink = new OrderedPath(context);
        private @Nullable DeviceIdentity identity;

        Connection(SimulatedConnector connector) {
            this.connector = connector;
            process = connector.getProcess();
            backend = connector.getBackend();
        }

        void pollLogin(MqttBackend.LoginCheck check) {
            if (check.pollState() == BarrierWait.State.PENDING) {
                process.scheduleTask(50 * EventQueue.MILLISECOND, () -> pollLogin(check));
                return;
            }
            identity = check.findIdentity();
            sendToHome(
                    identity == null
                            ? agent -> agent.notifyDisconnected(home.getDeviceMillis())
                            : agent -> agent.notifySubscribed(home.getDeviceMillis()));
        }

        void sendUplink(Uplink message) {
            DeviceLink pushLink =
                    pushLinks.computeIfAbsent(process, _ -> (_, state, deliverByMillis, writeDeadlineNanos) -> {
                        if (connection != null && connection.process.equals(process)) {
                            connection.sendDownlink(
                                    new Downlink.Push(new Command(state.toState(), deliverByMillis)),
                                    writeDeadlineNanos);
                        }
                    });
            sendToConnector(
                    () -> backend.submitUplink(requireNonNull(identity), message, pushLink, this::sendDownlink));
        }

        void sendDownlink(Downlink message, long writeDeadlineNanos) {
            if (!equals(connection)
                    || identity == null
                    || backend.isRevoked(identity)
                    || backend.getMonotonicNanos() - writeDeadlineNanos >= 0) {
                return;
            }
            Command command = switch (message) {
                case Downlink.Push push -> push.command();
                case Downlink.SyncResponse(var _, SyncReply.Current current) -> current.command();
                default -> null;
            };
            String region = command == null
                    ? ""
                    : connector.getSendingRegion(home.deviceId, command.state().sequenceNumber());
            if (command != null) {
                home.recordCommand(
                        process.getHost().getId(),
                        region,
                        command,
                        message instanceof Downlink.SyncResponse response
                                ? requireNonNull(transport).findRequestSentMillis(response)
                                : DeviceAgent.NOT_OUTSTANDING);
            }
            sendToHome(agent -> home.receiveMessage(
                    region, /* redirect= */ null, () -> agent.receiveMessage(message, home.getDeviceMillis())));
        }

        void sendToConnector(Runnable delivery) {
            if (!isLost()) {
                uplink.sendMessage(() -> process.scheduleTask(0, delivery));
            }
        }

        void sendToHome(Consumer<MqttTransport> delivery) {
            downlink.sendMessage(() -> {
                if (equals(connection) && !isLost()) {
                    delivery.accept(requireNonNull(transport));
                    home.scheduleWakeUp();
                }
            });
        }
    }
}
