package io.gridshed.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable output buffer of fixed capacity. The valid bytes are {@code getArray()[0..getLength())}. Writing past the
 * capacity is a programming error and throws {@link IndexOutOfBoundsException}. Not thread-safe.
 */
public final class ByteWriter {
    private final byte[] array;
    private int length;

    public ByteWriter(int capacity) {
        array = new byte[capacity];
    }

    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Discards the bytes after {@code length}, or includes bytes that the caller wrote into the array. */
    public ByteWriter setLength(int length) {
        this.length = length;
        return this;
    }

    public ByteWriter clearBytes() {
        return setLength(0);
    }

    public ByteWriter writeByte(int value) {
        array[length++] = (byte) value;
        return this;
    }

    /** Writes the low {@code byteCount} bytes of {@code value}, most significant first. */
    public ByteWriter writeBigEndian(long value, int byteCount) {
        for (int shift = (byteCount - 1) * 8; shift >= 0; shift -= 8) {
            array[length++] = (byte) (value >>> shift);
        }
        return this;
    }

    /** Writes a base-128 varint, least significant group first. */
    public ByteWriter writeVarint(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            array[length++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        array[length++] = (byte) remaining;
        return this;
    }

    public ByteWriter writeSigned(long value) {
        return writeVarint(encodeZigzag(value));
    }

    /** Writes a varint length and the UTF-8 bytes. For ASCII it allocates nothing. */
    public ByteWriter writeString(String value) {
        int startLength = length;
        writeVarint(value.length());
        for (int index = 0; index < value.length(); index++) {
            if (value.charAt(index) >= 0x80) {
                byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
                return setLength(startLength).writeVarint(bytes.length).writeBytes(bytes);
            }
            writeByte(value.charAt(index));
        }
        return this;
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    public ByteWriter writeBytes(byte[] source, int offset, int byteCount) {
        System.arraycopy(source, offset, array, length, byteCount);
        length += byteCount;
        return this;
    }

    /** Returns a reader of the present bytes, which it does not copy. */
    public ByteReader openReader() {
        return new ByteReader().openRange(array, 0, length);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    public static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
