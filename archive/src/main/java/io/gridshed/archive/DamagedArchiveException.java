package io.gridshed.archive;

import java.io.IOException;

/** An object of the archive is missing, or fails its authentication. */
public final class DamagedArchiveException extends IOException {
    public DamagedArchiveException(String message) {
        super(message);
    }
}
