package io.gridshed.cell.readings.store;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/**
 * Encodes a sequence of {@link ReadingRun}s, each field as its difference from the previous one. All integers are
 * varints:
 *
 * <pre>
 * run      = (readingCount * 4 + hasStatus * 2 + hasPosition) logIndex [position] [status] energy...
 * position = deviceIndex firstInterval; without it, the run continues the previous one
 * status   = kind curtailedSeconds appliedEpoch appliedIndex, as values and not as differences
 * </pre>
 */
final class BlockCodec {
    private static final int HAS_POSITION = 1;
    private static final int HAS_STATUS = 2;
    private static final int FLAG_BITS = 2;
    private static final int MAX_RUN_BYTES = 80 + 5 * ReadingRun.MAX_READING_COUNT;

    private ByteWriter output = new ByteWriter(4096);
    private int deviceIndex;
    private long endInterval;
    private long logIndex;
    private int energyWattHours;
    private int kind;
    private int curtailedSeconds;
    private long appliedEpoch;
    private long appliedIndex;

    /** Returns the encoding of the runs since the last {@link #startBlock}. */
    ByteWriter getOutput() {
        return output;
    }

    void startBlock() {
        output.clearBytes();
        deviceIndex = 0;
        endInterval = 0;
        logIndex = 0;
        energyWattHours = 0;
        kind = 0;
        curtailedSeconds = 0;
        appliedEpoch = 0;
        appliedIndex = 0;
    }

    /** Encodes the readings of {@code run} from {@code startOffset} on. */
    void encodeRun(ReadingRun run, int startOffset) {
        if (output.getArray().length - output.getLength() < MAX_RUN_BYTES) {
            output = new ByteWriter(2 * output.getArray().length).writeBytes(output.getArray(), 0, output.getLength());
        }
        long firstInterval = run.firstInterval + startOffset;
        boolean hasPosition = run.deviceIndex != deviceIndex || firstInterval != endInterval;
        boolean hasStatus = run.kind != kind
                || run.curtailedSeconds != curtailedSeconds
                || run.appliedEpoch != appliedEpoch
                || run.appliedIndex != appliedIndex;
        int flags = (hasPosition ? HAS_POSITION : 0) | (hasStatus ? HAS_STATUS : 0);
        output.writeVarint((run.readingCount - startOffset) << FLAG_BITS | flags)
                .writeSigned(run.logIndex - logIndex);
        logIndex = run.logIndex;
        if (hasPosition) {
            output.writeVarint(run.deviceIndex - deviceIndex).writeSigned(firstInterval - endInterval);
            deviceIndex = run.deviceIndex;
        }
        endInterval = run.firstInterval + run.readingCount;
        if (hasStatus) {
            kind = run.kind;
            curtailedSeconds = run.curtailedSeconds;
            appliedEpoch = run.appliedEpoch;
            appliedIndex = run.appliedIndex;
            output.writeVarint(kind)
                    .writeVarint(curtailedSeconds)
                    .writeVarint(appliedEpoch)
                    .writeVarint(appliedIndex);
        }
        encodeEnergies(run.energyWattHours, startOffset, run.readingCount);
    }

    /** Keeps its position in a local variable, which is several times faster than {@link ByteWriter#writeSigned}. */
    private void encodeEnergies(int[] values, int startOffset, int endOffset) {
        byte[] bytes = output.getArray();
        int position = output.getLength();
        int previous = energyWattHours;
        for (int offset = startOffset; offset < endOffset; offset++) {
            // An overflow here is undone by the decoder's.
            int difference = values[offset] - previous;
            previous = values[offset];
            int zigzag = (difference << 1) ^ (difference >> 31);
            for (; (zigzag & ~0x7F) != 0; zigzag >>>= 7) {
                bytes[position++] = (byte) (zigzag | 0x80);
            }
            bytes[position++] = (byte) zigzag;
        }
        output.setLength(position);
        energyWattHours = previous;
    }

    /** Decodes blocks, whose runs are sorted by device and whose checksum has been verified. Reusable. */
    static final class Decoder {
        private static final VarHandle LITTLE_ENDIAN_LONGS =
                MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
        private static final long LOWEST_BITS = 0x0101_0101_0101_0101L;

        private final ByteReader input = new ByteReader();
        private final ReadingRun run = new ReadingRun();
        private int energyWattHours;
        private boolean hasRun;

