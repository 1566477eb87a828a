package io.gridshed.center.log;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.core.center.PageStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pages in a file without a name. The snapshot and the log restore them at each start, so the file is never synced.
 * A reader can outlive the state that it reads, so the garbage collector closes the file, which frees its space. Thread-safe.
 */
public final class FilePageStore implements PageStore {
    private final Path directory;
    /** Not a channel, which the interrupt of one reader would close for all. */
    private @Nullable RandomAccessFile file;

    private long sizeBytes;

    public FilePageStore(Path directory) {
        this.directory = directory;
    }

    @Override
    public synchronized Supplier<ByteString> writePage(ByteString page) {
        byte[] content = page.toByteArray();
        long offset = sizeBytes;
        try {
            seekFile(offset).write(content);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write to a temporary file in directory=" + directory, e);
        }
        int length = content.length;
        int checksum = computeChecksum(content);
        sizeBytes += length;
        return () -> readPage(offset, length, checksum);
    }

    private synchronized ByteString readPage(long offset, int length, int checksum) {
        var content = new byte[length];
        try {
            seekFile(offset).readFully(content);
            if (computeChecksum(content) != checksum) {
                throw new IOException("The page at offset=" + offset + " is corrupt");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot read a temporary file in directory=" + directory + ". A restart of the node rebuilds it.",
                    e);
        }
        return UnsafeByteOperations.unsafeWrap(content);
    }

    private RandomAccessFile seekFile(long offset) throws IOException {
        if (file == null) {
            Path path = Files.createTempFile(directory, "temporary-", "");
            file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
        }
        file.seek(offset);
        return file;
    }

    private static int computeChecksum(byte[] content) {
        return Hashing.crc32c().hashBytes(content).asInt();
    }
}
