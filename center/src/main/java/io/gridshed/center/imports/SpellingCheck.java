package io.gridshed.center.imports;

import io.gridshed.center.exemptions.ExemptionFileParser;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.files.csv.ColumnMapping.IdentifierRule;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.IdentifierColumn;
import io.gridshed.registry.device.Spellings;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Refuses an identifier in one column of a file that is a second spelling of another. Identifiers are compared exactly
 * everywhere else, so {@code H284} would be a new home without the exemption of {@code h284}. A mapping can declare which differences count.
 *
 * <p>Memory is linear in the file's identifiers.
 */
public final class SpellingCheck {
    private static final int PAGE_SIZE = 4096;

    /** An identifier's offset, line number and share of the hash table. */
    private static final int OVERHEAD_BYTES = 32;

    private final CsvReader reader;
    private final String columnName;
    private final IdentifierRule rule;
    private final IdentifierColumn column;
    /** The first occurrence of each identifier. */
    private final List<IdOccurrences> pages = new ArrayList<>();

    private final Long2IntOpenHashMap indexByFoldedHash = new Long2IntOpenHashMap();
    private final BitSet enrolledIndexes = new BitSet();

    /** The identifiers that {@link #checkNewId} may refuse. */
    private final BitSet unusualIndexes = new BitSet();
    /** The identifiers that a removed device or an exemption has. */
    private final BitSet unenrolledIndexes = new BitSet();

    private final Map<Integer, OtherSpelling> otherSpellingByIndex = new TreeMap<>();

    /** A spreadsheet rounds every long integer of a column, so one that is intact shows that it has rounded none. */
    private boolean hasIntactInteger;

    private long heapBytes;

    private record OtherSpelling(String id, boolean isEnrolled, String source) {}

    /** The identifiers of consecutive rows, which any thread can prepare for {@link #addIds}. */
    public static final class Batch {
        private final IdOccurrences ids = new IdOccurrences();
        private final LongArrayList foldedHashes = new LongArrayList();
        private final BitSet unusualPositions = new BitSet();
        private final IdentifierRule rule;
        private boolean hasIntactInteger;

        public Batch(IdentifierRule rule) {
            this.rule = rule;
        }

        /** Notes an identifier that the row's device already has, and that needs no comparison. */
        public void addUnchangedId(String id) {
            hasIntactInteger = hasIntactInteger || (Spellings.isLongInteger(id) && !Spellings.isRounded(id));
        }

        /** Ignores an empty identifier. */
        public void addId(String id, long lineNumber) {
            if (!id.isEmpty()) {
                addUnchangedId(id);
                unusualPositions.set(ids.getCount(), isUnusual(id));
                ids.addId(id, lineNumber);
                foldedHashes.add(rule.computeHash(id));
            }
        }
    }

    public SpellingCheck(CsvReader reader, IdentifierColumn column) {
        this.reader = reader;
        this.column = column;
        columnName = column.getColumnName();
        rule = reader.getMapping().getIdentifierRule(columnName);
        indexByFoldedHash.defaultReturnValue(DeviceIdTable.NOT_FOUND);
    }

