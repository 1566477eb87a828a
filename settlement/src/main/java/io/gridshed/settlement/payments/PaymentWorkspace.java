package io.gridshed.settlement.payments;

import io.gridshed.settlement.results.ParallelMapper;
import java.nio.ByteBuffer;

/**
 * The threads and the storage with which the amounts of one event are computed.
 *
 * @param bufferBytes the heap that each {@link BucketStore} fills before it writes to {@code storage}
 */
public record PaymentWorkspace(ParallelMapper mapper, int bufferBytes, Storage storage) implements AutoCloseable {
    public static final int DEFAULT_BUFFER_BYTES = 32 << 20;

    /** Temporary bytes outside the heap. Must be thread-safe. */
    public interface Storage {
        /** Returns the position of {@code bytes}. */
        long appendBytes(ByteBuffer bytes);

        /** Fills the remainder of {@code target}. */
        void readBytes(long position, ByteBuffer target);

        /** Deletes the bytes. */
        default void close() {}
    }

    /** Returns a workspace that uses only the heap and the calling thread. */
    public static PaymentWorkspace createInMemory() {
        return new PaymentWorkspace(ParallelMapper.SEQUENTIAL, Integer.MAX_VALUE, new Storage() {
            @Override
            public long appendBytes(ByteBuffer bytes) {
                throw new IllegalStateException("The rows exceed the heap of a workspace without storage");
            }

            @Override
            public void readBytes(long position, ByteBuffer target) {
                throw new IllegalStateException("A workspace without storage has no position=" + position);
            }
        });
    }

    @Override
    public void close() {
        storage.close();
    }
}