        void openBlock(byte[] block) {
            input.openRange(block);
            energyWattHours = 0;
            run.deviceIndex = 0;
            run.firstInterval = 0;
            run.logIndex = 0;
            run.readingCount = 0;
            run.kind = 0;
            run.curtailedSeconds = 0;
            run.appliedEpoch = 0;
            run.appliedIndex = 0;
            decodeRun(0);
        }

        /** Discards the remaining runs of devices below {@code firstDeviceIndex}. */
        void skipUntil(int firstDeviceIndex) {
            while (hasRun && run.deviceIndex < firstDeviceIndex) {
                decodeRun(firstDeviceIndex);
            }
        }

        /** Passes the remaining runs of devices below {@code endDeviceIndex} to {@code consumer}. */
        void decodeUntil(int endDeviceIndex, Consumer<ReadingRun> consumer) {
            while (hasRun && run.deviceIndex < endDeviceIndex) {
                consumer.accept(run);
                decodeRun(0);
            }
        }

        /** The run of a device below {@code firstDeviceIndex} gets no energies. */
        private void decodeRun(int firstDeviceIndex) {
            hasRun = input.getRemaining() > 0;
            if (!hasRun) {
                return;
            }
            int tag = (int) input.readVarint();
            run.firstInterval += run.readingCount;
            run.readingCount = tag >>> FLAG_BITS;
            run.logIndex += input.readSignedLong();
            if ((tag & HAS_POSITION) != 0) {
                run.deviceIndex += (int) input.readVarint();
                run.firstInterval += input.readSignedLong();
            }
            if ((tag & HAS_STATUS) != 0) {
                run.kind = (int) input.readVarint();
                run.curtailedSeconds = (int) input.readVarint();
                run.appliedEpoch = input.readVarint();
                run.appliedIndex = input.readVarint();
            }
            int skippedCount = run.deviceIndex < firstDeviceIndex ? skipEnergies(run.readingCount) : 0;
            decodeEnergies(run.energyWattHours, run.readingCount - skippedCount);
        }

        /**
         * Adds up to {@code count} differences without storing them, eight bytes at a time, and returns their number. It stops at
         * a varint of more than two bytes.
         */
        private int skipEnergies(int count) {
            byte[] bytes = input.getArray();
            int position = input.getPosition();
            int remainingCount = count;
            while (remainingCount >= Long.BYTES) {
                long word = (long) LITTLE_ENDIAN_LONGS.get(bytes, position);
                if ((word & (word << Byte.SIZE) & (LOWEST_BITS << 7)) != 0) {
                    break;
                }
                // A varint that continues past the word is left to the next one.
                int cutCount = (int) (word >>> 63);
                word &= -1L >>> (cutCount * Byte.SIZE);
                long continued = (word >>> 7) & LOWEST_BITS;
                long second = continued << Byte.SIZE;
                long negativeFirst = word & LOWEST_BITS & ~second;
                long negativeSecond = (negativeFirst & continued) << Byte.SIZE;
                // A negative difference is the complement of its magnitude: that of each byte's bits, less their range.
                long lowParts = ((word >>> 1) & ((LOWEST_BITS & ~second) * 0x3F)) ^ (negativeFirst * 0x3F);
                long highParts = (word & (second * 0x7F)) ^ (negativeSecond * 0x7F);
                energyWattHours += sumBytes(lowParts)
                        + 64
                                * (sumBytes(highParts)
                                        - Long.bitCount(negativeFirst)
                                        - 127 * Long.bitCount(negativeSecond));
                position += Long.BYTES - cutCount;
                remainingCount -= Long.BYTES - cutCount - Long.bitCount(continued);
            }
            input.skipBytes(position - input.getPosition());
            return count - remainingCount;
        }

        /** Returns the sum of eight bytes that are each below 128. */
        private static int sumBytes(long word) {
            long pairs = (word + (word >>> Byte.SIZE)) & 0x00FF_00FF_00FF_00FFL;
            return (int) ((pairs * 0x0001_0001_0001_0001L) >>> 48);
        }

        private void decodeEnergies(int[] values, int count) {
            byte[] bytes = input.getArray();
            int position = input.getPosition();
            int value = energyWattHours;
            for (int offset = 0; offset < count; offset++) {
                int next = bytes[position++];
                int zigzag = next & 0x7F;
                for (int shift = 7; next < 0; shift += 7) {
                    next = bytes[position++];
                    zigzag |= (next & 0x7F) << shift;
                }
                value += (zigzag >>> 1) ^ -(zigzag & 1);
                values[offset] = value;
            }
            input.skipBytes(position - input.getPosition());
            energyWattHours = value;
        }
    }
}