    /** Adds the current row's identifier, unless it is empty, and compares it with those of the earlier rows. */
    public void addId(String id) {
        var batch = new Batch(rule);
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
    public Optional<RowDefect> addIds(Batch batch, boolean isUnique, int maxIdCount) {
        IdOccurrences ids = batch.ids;

        hasIntactInteger |= batch.hasIntactInteger;
        for (int position = 0; position < ids.getCount(); position++) {
            int idCount = indexByFoldedHash.size();
            int earlierIndex = indexByFoldedHash.putIfAbsent(batch.foldedHashes.getLong(position), idCount);
            if (earlierIndex == DeviceIdTable.NOT_FOUND && idCount < maxIdCount) {
                if (idCount % PAGE_SIZE == 0) {
                    pages.add(new IdOccurrences());
                }
                pages.getLast().copyId(ids, position);
                if (batch.unusualPositions.get(position)) {
                    unusualIndexes.set(idCount);
                }
                heapBytes += OVERHEAD_BYTES + ids.getByteCount(position);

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
    public long getHeapBytes() {
        return heapBytes;
    }

    public String describeRepetition(String id, int earlierLineNumber) {
        return "%s='%s' is also on line %d".formatted(columnName, id, earlierLineNumber);
    }

    private String describeConflict(String id, int earlierIndex, int maxIdCount) {
        if (earlierIndex == DeviceIdTable.NOT_FOUND) {
            return "%s='%s' exceeds the limit of %d different values".formatted(columnName, id, maxIdCount);
        }
        return getId(earlierIndex).equals(id)
                ? describeRepetition(id, getLineNumber(earlierIndex))
                : describeSpellings(id, getId(earlierIndex), "an earlier row, on line " + getLineNumber(earlierIndex));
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

    /** Returns the identifiers of {@code restriction} whose spelling a file must follow. */
    static List<String> listStatedIds(IdentifierColumn column, Restriction restriction) {
        return ExemptionFileParser.isOtherReading(restriction) ? List.of() : column.listIds(restriction);
    }

    /** Throws if the file has another spelling of an identifier of {@code restriction}, which lacks that spelling. */
    public void checkRestriction(Restriction restriction) {
        List<String> exemptIds = listStatedIds(column, restriction);
        for (String exemptId : exemptIds) {

            int index = findIndex(exemptId);
            if (index != DeviceIdTable.NOT_FOUND
                    && !getId(index).equals(exemptId)
                    && !exemptIds.contains(getId(index))) {
                throw createError(index, exemptId, "an exemption");
            }
        }
    }

    /** Makes {@link #checkDirectory} treat the identifiers of {@code restriction} as it does those of a removed device. */
    public void compareRestriction(Restriction restriction) {
        listStatedIds(column, restriction).forEach(id -> compareId(id, /* isEnrolled= */ false, "an exemption"));
    }

    /**
     * Throws if an added identifier is not in {@code directory}, but another spelling of it is.
     *
     * @param includesRemoved whether removed devices count. A device file may correct their spellings.
     */
    public void checkDirectory(DeviceDirectory directory, boolean includesRemoved) {
        if (pages.isEmpty()) {
            return;
        }
        Predicate<String> isInFile = id -> findIndex(id) != DeviceIdTable.NOT_FOUND;
        directory
                .findIds(column, /* isEnrolled= */ true, isInFile)
                .forEach(id -> compareId(id, /* isEnrolled= */ true, "the registry"));
        if (includesRemoved) {
            directory
                    .findIds(column, /* isEnrolled= */ false, isInFile)
                    .forEach(id -> compareId(id, /* isEnrolled= */ false, "the record of a removed device"));
        }
        checkKnownSpellings();
    }

    /** Call it after {@link #checkDirectory}. The result does not refer to this object, and takes 8 bytes per identifier. */
    public ConcurrentSpellingCheck createConcurrentCheck() {
        var foldedHashes = new LongArrayList(indexByFoldedHash.size());
        Long2IntMaps.fastForEach(indexByFoldedHash, entry -> {
            if (!otherSpellingByIndex.containsKey(entry.getIntValue())) {
                foldedHashes.add(entry.getLongKey());
            }
        });
        return new ConcurrentSpellingCheck(column, rule, foldedHashes.toLongArray());
    }

    private void compareId(String knownId, boolean isEnrolled, String source) {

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
        unusualIndexes.andNot(enrolledIndexes);
        unusualIndexes.stream().forEach(index -> checkNewId(getId(index), getLineNumber(index)));
    }

    private static boolean isUnusual(String id) {
        return !Spellings.isAscii(id)
                || hasCsvSyntax(id)
                || Spellings.isRewrittenNumber(id)
                || (Spellings.isLongInteger(id) && Spellings.isRounded(id));
    }

    private static boolean hasCsvSyntax(String id) {
        return id.indexOf('"') >= 0 || id.indexOf(',') >= 0 || id.indexOf(';') >= 0 || id.indexOf('|') >= 0;
    }

    private void checkNewId(String id, int lineNumber) {
        String visibleId = Spellings.escapeInvisible(id);
        if (!visibleId.equals(id)
                || (columnName.endsWith("_id")
                        && rule.pattern() == null
                        && hasCsvSyntax(id)
                        && !Spellings.isRewrittenNumber(id))) {
            throw reader.createError(
                    lineNumber,
                    "%s='%s' has an invisible character, a double quote or a separator; remove it. If a quote or separator belongs to the identifier, pass --mapping with {identifiers: {%1$s: {pattern: \".+\"}}}"
                            .formatted(columnName, visibleId));
        }
        boolean mayBeRounded = !hasIntactInteger && Spellings.isLongInteger(id) && Spellings.isRounded(id);
        if (!rule.exactNumbers() && (mayBeRounded || Spellings.isRewrittenNumber(id))) {
            throw reader.createError(
                    lineNumber,
                    "%s='%s' looks like a number that a spreadsheet has %s; export the column as text. If it is right, pass --mapping with {identifiers: {%1$s: {exact_numbers: true}}}"
                            .formatted(
                                    columnName,
                                    id,
                                    mayBeRounded
                                            ? "cut to 15 digits"
                                            : "rewritten in scientific notation or another format"));
        }
    }

    private int findIndex(String id) {
        return id.isEmpty() ? DeviceIdTable.NOT_FOUND : indexByFoldedHash.get(rule.computeHash(id));
    }

    private InvalidInputException createError(int index, String spelling, String source) {
        return reader.createError(getLineNumber(index), describeSpellings(getId(index), spelling, source));
    }

    private String describeSpellings(String id, String otherId, String source) {
        return "%s='%s' is spelled '%s' in %s. If they are the same, correct the file; if they differ, pass --mapping with {identifiers: {%1$s: {%s: true}}}"
                .formatted(
                        columnName,
                        Spellings.escapeInvisible(id),
                        Spellings.escapeInvisible(otherId),
                        source,
                        Spellings.isNumeric(id) ? "exact_numbers" : "exact");
    }
}
