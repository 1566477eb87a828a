package io.gridshed.center.service;

import com.google.common.base.CharMatcher;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.Spellings;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.Restriction;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Refuses an identifier in one column of a file that is a second spelling of another. Identifiers are compared exactly
 * everywhere else, so {@code H284} would be a new home without the exemption of {@code h284}.
 *
 * <p>Memory is linear in the file's identifiers, and the directory is scanned once for all columns.
 */
final class SpellingCheck {
    private static final int PAGE_SIZE = 4096;

    /** An identifier's offset, line number and share of the hash table. */
    private static final int OVERHEAD_BYTES = 32;

    private final CsvReader reader;
    private final String columnName;
    private final Function<DeviceRecord, String> getEnrolledId;
    private final Function<Restriction, List<String>> getExemptIds;
    /** The first occurrence of each identifier. */
    private final List<IdOccurrences> pages = new ArrayList<>();

    private final Long2IntOpenHashMap indexByFoldedHash = new Long2IntOpenHashMap();
    private final BitSet enrolledIndexes = new BitSet();
    /** The identifiers that a removed device or an exemption has. */
    private final BitSet unenrolledIndexes = new BitSet();

    private final BitSet scientificIndexes = new BitSet();
    private final Map<Integer, OtherSpelling> otherSpellingByIndex = new TreeMap<>();
    /** The long integers that end in zeros, with the known identifier that a spreadsheet would turn into each. */
    private final Map<Integer, OtherSpelling> unroundedIdByIndex = new TreeMap<>();

    private boolean hasRoundedInteger;
    /** A spreadsheet rounds every long integer of a column, so one that is intact shows that it has rounded none. */
    private boolean hasIntactInteger;

    private long heapBytes;

    private record OtherSpelling(String id, boolean isEnrolled, String source) {}

    /** The identifiers of consecutive rows, which any thread can prepare for {@link #addIds}. */
    static final class Batch {
        private final IdOccurrences ids = new IdOccurrences();
        private final LongArrayList foldedHashes = new LongArrayList();
        private final BitSet scientificPositions = new BitSet();
        private boolean hasRoundedInteger;
        private boolean hasIntactInteger;

        /** Notes an identifier that the row's device already has, and that needs no comparison. */
        void addUnchangedId(String id) {
            hasIntactInteger = hasIntactInteger || (Spellings.isLongInteger(id) && !isRounded(id));
        }

        private static boolean isRounded(String longInteger) {
            return CharMatcher.is('0').trimFrom(longInteger).length() <= Spellings.SPREADSHEET_DIGIT_COUNT;
        }

        /** Ignores an empty identifier. */
        void addId(String id, long lineNumber) {
            if (!id.isEmpty()) {
                if (Spellings.isInScientificNotation(id)) {
                    scientificPositions.set(ids.getCount());
                }
                if (Spellings.isLongInteger(id)) {
                    hasRoundedInteger |= isRounded(id);
                    hasIntactInteger |= !isRounded(id);
                }
                ids.addId(id, lineNumber);
                foldedHashes.add(Spellings.computeFoldedHash(id));
            }
        }
    }

    SpellingCheck(CsvReader reader, String columnName, Function<DeviceRecord, String> getEnrolledId) {
        this(reader, columnName, getEnrolledId, _ -> List.of());
    }

    SpellingCheck(
            CsvReader reader,
            String columnName,
            Function<DeviceRecord, String> getEnrolledId,
            Function<Restriction, List<String>> getExemptIds) {
        this.getExemptIds = getExemptIds;
        this.reader = reader;
        this.columnName = columnName;
        this.getEnrolledId = getEnrolledId;
        indexByFoldedHash.defaultReturnValue(DeviceIdTable.NOT_FOUND);
    }

    /** Adds the current row's identifier, unless it is empty, and compares it with those of the earlier rows. */
    void addId(String id) {
        var batch = new Batch();
        batch.addId(id, reader.getLineNumber());
        Optional<RowDefect> defect = addIds(batch, /* isUnique= */ false, Integer.MAX_VALUE);
        if (defect.isPresent()) {
            throw reader.createError(defect.get().message());
        }
    }

