package io.gridshed.protocol.message;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a {@link ReadingChunk} in place, without allocation. Invalid bytes throw {@link MalformedMessageException}.
 * Reusable, and not thread-safe.
 */
public final class ReadingCursor implements ChunkView {
    private static final int SAFE_MAGNITUDE_BITS = 30;

    private final ByteReader reader = new ByteReader();
    private int chunkOffset;
    private int chunkLength;
    private int intervalSeconds;
    private long firstIntervalStartMillis;
    private int readingCount;
    private int readingIndex;
    private int energyWattHours;
    private int curtailedSeconds;
    private long epoch;
    private long index;
    private int lowestWattHours;
    private int highestWattHours;

    /** Reads the header of an encoded chunk and positions this cursor before its first reading. */
    public ReadingCursor openChunk(byte[] array, int offset, int length) {
        if (length > ReadingChunk.MAX_ENCODED_LENGTH) {
            throw new MalformedMessageException(
                    "chunk length=" + length + " exceeds " + ReadingChunk.MAX_ENCODED_LENGTH);
        }
        int version = reader.openRange(array, offset, length).readByte();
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
        chunkOffset = offset;
        chunkLength = length;
        readingIndex = -1;
        energyWattHours = 0;
        curtailedSeconds = 0;
        epoch = 0;
        index = 0;
        lowestWattHours = Integer.MAX_VALUE;
        highestWattHours = Integer.MIN_VALUE;
        return this;
    }

    /** Moves to the next reading; returns false after the last. */
    public boolean advanceReading() {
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

    /**
     * Moves over 1 to {@code maxCount} readings that have the same status, several times faster than {@link #advanceReading}.
     * Returns their count, or 0 after the last reading.
     *
     * @param wattHours receives their energy from index 0, unless it is null
     */
    public int advanceRun(int @Nullable [] wattHours, int maxCount) {
        if (!advanceReading()) {
            return 0;
        }
        int endCount = Math.min(maxCount, readingCount - readingIndex);
        byte[] bytes = reader.getArray();
        int position = reader.getPosition();
        int lastPosition = position + reader.getRemaining() - 1;
        int energy = energyWattHours;
        int lowest = energy;
        int highest = energy;
        // A run changes the energy by less than 2^12 per reading, so only its first value can be near an overflow.
        if (Math.abs(energy) >>> SAFE_MAGNITUDE_BITS != 0) {
            endCount = 1;
        }
        int count = 0;
        while (true) {
            if (wattHours != null) {
                wattHours[count] = energy;
            }
            // A status, a difference of over two bytes and an energy that could overflow are left to advanceReading.
            if (++count == endCount || position > lastPosition) {
                break;
            }
            int tagged = bytes[position];
            if ((tagged & 1) != 0) {
                break;
            }
            if (tagged < 0) {
                if (position == lastPosition || bytes[position + 1] < 0) {
                    break;
                }
                tagged = (tagged & 0x7F) | bytes[++position] << 7;
            }
            position++;
            energy += (tagged >>> 2) ^ -(tagged >>> 1 & 1);
            lowest = Math.min(lowest, energy);
            highest = Math.max(highest, energy);
        }
        reader.skipBytes(position - reader.getPosition());
        readingIndex += count - 1;
        energyWattHours = energy;
        lowestWattHours = Math.min(lowestWattHours, lowest);
        highestWattHours = Math.max(highestWattHours, highest);
        return count;
    }

    /** Decodes the remaining readings, and checks that no byte follows them. */
    public void validateRemaining() {
        boolean hasReading = true;
        while (hasReading) {
            hasReading = advanceRun(null, Integer.MAX_VALUE) > 0;
        }
        if (reader.getRemaining() != 0) {
            throw new MalformedMessageException("chunk has trailingByteCount=" + reader.getRemaining());
        }
    }

    /** Returns the lowest energy that {@link #advanceRun} or {@link #validateRemaining} has decoded in this chunk. */
    public int getLowestWattHours() {
        return lowestWattHours;
    }

    /** The counterpart of {@link #getLowestWattHours}. */
    public int getHighestWattHours() {
        return highestWattHours;
    }

    @Override
    public int getIntervalSeconds() {
        return intervalSeconds;
    }

    @Override
    public long getFirstIntervalStartMillis() {
        return firstIntervalStartMillis;
    }

    @Override
    public int getReadingCount() {
        return readingCount;
    }

    @Override
    public byte[] getArray() {
        return reader.getArray();
    }

    @Override
    public int getOffset() {
        return chunkOffset;
    }

    @Override
    public int getLength() {
        return chunkLength;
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

    /** Returns a copy of the whole chunk. */
    public ReadingChunk toChunk() {
        return ReadingChunk.parseChunk(getArray(), chunkOffset, chunkLength);
    }
}
