package io.gridshed.gateway.coap;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.junit.jupiter.api.Test;

class StartupRequestsTest {
    @Test
    void dropsOldestRequestsWhenFullAndRecordsNothingAfterStop() {
        var hello = new ByteWriter(255);
        DeviceEndpoint.writeHello("meter-17", 1, 1, 1, /* isUrgent= */ true, /* requestsToken= */ true, hello);
        byte[] paddedHello = hello.getArray();
        var requests = new StartupRequests();
        var sender = new PeerAddress();
        int requestCount = 300_000;
        for (int number = 1; number <= requestCount; number++) {
            sender.setAddress(-1, number, 65_535, PeerAddress.MAX_LOCAL_INDEX);
            requests.tryRecord(paddedHello, paddedHello.length, sender);
        }

        StartupRequests.Recording recording = requests.stopRecording();
        var positions = new IntArrayList();
        recording.forEachPosition(positions::add);

        assertThat(recording.chunks()).hasSize(StartupRequests.MAX_CHUNK_COUNT);
        assertThat(recording.readRequest(positions.getInt(0)).sender().getHostLow())
                .isGreaterThan(1)
                .isEqualTo(requestCount - positions.size() + 1);
        assertThat(recording.readRequest(positions.topInt()))
                .usingRecursiveComparison()
                .isEqualTo(new StartupRequests.Request(paddedHello, sender));
        assertThat(requests.tryRecord(paddedHello, paddedHello.length, sender)).isFalse();
    }
}
