package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.wire.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Stores the readings that a shard's syncs carry. A device repeats them in each sync until a reply acknowledges them,
 * so no reply waits for a commit.
 *
 * <p>A slot holds the fingerprint of the readings that this process last saw committed. A reply acknowledges only a
 * prefix of its own request that has this fingerprint, so never a gap, another value or an uncommitted reading (P7).
 * Losing a fingerprint merely stores readings again.
 */
final class SyncReadings {
    private static final int COUNT_MASK = 0xF;

    private final UploadBatcher uploads;
    private final SlotRecords records;
    private final ReadingCursor cursor = new ReadingCursor();
    private final ByteWriter remainderBytes = new ByteWriter(ReadingChunk.MAX_ENCODED_LENGTH);
    private final ReadingCursor remainderCursor = new ReadingCursor();
    private final UploadBatcher.CommitListener commitListener;
    private ReadingChunk.Builder builder = new ReadingChunk.Builder(1);
    private int builderIntervalSeconds = 1;

    /** Per slot: a hash of consecutive readings, with their count in the bits of {@link #COUNT_MASK}. */
    private final int fingerprintField;

    SyncReadings(UploadBatcher uploads, DeviceSlots slots) {
        records = slots.getRecords();
        fingerprintField = records.addLongField();
        commitListener = (deviceIndex, fingerprint) ->
                records.setLong(slots.getSlot(deviceIndex), fingerprintField, fingerprint);
        this.uploads = uploads;
    }

    /** Returns how many of the first readings of {@code chunk} are durable, and submits the rest. */
    int addReadings(
            int deviceIndex, int keyGeneration, int slot, ChunkView chunk, boolean isHeartbeat, long nowMillis) {
        if (chunk.getReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT) {
            return 0;
        }
        long knownFingerprint = records.getLong(slot, fingerprintField);
        int knownCount = (int) knownFingerprint & COUNT_MASK;
        int storedCount = computeFingerprint(chunk, knownCount) == knownFingerprint ? knownCount : 0;
        if (storedCount < chunk.getReadingCount()) {
            ChunkView remainder = storedCount == 0 ? chunk : skipReadings(chunk, storedCount);
            // After a reply, the device's next chunk starts with the remainder.
            ChunkView nextChunk = isHeartbeat ? chunk : remainder;
            int precedingCount = isHeartbeat ? storedCount : 0;
            ChunkView accepted = uploads.truncateChunk(deviceIndex, remainder);
            long fingerprint = computeFingerprint(nextChunk, precedingCount + accepted.getReadingCount());
            uploads.addWithoutReply(deviceIndex, keyGeneration, accepted, commitListener, fingerprint, nowMillis);
        }
        return storedCount;
    }

    private long computeFingerprint(ChunkView chunk, int maxReadingCount) {
        long hash = mixHash(mixHash(0, chunk.getFirstIntervalStartMillis()), chunk.getIntervalSeconds());
        int readingCount = 0;
        for (openCursor(chunk); readingCount < maxReadingCount && cursor.advanceReading(); readingCount++) {
            hash = mixHash(mixHash(hash, cursor.getEnergyWattHours()), cursor.getCurtailedSeconds());
            hash = mixHash(mixHash(hash, cursor.getEpoch()), cursor.getIndex());
        }
        return (hash & ~COUNT_MASK) | readingCount;
    }

    private static long mixHash(long hash, long value) {
        return HashCommon.murmurHash3(hash ^ value);
    }

    /** The result is valid until the next call. */
    private ChunkView skipReadings(ChunkView chunk, int skippedCount) {
        if (builderIntervalSeconds != chunk.getIntervalSeconds()) {
            builderIntervalSeconds = chunk.getIntervalSeconds();
            builder = new ReadingChunk.Builder(builderIntervalSeconds);
        }
        openCursor(chunk);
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

    private void openCursor(ChunkView chunk) {
        cursor.openChunk(chunk.getArray(), chunk.getOffset(), chunk.getLength());
    }
}
