package io.gridshed.gateway;

import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.MessageClass;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** A device without the agent's rules. Each {@code create} method returns the delivery of a message to the first node. */
final class ScriptedDevice {
    private static final DeviceLink MQTT_LINK = (_, _, _, _) -> {};

    Command lastCommand;

    private final SimulatedCell cell;
    private final int deviceIndex;
    private final DeviceEndpoint endpoint = new DeviceEndpoint();
    private final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final Map<Integer, DeviceSession> sessionsByNumber = new HashMap<>();
    private final ArrayDeque<FromNode.Push> unconfirmedPushes = new ArrayDeque<>();
    private DeviceSession session;
    private int keyGeneration;
    private int helloCount;

    ScriptedDevice(SimulatedCell cell, int deviceIndex) {
        this.cell = cell;
        this.deviceIndex = deviceIndex;
    }

    boolean hasSession() {
        return session != null;
    }

    void setKeyGeneration(int keyGeneration) {
        this.keyGeneration = keyGeneration;
    }

    Runnable createHello(boolean isUrgent, boolean requestsToken) {
        helloCount++;
        DeviceEndpoint.writeHello(getDeviceId(), deviceIndex, helloCount, helloCount, isUrgent, requestsToken, output);
        return createDelivery(/* isBacklog= */ false);
    }

    Runnable createSync(SyncRequest request) {
        endpoint.writeSync(session, request, output);
        return createDelivery(/* isBacklog= */ false);
    }

    Runnable createProbe(int delayMillis) {
        endpoint.writeProbe(session, delayMillis, output);
        return createDelivery(/* isBacklog= */ false);
    }

    Runnable createUpload(ReadingChunk chunk) {
        endpoint.writeUpload(session, chunk, output);
        return createDelivery(/* isBacklog= */ false);
    }

    Runnable createBacklogUpload(ReadingChunk chunk) {
        endpoint.writeBacklogUpload(session, deriveKey(), chunk, output);
        return createDelivery(/* isBacklog= */ true);
    }

    /** Confirms the oldest unconfirmed push, if there is one. */
    Runnable createConfirmation(DeviceStatus status) {
        if (unconfirmedPushes.isEmpty()) {
            return () -> {};
        }
        endpoint.writeConfirmation(unconfirmedPushes.removeFirst(), new Confirmation(status), output);
        return createDelivery(/* isBacklog= */ false);
    }

    /** Submits what the MQTT transport does for a sync. */
    Runnable createMqttSync(SyncRequest request) {
        return () -> {
            GatewayShard shard = getShard();
            shard.selectRequestQueue(deviceIndex, request.roundTripMillis() == 0)
                    .submitTask(() -> shard.handleSync(deviceIndex, keyGeneration, request, MQTT_LINK, (_, _) -> {}));
        };
    }

    Runnable createMqttConfirmation(DeviceStatus status) {
        return () -> {
            GatewayShard shard = getShard();
            shard.getQueue(MessageClass.CONFIRMATION)
                    .submitTask(() -> shard.handleConfirmation(deviceIndex, keyGeneration, status));
        };
    }

    void receiveDatagram(byte[] datagram) {
        if (endpoint.readConnectionId(datagram, 0, datagram.length) != deviceIndex) {
            return;
        }
        switch (endpoint.decodeDatagram(datagram.clone(), 0, datagram.length, sessionsByNumber::get)) {
            case FromNode.HelloReply reply -> {
                session = endpoint.openSession(
                        deriveKey(), reply.challenge(), deviceIndex, reply.sessionNumber(), reply.helloNumber());
                sessionsByNumber.put(reply.sessionNumber(), session);
            }
            case FromNode.NoSession _ -> session = null;
            case FromNode.Push push -> {
                lastCommand = push.command();
                unconfirmedPushes.addLast(push);
            }
            case FromNode.SyncResponse response
            when response.reply() instanceof SyncReply.Current current -> {
                response.session().markEstablished();
                lastCommand = current.command();
            }
            case null, default -> {}
        }
    }

    private Runnable createDelivery(boolean isBacklog) {
        byte[] datagram = output.toByteArray();
        PeerAddress sender = PeerAddress.fromSocketAddress(cell.getDeviceAddress(deviceIndex));
        return () -> {
            SimulatedCell.Node node = cell.nodes.getFirst();
            (isBacklog ? node.backlogInput : node.deviceInput).receiveDatagram(datagram, datagram.length, sender);
        };
    }

    private GatewayShard getShard() {
        return cell.nodes.getFirst().core.getShards().getOwner(deviceIndex);
    }

    private byte[] deriveKey() {
        return new DeviceKeyDeriver(SimulatedCell.DEVICE_SECRETS).deriveKey(getDeviceId(), keyGeneration);
    }

    private String getDeviceId() {
        return MemoryControlLog.getDeviceId(deviceIndex);
    }
}
