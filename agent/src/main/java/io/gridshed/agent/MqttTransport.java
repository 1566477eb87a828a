package io.gridshed.agent;

import io.gridshed.agent.platform.MqttClient;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.Publication;
import org.jspecify.annotations.Nullable;

/**
 * Where the platform reports the events of its {@link MqttClient}. Like every call on the agent, these may change its
 * next deadline.
 */
public final class MqttTransport {
    private final DeviceAgent agent;
    private final DeviceCore core;
    private final MqttConnection connection;

    MqttTransport(DeviceAgent agent, DeviceCore core, MqttConnection connection) {
        this.agent = agent;
        this.core = core;
        this.connection = connection;
    }

    /** The node has acknowledged the subscription. */
    public void notifySubscribed(long nowMillis) {
        connection.markSubscribed(nowMillis);
        agent.advanceTime(nowMillis);
    }

    /** The connection failed or was closed by the node. */
    public void notifyDisconnected(long nowMillis) {
        connection.reconnectToNextNode(nowMillis);
        agent.advanceTime(nowMillis);
    }

    /** Decodes without changing anything, as {@link DeviceAgent#decodeDatagram} does. Null if it is malformed. */
    public @Nullable Downlink decodePublication(Publication publication) {
        return connection.decodePublication(publication);
    }

    public void receiveMessage(Downlink message, long nowMillis) {
        core.advanceTime(nowMillis);
        connection.receiveMessage(message, nowMillis);
        agent.advanceTime(nowMillis);
    }

    /** Returns when the request of a {@link SyncReply} was sent, or {@link DeviceAgent#NOT_OUTSTANDING}. */
    public long findRequestSentMillis(Downlink.SyncResponse response) {
        return connection.findRequestSentMillis(response);
    }
}
