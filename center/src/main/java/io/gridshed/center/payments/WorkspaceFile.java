package io.gridshed.center.payments;

import io.gridshed.settlement.payments.PaymentWorkspace;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The temporary file of one event's payments. It is opened at the first write, so a small event has none. */
final class WorkspaceFile implements PaymentWorkspace.Storage {
    private final Supplier<SeekableByteChannel> openFile;
    private @Nullable SeekableByteChannel file;
    private boolean isClosed;

    /** @param openFile returns an empty file that is deleted when it is closed */
    WorkspaceFile(Supplier<SeekableByteChannel> openFile) {
        this.openFile = openFile;
    }

    @Override
    public synchronized long appendBytes(ByteBuffer bytes) {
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

    @Override
    public synchronized void readBytes(long position, ByteBuffer target) {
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
