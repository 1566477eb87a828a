package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.wire.ByteWriter;

/**
 * Stores the readings that a shard's syncs carry. A device repeats them in each sync until a reply acknowledges them,
 * so no reply waits for a commit.
 */
final class SyncReadings {
    private final UploadBatcher uploads;
    private final ReadingFingerprints fingerprints;
    private final ReadingCursor cursor = new ReadingCursor();
    private final ByteWriter remainderBytes = new ByteWriter(ReadingChunk.MAX_ENCODED_LENGTH);
    private final ReadingCursor remainderCursor = new ReadingCursor();
    private ReadingChunk.Builder builder = new ReadingChunk.Builder(1);
    private int builderIntervalSeconds = 1;

    SyncReadings(UploadBatcher uploads) {
        this.uploads = uploads;
        fingerprints = uploads.getFingerprints();
    }

    /** Returns how many of the first readings of {@code chunk} are durable, and submits the rest unless they are in flight. */
    int addReadings(int deviceIndex, int keyGeneration, ChunkView chunk, boolean isHeartbeat, long nowMillis) {
        if (chunk.getReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT) {
            return 0;
        }
        int storedCount = fingerprints.countStoredReadings(deviceIndex, chunk);
        if (storedCount == chunk.getReadingCount()) {
            return storedCount;
        }
        ChunkView remainder = storedCount == 0 ? chunk : skipReadings(chunk, storedCount);
        // After a reply, the device's next chunk starts with the remainder.
        ChunkView nextChunk = isHeartbeat ? chunk : remainder;
        if (!uploads.isInFlight(deviceIndex, keyGeneration, nextChunk)) {
            int precedingCount = isHeartbeat ? storedCount : 0;
            ChunkView accepted = uploads.truncateChunk(deviceIndex, remainder);
            long fingerprint = fingerprints.computeFingerprint(nextChunk, precedingCount + accepted.getReadingCount());
            uploads.addChunk(deviceIndex, keyGeneration, accepted, fingerprint, /* responder= */ null, nowMillis);
        }
        return storedCount;
    }

    /** The result is valid until the next call. */
    private ChunkView skipReadings(ChunkView chunk, int skippedCount) {
        if (builderIntervalSeconds != chunk.getIntervalSeconds()) {
            builderIntervalSeconds = chunk.getIntervalSeconds();
            builder = new ReadingChunk.Builder(builderIntervalSeconds);
        }
        cursor.openChunk(chunk.getArray(), chunk.getOffset(), chunk.getLength());
        for (int index = 0; cursor.advanceReading(); index++) {
            if (index >= skippedCount) {
                builder.tryAdd(
                        cursor.getIntervalStartMillis(),
                        cursor.getEnergyWattHours(),
                        cursor.getCurtailedSeconds(),
                        cursor.getEpoch(),
                        cursor.getIndex());
            }
        }
        builder.buildInto(remainderBytes.clearBytes());
        return remainderCursor.openChunk(remainderBytes.getArray(), 0, remainderBytes.getLength());
    }
}
