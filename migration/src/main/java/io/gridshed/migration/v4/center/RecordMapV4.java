package io.gridshed.migration.v4.center;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.gridshed.migration.v4.device.IntColumnV4;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Records by key, of which the heap holds only an index. A key's <i>ordinal</i> is the number of keys that were put before
 * it. Not thread-safe, even for reads.
 */
final class RecordMapV4<T extends MessageLite> {
    static final int NOT_FOUND = -1;

    /** Larger records stay in the heap: they are few, and each lookup would parse the whole record. */
    private static final int MAX_STORED_BYTES = 4096;

    /** Each shard grows by itself, so that no entry waits for the whole index to be rehashed. */
    private static final int SHARD_BITS = 8;

    private final Function<T, String> getKey;
    private final RecordListV4<T> versions;
    private final Records<T> records;
    /** A key whose hash is taken uses the next free one. */
    private final Map<Integer, Int2IntMap> ordinalsByHashByShard = new HashMap<>();

    private int keyCount;

    /** @param versionIndexes by ordinal, the index of the newest version of a record that is not large */
    private record Records<T>(List<T> versions, IntColumnV4 versionIndexes, Map<Integer, T> largeRecords) {
        T getRecord(int ordinal) {
            T large = largeRecords.get(ordinal);
            return large != null ? large : versions.get(versionIndexes.getValue(ordinal));
        }
    }

    RecordMapV4(Parser<T> parser, Function<T, String> getKey) {
        this.getKey = getKey;
        versions = new RecordListV4<>(parser);
        records = new Records<>(versions, new IntColumnV4(), new HashMap<>());
    }

    int getKeyCount() {
        return keyCount;
    }

    T getRecord(int ordinal) {
        return records.getRecord(ordinal);
    }

    Optional<T> findRecord(String key) {
        int ordinal = findOrdinal(key);
        return ordinal == NOT_FOUND ? Optional.empty() : Optional.of(getRecord(ordinal));
    }

    /** Returns the ordinal of {@code key}, or {@link #NOT_FOUND}. */
    int findOrdinal(String key) {
        int hash = resolveHash(key);
        return getShard(hash).getOrDefault(hash, NOT_FOUND);
    }

    /** Adds or replaces a record, and returns its ordinal. */
    int putRecord(T record) {
        int hash = resolveHash(getKey.apply(record));
        int ordinal = getShard(hash).computeIfAbsent(hash, (int _) -> keyCount++);
        if (record.getSerializedSize() > MAX_STORED_BYTES) {
            records.largeRecords().put(ordinal, record);
        } else {
            records.largeRecords().remove(ordinal);
            records.versionIndexes().setValue(ordinal, versions.size());
            versions.appendRecord(record);
        }
        return ordinal;
    }

    /** Returns the present records by ordinal. The list is lazy, and one other thread may read it. */
    List<T> createSnapshot() {
        var snapshot = new Records<>(
                versions.createSnapshot(),
                records.versionIndexes().createSnapshot(),
                new HashMap<>(records.largeRecords()));
        return Lists.transform(ContiguousSet.closedOpen(0, keyCount).asList(), snapshot::getRecord);
    }

    /** Returns the hash under which {@code key} is indexed, or would be. */
    private int resolveHash(String key) {
        int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(key).asInt();
        while (getShard(hash).containsKey(hash)
                && !getKey.apply(getRecord(getShard(hash).get(hash))).equals(key)) {
            hash++;
        }
        return hash;
    }

    private Int2IntMap getShard(int hash) {
        return ordinalsByHashByShard.computeIfAbsent(
                hash >>> (Integer.SIZE - SHARD_BITS), _ -> new Int2IntOpenHashMap());
    }
}
