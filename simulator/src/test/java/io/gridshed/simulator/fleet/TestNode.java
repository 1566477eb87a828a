package io.gridshed.simulator.fleet;

import com.google.common.collect.Maps;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.session.BacklogEndpoint;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.DeviceKeySource;
import io.gridshed.protocol.session.FromDevice;
import io.gridshed.protocol.session.NodeEndpoint;
import io.gridshed.protocol.session.ProcessSecret;
import io.gridshed.protocol.session.SessionTable;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A minimal node on loopback that gives one desired state to all devices, and keeps the first value of each reading. */
final class TestNode implements AutoCloseable {
    private static final UploadCredit CREDIT = new UploadCredit(1000, 0);

    private final DeviceKeyDeriver deriver =
            new DeviceKeyDeriver(List.of(new Secret(new byte[Secret.LENGTH], Secret.Scope.SHARED)));
    private final DeviceKeySource keys = device -> deriver.deriveKey(Population.formatDeviceId(device), 0);
    private final ProcessSecret secret = new ProcessSecret(new SecureRandom());
    private final NodeEndpoint endpoint = new NodeEndpoint(secret, new SessionTable(), keys);
    private final BacklogEndpoint backlogEndpoint = new BacklogEndpoint(secret, keys);
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final DatagramSocket deviceSocket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    private final DatagramSocket backlogSocket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    private final Map<Integer, SocketAddress> addresses = new HashMap<>();
    private final Map<Integer, Map<Long, Integer>> readings = new HashMap<>();
    private final Set<Integer> handshakeDevices = new HashSet<>();
    private final Map<Integer, SocketAddress> firstAddresses = new HashMap<>();
    private final Population population;
    private final int ignoredDevice;
    private DesiredState state = DesiredState.createIdle(new SequenceNumber(1, 1));

    /** @param ignoredDevice the device whose hellos get no answer, or -1 */
    TestNode(Population population, int ignoredDevice) throws IOException {
        this.ignoredDevice = ignoredDevice;
        this.population = population;
        Thread.ofPlatform().daemon().start(() -> serveSocket(deviceSocket, false));
        Thread.ofPlatform().daemon().start(() -> serveSocket(backlogSocket, true));
    }

    Path writeCredentials(Path file) throws IOException {
        var address = new NodeAddress("127.0.0.1", deviceSocket.getLocalPort(), backlogSocket.getLocalPort(), 1);
        var text = new StringBuilder("device_id,key,bootstrap_nodes\n");
        IntStream.range(0, population.getDeviceCount())
                .forEach(device -> text.append("%s,%s,%s\n"
                        .formatted(
                                Population.formatDeviceId(device),
                                HexFormat.of().formatHex(keys.findKey(device)),
                                address)));
        return Files.writeString(file, text);
    }

    /** Sets the state, and pushes it once to each device. */
    synchronized void pushState(DesiredState newState) throws IOException {
        state = newState;
        sendPushes(state, addresses);
    }

    private void sendPushes(DesiredState pushedState, Map<Integer, SocketAddress> destinations) throws IOException {
        for (var entry : destinations.entrySet()) {
            endpoint.writePush(entry.getKey(), entry.getKey(), createCommand(pushedState), output);
            sendOutput(deviceSocket, entry.getValue());
        }
    }

    /** Pushes {@code pushedState}, which no sync reply repeats, to the address of each device's first sync. */
    synchronized void pushToFirstAddresses(DesiredState pushedState) throws IOException {
        sendPushes(pushedState, firstAddresses);
    }

    /** Counts the devices whose last sync came from another address than their first. */
    synchronized long countChangedAddresses() {
        return Maps.difference(firstAddresses, addresses).entriesDiffering().size();
    }

    /** Returns watt-hours by interval start. */
    synchronized NavigableMap<Long, Integer> getReadings(int device) {
        return new TreeMap<>(readings.getOrDefault(device, Map.of()));
    }

    /** Counts the devices that have started a handshake since the last {@link #clearHandshakes}. */
    synchronized int countHandshakeDevices() {
        return handshakeDevices.size();
    }

    synchronized void clearHandshakes() {
        handshakeDevices.clear();
    }

    @Override
    public void close() {
        deviceSocket.close();
        backlogSocket.close();
    }

    private void serveSocket(DatagramSocket socket, boolean isBacklog) {
        try {
            while (true) {
                var packet = new DatagramPacket(new byte[Coap.MAX_DATAGRAM_LENGTH], Coap.MAX_DATAGRAM_LENGTH);
                socket.receive(packet);
                synchronized (this) {
                    if (writeReply(packet, isBacklog)) {
                        sendOutput(socket, packet.getSocketAddress());
                    }
                }
            }
        } catch (IOException _) {
            // The socket was closed.
        }
    }

    private boolean writeReply(DatagramPacket packet, boolean isBacklog) {
        if (header.parseDatagram(packet.getData(), 0, packet.getLength()) == DatagramHeader.Kind.HELLO) {
            int device = population.findDevice(header.getDeviceId());
            handshakeDevices.add(device);
            endpoint.writeChallenge(header, device, device, output);
            return device != ignoredDevice;
        }
        int device = header.getDeviceIndex();
        return switch (isBacklog ? backlogEndpoint.verifyDatagram(header) : endpoint.verifyDatagram(header, device)) {
            case FromDevice.Sync sync -> {
                firstAddresses.putIfAbsent(device, packet.getSocketAddress());
                addresses.put(device, packet.getSocketAddress());
                var reply =
                        new SyncReply.Current(ReferenceClock.getMicros() / 1000, createCommand(state), CREDIT, null);
                yield endpoint.writeSyncReply(sync.handle(), device, reply, output);
            }
            case FromDevice.Upload upload ->
                endpoint.writeUploadReply(upload.handle(), device, storeChunk(device, upload.chunk()), output);
            case FromDevice.BacklogUpload upload -> {
                backlogEndpoint.writeUploadReply(upload, storeChunk(device, upload.chunk()), output);
                yield true;
            }
            default -> false;
        };
    }

    private UploadReply storeChunk(int device, ReadingChunk chunk) {
        for (Reading reading : chunk.toReadings()) {
            readings.computeIfAbsent(device, _ -> new HashMap<>())
                    .putIfAbsent(reading.intervalStartMillis(), reading.energyWattHours());
        }
        return new UploadReply(chunk.getFirstIntervalStartMillis(), chunk.getReadingCount(), CREDIT);
    }

    private static Command createCommand(DesiredState state) {
        return new Command(state, ReferenceClock.getMicros() / 1000 + 600_000);
    }

    private void sendOutput(DatagramSocket socket, SocketAddress destination) throws IOException {
        socket.send(new DatagramPacket(output.getArray(), output.getLength(), destination));
    }
}
