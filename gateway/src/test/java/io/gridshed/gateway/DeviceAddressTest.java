package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.gateway.SimulatedCell.Request;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.session.FromNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which requests change the address to which a node pushes. */
class DeviceAddressTest {
    private static final int OTHER_PORT = 40_000;

    private final SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of("push_mode", "primary_only"));
    private final TestDevice device = cell.devices.getFirst();

    @Test
    void takesAddressOfNewestUpload() {
        Request upload = interceptUpload();
        cell.devicePorts.put(0, OTHER_PORT);

        deliverRequest(upload, OTHER_PORT);

        assertPushArrives();
    }

    @Test
    void ignoresAddressOfReplayedUpload() {
        Request upload = interceptUpload();
        deliverRequest(upload, cell.getDeviceAddress(0).getPort());

        deliverRequest(upload, OTHER_PORT);

        assertPushArrives();
    }

    @Test
    void ignoresAddressOfOvertakenRequests() {
        Request upload = interceptUpload();
        Request sync = interceptRequest(MessageKind.SYNC);
        cell.unreachableDeviceCount = 0;
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(2000);

        deliverRequest(upload, OTHER_PORT);
        deliverRequest(sync, OTHER_PORT);

        assertPushArrives();
    }

    @Test
    void pushesToDeviceWhoseSyncWasOvertakenByACopy() {
        cell.unreachableDeviceCount = 1;
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(2000);

        for (Request request : cell.requests) {
            deliverRequest(request, OTHER_PORT);
            deliverRequest(request, cell.getDeviceAddress(0).getPort());
        }

        assertPushArrives();
    }

    @Test
    void pushesToDeviceWhoseSyncsAreOvertakenByCopiesFromChangingAddresses() {
        int devicePort = cell.getDeviceAddress(0).getPort();
        for (int copyPort : new int[] {OTHER_PORT, OTHER_PORT + 1, OTHER_PORT + 1, OTHER_PORT + 2}) {
            Request sync = interceptRequest(MessageKind.SYNC);
            deliverRequest(sync, copyPort);
            deliverRequest(sync, copyPort + 100);
            deliverRequest(sync, devicePort);
        }

        assertPushArrives();
    }

    @Test
    @ExpectedToFail(
            value =
                    "No address is authenticated, so the original from a new address looks like a replay by a third party",
            withExceptions = AssertionError.class)
    void pushesToDeviceWhoseSyncFromANewAddressWasOvertakenByACopy() {
        cell.devicePorts.put(0, OTHER_PORT + 1);
        cell.unreachableDeviceCount = 1;
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(2000);

        for (Request request : cell.requests) {
            deliverRequest(request, OTHER_PORT);
            deliverRequest(request, OTHER_PORT + 1);
        }

        assertPushArrives();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 200})
    void curtailsAndReleasesADeviceAtANewAddressWhoseRequestsAreOvertakenByCopies(int copyCount) {
        cell.devicePorts.put(0, OTHER_PORT);
        cell.unreachableDeviceCount = 1;
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        runWithOvertakingCopies(120_000, copyCount);

        cell.log.curtailAllDevices("E1");
        runWithOvertakingCopies(60_000, copyCount);
        assertThat(device.agent.isCurtailing()).isTrue();

        cell.log.cancelEvent();
        runWithOvertakingCopies(60_000, copyCount);
        assertThat(device.agent.isCurtailing()).isFalse();
    }

    @Test
    void answersReplaysWithNoMoreBytesThanTheyHave() {
        Request sync = interceptRequest(MessageKind.SYNC);
        device.agent.notifyLinkDown(cell.clock.getElapsedMillis());
        deliverRequest(sync, cell.getDeviceAddress(0).getPort());
        cell.log.curtailAllDevices("E".repeat(64));
        cell.runFor(1000);
        List<byte[]> replies = new ArrayList<>();
        cell.datagramListener = datagram -> {
            if (datagram[1] == Coap.CODE_CHANGED) {
                replies.add(datagram);
            }
        };
        long syncCount = cell.sumCounter(GatewayCounter.SYNCS);
        int replayCount = 5000;

        for (int index = 0; index < replayCount; index++) {
            deliverRequest(sync, OTHER_PORT);
            cell.runFor(5);
        }
        cell.runFor(1000);

        assertThat(replies)
                .hasSizeGreaterThan(replayCount / 4)
                .allMatch(reply -> reply.length > sync.datagram().length);
        assertThat(replies.stream().mapToInt(reply -> reply.length).sum())
                .isLessThan(replayCount * sync.datagram().length);
        assertThat(cell.sumCounter(GatewayCounter.SYNCS)).isEqualTo(syncCount);
    }

    @Test
    void answersNoReplayFromTheAddressThatGotTheReply() {
        Request sync = interceptRequest(MessageKind.SYNC);
        device.agent.notifyLinkDown(cell.clock.getElapsedMillis());
        List<byte[]> replies = new ArrayList<>();
        cell.datagramListener = replies::add;

        for (int index = 0; index < 20; index++) {
            deliverRequest(sync, OTHER_PORT);
        }
        cell.runFor(1000);

        assertThat(replies).hasSize(1);
    }

    @Test
    void releasesADeviceWhoseEveryRequestIsOvertakenByCopies() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        assertThat(device.agent.isCurtailing()).isTrue();
        cell.devicePorts.put(0, OTHER_PORT);
        cell.unreachableDeviceCount = 1;
        cell.requests.clear();
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        runWithOvertakingCopies(120_000, 2);
        assertThat(device.agent.isCurtailing()).isTrue();

        cell.log.cancelEvent();
        runWithOvertakingCopies(60_000, 2);

        assertThat(device.agent.isCurtailing()).isFalse();
    }

    @Test
    void answersProbeAfterItsDelayAndIgnoresItsAddress() {
        device.hasProbeSocket = true;
        deliverRequest(interceptRequest(MessageKind.PROBE), OTHER_PORT);
        long dueMillis = cell.clock.getElapsedMillis() + 60_000;

        assertPushArrives();

        cell.runFor(dueMillis - cell.clock.getElapsedMillis() - 10);
        assertThat(cell.sumCounter(GatewayCounter.PUSHES_PROBE)).isZero();
        cell.runFor(1000);
        assertThat(cell.sumCounter(GatewayCounter.PUSHES_PROBE)).isOne();
    }

    /** Each request arrives from {@code copyCount} other addresses before it arrives from the device's. */
    private void runWithOvertakingCopies(int durationMillis, int copyCount) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
            for (Request request : cell.requests) {
                for (int copyNumber = 1; copyNumber <= copyCount; copyNumber++) {
                    deliverRequest(request, OTHER_PORT + copyNumber);
                }
                deliverRequest(request, OTHER_PORT);
            }
            cell.requests.clear();
            cell.runFor(50);
        }
    }

    private Request interceptUpload() {
        device.bufferReadings(2, cell.clock.getEpochMillis());
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        return interceptRequest(MessageKind.UPLOAD);
    }

    /** Drops the device's requests from now on, and returns the next one of {@code kind}. */
    private Request interceptRequest(MessageKind kind) {
        cell.unreachableDeviceCount = 1;
        cell.requests.clear();
        for (int elapsedMillis = 0; cell.requests.isEmpty() && elapsedMillis < 60_000; elapsedMillis += 5) {
            cell.runFor(5);
            cell.requests.removeIf(request -> request.kind() != kind);
        }
        return cell.requests.getFirst();
    }

    private void deliverRequest(Request request, int sourcePort) {
        var source = PeerAddress.fromSocketAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), sourcePort));
        cell.nodes
                .get(SimulatedCell.NODE_LIST.getNodes().indexOf(request.node()))
                .deviceInput
                .receiveDatagram(request.datagram(), request.datagram().length, source);
    }

    private void assertPushArrives() {
        cell.runFor(50);
        cell.log.curtailAllDevices("E1");
        cell.runFor(1000);
        assertThat(cell.transmissions).anyMatch(sent -> sent.message() instanceof FromNode.Push);
    }
}
