package io.gridshed.server.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.proto.store.KeyValue;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A database with its newest changes in the heap. The buffer is not flushed between the capture of a snapshot and its checkpoint.
 * So the checkpoint and the captured buffer are the state at exactly that log index, and the apply thread waits for no sync.
 */
final class BufferedRecordStore implements RecordStore {
    static final String BUFFER_FILE = "record-buffer.pb";
    static final String DATABASE_DIRECTORY = "records";

    private final Path directory;
    private final RecordDatabase.Opener opener;
    private final int maxBufferBytes;
    /** Weak, so that a snapshot that is never written does not stop the flushes for good. */
    private final Set<Object> pendingSnapshots =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    /** An empty value deletes its key. A flush replaces the map after its write, so readers read this field first. */
    private volatile NavigableMap<byte[], Optional<byte[]>> buffer = createBuffer();
    /** Null until the first flush. */
    private volatile @Nullable RecordDatabase database;

    private long bufferBytes;

    /** Touches {@code directory} only once an entry or snapshot is applied, when the log has locked the node's files. */
    BufferedRecordStore(Path directory, RecordDatabase.Opener opener, int maxBufferBytes) {
        this.directory = directory;
        this.opener = opener;
        this.maxBufferBytes = maxBufferBytes;
    }

    @Override
    public byte @Nullable [] findValue(byte[] key) {
        Optional<byte[]> change = buffer.get(key);
        if (change != null) {
            return change.orElse(null);
        }
        RecordDatabase opened = database;
        return opened == null ? null : opened.findValue(key);
    }

    @Override
    public void writeValue(byte[] key, byte @Nullable [] value) {
        buffer.put(key, Optional.ofNullable(value));
        bufferBytes += key.length + (value == null ? 0 : value.length);
        if (bufferBytes > maxBufferBytes && pendingSnapshots.isEmpty()) {
            flushBuffer();
        }
    }

    @Override
    public Iterator<Map.Entry<byte[], byte[]>> readRange(byte[] startKey, byte[] endKey, boolean isDescending) {
        NavigableMap<byte[], Optional<byte[]>> range = buffer.subMap(startKey, true, endKey, false);
        NavigableMap<byte[], Optional<byte[]>> ordered = isDescending ? range.descendingMap() : range;
        Comparator<? super byte[]> order = requireNonNull(ordered.comparator());
        PeekingIterator<Map.Entry<byte[], Optional<byte[]>>> changes =
                Iterators.peekingIterator(ordered.entrySet().iterator());
        RecordDatabase opened = database;
        PeekingIterator<Map.Entry<byte[], byte[]>> stored = Iterators.peekingIterator(
                opened == null ? Collections.emptyIterator() : opened.readRange(startKey, endKey, isDescending));
        return new AbstractIterator<>() {
            @Override
            protected Map.@Nullable Entry<byte[], byte[]> computeNext() {
                while (changes.hasNext()) {
                    int comparison = stored.hasNext()
                            ? order.compare(
                                    changes.peek().getKey(), stored.peek().getKey())
                            : -1;
                    if (comparison > 0) {
                        break;
                    }
                    if (comparison == 0) {
                        stored.next();
                    }
                    Map.Entry<byte[], Optional<byte[]>> change = changes.next();
                    if (change.getValue().isPresent()) {
                        return Map.entry(change.getKey(), change.getValue().get());
                    }
                }
                return stored.hasNext() ? stored.next() : endOfData();
            }
        };
    }

    @Override
    public Stream<KeyValue> captureEntries() {
        return Stream.empty();
    }

    StateMachine.Snapshot captureSnapshot() {
        List<Map.Entry<byte[], Optional<byte[]>>> changes = List.copyOf(buffer.entrySet());
        RecordDatabase opened = database;
        var token = new Object();
        pendingSnapshots.add(token);
        return snapshotDirectory -> {
            try {
                if (opened != null) {
                    opened.writeCheckpoint(snapshotDirectory.resolve(DATABASE_DIRECTORY));
                }
            } finally {
                pendingSnapshots.remove(token);
            }
            MessageFiles.writeMessages(
                    snapshotDirectory.resolve(BUFFER_FILE), changes.stream().map(BufferedRecordStore::encodeChange));
        };
    }

    /** Loads a snapshot into this store, which must be empty. */
    void restoreSnapshot(Path snapshotDirectory) throws IOException {
        if (Files.exists(snapshotDirectory.resolve(DATABASE_DIRECTORY))) {
            DurableFiles.linkTree(snapshotDirectory.resolve(DATABASE_DIRECTORY), directory);
            database = opener.openDatabase(directory);
        }
        // A snapshot of a store in memory has the entries in the state's own file.
        if (Files.exists(snapshotDirectory.resolve(BUFFER_FILE))) {
            MessageFiles.readMessages(
                    snapshotDirectory.resolve(BUFFER_FILE),
                    KeyValue.parser(),
                    entries -> entries.forEachRemaining(this::restoreEntry));
        }
    }

    boolean usesDirectory(Path path) {
        return database != null && path.equals(directory);
    }

    void deleteStore() throws IOException {
        RecordDatabase opened = database;
        if (opened != null) {
            opened.close();
            DurableFiles.deleteTree(directory);
        }
    }

    private void flushBuffer() {
        RecordDatabase opened = database;
        if (opened == null) {
            try {
                DurableFiles.deleteTree(directory);
                opened = opener.openDatabase(Files.createDirectories(directory));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            database = opened;
        }
        opened.writeChanges(buffer);
        buffer = createBuffer();
        bufferBytes = 0;
    }

    private static NavigableMap<byte[], Optional<byte[]>> createBuffer() {
        return new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    }

    private static KeyValue encodeChange(Map.Entry<byte[], Optional<byte[]>> change) {
        KeyValue.Builder entry = KeyValue.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(change.getKey()));
        change.getValue().ifPresent(value -> entry.setValue(UnsafeByteOperations.unsafeWrap(value)));
        return entry.build();
    }
}
