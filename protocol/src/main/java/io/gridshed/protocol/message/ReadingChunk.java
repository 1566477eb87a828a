package io.gridshed.protocol.message;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Readings of one device for consecutive intervals, held in the encoding that devices send and the store keeps. An
 * instance is always well-formed. All integers are varints:
 *
 * <pre>
 * chunk   = version(1) intervalSeconds firstIntervalStartSeconds readingCount reading...
 * reading = (zigzag(energyWattHours - previous) * 2 + hasStatus) [curtailedSeconds epoch index]
 * </pre>
 *
 * A reading without a status repeats the previous one. Before the first reading, all previous values are 0.
 */
public final class ReadingChunk implements ChunkView {
    public static final int FORMAT_VERSION = 1;
    public static final int MAX_READING_COUNT = 1024;
    public static final int MAX_INTERVAL_SECONDS = 86_400;

    /** The longest encoding, which keeps an upload within one datagram. */
    public static final int MAX_ENCODED_LENGTH = 1280;

    private static final int MAX_HEADER_LENGTH = 12;
    private static final int MAX_BODY_LENGTH = MAX_ENCODED_LENGTH - MAX_HEADER_LENGTH;
    private static final int MAX_READING_LENGTH = 26;

    private final byte[] encoded;
    private final int intervalSeconds;
    private final long firstIntervalStartMillis;
    private final int readingCount;

    private ReadingChunk(byte[] encoded, int intervalSeconds, long firstIntervalStartMillis, int readingCount) {
        this.encoded = encoded;
        this.intervalSeconds = intervalSeconds;
        this.firstIntervalStartMillis = firstIntervalStartMillis;
        this.readingCount = readingCount;
    }

    /** Validates and copies one encoded chunk, or throws {@link MalformedMessageException}. */
    public static ReadingChunk parseChunk(byte[] array, int offset, int length) {
        var cursor = new ReadingCursor().openChunk(array, offset, length);
        long firstIntervalStartMillis = cursor.getFirstIntervalStartMillis();
        cursor.validateRemaining();
        return new ReadingChunk(
                Arrays.copyOfRange(array, offset, offset + length),
                cursor.getIntervalSeconds(),
                firstIntervalStartMillis,
                cursor.getReadingCount());
    }

    /** Consumes the remaining bytes of {@code reader} as one chunk. */
    public static ReadingChunk parseChunk(ByteReader reader) {
        int length = reader.getRemaining();
        return parseChunk(reader.getArray(), reader.skipBytes(length), length);
    }

    /** Encodes readings, which are in time order, in as few chunks as gaps and the size limits allow. */
    public static List<ReadingChunk> encodeAll(int intervalSeconds, List<Reading> readings) {
        var chunks = new ArrayList<ReadingChunk>();
        var builder = new Builder(intervalSeconds);
        for (Reading reading : readings) {
            if (!builder.tryAdd(reading)) {
                chunks.add(builder.build());
                builder.tryAdd(reading);
            }
        }
        if (builder.getReadingCount() > 0) {
            chunks.add(builder.build());
        }
        return chunks;
    }

    /** Returns the encoding itself, not a copy. The caller must not modify it. */
    public byte[] getEncoded() {
        return encoded;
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
        return encoded;
    }

    @Override
    public int getOffset() {
        return 0;
    }

