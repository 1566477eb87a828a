package io.gridshed.registry.device;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the identifiers of a table that are {@link Spellings} of one another. It is no part of the replicated state: each
 * lookup first indexes the identifiers that were added since the last one, in up to 22 bytes each. Thread-safe.
 */
final class SpellingIndex {
    private final DeviceIdTable ids;

    /** The head of a linked list of the identifiers with this hash. A link is an index plus 1, and 0 ends the list. */
    private final Int2IntOpenHashMap firstLinkByHash = new Int2IntOpenHashMap();

    private final Int2IntOpenHashMap nextLinkByLink = new Int2IntOpenHashMap();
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

    /** Returns the table's spellings of {@code id} other than itself. */
    private synchronized List<String> findOtherSpellings(String id) {
        int idCount = ids.getCount();
        firstLinkByHash.ensureCapacity(idCount);
        for (; indexedCount < idCount; indexedCount++) {
            int link = indexedCount + 1;
            int nextLink =
                    firstLinkByHash.put(Long.hashCode(Spellings.computeFoldedHash(ids.getId(indexedCount))), link);
            if (nextLink != 0) {
                nextLinkByLink.put(link, nextLink);
            }
        }
        long foldedHash = Spellings.computeFoldedHash(id);
        List<String> spellings = new ArrayList<>();
        for (int link = firstLinkByHash.get(Long.hashCode(foldedHash)); link != 0; link = nextLinkByLink.get(link)) {
            String other = ids.getId(link - 1);
            if (!other.equals(id) && Spellings.computeFoldedHash(other) == foldedHash) {
                spellings.add(other);
            }
        }
        return spellings;
    }
}
