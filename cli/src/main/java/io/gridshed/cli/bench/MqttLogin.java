package io.gridshed.cli.bench;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;

/** A device of its own that logs in at one node's MQTT port. */
final class MqttLogin {
    private static final String DEVICE_ID = "login-probe";
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final byte[] CONNACK_ACCEPTED = {0x20, 2, 0, 0};

    private final NodeConfig node;
    private final SSLContext tls;
    private final byte[] connectPacket;

    /** Enrolls the device in the region of {@code node}. */
    MqttLogin(ClusterDirectory directory, OperatorClient center, NodeConfig node, Path workDirectory)
            throws IOException {
        this.node = node;
        tls = KeyFiles.createClientContext(directory.getSecrets().getAuthorityCertificateFile());
        Path deviceFile = Files.writeString(
                workDirectory.resolve("login-device.csv"),
                "device_id,region,device_type,rated_kw\n%s,%s,thermostat,1\n".formatted(DEVICE_ID, node.site()));
        center.importDevices(deviceFile, /* isDryRun= */ false, _ -> {});
        var credentials = new ByteArrayOutputStream();
        center.exportCredentials(List.of(DEVICE_ID), credentials);
        try (var reader = CsvReader.openReader(
                new ByteArrayInputStream(credentials.toByteArray()), "credentials", List.of("key"))) {
            Column key = reader.getColumn("key");
            if (!reader.nextRow()) {
                throw new IOException("device_id=" + DEVICE_ID + " has no credentials");
            }
            connectPacket = encodeConnectPacket(key.getText());
        }
    }

    void logInDevice() throws IOException {
        try (Socket socket = tls.getSocketFactory().createSocket()) {
            socket.connect(new InetSocketAddress(node.publicHost(), node.getPort(NodePort.MQTT)), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write(connectPacket);
            byte[] reply = socket.getInputStream().readNBytes(CONNACK_ACCEPTED.length);
            if (!Arrays.equals(reply, CONNACK_ACCEPTED)) {
                throw new IOException("node=" + node.id() + " answered a login with " + Arrays.toString(reply));
            }
        }
    }

    private static byte[] encodeConnectPacket(String key) {
        var encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
        encoder.writeOutbound(MqttMessageBuilders.connect()
                .clientId(DEVICE_ID)
                .cleanSession(true)
                .keepAlive(60)
                .username(DEVICE_ID)
                .password(key.getBytes(StandardCharsets.US_ASCII))
                .build());
        ByteBuf packet = encoder.readOutbound();
        byte[] bytes = ByteBufUtil.getBytes(packet);
        packet.release();
        return bytes;
    }
}
