package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.gateway.coap.CoapBinding;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.SimulatedDigestStreams;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayDependencies;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Counts what a node allocates between its system calls, with two shards on this thread and a real socket. */
@EnabledOnOs(
        value = OS.LINUX,
        architectures = {"amd64", "aarch64"},
        disabledReason = "The portable socket allocates")
class AllocationTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final InetSocketAddress LOOPBACK = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    private static final int DEVICE_COUNT = 128;
    private static final int CYCLE_COUNT = 6;
    private static final int INTERVAL_SECONDS = TestDevice.INTERVAL_SECONDS;

    /** The batch that the readings log takes over holds 16 bytes of each, in an array that grows by doubling. */
    private static final int MAX_BYTES_PER_NEW_READING = 80;

    /** Each shard iterates over the changed devices. An object per device would take at least 2,048 bytes. */
    private static final long MAX_BYTES_PER_CHANGE = 256;

    private enum Phase {
        ANSWERED_SYNCS,
        STANDBY_SYNCS,
        REPEATED_READINGS,
        CURTAILMENTS,
        RELEASES,
        NEW_READINGS
    }

    private final SimulatedClock clock = new SimulatedClock();
    private final MemoryControlLog log = new MemoryControlLog(clock, DEVICE_COUNT);
    private final DeviceEndpoint endpoint = new DeviceEndpoint();
    private final ByteWriter writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final DeviceSession[] sessions = new DeviceSession[DEVICE_COUNT];
    private final SequenceNumber[] appliedNumbers = new SequenceNumber[DEVICE_COUNT];

    /** The least of all cycles, since the first grow the pools and the JVM may link a call site in any. */
    private final Map<Phase, Long> minBytesByPhase = new EnumMap<>(Phase.class);

    private BatchSocket nodeSocket;
    private BatchSocket deviceSocket;
    private PeerAddress nodeAddress;
    private GatewayCore core;
    private SimulatedDigestStreams digestStreams;
    private Worker[] shards;
    private DatagramInput input;
    private long nodeReceivedCount;
    private long deviceReceivedCount;
    private long allocatedBytes;

    @BeforeEach
    void connectDevices() throws IOException {
        nodeSocket = SocketProvider.LINUX
                .bindSockets(new InetSocketAddress(0), "127.0.0.1", 1, clock::getMonotonicNanos)
                .getFirst();
        deviceSocket = SocketProvider.LINUX
                .bindSockets(LOOPBACK, "127.0.0.1", 1, () -> 0)
                .getFirst();
        nodeAddress =
                PeerAddress.fromSocketAddress(new InetSocketAddress(LOOPBACK.getAddress(), nodeSocket.getLocalPort()));
        NodeList nodes = SimulatedCell.NODE_LIST;
        MemoryControlLog.Replica control = log.addReplica(Runnable::run);
        var digests = new DigestExchange(
                new NodeRanks(
                        nodes, nodes.getNodes().getFirst(), control.getState().getRegistry()),
                clock);
        digestStreams = new SimulatedDigestStreams(digests);
        var sink = new MemoryReadingSink(task -> clock.scheduleTask(1, task));
        core = GatewayCore.createCore(
                GatewaySettings.DEFAULTS,
                /* processorCount= */ 3,
                new GatewayDependencies(control, digests, sink, clock, "north", Map.of("north", nodes)));
        shards = core.getShards().workers().toArray(Worker[]::new);
        input = new CoapBinding(
                        core, SimulatedCell.DEVICE_SECRETS, new SplittableRandom(1), _ -> nodeSocket, _ -> nodeSocket)
                .createDeviceInput();
        Arrays.setAll(
                appliedNumbers,
                index -> control.getState().getShadows().getDesiredState(index).sequenceNumber());
        for (int index = 0; index < DEVICE_COUNT; index++) {
            DeviceEndpoint.writeHello(MemoryControlLog.getDeviceId(index), index, 0, 0, false, false, writer);
            sendToNode();
        }
        runAndExpectDatagrams(DEVICE_COUNT);
    }

    @AfterEach
    void closeSockets() {
        nodeSocket.close();
        deviceSocket.close();
    }

    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void allocatesNothingButTheBatchOfNewReadings() {
        for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
            String eventId = "E" + cycle;
            ReadingChunk oneReading = createChunk(2 * cycle, 1);
            ReadingChunk twoReadings = createChunk(2 * cycle, 2);
            measurePhase(
                    Phase.ANSWERED_SYNCS,
                    DEVICE_COUNT,
                    () -> sendSyncs(/* isPrimary= */ true, /* isHeartbeat= */ false, null));
            measurePhase(
                    Phase.STANDBY_SYNCS,
                    DEVICE_COUNT,
                    () -> sendSyncs(/* isPrimary= */ false, /* isHeartbeat= */ false, null));
            sendSyncs(/* isPrimary= */ true, /* isHeartbeat= */ true, oneReading);
            runAndExpectDatagrams(0);
            measurePhase(
                    Phase.NEW_READINGS,
                    0,
                    () -> sendSyncs(/* isPrimary= */ true, /* isHeartbeat= */ true, twoReadings));
            measurePhase(
                    Phase.REPEATED_READINGS,
                    DEVICE_COUNT,
                    () -> sendSyncs(/* isPrimary= */ true, /* isHeartbeat= */ false, twoReadings));
            measurePhase(Phase.CURTAILMENTS, DEVICE_COUNT, () -> log.curtailAllDevices(eventId));
            measurePhase(Phase.RELEASES, DEVICE_COUNT, log::cancelEvent);
        }

        assertThat(core.getCounters().getCount(GatewayCounter.CONFIRMATIONS))
                .isEqualTo(2L * CYCLE_COUNT * DEVICE_COUNT);
        assertThat(core.getCounters().getCount(GatewayCounter.READINGS_ACKNOWLEDGED))
                .isEqualTo(2L * CYCLE_COUNT * DEVICE_COUNT);
        assertThat(minBytesByPhase.remove(Phase.NEW_READINGS))
                .isBetween(1L, (long) MAX_BYTES_PER_NEW_READING * DEVICE_COUNT);
        assertThat(minBytesByPhase.remove(Phase.CURTAILMENTS)).isLessThanOrEqualTo(MAX_BYTES_PER_CHANGE);
        assertThat(minBytesByPhase.remove(Phase.RELEASES)).isLessThanOrEqualTo(MAX_BYTES_PER_CHANGE);
        assertThat(minBytesByPhase.values()).as("%s", minBytesByPhase).containsOnly(0L);
    }

    private void measurePhase(Phase phase, int expectedDatagramCount, Runnable trigger) {
        allocatedBytes = 0;
        trigger.run();
        runAndExpectDatagrams(expectedDatagramCount);
        minBytesByPhase.merge(phase, allocatedBytes, Math::min);
    }

    /** Barriers and digests allocate at a rate that does not depend on the datagrams, so they are not counted. */
    private void runAndExpectDatagrams(int expectedDatagramCount) {
        long expectedTotal = deviceReceivedCount + expectedDatagramCount;
        for (int step = 0; step < 10; step++) {
            clock.advanceBy(1000);
            core.getBarriers().startWait().pollState();
            digestStreams.sendDigestsIfDue(clock.getElapsedMillis());
            do {
                deviceSocket.flushDatagrams();
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                runNode();
                allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            } while (runDevices());
        }
        assertThat(deviceReceivedCount).isEqualTo(expectedTotal);
    }

    private void runNode() {
        while (nodeReceivedCount < deviceSocket.getSentCount()) {
            nodeReceivedCount += nodeSocket.receiveDatagrams(input);
        }
        input.flushDatagrams();
        for (Worker shard : shards) {
            while (shard.runOnce()) {
                nodeSocket.flushDatagrams();
            }
        }
        nodeSocket.flushDatagrams();
    }

    /** Returns whether any device received a datagram. */
    private boolean runDevices() {
        long initialCount = deviceReceivedCount;
        while (deviceReceivedCount < nodeSocket.getSentCount()) {
            deviceReceivedCount += deviceSocket.receiveDatagrams((array, length, _) -> receiveAtDevice(array, length));
        }
        return deviceReceivedCount > initialCount;
    }

    private void receiveAtDevice(byte[] array, int length) {
        int index = (int) endpoint.readConnectionId(array, 0, length);
        FromNode message = endpoint.decodeDatagram(array, 0, length, _ -> sessions[index]);
        if (message instanceof FromNode.HelloReply hello) {
            byte[] key = new DeviceKeyDeriver(SimulatedCell.DEVICE_SECRETS)
                    .deriveKey(MemoryControlLog.getDeviceId(index), 0);
            sessions[index] = endpoint.openSession(key, hello.challenge(), index, 0, 1);
        } else if (message instanceof FromNode.Push push) {
            appliedNumbers[index] = push.command().state().sequenceNumber();
            endpoint.writeConfirmation(push, new Confirmation(createStatus(index)), writer);
            sendToNode();
        } else if (((FromNode.SyncResponse) message).reply() instanceof SyncReply.Current current) {
            appliedNumbers[index] = current.command().state().sequenceNumber();
            sessions[index].markEstablished();
        }
    }

    private void sendSyncs(boolean isPrimary, boolean isHeartbeat, ReadingChunk readings) {
        for (int index = 0; index < DEVICE_COUNT; index++) {
            var request = new SyncRequest(
                    createStatus(index),
                    isPrimary,
                    isHeartbeat,
                    100,
                    0,
                    SimulatedCell.NODE_LIST.getVersion(),
                    readings);
            endpoint.writeSync(sessions[index], request, writer);
            sendToNode();
        }
    }

    private void sendToNode() {
        deviceSocket.sendDatagram(writer.getArray(), writer.getLength(), nodeAddress, /* writeDeadlineNanos= */ 1);
    }

    private DeviceStatus createStatus(int index) {
        return new DeviceStatus(appliedNumbers[index], false, false, 0, 0, 0, 1500);
    }

    private static ReadingChunk createChunk(int firstInterval, int readingCount) {
        var builder = new ReadingChunk.Builder(INTERVAL_SECONDS);
        for (int interval = firstInterval; interval < firstInterval + readingCount; interval++) {
            builder.tryAdd(1_800_000_000_000L + 1000L * INTERVAL_SECONDS * interval, 25, 0, 0, 0);
        }
        return builder.build();
    }
}
