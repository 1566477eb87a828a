package io.gridshed.gateway.mqtt;

import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.wire.ByteWriter;
import io.netty.handler.codec.mqtt.MqttMessageType;
import java.nio.charset.StandardCharsets;

/** Frames a PUBLISH packet at QoS 0 without properties in one buffer, where Netty's encoder takes three. */
final class PublishPackets {
    private static final int FIRST_BYTE = MqttMessageType.PUBLISH.value() << 4;
    private static final int MAX_FIXED_HEADER_LENGTH = 5;

    private PublishPackets() {}

    static ByteWriter encodePacket(Publication publication, boolean isVersion5) {
        byte[] topic = publication.topic().getBytes(StandardCharsets.UTF_8);
        int propertyLengthBytes = isVersion5 ? 1 : 0;
        int remainingLength = Short.BYTES + topic.length + propertyLengthBytes + publication.payload().length;
        return new ByteWriter(MAX_FIXED_HEADER_LENGTH + remainingLength)
                .writeByte(FIRST_BYTE)
                .writeVarint(remainingLength)
                .writeBigEndian(topic.length, Short.BYTES)
                .writeBytes(topic)
                .writeBigEndian(0, propertyLengthBytes)
                .writeBytes(publication.payload());
    }
}
