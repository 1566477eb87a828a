package io.gridshed.settlement.payments;

import io.gridshed.settlement.results.ParallelMapper;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads and the temporary file with which the amounts of one event are computed. Thread-safe. */
public final class PaymentWorkspace implements AutoCloseable {
    /** The heap that each {@link BucketStore} fills before it writes to the file. */
    public static final int DEFAULT_BUFFER_BYTES = 32 << 20;

    final ParallelMapper mapper;
    final int bufferBytes;
    private final Supplier<SeekableByteChannel> openFile;
    private @Nullable SeekableByteChannel file;
    private boolean isClosed;

    /** @param openFile returns an empty file that is deleted when it is closed. A small event never calls it. */
    public PaymentWorkspace(ParallelMapper mapper, int bufferBytes, Supplier<SeekableByteChannel> openFile) {
        this.mapper = mapper;
        this.bufferBytes = bufferBytes;
        this.openFile = openFile;
    }

    /** Returns a workspace that uses only the heap and the calling thread. */
    public static PaymentWorkspace createInMemory() {
        return new PaymentWorkspace(ParallelMapper.SEQUENTIAL, Integer.MAX_VALUE, () -> {
            throw new IllegalStateException("The rows exceed the heap of a workspace without a file");
        });
    }

    /** Returns the position of {@code bytes} in the file. */
    synchronized long appendBytes(ByteBuffer bytes) {
        try {
            SeekableByteChannel channel = getFile();
            long position = channel.size();
            channel.position(position);
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            return position;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the temporary file of a payment run", e);
        }
    }

    /** Fills the remainder of {@code target}. */
    synchronized void readBytes(long position, ByteBuffer target) {
        try {
            SeekableByteChannel channel = getFile().position(position);
            while (target.hasRemaining()) {
                if (channel.read(target) < 0) {
                    throw new EOFException("position=" + channel.position());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the temporary file of a payment run", e);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SeekableByteChannel getFile() throws IOException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
        if (file == null) {
            file = openFile.get();
        }
        return file;
    }
}