    /**
     * Adds identifiers up to the first that conflicts with an earlier row, and returns that conflict.
     *
     * @param isUnique whether the same spelling is a conflict too
     */
    Optional<RowDefect> addIds(Batch batch, boolean isUnique, int maxIdCount) {
        IdOccurrences ids = batch.ids;
        hasRoundedInteger |= batch.hasRoundedInteger;
        hasIntactInteger |= batch.hasIntactInteger;
        for (int position = 0; position < ids.getCount(); position++) {
            int idCount = indexByFoldedHash.size();
            int earlierIndex = indexByFoldedHash.putIfAbsent(batch.foldedHashes.getLong(position), idCount);
            if (earlierIndex == DeviceIdTable.NOT_FOUND && idCount < maxIdCount) {
                if (idCount % PAGE_SIZE == 0) {
                    pages.add(new IdOccurrences());
                }
                pages.getLast().copyId(ids, position);
                heapBytes += OVERHEAD_BYTES + ids.getByteCount(position);
                if (batch.scientificPositions.get(position)) {
                    scientificIndexes.set(idCount);
                }
            } else if (earlierIndex == DeviceIdTable.NOT_FOUND
                    || isUnique
                    || !getPage(earlierIndex).hasSameId(earlierIndex % PAGE_SIZE, ids, position)) {
                return Optional.of(new RowDefect(
                        ids.getLineNumber(position), describeConflict(ids.getId(position), earlierIndex, maxIdCount)));
            }
        }
        return Optional.empty();
    }

    /** Returns an estimate of the heap that the identifiers so far take. */
    long getHeapBytes() {
        return heapBytes;
    }

    String describeRepetition(String id, int earlierLineNumber) {
        return "%s='%s' is also on line %d".formatted(columnName, id, earlierLineNumber);
    }

    private String describeConflict(String id, int earlierIndex, int maxIdCount) {
        if (earlierIndex == DeviceIdTable.NOT_FOUND) {
            return "%s='%s' exceeds the limit of %d different values".formatted(columnName, id, maxIdCount);
        }
        return getId(earlierIndex).equals(id)
                ? describeRepetition(id, getLineNumber(earlierIndex))
                : "%s='%s' is spelled '%s' in an earlier row, on line %d; use one spelling, the registry's if it has one"
                        .formatted(
                                columnName,
                                Spellings.escapeInvisible(id),
                                Spellings.escapeInvisible(getId(earlierIndex)),
                                getLineNumber(earlierIndex));
    }

    private IdOccurrences getPage(int index) {
        return pages.get(index / PAGE_SIZE);
    }

    private String getId(int index) {
        return getPage(index).getId(index % PAGE_SIZE);
    }

    private int getLineNumber(int index) {
        return getPage(index).getLineNumber(index % PAGE_SIZE);
    }

    /** Throws if the file has another spelling of an identifier of {@code restriction}, which lacks that spelling. */
    void checkRestriction(Restriction restriction) {
        List<String> exemptIds = getExemptIds.apply(restriction);
        for (String exemptId : exemptIds) {
            compareRoundedForms(exemptId, /* isEnrolled= */ false, "an exemption");
            int index = findIndex(exemptId);
            if (index != DeviceIdTable.NOT_FOUND
                    && !getId(index).equals(exemptId)
                    && !exemptIds.contains(getId(index))) {
                throw createError(index, exemptId, "an exemption");
            }
        }
    }

    /** Makes {@link #checkDirectory} treat the identifiers of {@code restriction} as it does those of a removed device. */
    void compareRestriction(Restriction restriction) {
        getExemptIds.apply(restriction).forEach(id -> compareId(id, /* isEnrolled= */ false, "an exemption"));
    }

