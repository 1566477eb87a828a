package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.session.BacklogEndpoint;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.DeviceKeySource;
import io.gridshed.protocol.session.FromDevice;
import io.gridshed.protocol.session.NodeEndpoint;
import io.gridshed.protocol.session.ProcessSecret;
import io.gridshed.protocol.wire.ByteWriter;
import java.net.InetSocketAddress;

/** Verifies and answers the datagrams of one backlog worker. Only that worker's thread calls it. */
final class CoapBacklogWorker {
    private final GatewayCore core;
    private final BacklogWorker worker;
    private final DatagramOutput output;
    private final BacklogEndpoint endpoint;
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);

    CoapBacklogWorker(
            GatewayCore core, BacklogWorker worker, ProcessSecret secret, DeviceKeySource keys, DatagramOutput output) {
        this.core = core;
        this.worker = worker;
        this.output = output;
        endpoint = new BacklogEndpoint(secret, keys);
    }

    void handleDatagram(byte[] datagram, InetSocketAddress sender) {
        header.parseDatagram(datagram, 0, datagram.length);
        switch (endpoint.verifyDatagram(header)) {
            case FromDevice.BacklogUpload upload ->
                worker.handleUpload(header.getDeviceIndex(), upload.chunk(), (reply, writeDeadlineNanos) -> {
                    endpoint.writeUploadReply(upload, reply, writer);
                    output.sendDatagram(writer.getArray(), writer.getLength(), sender, writeDeadlineNanos);
                });
            case FromDevice.Rejection.NO_SESSION -> {
                core.getCounters().incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
                NodeEndpoint.writeRejection(header, writer);
                output.sendDatagram(writer.getArray(), writer.getLength(), sender, core.getDefaultWriteDeadlineNanos());
            }
            default -> {
                core.getCounters().incrementCount(GatewayCounter.MESSAGES_INVALID);
                if (header.needsReset()) {
                    NodeEndpoint.writeReset(header, writer);
                    output.sendDatagram(
                            writer.getArray(), writer.getLength(), sender, core.getDefaultWriteDeadlineNanos());
                }
            }
        }
    }
}
