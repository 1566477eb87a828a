package io.gridshed.agent.platform;

import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.mqtt.Publication;

/**
 * The device's MQTT library, with at most one connection and no reconnection of its own. No method blocks or calls back
 * into the agent; the platform reports what happens later to {@link io.gridshed.agent.MqttTransport}.
 */
public interface MqttClient {
    /**
     * Opens a TLS connection to the node's MQTT port, verifies the node's certificate, logs in with the device's
     * identifier and {@link DeviceCredentials#formatKey()}, and subscribes to {@code topicFilter}.
     */
    void openConnection(NodeAddress node, DeviceCredentials credentials, String topicFilter);

    /** Publishes at QoS 0. The agent repeats what is not answered. */
    void publishMessage(MessageKind kind, Publication publication);

    /** Closes the connection or abandons the attempt. The platform reports nothing more about it. */
    void closeConnection();
}
