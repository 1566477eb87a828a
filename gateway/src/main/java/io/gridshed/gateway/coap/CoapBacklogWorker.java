package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.session.BacklogEndpoint;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.FromDevice;
import io.gridshed.protocol.session.NodeEndpoint;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.registry.device.DeviceRegistry;

/** Verifies and answers the datagrams of one backlog worker. Only that worker's thread calls it. */
final class CoapBacklogWorker implements DatagramBatches.DatagramHandler {
    private static final int UNKNOWN_KEY_GENERATION = -1;

    private final GatewayClock clock;
    private final GatewayCounters counters;
    private final DeviceRegistry registry;
    private final BacklogWorker worker;
    private final DatagramOutput output;
    private final BacklogEndpoint endpoint;
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);

    CoapBacklogWorker(
            BacklogWorker worker,
            GatewayClock clock,
            GatewayCounters counters,
            DeviceRegistry registry,
            BacklogEndpoint endpoint,
            DatagramOutput output) {
        this.worker = worker;
        this.clock = clock;
        this.counters = counters;
        this.registry = registry;
        this.endpoint = endpoint;
        this.output = output;
    }

    @Override
    public void handleDatagram(int deviceIndex, byte[] array, int offset, int length, PeerAddress sender) {
        header.parseDatagram(array, offset, length);
        // Read before the verification, so that a concurrent rotation cannot attribute the new generation to the old
        // key.
        boolean isKnown = deviceIndex >= 0 && deviceIndex < registry.getDeviceCount();
        int keyGeneration = isKnown ? registry.getKeyGeneration(deviceIndex) : UNKNOWN_KEY_GENERATION;
        switch (endpoint.verifyDatagram(header)) {
            case FromDevice.BacklogUpload upload ->
                handleUpload(deviceIndex, keyGeneration, upload, sender.createCopy());
            case FromDevice.Rejection.NO_SESSION -> {
                counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
                NodeEndpoint.writeRejection(header, writer);
                output.sendDatagram(
                        writer.getArray(), writer.getLength(), sender, clock.getDefaultWriteDeadlineNanos());
            }
            default -> {
                counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
                if (header.needsReset()) {
                    NodeEndpoint.writeReset(header, writer);
                    output.sendDatagram(
                            writer.getArray(), writer.getLength(), sender, clock.getDefaultWriteDeadlineNanos());
                }
            }
        }
    }

    private void handleUpload(int deviceIndex, int keyGeneration, FromDevice.BacklogUpload upload, PeerAddress sender) {
        worker.handleUpload(deviceIndex, keyGeneration, upload.chunk(), (reply, writeDeadlineNanos) -> {
            endpoint.writeUploadReply(upload, PayloadReader.readUploadReply(reply.openReader()), writer);
            output.sendDatagram(writer.getArray(), writer.getLength(), sender, writeDeadlineNanos);
        });
    }
}