    /**
     * Throws if an added identifier is not in {@code directory}, but another spelling of it is.
     *
     * @param includesRemoved whether removed devices count. A device file may correct their spellings.
     */
    static void checkDirectory(DeviceDirectory directory, List<SpellingCheck> checks, boolean includesRemoved) {
        List<SpellingCheck> nonEmptyChecks =
                checks.stream().filter(check -> !check.pages.isEmpty()).toList();
        for (int index = 0; !nonEmptyChecks.isEmpty() && index < directory.getDeviceCount(); index++) {
            boolean isEnrolled = !directory.getFinalRegion(index).isEmpty();
            if (isEnrolled || includesRemoved) {
                DeviceRecord device = directory.getRecord(index);
                String source = isEnrolled ? "the registry" : "the record of a removed device";
                nonEmptyChecks.forEach(check -> check.compareId(check.getEnrolledId.apply(device), isEnrolled, source));
            }
        }
        nonEmptyChecks.forEach(SpellingCheck::checkKnownSpellings);
    }

    /** Call it after {@link #checkDirectory}. The result does not refer to this object, and takes 8 bytes per identifier. */
    ConcurrentSpellingCheck createConcurrentCheck() {
        var foldedHashes = new LongArrayList(indexByFoldedHash.size());
        Long2IntMaps.fastForEach(indexByFoldedHash, entry -> {
            if (!otherSpellingByIndex.containsKey(entry.getIntValue())) {
                foldedHashes.add(entry.getLongKey());
            }
        });
        return new ConcurrentSpellingCheck(columnName, getEnrolledId, getExemptIds, foldedHashes.toLongArray());
    }

    private void compareRoundedForms(String knownId, boolean isEnrolled, String source) {
        if (hasRoundedInteger && !hasIntactInteger && Spellings.isLongInteger(knownId) && !Batch.isRounded(knownId)) {
            Spellings.listRoundedForms(knownId).stream()
                    .map(this::findIndex)
                    .filter(index -> index != DeviceIdTable.NOT_FOUND)
                    .forEach(index -> unroundedIdByIndex.put(index, new OtherSpelling(knownId, isEnrolled, source)));
        }
    }

    private void compareId(String knownId, boolean isEnrolled, String source) {
        compareRoundedForms(knownId, isEnrolled, source);
        int index = findIndex(knownId);
        if (index == DeviceIdTable.NOT_FOUND) {
            return;
        }
        if (getId(index).equals(knownId)) {
            (isEnrolled ? enrolledIndexes : unenrolledIndexes).set(index);
        } else if (isEnrolled || !otherSpellingByIndex.containsKey(index)) {
            otherSpellingByIndex.put(index, new OtherSpelling(knownId, isEnrolled, source));
        }
    }

    /** An identifier passes if it is enrolled itself, or is known and has no other spelling that is enrolled. */
    private void checkKnownSpellings() {
        otherSpellingByIndex.forEach((index, other) -> {
            if (!enrolledIndexes.get(index) && (other.isEnrolled() || !unenrolledIndexes.get(index))) {
                throw createError(index, other.id(), other.source());
            }
        });
        unroundedIdByIndex.forEach((index, other) -> {
            if (!enrolledIndexes.get(index)) {
                throw reader.createError(
                        getLineNumber(index),
                        ("%s='%s' may be '%s' of %s, cut to %d digits by a spreadsheet; export the column as text."
                                        + " If it is right, add a row with a long %s that does not end in 0")
                                .formatted(
                                        columnName,
                                        getId(index),
                                        other.id(),
                                        other.source(),
                                        Spellings.SPREADSHEET_DIGIT_COUNT,
                                        columnName));
            }
        });
        scientificIndexes.andNot(enrolledIndexes);
        int index = scientificIndexes.nextSetBit(0);
        if (index >= 0) {
            throw reader.createError(
                    getLineNumber(index),
                    "%s='%s' is a number in scientific notation, which has lost digits; export the column as text"
                            .formatted(columnName, getId(index)));
        }
    }

    private int findIndex(String id) {
        return id.isEmpty() ? DeviceIdTable.NOT_FOUND : indexByFoldedHash.get(Spellings.computeFoldedHash(id));
    }

    private InvalidInputException createError(int index, String spelling, String source) {
        return reader.createError(
                getLineNumber(index),
                "%s='%s' is spelled '%s' in %s; use that spelling"
                        .formatted(
                                columnName,
                                Spellings.escapeInvisible(getId(index)),
                                Spellings.escapeInvisible(spelling),
                                source));
    }
}
