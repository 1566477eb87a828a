package io.gridshed.center.service;

import com.google.common.base.Ascii;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.region.proto.DeviceRecord;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.text.Normalizer;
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

    private final CsvReader reader;
    private final String columnName;
    private final Function<DeviceRecord, String> getEnrolledId;
    /** The first occurrence of each identifier. */
    private final List<IdOccurrences> pages = new ArrayList<>();

    private final Long2IntOpenHashMap indexByFoldedHash = new Long2IntOpenHashMap();
    private final BitSet enrolledIndexes = new BitSet();
    private final Map<Integer, String> enrolledSpellingByIndex = new TreeMap<>();

    /** The identifiers of consecutive rows, which any thread can prepare for {@link #addIds}. */
    static final class Batch {
        private final IdOccurrences ids = new IdOccurrences();
        private final LongArrayList foldedHashes = new LongArrayList();

        /** Ignores an empty identifier. */
        void addId(String id, long lineNumber) {
            if (!id.isEmpty()) {
                ids.addId(id, lineNumber);
                foldedHashes.add(computeFoldedHash(id));
            }
        }
    }

    SpellingCheck(CsvReader reader, String columnName, Function<DeviceRecord, String> getEnrolledId) {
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
        for (int position = 0; position < ids.getCount(); position++) {
            int idCount = indexByFoldedHash.size();
            int earlierIndex = indexByFoldedHash.putIfAbsent(batch.foldedHashes.getLong(position), idCount);
            if (earlierIndex == DeviceIdTable.NOT_FOUND && idCount < maxIdCount) {
                if (idCount % PAGE_SIZE == 0) {
                    pages.add(new IdOccurrences());
                }
                pages.getLast().copyId(ids, position);
            } else if (earlierIndex == DeviceIdTable.NOT_FOUND
                    || isUnique
                    || !getPage(earlierIndex).hasSameId(earlierIndex % PAGE_SIZE, ids, position)) {
                return Optional.of(new RowDefect(
                        ids.getLineNumber(position), describeConflict(ids.getId(position), earlierIndex, maxIdCount)));
            }
        }
        return Optional.empty();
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
                        .formatted(columnName, id, getId(earlierIndex), getLineNumber(earlierIndex));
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

    /** Throws if the file has another spelling of {@code exemptId}. */
    void checkExemptId(String exemptId) {
        int index = findIndex(exemptId);
        if (index != DeviceIdTable.NOT_FOUND && !getId(index).equals(exemptId)) {
            throw createError(index, exemptId, "an exemption");
        }
    }

    /** Throws if an added identifier is not in {@code directory}, but another spelling of it is. */
    static void checkDirectory(DeviceDirectory directory, List<SpellingCheck> checks) {
        List<SpellingCheck> nonEmptyChecks =
                checks.stream().filter(check -> !check.pages.isEmpty()).toList();
        for (int index = 0; !nonEmptyChecks.isEmpty() && index < directory.getDeviceCount(); index++) {
            if (!directory.getFinalRegion(index).isEmpty()) {
                DeviceRecord device = directory.getRecord(index);
                nonEmptyChecks.forEach(check -> check.compareDevice(device));
            }
        }
        nonEmptyChecks.forEach(SpellingCheck::checkEnrolledSpellings);
    }

    private void compareDevice(DeviceRecord device) {
        String enrolledId = getEnrolledId.apply(device);
        int index = findIndex(enrolledId);
        if (index == DeviceIdTable.NOT_FOUND || enrolledIndexes.get(index)) {
            return;
        }
        if (getId(index).equals(enrolledId)) {
            enrolledIndexes.set(index);
        } else {
            enrolledSpellingByIndex.put(index, enrolledId);
        }
    }

    private void checkEnrolledSpellings() {
        enrolledSpellingByIndex.forEach((index, spelling) -> {
            if (!enrolledIndexes.get(index)) {
                throw createError(index, spelling, "the registry");
            }
        });
    }

    private int findIndex(String id) {
        return id.isEmpty() ? DeviceIdTable.NOT_FOUND : indexByFoldedHash.get(computeFoldedHash(id));
    }

    private InvalidInputException createError(int index, String spelling, String source) {
        return reader.createError(
                getLineNumber(index),
                "%s='%s' is spelled '%s' in %s; use that spelling"
                        .formatted(columnName, getId(index), spelling, source));
    }

    /** ASCII text is in every Unicode normal form, and this test is several times faster than a normalizer. */
    static boolean isAscii(String text) {
        int bits = 0;
        for (int index = 0; index < text.length(); index++) {
            bits |= text.charAt(index);
        }
        return bits <= Ascii.MAX;
    }

    /**
     * Ignores letter case, Unicode compatibility forms, the leading zeros that a spreadsheet drops, and spaces, hyphens
     * and underscores. A separator between two digits counts, so that 1-23 and 12-3 stay distinct.
     */
    private static long computeFoldedHash(String id) {
        boolean isAscii = isAscii(id);
        String text = isAscii ? id : Normalizer.normalize(id, Normalizer.Form.NFKC);
        long hash = 0;
        boolean followsDigit = false;
        boolean followsSeparator = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == ' '
                    || character == '_'
                    || (isAscii ? character == '-' : Character.getType(character) == Character.DASH_PUNCTUATION)) {
                followsSeparator = true;
                continue;
            }
            boolean isDigit = Character.isDigit(character);
            if (isDigit && followsDigit && followsSeparator) {
                hash = HashCommon.murmurHash3(hash + '-');
            }
            if (hash != 0 || character != '0') {
                hash = HashCommon.murmurHash3(hash + Character.toLowerCase(character));
            }
            followsDigit = isDigit;
            followsSeparator = false;
        }
        return hash;
    }
}
