package io.gridshed.gateway.shard;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;

/** Encodes the sync replies that carry no state. Callers must not modify the constants. */
final class SyncPayloads {
    static final ByteWriter KEEPALIVE_ACK = encodeReply(SyncReply.KEEPALIVE_ACK);
    static final ByteWriter UNAVAILABLE = encodeReply(new SyncReply.Unavailable(1000));

    private SyncPayloads() {}

    static ByteWriter encodeReply(SyncReply reply) {
        var payload = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
        PayloadWriter.writeSyncReply(payload, reply);
        return payload;
    }
}
