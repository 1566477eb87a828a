package io.gridshed.center.service;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.IntColumn;
import io.gridshed.core.region.proto.DeviceRecord;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Refuses an identifier in one column of a file that is a second spelling of another. Identifiers are compared exactly
 * everywhere else, so {@code H284} would be a new home without the exemption of {@code h284}.
 *
 * <p>Memory is linear in the file's identifiers, and the directory is scanned once for all columns.
 */
final class SpellingCheck {
    private final CsvReader reader;
    private final String columnName;
    private final Function<DeviceRecord, String> getEnrolledId;
    private final DeviceIdTable ids = new DeviceIdTable();
    private final IntColumn lineNumbers = new IntColumn();
    private final Long2IntOpenHashMap indexByFoldedHash = new Long2IntOpenHashMap();
    private final BitSet enrolledIndexes = new BitSet();
    private final Map<Integer, String> enrolledSpellingByIndex = new TreeMap<>();

    SpellingCheck(CsvReader reader, String columnName, Function<DeviceRecord, String> getEnrolledId) {
        this.reader = reader;
        this.columnName = columnName;
        this.getEnrolledId = getEnrolledId;
        indexByFoldedHash.defaultReturnValue(DeviceIdTable.NOT_FOUND);
    }

    int getIdCount() {
        return ids.getCount();
    }

    /** Adds the current row's identifier, unless it is empty, and compares it with those of the earlier rows. */
    void addId(String id) {
        int index = ids.getCount();
        if (id.isEmpty() || ids.addId(id) < index) {
            return;
        }
        lineNumbers.setValue(index, Math.toIntExact(reader.getLineNumber()));
        int earlierIndex = indexByFoldedHash.put(computeFoldedHash(id), index);
        if (earlierIndex != DeviceIdTable.NOT_FOUND) {
            throw reader.createError(
                    "%s='%s' is spelled '%s' in an earlier row, on line %d; use one spelling, the registry's if it has one"
                            .formatted(columnName, id, ids.getId(earlierIndex), lineNumbers.getValue(earlierIndex)));
        }
    }

    /** Throws if the file has another spelling of {@code exemptId}. */
    void checkExemptId(String exemptId) {
        int index = findIndex(exemptId);
        if (index != DeviceIdTable.NOT_FOUND && !ids.getId(index).equals(exemptId)) {
            throw createError(index, exemptId, "an exemption");
        }
    }

    /** Throws if an added identifier is not in {@code directory}, but another spelling of it is. */
    static void checkDirectory(DeviceDirectory directory, List<SpellingCheck> checks) {
        List<SpellingCheck> nonEmptyChecks =
                checks.stream().filter(check -> check.getIdCount() > 0).toList();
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
        if (ids.getId(index).equals(enrolledId)) {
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
                lineNumbers.getValue(index),
                "%s='%s' is spelled '%s' in %s; use that spelling"
                        .formatted(columnName, ids.getId(index), spelling, source));
    }

    /**
     * Ignores letter case, Unicode compatibility forms, the leading zeros that a spreadsheet drops, and spaces, hyphens
     * and underscores. A separator between two digits counts, so that 1-23 and 12-3 stay distinct.
     */
    private static long computeFoldedHash(String id) {
        String text = Normalizer.normalize(id, Normalizer.Form.NFKC);
        long hash = 0;
        boolean followsDigit = false;
        boolean followsSeparator = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == ' ' || character == '_' || Character.getType(character) == Character.DASH_PUNCTUATION) {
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
