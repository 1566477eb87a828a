package io.gridshed.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable cursor over a range of a byte array. A read past the limit throws {@link MalformedMessageException}. Not
 * thread-safe.
 */
public final class ByteReader {
    private byte[] array = new byte[0];
    private int position;
    private int limit;

    /** Points this reader at a range, which it does not copy. */
    public ByteReader openRange(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = offset + length;
        return this;
    }

    public ByteReader openRange(byte[] array) {
        return openRange(array, 0, array.length);
    }

    public byte[] getArray() {
        return array;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    /** Reads one unsigned byte. */
    public int readByte() {
        return array[skipBytes(1)] & 0xFF;
    }

    /** Reads an unsigned big-endian integer of 0 to 8 bytes. */
    public long readBigEndian(int length) {
        int offset = skipBytes(length);
        long value = 0;
        for (int index = 0; index < length; index++) {
            value = value << 8 | (array[offset + index] & 0xFF);
        }
        return value;
    }

    /** Reads a base-128 varint of at most 64 bits. */
    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            if (shift == 63 && next > 1) {
                break;
            }
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedMessageException("varint before offset=" + position + " exceeds 64 bits");
    }

    /** Reads a varint in the range 0 to {@code maximum}; {@code name} is for the error message. */
    public long readLong(String name, long maximum) {
        long value = readVarint();
        if (value < 0 || value > maximum) {
            throw new MalformedMessageException(name + "=" + Long.toUnsignedString(value) + " exceeds " + maximum);
        }
        return value;
    }

    public int readInt(String name, int maximum) {
        return (int) readLong(name, maximum);
    }

    /** Reads a zigzag-encoded varint. */
    public long readSignedLong() {
        return decodeZigzag(readVarint());
    }

    public int readSignedInt(String name) {
        return (int) decodeZigzag(readLong(name, 0xFFFF_FFFFL));
    }

    /** Reads a varint length and that many bytes of UTF-8. */
    public String readString(String name, int maximumLength) {
        int length = readInt(name, maximumLength);
        return new String(array, skipBytes(length), length, StandardCharsets.UTF_8);
    }

    public byte[] readBytes(int length) {
        int offset = skipBytes(length);
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    /** Advances by {@code length} bytes and returns the array offset of the first of them. */
    public int skipBytes(int length) {
        int offset = position;
        if (length < 0 || length > limit - offset) {
            throw new MalformedMessageException(
                    "message is truncated: length=" + length + " exceeds remaining=" + (limit - offset));
        }
        position = offset + length;
        return offset;
    }

    public static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
