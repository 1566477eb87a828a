package io.gridshed.registry.store;

import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.proto.store.KeyValue;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps every entry in the heap. */
public final class MemoryRecordStore implements RecordStore {
    private final NavigableMap<byte[], byte[]> entries = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    /** Copies a store that no thread is writing. */
    public static MemoryRecordStore copyOf(RecordStore source) {
        var copy = new MemoryRecordStore();
        source.readRange(new byte[] {0}, new byte[] {-1}, /* isDescending= */ false)
                .forEachRemaining(entry -> copy.entries.put(entry.getKey(), entry.getValue()));
        return copy;
    }

    @Override
    public byte @Nullable [] findValue(byte[] key) {
        return entries.get(key);
    }

    @Override
    public void writeValue(byte[] key, byte @Nullable [] value) {
        if (value == null) {
            entries.remove(key);
        } else {
            entries.put(key, value);
        }
    }

    @Override
    public Iterator<Map.Entry<byte[], byte[]>> readRange(byte[] startKey, byte[] endKey, boolean isDescending) {
        NavigableMap<byte[], byte[]> range = entries.subMap(startKey, true, endKey, false);
        return (isDescending ? range.descendingMap() : range).entrySet().iterator();
    }

    @Override
    public Stream<KeyValue> captureEntries() {
        return List.copyOf(entries.entrySet()).stream()
                .map(entry -> KeyValue.newBuilder()
                        .setKey(UnsafeByteOperations.unsafeWrap(entry.getKey()))
                        .setValue(UnsafeByteOperations.unsafeWrap(entry.getValue()))
                        .build());
    }
}
