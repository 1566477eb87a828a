package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.MqttTransport;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.agent.platform.MqttClient;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.simulator.fleet.link.HomeLink;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.fleet.mqtt.MqttSession;
import io.gridshed.simulator.fleet.step.DeviceStep.Direction;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.history.LoggedCommand;
import org.jspecify.annotations.Nullable;

/**
 * Connects one boot of an agent to a real MQTT connection, through its home's link. As over TCP, messages stay in
 * order, and a lost packet costs a retransmission. A message that is due while the link is down is lost.
 */
final class MqttAdapter implements MqttClient {
    /** TCP, TLS 1.3, CONNECT and SUBSCRIBE. The real ones run without the link's delay, which is added afterwards. */
    private static final int HANDSHAKE_ROUND_TRIP_COUNT = 4;

    private final SimulatedDevice device;
    private final EventLoop loop;
    private final MqttConnector connector;
    private final MqttTransport transport;
    private @Nullable Connection connection;

    MqttAdapter(SimulatedDevice device, MqttConnector connector, DeviceAgent agent) {
        this.device = device;
        this.connector = connector;
        loop = device.context.loop();
        transport = agent.enableMqttOnly(this, device.getDeviceMillis());
    }

    @Override
    public void openConnection(NodeAddress node, DeviceCredentials credentials, String topicFilter) {
        closeConnection();
        if (device.isLinkUp()) {
            connection = new Connection(node, credentials, topicFilter);
        }
    }

    @Override
    public void publishMessage(MessageKind kind, Publication publication) {
        if (connection != null && device.isLinkUp()) {
            connection.sendPublication(publication, device.getCommandToConfirm(kind));
        }
    }

    @Override
    public void closeConnection() {
        if (connection != null) {
            connection.isOpen = false;
            connection.session.closeSession();
            connection = null;
        }
    }

    /** Ends the connection, and tells the agent. */
    void resetConnection() {
        closeConnection();
        transport.notifyDisconnected(device.getDeviceMillis());
    }

    /** The listener's methods run on an I/O thread, and only hand over to the event loop. */
    private final class Connection implements MqttSession.Listener {
        private final MqttSession session;
        private boolean isOpen = true;
        private long uplinkDueMicros;
        private long downlinkDueMicros;

        Connection(NodeAddress node, DeviceCredentials credentials, String topicFilter) {
            session = connector.openSession(node, credentials, topicFilter, this);
        }

        @Override
        public void onSubscribed() {
            loop.submitAction(() -> {
                downlinkDueMicros = loop.getNowMicros();
                for (int trip = 0; trip < HANDSHAKE_ROUND_TRIP_COUNT; trip++) {
                    downlinkDueMicros += device.link.drawStreamDelayMicros() + device.link.drawStreamDelayMicros();
                }
                deliverToDevice(() -> transport.notifySubscribed(device.getDeviceMillis()));
            });
        }

        @Override
        public void onPublication(Publication publication, long earliestArrivalMicros) {
            loop.submitAction(() -> {
                long inputLagMicros = loop.getNowMicros() - earliestArrivalMicros;
                Downlink message = transport.decodePublication(publication);
                if (message instanceof Downlink.Push push) {
                    device.recorder.logTransmitted(push.command().state(), 0, inputLagMicros);
                } else if (message instanceof Downlink.SyncResponse response) {
                    device.logReply(response.reply(), transport.findRequestSentMillis(response), inputLagMicros);
                }
                if (message != null) {
                    deliverToDevice(() -> transport.receiveMessage(message, device.getDeviceMillis()));
                }
            });
        }

        @Override
        public void onClosed() {
            loop.submitAction(() -> deliverToDevice(MqttAdapter.this::resetConnection));
        }

        void sendPublication(Publication publication, @Nullable LoggedCommand confirmed) {
            long sentMicros = device.link.enqueueUplink(loop.getNowMicros(), publication.payload().length);
            if (sentMicros == HomeLink.DROPPED) {
                return;
            }
            uplinkDueMicros = Math.max(uplinkDueMicros, sentMicros + device.link.drawStreamDelayMicros());
            device.context.network().scheduleDelivery(device, Direction.TO_SERVER, uplinkDueMicros, () -> {
                if (isOpen) {
                    if (confirmed != null) {
                        device.recorder.logConfirmed(confirmed);
                    }
                    session.publishMessage(publication);
                }
            });
        }

        private void deliverToDevice(Runnable agentCall) {
            downlinkDueMicros = Math.max(downlinkDueMicros, loop.getNowMicros() + device.link.drawStreamDelayMicros());
            device.context.network().scheduleDelivery(device, Direction.TO_DEVICE, downlinkDueMicros, () -> {
                if (isOpen) {
                    agentCall.run();
                    device.finishAgentCall();
                }
            });
        }
    }
}
