package io.gridshed.protocol.session;

import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.oscore.OscoreContext;

/** The result of verifying a protected datagram at a node. The records are authentic and do not refer to its array. */
public sealed interface FromDevice {
    /**
     * A sync that is not a replay.
     *
     * @param isNewest whether no later request of this session has arrived. Only then may the node take the device's
     *     address and role from it.
     */
    record Sync(RequestHandle handle, SyncRequest request, boolean isNewest) implements FromDevice {}

    /** Current readings on the device port, not a replay. {@code isNewest} is as in {@link Sync}. */
    record Upload(RequestHandle handle, ReadingChunk chunk, boolean isNewest) implements FromDevice {}

    /** A request for a keepalive acknowledgement after a delay. Its source is not the address of the session. */
    record Probe(RequestHandle handle, int delayMillis) implements FromDevice {}

    /** Readings on the backlog port. It may be a replay, which the store's deduplication makes harmless. */
    record BacklogUpload(RequestHandle handle, ReadingChunk chunk, OscoreContext context) implements FromDevice {}

    /** The first answer to the push for which {@link NodeEndpoint#writePush} returned {@code pushNumber}. */
    record PushResponse(int pushNumber, Confirmation confirmation) implements FromDevice {}

    /** The datagram delivers nothing. */
    enum Rejection implements FromDevice {
        /** A request that no session verifies. Answer it with {@code writeRejection}. */
        NO_SESSION,
        /** A response that no session verifies. Drop it. */
        UNAUTHENTIC,
        /** A duplicate, or older than the replay window. Drop it. */
        REPLAY,
        /** It violates the protocol. Drop it. */
        MALFORMED
    }
}
