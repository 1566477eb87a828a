package io.gridshed.protocol.message;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.MalformedMessageException;

/**
 * Decodes a {@link ReadingChunk} in place, without allocation. Invalid bytes throw {@link MalformedMessageException}.
 * Reusable, and not thread-safe.
 */
public final class ReadingCursor {
    private final ByteReader reader = new ByteReader();
    private int intervalSeconds;
    private long firstIntervalStartMillis;
    private int readingCount;
    private int readingIndex;
    private int energyWattHours;
    private int curtailedSeconds;
    private long epoch;
    private long index;

    /** Reads the header of an encoded chunk and positions this cursor before its first reading. */
    public ReadingCursor reset(byte[] array, int offset, int length) {
        if (length > ReadingChunk.MAX_ENCODED_LENGTH) {
            throw new MalformedMessageException(
                    "chunk length=" + length + " exceeds " + ReadingChunk.MAX_ENCODED_LENGTH);
        }
        int version = reader.reset(array, offset, length).readByte();
        if (version != ReadingChunk.FORMAT_VERSION) {
            throw new MalformedMessageException("chunk version=" + version + " is not " + ReadingChunk.FORMAT_VERSION);
        }
        intervalSeconds = reader.readInt("intervalSeconds", ReadingChunk.MAX_INTERVAL_SECONDS);
        firstIntervalStartMillis = reader.readLong("firstIntervalStartSeconds", Limits.MAX_TIME_MILLIS / 1000) * 1000;
        readingCount = reader.readInt("readingCount", ReadingChunk.MAX_READING_COUNT);
        if (intervalSeconds == 0 || readingCount == 0) {
            throw new MalformedMessageException(
                    "intervalSeconds=" + intervalSeconds + " and readingCount=" + readingCount + " must be positive");
        }
        readingIndex = -1;
        energyWattHours = 0;
        curtailedSeconds = 0;
        epoch = 0;
        index = 0;
        return this;
    }

    /** Moves to the next reading; returns false after the last. */
    public boolean advance() {
        if (readingIndex + 1 == readingCount) {
            return false;
        }
        readingIndex++;
        long tagged = reader.readVarint();
        long energy = energyWattHours + ByteReader.decodeZigzag(tagged >>> 1);
        if (energy != (int) energy) {
            throw new MalformedMessageException("energyWattHours=" + energy + " exceeds 32 bits");
        }
        energyWattHours = (int) energy;
        if ((tagged & 1) != 0) {
            curtailedSeconds = reader.readInt("curtailedSeconds", intervalSeconds);
            epoch = reader.readLong("epoch", Long.MAX_VALUE);
            index = reader.readLong("index", Long.MAX_VALUE);
        }
        return true;
    }

    /** Decodes the remaining readings and checks that no byte follows them. */
    public void validateRemaining() {
        boolean hasReading = true;
        while (hasReading) {
            hasReading = advance();
        }
        if (reader.getRemaining() != 0) {
            throw new MalformedMessageException("chunk has trailingByteCount=" + reader.getRemaining());
        }
    }

    public int getIntervalSeconds() {
        return intervalSeconds;
    }

    public long getFirstIntervalStartMillis() {
        return firstIntervalStartMillis;
    }

    public int getReadingCount() {
        return readingCount;
    }

    public long getIntervalStartMillis() {
        return firstIntervalStartMillis + readingIndex * 1000L * intervalSeconds;
    }

    public int getEnergyWattHours() {
        return energyWattHours;
    }

    public int getCurtailedSeconds() {
        return curtailedSeconds;
    }

    /** Returns the epoch of the applied sequence number. */
    public long getEpoch() {
        return epoch;
    }

    /** Returns the index of the applied sequence number. */
    public long getIndex() {
        return index;
    }

    public Reading toReading() {
        return new Reading(
                getIntervalStartMillis(), energyWattHours, curtailedSeconds, new SequenceNumber(epoch, index));
    }
}
