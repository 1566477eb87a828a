package io.gridshed.center.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** A list of identifiers with the lines on which they occur, without an object for each. */
final class IdOccurrences {
    private final IntArrayList offsets = IntArrayList.of(0);
    private final IntArrayList lineNumbers = new IntArrayList();
    private byte[] bytes = {};

    int getCount() {
        return lineNumbers.size();
    }

    String getId(int index) {
        return new String(bytes, offsets.getInt(index), offsets.getInt(index + 1) - offsets.getInt(index), UTF_8);
    }

    int getByteCount(int index) {
        return offsets.getInt(index + 1) - offsets.getInt(index);
    }

    int getLineNumber(int index) {
        return lineNumbers.getInt(index);
    }

    boolean hasSameId(int index, IdOccurrences other, int otherIndex) {
        return Arrays.equals(
                bytes,
                offsets.getInt(index),
                offsets.getInt(index + 1),
                other.bytes,
                other.offsets.getInt(otherIndex),
                other.offsets.getInt(otherIndex + 1));
    }

    void addId(String id, long lineNumber) {
        byte[] encoded = id.getBytes(UTF_8);
        addBytes(encoded, 0, encoded.length, Math.toIntExact(lineNumber));
    }

    void copyId(IdOccurrences source, int index) {
        addBytes(
                source.bytes,
                source.offsets.getInt(index),
                source.offsets.getInt(index + 1),
                source.getLineNumber(index));
    }

    private void addBytes(byte[] source, int start, int end, int lineNumber) {
        int offset = offsets.topInt();
        bytes = ByteArrays.grow(bytes, offset + end - start);
        System.arraycopy(source, start, bytes, offset, end - start);
        offsets.add(offset + end - start);
        lineNumbers.add(lineNumber);
    }
}
