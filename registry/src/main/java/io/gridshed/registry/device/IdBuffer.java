package io.gridshed.registry.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** A list of identifiers in UTF-8, without an object for each. */
public final class IdBuffer {
    private int[] offsets = {0};
    private byte[] bytes = {};
    private int count;

    public int getCount() {
        return count;
    }

    public String getId(int index) {
        return new String(bytes, offsets[index], getByteCount(index), UTF_8);
    }

    public int getByteCount(int index) {
        return offsets[index + 1] - offsets[index];
    }

    public boolean hasSameId(int index, IdBuffer other, int otherIndex) {
        return Arrays.equals(
                bytes,
                offsets[index],
                offsets[index + 1],
                other.bytes,
                other.offsets[otherIndex],
                other.offsets[otherIndex + 1]);
    }

    public void addId(String id) {
        byte[] encoded = id.getBytes(UTF_8);
        addBytes(encoded, 0, encoded.length);
    }

    public void copyId(IdBuffer source, int index) {
        addBytes(source.bytes, source.offsets[index], source.getByteCount(index));
    }

    void addBytes(byte[] source, int start, int length) {
        int offset = offsets[count++];
        bytes = ByteArrays.grow(bytes, offset + length);
        offsets = IntArrays.grow(offsets, count + 1);
        System.arraycopy(source, start, bytes, offset, length);
        offsets[count] = offset + length;
    }

    byte[] getIdBytes(int index) {
        return Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
    }

    byte[] getBackingArray() {
        return bytes;
    }

    int getOffset(int index) {
        return offsets[index];
    }
}
