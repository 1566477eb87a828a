package io.gridshed.protocol.payload;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.SyncRequestView;
import io.gridshed.protocol.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** Decodes a {@link SyncRequest} into its own fields, by the rules of {@link PayloadReader}. Reusable, and not thread-safe. */
public final class SyncRequestDecoder implements SyncRequestView {
    private final StatusDecoder status = new StatusDecoder();
    private final ReadingCursor readings = new ReadingCursor();
    private boolean hasReadings;
    private int flags;
    private int roundTripMillis;
    private int bufferedReadingCount;
    private int nodeListVersion;

    public SyncRequestDecoder readRequest(ByteReader input) {
        status.readStatus(input);
        flags = input.readByte();
        roundTripMillis = PayloadReader.readDelay(input, "roundTripMillis");
        bufferedReadingCount = PayloadReader.readInt(input, "bufferedReadingCount");
        nodeListVersion = (int) input.readBigEndian(Integer.BYTES);
        var _ = PayloadReader.readDelay(input, "reserved");
        int length = input.getRemaining() == 0 ? 0 : input.readInt("readings length", ReadingChunk.MAX_ENCODED_LENGTH);
        hasReadings = length > 0;
        if (hasReadings) {
            readings.openChunk(input.getArray(), input.skipBytes(length), length)
                    .validateRemaining();
        }
        return this;
    }

    public SyncRequest toRequest() {
        return new SyncRequest(
                status.toStatus(),
                isPrimary(),
                isHeartbeat(),
                roundTripMillis,
                bufferedReadingCount,
                nodeListVersion,
                hasReadings ? readings.toChunk() : null);
    }

    /** The bytes of the result are those of the input, not a copy. */
    @Override
    public @Nullable ChunkView readings() {
        return hasReadings ? readings : null;
    }

    @Override
    public StatusDecoder status() {
        return status;
    }

    @Override
    public boolean isPrimary() {
        return (flags & PayloadCodes.PRIMARY_FLAG) != 0;
    }

    @Override
    public boolean isHeartbeat() {
        return (flags & PayloadCodes.HEARTBEAT_FLAG) != 0;
    }

    @Override
    public int roundTripMillis() {
        return roundTripMillis;
    }

    @Override
    public int bufferedReadingCount() {
        return bufferedReadingCount;
    }

    @Override
    public int nodeListVersion() {
        return nodeListVersion;
    }
}
