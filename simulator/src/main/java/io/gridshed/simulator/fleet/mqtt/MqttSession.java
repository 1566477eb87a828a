package io.gridshed.simulator.fleet.mqtt;

import io.gridshed.protocol.mqtt.Publication;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;

/** One MQTT connection. Thread-safe, and no method blocks. */
public final class MqttSession {
    private final Channel channel;

    /** Is called on an I/O thread. */
    public interface Listener {
        void onSubscribed();

        /** @param earliestArrivalMicros the reference time before which {@code publication} was not in the socket */
        void onPublication(Publication publication, long earliestArrivalMicros);

        /** The connection has ended or failed, for any reason. */
        void onClosed();
    }

    MqttSession(Channel channel) {
        this.channel = channel;
    }

    /** Publishes at QoS 0, or drops the message if the node is not reading. */
    public void publishMessage(Publication publication) {
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(MqttMessageBuilders.publish()
                    .topicName(publication.topic())
                    .qos(MqttQoS.AT_MOST_ONCE)
                    .payload(Unpooled.wrappedBuffer(publication.payload()))
                    .build());
        }
    }

    public void closeSession() {
        MqttConnector.closeChannel(channel);
    }
}
