package io.gridshed.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header that precedes each entry in the Raft log.
 *
 * @param proposerId random for each start of a replica
 * @param sequence identifies the proposal at its proposer
 * @param term the entry is void unless the leader appended it in this term
 * @param hasPayload false for a no-op, which the state machine does not see
 */
public record Envelope(long proposerId, long sequence, long term, boolean hasPayload) {
    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 + 3 * Long.BYTES;

    public static byte[] encodeEnvelope(long proposerId, long sequence, long term, byte @Nullable [] payload) {
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + (payload == null ? 0 : payload.length))
                .put(FORMAT_VERSION)
                .putLong(proposerId)
                .putLong(sequence)
                .putLong(term)
                .put((byte) (payload == null ? 0 : 1));
        return (payload == null ? buffer : buffer.put(payload)).array();
    }

    /** Reads the header and leaves {@code buffer} at the payload. */
    public static Envelope decodeEnvelope(ByteBuffer buffer) {
        byte formatVersion = buffer.get();
        checkState(formatVersion == FORMAT_VERSION, "Log entry has unsupported formatVersion=%s", formatVersion);
        return new Envelope(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.get() != 0);
    }
}
