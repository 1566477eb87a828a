package io.gridshed.agent;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadReply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The state that the nodes of one region share, for a single device. */
final class TestRegion {
    static final long LEASE_MILLIS = 600_000;

    final TestNetwork network;
    final List<Reading> storedReadings = new ArrayList<>();
    String eventId = "E1";
    NodeList nodeList;
    NodeList redirectTarget;
    DesiredState desired = DesiredState.createIdle(new SequenceNumber(1, 1));
    UploadCredit credit = new UploadCredit(1000, 0);
    DeviceStatus lastStatus;
    boolean acceptsReadings = true;
    int requestIntervalMillis;
    long clockOffsetMillis;

    TestRegion(TestNetwork network, String... hosts) {
        this.network = network;
        setHosts(hosts);
    }

    void setHosts(String... hosts) {
        nodeList = new NodeList(
                Stream.of(hosts).map(host -> new NodeAddress(host, 1, 2, 3)).toList());
        nodeList.getNodes()
                .forEach(address -> network.nodes.computeIfAbsent(address, _ -> new TestNode(this, address)));
    }

    TestNode getNode(int rank) {
        return network.nodes.get(nodeList.getRankedNode(TestHome.DEVICE_ID, rank));
    }

    List<TestNode> getNodes() {
        return nodeList.getNodes().stream().map(network.nodes::get).toList();
    }

    long getTimeMillis() {
        return network.nowMillis + clockOffsetMillis;
    }

    Command createCommand() {
        return new Command(desired, getTimeMillis() + Command.DELIVERY_WINDOW_MILLIS);
    }

    void setCurtailment() {
        setDesired(new Action.WaterHeaterShed(), 0, network.nowMillis + LEASE_MILLIS);
    }

    void setRelease(long releaseAtMillis) {
        setDesired(new Action.Release(releaseAtMillis), 0, 0);
    }

    void setDesired(Action action, long notBeforeMillis, long expiresAtMillis) {
        desired = new DesiredState(
                new SequenceNumber(1, desired.sequenceNumber().index() + 1),
                eventId,
                1,
                action,
                ComfortLimit.APPLIANCE_DEFAULT,
                notBeforeMillis,
                expiresAtMillis);
    }

    UploadReply storeChunk(ReadingChunk chunk) {
        if (acceptsReadings) {
            storedReadings.addAll(chunk.toReadings());
        }
        return new UploadReply(
                chunk.getFirstIntervalStartMillis(), acceptsReadings ? chunk.getReadingCount() : 0, credit);
    }
}
