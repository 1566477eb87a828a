package io.gridshed.region.control;

import com.google.common.primitives.Longs;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Since when neither a device nor the running cluster has reached this node's cell, which may then be an isolated copy of its
 * disks. A file keeps that time over restarts, and exists only during such a period. Thread-safe.
 */
final class UnreachedPeriod {
    private static final String FILE_NAME = "unreached-since";

    private final Path file;
    private final long startMillis;
    private final LongPredicate isUnreachedSince;
    private volatile boolean hasEnded;

    private UnreachedPeriod(Path file, long startMillis, LongPredicate isUnreachedSince) {
        this.file = file;
        this.startMillis = startMillis;
        this.isUnreachedSince = isUnreachedSince;
    }

    /** Continues the period of the node's previous run, or begins one. Call this before the node appends an entry. */
    static UnreachedPeriod openPeriod(Path nodeDirectory, long nowMillis, LongPredicate isUnreachedSince)
            throws IOException {
        Path file = Files.createDirectories(nodeDirectory).resolve(FILE_NAME);
        byte[] stored = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        long startMillis = stored.length == Long.BYTES ? Math.min(nowMillis, Longs.fromByteArray(stored)) : nowMillis;
        DurableFiles.replaceFile(file, Longs.toByteArray(startMillis));
        return new UnreachedPeriod(file, startMillis, isUnreachedSince);
    }

    /** Returns the period's start, unless the cell has been reached since. May query the other nodes. */
    Optional<Instant> findStart() {
        if (!hasEnded && !isUnreachedSince.test(startMillis)) {
            try {
                Files.deleteIfExists(file);
                DurableFiles.syncPath(file.resolveSibling("."));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            hasEnded = true;
        }
        return hasEnded ? Optional.empty() : Optional.of(Instant.ofEpochMilli(startMillis));
    }

    /** Returns what {@link #findStart} last found. */
    boolean hasEnded() {
        return hasEnded;
    }
}
