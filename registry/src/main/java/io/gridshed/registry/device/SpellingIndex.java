package io.gridshed.registry.device;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the identifiers of a table that are {@link Spellings} of one another. It is no part of the replicated state: each
 * lookup first indexes the identifiers that were added since the last one, in 5 to 11 bytes each. Thread-safe.
 */
final class SpellingIndex {
    private final DeviceIdTable ids;

    /** Open addressing by the folded hash, with linear probing. A slot is 0, or an index plus 1. */
    private AtomicIntegerArray slots = new AtomicIntegerArray(16);

    private int indexedCount;

    SpellingIndex(DeviceIdTable ids) {
        this.ids = ids;
    }

    /** Returns {@code requestedIds}, followed by those of their other spellings that {@code isInUse} accepts. An exact one has none. */
    List<String> listWithSpellings(List<String> requestedIds, Predicate<String> isInUse, Predicate<String> isExact) {
        return Stream.concat(
                        requestedIds.stream(),
                        requestedIds.stream()
                                .flatMap(id -> findOtherSpellings(id).stream()
                                        .filter(other -> !isExact.test(id) && !isExact.test(other)))
                                .filter(isInUse))
                .distinct()
                .toList();
    }

    /** Indexes the identifiers that were added since the last call, on several threads if they are many. */
    synchronized void updateIndex() {
        int idCount = ids.getCount();
        if (idCount > slots.length() / 4 * 3) {
            slots = DeviceIdTable.createSlots(idCount);
            indexedCount = 0;
        }
        AtomicIntegerArray target = slots;
        int mask = target.length() - 1;
        int firstNewIndex = indexedCount;
        DeviceIdTable.forEachBlock(idCount - firstNewIndex, (firstOffset, endOffset) -> {
            // Hashing a whole block first lets the cache misses of its insertions overlap.
            var hashes = new int[endOffset - firstOffset];
            int firstIndex = firstNewIndex + firstOffset;
            Arrays.setAll(hashes, offset -> Long.hashCode(Spellings.computeFoldedHash(ids.getId(firstIndex + offset))));
            for (int offset = 0; offset < hashes.length; offset++) {
                int slot = hashes[offset] & mask;
                while (target.getPlain(slot) != 0 || !target.compareAndSet(slot, 0, firstIndex + offset + 1)) {
                    slot = (slot + 1) & mask;
                }
            }
        });
        indexedCount = idCount;
    }

    /** Returns the table's spellings of {@code id} other than itself, newest first. */
    private synchronized List<String> findOtherSpellings(String id) {
        updateIndex();
        long foldedHash = Spellings.computeFoldedHash(id);
        int mask = slots.length() - 1;
        SortedMap<Integer, String> spellingsByIndex = new TreeMap<>();
        for (int slot = Long.hashCode(foldedHash) & mask; slots.get(slot) != 0; slot = (slot + 1) & mask) {
            String other = ids.getId(slots.get(slot) - 1);
            if (!other.equals(id) && Spellings.computeFoldedHash(other) == foldedHash) {
                spellingsByIndex.put(slots.get(slot) - 1, other);
            }
        }
        return List.copyOf(spellingsByIndex.reversed().values());
    }
}
