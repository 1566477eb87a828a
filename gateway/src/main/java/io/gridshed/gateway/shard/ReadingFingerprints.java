package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.session.SlotRecords;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Remembers, for each device of a worker, the readings that this process last saw committed. A fingerprint is a hash of
 * consecutive readings, with their count in its low bits.
 *
 * <p>A reply acknowledges only a prefix of its own request that has this fingerprint, so never a gap, another value or an
 * uncommitted reading (P7). Losing a fingerprint merely stores readings again.
 */
final class ReadingFingerprints {
    private final DeviceSlots slots;
    private final SlotRecords.Field fingerprintField;
    private final int countMask;
    private final ReadingCursor cursor = new ReadingCursor();

    ReadingFingerprints(DeviceSlots slots, SlotRecords.Field fingerprintField, int maxReadingCount) {
        this.slots = slots;
        this.fingerprintField = fingerprintField;
        countMask = 2 * Integer.highestOneBit(maxReadingCount) - 1;
    }

    /** Returns the fingerprint of the first {@code maxReadingCount} readings of {@code chunk}. */
    long computeFingerprint(ChunkView chunk, int maxReadingCount) {
        long hash = mixHash(mixHash(0, chunk.getFirstIntervalStartMillis()), chunk.getIntervalSeconds());
        int readingCount = 0;
        cursor.openChunk(chunk.getArray(), chunk.getOffset(), chunk.getLength());
        for (; readingCount < Math.min(maxReadingCount, countMask) && cursor.advanceReading(); readingCount++) {
            hash = mixHash(mixHash(hash, cursor.getEnergyWattHours()), cursor.getCurtailedSeconds());
            hash = mixHash(mixHash(hash, cursor.getEpoch()), cursor.getIndex());
        }
        return (hash & ~countMask) | readingCount;
    }

    int getReadingCount(long fingerprint) {
        return (int) fingerprint & countMask;
    }

    boolean isPrefix(long fingerprint, ChunkView chunk) {
        return computeFingerprint(chunk, getReadingCount(fingerprint)) == fingerprint;
    }

    /** Returns how many of the first readings of {@code chunk} are known to be durable. */
    int countStoredReadings(int deviceIndex, ChunkView chunk) {
        long fingerprint = slots.getRecords().getLong(slots.getSlot(deviceIndex), fingerprintField);
        return isPrefix(fingerprint, chunk) ? getReadingCount(fingerprint) : 0;
    }

    void recordCommit(int deviceIndex, long fingerprint) {
        slots.getRecords().setField(slots.getSlot(deviceIndex), fingerprintField, fingerprint);
    }

    private static long mixHash(long hash, long value) {
        return HashCommon.murmurHash3(hash ^ value);
    }
}
