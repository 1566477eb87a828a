package io.gridshed.replication.raft;

import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the entries that a sole voter has acknowledged. It tells damage among them from a torn write, which
 * no peer could. Thread-safe.
 *
 * <p>The file has the index as 8 bytes in big-endian order, and then its complement.
 */
final class AppliedIndexFile implements AutoCloseable {
    private static final int SIZE_BYTES = 2 * Long.BYTES;

    private final Path path;
    private @Nullable RandomAccessFile file;
    private long storedIndex = -1;

    AppliedIndexFile(Path path) {
        this.path = path;
    }

    /** Returns -1 if the file is missing or invalid. */
    synchronized long readIndex() throws IOException {
        if (Files.exists(path) && Files.size(path) == SIZE_BYTES) {
            var content = ByteBuffer.wrap(Files.readAllBytes(path));
            long index = content.getLong();
            storedIndex = content.getLong() == ~index ? index : -1;
        }
        return storedIndex;
    }

    /** Durably raises the bound to the commit index, unless it already covers {@code entryIndex}. */
    synchronized void recordIndex(long entryIndex, CheckedSupplier<Long, IOException> commitIndex) throws IOException {
        if (entryIndex > storedIndex) {
            long index = commitIndex.get();
            if (file == null) {
                file = new RandomAccessFile(path.toFile(), "rw");
                DurableFiles.syncPath(path.resolveSibling("."));
            }
            file.seek(0);
            file.write(ByteBuffer.allocate(SIZE_BYTES)
                    .putLong(index)
                    .putLong(~index)
                    .array());
            file.getFD().sync();
            storedIndex = index;
        }
    }

    synchronized void deleteFile() throws IOException {
        Files.deleteIfExists(path);
        storedIndex = -1;
    }

    @Override
    public synchronized void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
