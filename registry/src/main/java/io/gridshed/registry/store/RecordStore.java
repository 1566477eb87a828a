package io.gridshed.registry.store;

import io.gridshed.proto.store.KeyValue;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map that is part of one state machine's state, and need not fit in the heap. Keys compare as unsigned bytes.
 * The apply thread writes. Any thread reads, and observes the writes in their order. No array may be modified.
 */
public interface RecordStore {
    byte @Nullable [] findValue(byte[] key);

    /** @param value null deletes the key */
    void writeValue(byte[] key, byte @Nullable [] value);

    /** Lazily reads the keys from {@code startKey} up to but excluding {@code endKey}. It may reflect later writes. */
    Iterator<Map.Entry<byte[], byte[]>> readRange(byte[] startKey, byte[] endKey, boolean isDescending);

    /** Returns the entries that the state's own snapshot must include: none if the store writes files of its own. */
    Stream<KeyValue> captureEntries();

    default void restoreEntry(KeyValue entry) {
        writeValue(
                entry.getKey().toByteArray(),
                entry.hasValue() ? entry.getValue().toByteArray() : null);
    }
}