    @Override
    public int getLength() {
        return encoded.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ReadingChunk chunk && Arrays.equals(encoded, chunk.encoded);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoded);
    }

    @Override
    public String toString() {
        return "ReadingChunk[intervalSeconds=" + intervalSeconds + ", readings=" + toReadings() + "]";
    }

    /** Encodes chunks without an object per reading. Reusable, and not thread-safe. */
    public static final class Builder {
        private final int intervalSeconds;
        private final ByteWriter body = new ByteWriter(MAX_ENCODED_LENGTH + MAX_READING_LENGTH);
        private final ByteWriter header = new ByteWriter(MAX_HEADER_LENGTH);
        private long firstIntervalStartMillis;
        private int readingCount;
        private int previousEnergyWattHours;
        private int previousCurtailedSeconds;
        private long previousEpoch;
        private long previousIndex;

        public Builder(int intervalSeconds) {
            Limits.checkRange("intervalSeconds", intervalSeconds, 1, MAX_INTERVAL_SECONDS);
            this.intervalSeconds = intervalSeconds;
        }

        public int getReadingCount() {
            return readingCount;
        }

        public boolean tryAdd(Reading reading) {
            SequenceNumber applied = reading.appliedSequenceNumber();
            return tryAdd(
                    reading.intervalStartMillis(),
                    reading.energyWattHours(),
                    reading.curtailedSeconds(),
                    applied.epoch(),
                    applied.index());
        }

        /**
         * Appends a reading, or returns false and changes nothing if the chunk is full or the interval does not follow
         * the previous one. An empty builder accepts every valid reading.
         */
        public boolean tryAdd(
                long intervalStartMillis, int energyWattHours, int curtailedSeconds, long epoch, long index) {
            Limits.checkRange("curtailedSeconds", curtailedSeconds, 0, intervalSeconds);
            Limits.checkRange("epoch", epoch, 0, Long.MAX_VALUE);
            Limits.checkRange("index", index, 0, Long.MAX_VALUE);
            if (readingCount == 0) {
                Limits.checkTime("intervalStartMillis", intervalStartMillis);
                if (intervalStartMillis % 1000 != 0) {
                    throw new IllegalArgumentException(
                            "intervalStartMillis=" + intervalStartMillis + " is not a whole second");
                }
                firstIntervalStartMillis = intervalStartMillis;
            } else if (readingCount == MAX_READING_COUNT
                    || intervalStartMillis != firstIntervalStartMillis + readingCount * 1000L * intervalSeconds) {
                return false;
            }
            int previousLength = body.getLength();
            boolean hasStatus =
                    curtailedSeconds != previousCurtailedSeconds || epoch != previousEpoch || index != previousIndex;
            long difference = ByteWriter.encodeZigzag((long) energyWattHours - previousEnergyWattHours);
            body.writeVarint(difference << 1 | (hasStatus ? 1 : 0));
            if (hasStatus) {
                body.writeVarint(curtailedSeconds).writeVarint(epoch).writeVarint(index);
            }
            if (body.getLength() > MAX_BODY_LENGTH) {
                body.setLength(previousLength);
                return false;
            }
            readingCount++;
            setPrevious(energyWattHours, curtailedSeconds, epoch, index);
            return true;
        }

        /**
         * Appends readings for the intervals after the last one, with its status, several times faster than {@link
         * #tryAdd}. Returns the offset in {@code wattHours} of the first that did not fit, or {@code endOffset}.
         */
        public int extendRun(int[] wattHours, int startOffset, int endOffset) {
            Limits.checkRange("readingCount", readingCount, 1, MAX_READING_COUNT);
            int fittingEndOffset = Math.min(endOffset, startOffset + MAX_READING_COUNT - readingCount);
            int previous = previousEnergyWattHours;
            int offset = startOffset;
            for (; offset < fittingEndOffset; offset++) {
                int previousLength = body.getLength();
                body.writeVarint(ByteWriter.encodeZigzag((long) wattHours[offset] - previous) << 1);
                if (body.getLength() > MAX_BODY_LENGTH) {
                    body.setLength(previousLength);
                    break;
                }
                previous = wattHours[offset];
            }
            readingCount += offset - startOffset;
            previousEnergyWattHours = previous;
            return offset;
        }

        /** Returns the chunk, which needs at least one reading, and empties this builder. */
        public ReadingChunk build() {
            writeHeader();
            byte[] encoded = Arrays.copyOf(header.getArray(), header.getLength() + body.getLength());
            System.arraycopy(body.getArray(), 0, encoded, header.getLength(), body.getLength());
            var chunk = new ReadingChunk(encoded, intervalSeconds, firstIntervalStartMillis, readingCount);
            clearReadings();
            return chunk;
        }

        /** Like {@link #build}, but appends the encoding to {@code output}. */
        public void buildInto(ByteWriter output) {
            writeHeader();
            output.writeBytes(header.getArray(), 0, header.getLength())
                    .writeBytes(body.getArray(), 0, body.getLength());
            clearReadings();
        }

        private void writeHeader() {
            Limits.checkRange("readingCount", readingCount, 1, MAX_READING_COUNT);
            header.clearBytes()
                    .writeByte(FORMAT_VERSION)
                    .writeVarint(intervalSeconds)
                    .writeVarint(firstIntervalStartMillis / 1000)
                    .writeVarint(readingCount);
        }

        private void clearReadings() {
            body.clearBytes();
            readingCount = 0;
            setPrevious(0, 0, 0, 0);
        }

        private void setPrevious(int energyWattHours, int curtailedSeconds, long epoch, long index) {
            previousEnergyWattHours = energyWattHours;
            previousCurtailedSeconds = curtailedSeconds;
            previousEpoch = epoch;
            previousIndex = index;
        }
    }
}
