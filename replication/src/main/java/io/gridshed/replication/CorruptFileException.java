package io.gridshed.replication;

import java.io.IOException;
import java.nio.file.Path;

/** A stored file differs from what was written to it. A node that finds one among its own files must stop. */
public final class CorruptFileException extends IOException {
    public CorruptFileException(Path file, Exception cause) {
        super("file=" + file + " is corrupt: " + cause.getMessage(), cause);
    }
}
