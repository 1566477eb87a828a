package io.gridshed.archive;

import java.io.IOException;
import java.util.Optional;

/** The objects of an archive, or of a copy of some of them. */
@FunctionalInterface
public interface ObjectReader {
    Optional<byte[]> readObject(String key) throws IOException;
}
