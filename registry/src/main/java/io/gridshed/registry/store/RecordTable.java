package io.gridshed.registry.store;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;

/** The messages of one table of a {@link RecordStore}, with that store's rules for threads. Streams are lazy. */
public final class RecordTable<T extends MessageLite> {
    private final RecordStore store;
    private final byte[] prefix;
    private final Parser<T> parser;
    private final String description;

    public RecordTable(RecordStore store, TableId tableId, Parser<T> parser) {
        this.store = store;
        this.parser = parser;
        prefix = new byte[] {tableId.prefix};
        description = "A record of table=" + tableId;
    }

    public Optional<T> findRecord(RecordKey key) {
        return Optional.ofNullable(store.findValue(encodeKey(key))).map(this::parseRecord);
    }

    /** Returns a record that an index names. */
    public T getRecord(RecordKey key) {
        return findRecord(key)
                .orElseThrow(() -> new IllegalStateException(
                        description + " is missing at key=" + HexFormat.of().formatHex(key.bytes())));
    }

    public void putRecord(RecordKey key, T record) {
        store.writeValue(encodeKey(key), record.toByteArray());
    }

    public void deleteRecord(RecordKey key) {
        store.writeValue(encodeKey(key), null);
    }

    /** Streams the records from {@code startKey} up to but excluding {@code endKey}. */
    public Stream<T> streamAscending(RecordKey startKey, RecordKey endKey) {
        return streamRange(startKey, endKey, /* isDescending= */ false);
    }

    /** Streams the records of {@link #streamAscending} in reverse. */
    public Stream<T> streamDescending(RecordKey startKey, RecordKey endKey) {
        return streamRange(startKey, endKey, /* isDescending= */ true);
    }

    public Optional<T> findLastRecord() {
        return streamDescending(RecordKey.MIN, RecordKey.MAX).findFirst();
    }

    private Stream<T> streamRange(RecordKey startKey, RecordKey endKey, boolean isDescending) {
        return Arrays.compareUnsigned(startKey.bytes(), endKey.bytes()) >= 0
                ? Stream.empty()
                : Streams.stream(store.readRange(encodeKey(startKey), encodeKey(endKey), isDescending))
                        .map(entry -> parseRecord(entry.getValue()));
    }

    private byte[] encodeKey(RecordKey key) {
        return Bytes.concat(prefix, key.bytes());
    }

    private T parseRecord(byte[] value) {
        return parseMessage(parser, value, description);
    }
}
