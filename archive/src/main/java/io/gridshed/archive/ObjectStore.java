package io.gridshed.archive;

import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** Durable, immutable objects under keys such as {@code north/control/records/1}. Thread-safe. Calls block. */
public interface ObjectStore extends ObjectReader, AutoCloseable {
    /** Creates the object atomically. Returns false, and changes nothing, if {@code key} exists. */
    boolean createObject(String key, byte[] content) throws IOException;

    /** Returns when the object was created, in this process's time if the store tells its own. */
    Instant readCreationTime(String key) throws IOException;

    /** Returns the names of the objects directly in {@code directory} that sort after {@code afterName}, in order. */
    List<String> listNames(String directory, String afterName) throws IOException;

    /** Returns false if {@link #listNames} may omit a new object that {@link #readObject} already returns. */
    default boolean hasCurrentListings() {
        return true;
    }

    /** Does nothing if {@code key} does not exist. */
    void deleteObject(String key) throws IOException;

    @Override
    default void close() {}
}
