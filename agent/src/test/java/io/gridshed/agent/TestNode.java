package io.gridshed.agent;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.protocol.session.BacklogEndpoint;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.FromDevice;
import io.gridshed.protocol.session.NodeEndpoint;
import io.gridshed.protocol.session.ProcessSecret;
import io.gridshed.protocol.session.ReleaseTokenIssuer;
import io.gridshed.protocol.session.SessionTable;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A minimal node on the production endpoints. It answers at once, and pushes only when told to. */
final class TestNode {
    final NodeAddress address;
    final List<MessageKind> receivedKinds = new ArrayList<>();
    boolean isUp = true;
    boolean isAvailable = true;
    int retryAfterMillis = 500;
    boolean isPrimary;
    boolean issuesTokens;
    int lostBacklogCount;
    int lostUploadCount;
    byte[] deviceKey = TestHome.KEY;
    TestHome home;

    private final TestRegion region;
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final MqttBinding binding = new MqttBinding(TestHome.DEVICE_ID);
    private NodeEndpoint endpoint;
    private ReleaseTokenIssuer issuer;
    private BacklogEndpoint backlog;

    TestNode(TestRegion region, NodeAddress address) {
        this.region = region;
        this.address = address;
        restartProcess();
    }

    void restartProcess() {
        var secret = new ProcessSecret(region.network.random);
        endpoint = new NodeEndpoint(secret, new SessionTable(), _ -> deviceKey);
        issuer = new ReleaseTokenIssuer(
                endpoint, _ -> issuesTokens ? deviceKey : null, _ -> region.desired, new SplittableRandom(1));
        backlog = new BacklogEndpoint(secret, _ -> deviceKey);
        isUp = true;
        isPrimary = false;
    }

    long countReceived(MessageKind kind) {
        return receivedKinds.stream().filter(kind::equals).count();
    }

    /** Returns a push of the desired state, or null without a session. */
    byte[] createPush() {
        return endpoint.writePush(0, 0, region.createCommand(), output) == NodeEndpoint.NO_SESSION
                ? null
                : output.toByteArray();
    }

    void pushDesired() {
        if (isUp && createPush() != null) {
            sendOutput();
        }
    }

    void publishDesired() {
        home.deliverPublication(this, binding.encodeDownlink(new Downlink.Push(region.createCommand())));
    }

    void receiveDatagram(TestHome sender, MessageKind kind, byte[] datagram) {
        home = sender;
        receivedKinds.add(kind);
        if (!isUp
                || (kind == MessageKind.BACKLOG_UPLOAD && countReceived(kind) <= lostBacklogCount)
                || (kind == MessageKind.UPLOAD && countReceived(kind) <= lostUploadCount)) {
            return;
        }
        if (header.parseDatagram(datagram, 0, datagram.length) == DatagramHeader.Kind.HELLO) {
            issuer.writeChallenge(header, 0, 0, output);
            sendOutput();
            return;
        }
        boolean isBacklogPort = kind.selectUdpPort(address) == address.backlogPort();
        switch (isBacklogPort ? backlog.verifyDatagram(header) : endpoint.verifyDatagram(header, 0)) {
            case FromDevice.Sync sync -> {
                SyncReply reply = answerSync(sync.request());
                if (!sync.request().isHeartbeat() || hasNews(reply, sync.request())) {
                    endpoint.writeSyncReply(sync.handle(), 0, reply, output);
                    sendOutput();
                }
            }
            case FromDevice.Probe probe -> {
                endpoint.writeSyncReply(probe.handle(), 0, SyncReply.KEEPALIVE_ACK, output);
                byte[] reply = output.toByteArray();
                region.network.scheduleTask(
                        region.network.nowMillis + probe.delayMillis(), () -> home.receiveProbeReply(reply));
            }
            case FromDevice.Upload upload -> {
                endpoint.writeUploadReply(upload.handle(), 0, region.storeChunk(upload.chunk()), output);
                sendOutput();
            }
            case FromDevice.BacklogUpload upload -> {
                backlog.writeUploadReply(upload, region.storeChunk(upload.chunk()), output);
                sendOutput();
            }
            case FromDevice.PushResponse response ->
                region.lastStatus = response.confirmation().status();
            case FromDevice.Rejection rejection -> {
                if (rejection == FromDevice.Rejection.NO_SESSION) {
                    issuer.writeRejection(header, 0, output);
                    sendOutput();
                }
            }
        }
    }

    void receivePublication(TestHome sender, Publication publication) {
        home = sender;
        if (!isUp) {
            return;
        }
        switch (binding.decodeUplink(publication)) {
            case Uplink.Sync sync ->
                sender.deliverPublication(
                        this,
                        binding.encodeDownlink(
                                new Downlink.SyncResponse(sync.requestId(), answerSync(sync.request()))));
            case Uplink.Upload upload ->
                sender.deliverPublication(
                        this, binding.encodeDownlink(new Downlink.UploadResponse(region.storeChunk(upload.chunk()))));
            case Uplink.PushResponse response ->
                region.lastStatus = response.confirmation().status();
        }
    }

    private static boolean hasNews(SyncReply reply, SyncRequest request) {
        return reply instanceof SyncReply.Current current
                ? current.nodeList() != null
                        || !current.command()
                                .state()
                                .sequenceNumber()
                                .equals(request.status().appliedSequenceNumber())
                : !(reply instanceof SyncReply.KeepaliveAck);
    }

    private SyncReply answerSync(SyncRequest request) {
        isPrimary = request.isPrimary();
        region.lastStatus = request.status();
        StoredRange storedRange = request.readings() == null ? null : storeCarriedReadings(request.readings());
        if (region.redirectTarget != null) {
            return new SyncReply.Redirect(region.redirectTarget);
        }
        if (!isAvailable) {
            return new SyncReply.Unavailable(retryAfterMillis);
        }
        NodeList nodeList = request.nodeListVersion() == region.nodeList.getVersion() ? null : region.nodeList;
        return isPrimary
                ? new SyncReply.Current(
                        region.getTimeMillis(),
                        region.createCommand(),
                        region.credit,
                        nodeList,
                        region.requestIntervalMillis,
                        storedRange)
                : SyncReply.KEEPALIVE_ACK;
    }

    /** Acknowledges only what an earlier sync stored. */
    private StoredRange storeCarriedReadings(ReadingChunk chunk) {
        List<Reading> readings = chunk.toReadings();
        int storedCount = (int)
                readings.stream().takeWhile(region.storedReadings::contains).count();
        if (region.acceptsReadings) {
            region.storedReadings.addAll(readings.subList(storedCount, readings.size()));
        }
        return storedCount == 0 ? null : new StoredRange(chunk.getFirstIntervalStartMillis(), storedCount);
    }

    private void sendOutput() {
        byte[] datagram = output.toByteArray();
        region.network.transmitDatagram(
                /* isUplink= */ false, datagram.length, () -> home.receiveDatagram(address, datagram));
    }
}
