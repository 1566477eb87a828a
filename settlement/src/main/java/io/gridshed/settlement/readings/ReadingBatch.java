package io.gridshed.settlement.readings;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.protocol.message.ReadingChunk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Encoded reading chunks of any devices, packed into one array. Not thread-safe. */
public final class ReadingBatch {
    /** The largest size of a batch. */
    public static final int MAX_BYTES = 1 << 20;

    /** The largest size of one encoded chunk. */
    public static final int MAX_CHUNK_BYTES = Short.MAX_VALUE;

    /** What each chunk adds to the size of a batch besides its own length. */
    public static final int CHUNK_HEADER_BYTES = Integer.BYTES + Short.BYTES;

    private ByteBuffer buffer = ByteBuffer.allocate(256);

    /** Receives the chunks of a batch. */
    @FunctionalInterface
    public interface ChunkConsumer {
        void acceptChunk(int deviceIndex, byte[] bytes, int offset, int length);
    }

    /** Returns whether a chunk of {@code length} bytes still fits. */
    public boolean hasRoomFor(int length) {
        return buffer.position() + CHUNK_HEADER_BYTES + length <= MAX_BYTES;
    }

    public void addChunk(int deviceIndex, ReadingChunk chunk) {
        addChunk(deviceIndex, chunk.getEncoded(), 0, chunk.getEncoded().length);
    }

    /** Copies one encoded {@code ReadingChunk}, which the caller has validated, from {@code bytes}. */
    public void addChunk(int deviceIndex, byte[] bytes, int offset, int length) {
        checkArgument(deviceIndex >= 0, "deviceIndex=%s is negative", deviceIndex);
        checkArgument(length <= MAX_CHUNK_BYTES && hasRoomFor(length), "A chunk of length=%s does not fit", length);
        if (buffer.remaining() < CHUNK_HEADER_BYTES + length) {
            int capacity = Math.max(2 * buffer.capacity(), buffer.position() + CHUNK_HEADER_BYTES + length);
            buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), capacity)).position(buffer.position());
        }
        buffer.putInt(deviceIndex).putShort((short) length).put(bytes, offset, length);
    }

    /** Returns the batch without the chunks at {@code positions}, which count in the order of addition. */
    public ReadingBatch omitChunks(BitSet positions) {
        if (positions.isEmpty()) {
            return this;
        }
        var remainder = new ReadingBatch();
        int[] position = {0};
        forEachChunk((deviceIndex, bytes, offset, length) -> {
            if (!positions.get(position[0]++)) {
                remainder.addChunk(deviceIndex, bytes, offset, length);
            }
        });
        return remainder;
    }

    public boolean isEmpty() {
        return buffer.position() == 0;
    }

    public int getSizeBytes() {
        return buffer.position();
    }

    /** Appends the packed chunks to {@code destination}. Packed batches can be concatenated. */
    public void writeTo(ByteBuffer destination) {
        destination.put(buffer.array(), 0, buffer.position());
    }

    /** Returns a copy of the packed chunks. */
    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Passes each chunk to {@code consumer}, in the order of addition. */
    public void forEachChunk(ChunkConsumer consumer) {
        forEachChunk(ByteBuffer.wrap(buffer.array(), 0, buffer.position()), consumer);
    }

    /** Consumes the remainder of the heap buffer {@code packed}, which {@link #writeTo} filled. */
    public static void forEachChunk(ByteBuffer packed, ChunkConsumer consumer) {
        while (packed.hasRemaining()) {
            int deviceIndex = packed.getInt();
            int length = packed.getShort();
            consumer.acceptChunk(deviceIndex, packed.array(), packed.arrayOffset() + packed.position(), length);
            packed.position(packed.position() + length);
        }
    }
}
