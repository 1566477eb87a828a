package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.UploadCredit;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
    private final ReadingCursor cursor = new ReadingCursor();
    private ReadingChunk.Builder builder = new ReadingChunk.Builder(1);
    private int builderIntervalSeconds = 1;

    /** Per slot: a hash of consecutive readings, with their count in the bits of {@link #COUNT_MASK}. */
    private long[] fingerprints = new long[0];

    SyncReadings(UploadBatcher uploads) {
        this.uploads = uploads;
    }

    /** Returns the part of {@code chunk} that is durable, or null, and submits the rest. */
    @Nullable
    StoredRange addReadings(int deviceIndex, int slot, ReadingChunk chunk, boolean isHeartbeat, long nowMillis) {
        if (chunk.getReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT) {
            return null;
        }
        if (slot >= fingerprints.length) {
            fingerprints = Arrays.copyOf(fingerprints, ShardLayout.computeCapacity(slot));
        }
        int knownCount = (int) fingerprints[slot] & COUNT_MASK;
        int storedCount = computeFingerprint(chunk, knownCount) == fingerprints[slot] ? knownCount : 0;
        if (storedCount < chunk.getReadingCount()) {
            ReadingChunk remainder = storedCount == 0 ? chunk : skipReadings(chunk, storedCount);
            // After a reply, the device's next chunk starts with the remainder.
            ReadingChunk nextChunk = isHeartbeat ? chunk : remainder;
            int precedingCount = isHeartbeat ? storedCount : 0;
            uploads.addUpload(
                    deviceIndex,
                    remainder,
                    (reply, _) -> {
                        if (reply.storedCount() > 0) {
                            fingerprints[slot] = computeFingerprint(nextChunk, precedingCount + reply.storedCount());
                        }
                    },
                    nowMillis);
        }
        return storedCount == 0 ? null : new StoredRange(chunk.getFirstIntervalStartMillis(), storedCount);
    }

    private long computeFingerprint(ReadingChunk chunk, int maxReadingCount) {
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

    private ReadingChunk skipReadings(ReadingChunk chunk, int skippedCount) {
        if (builderIntervalSeconds != chunk.getIntervalSeconds()) {
            builderIntervalSeconds = chunk.getIntervalSeconds();
            builder = new ReadingChunk.Builder(builderIntervalSeconds);
        }
        openCursor(chunk);
        for (int index = 0; cursor.advanceReading(); index++) {
            if (index >= skippedCount) {
                builder.tryAdd(cursor.toReading());
            }
        }
        return builder.build();
    }

    private void openCursor(ReadingChunk chunk) {
        cursor.openChunk(chunk.getEncoded(), 0, chunk.getEncoded().length);
    }
}
