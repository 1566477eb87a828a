package io.gridshed.replication;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Checks one kind of immutable file against the checksums that its writer put into it. A store whose snapshots link to such files
 * registers an implementation with {@link java.util.ServiceLoader}, and {@link StoredFiles} calls it. Thread-safe.
 */
public interface FileVerifier {
    /** Returns the end of the names of these files, such as {@code .segment}. */
    String getSuffix();

    /** Reads all of {@code file}, and throws if it is not intact. */
    void verifyFile(Path file) throws IOException;
}
