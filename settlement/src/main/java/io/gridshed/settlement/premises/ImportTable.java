package io.gridshed.settlement.premises;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.premises.PremisesImport;
import io.gridshed.settlement.readings.ChangeIndex;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A region's imports of premises readings, numbered in the order of their first batch. Thread-safe. */
public final class ImportTable {
    private final List<PremisesImport> imports = new ArrayList<>();
    private final Map<String, Integer> numbersById = new HashMap<>();
    // Every read of a run consults these two, without the lock.
    private final Map<Long, Integer> numbersByBatchLogIndex = new ConcurrentHashMap<>();
    private final Map<Integer, Commit> commitsByNumber = new ConcurrentHashMap<>();
    private final ChangeIndex committedChanges;

    /** The entry that made an import visible. */
    public record Commit(long logIndex, boolean isCorrection) {}

    /** @param restoredImports the result of {@link #listImports} */
    public ImportTable(ReadingGrid grid, List<PremisesImport> restoredImports) {
        committedChanges = new ChangeIndex(grid);
        for (PremisesImport restored : restoredImports) {
            numbersById.put(restored.getImportId(), imports.size());
            restored.getBatchLogIndexesList().forEach(logIndex -> numbersByBatchLogIndex.put(logIndex, imports.size()));
            imports.add(restored);
        }
        imports.stream()
                .filter(restored -> restored.getCommitLogIndex() > 0)
                .sorted(Comparator.comparingLong(PremisesImport::getCommitLogIndex))
                .forEach(this::publishCommit);
    }

    public synchronized List<PremisesImport> listImports() {
        return List.copyOf(imports);
    }

    /** Returns -1 for an import without a batch. */
    public synchronized int findNumber(String importId) {
        return numbersById.getOrDefault(importId, -1);
    }

    /** Returns the number of the import to which the entry at {@code logIndex} belongs, or -1. */
    public int findBatchImport(long logIndex) {
        return numbersByBatchLogIndex.getOrDefault(logIndex, -1);
    }

    /** Returns null unless the import had committed by {@code readingsIndex}. */
    public @Nullable Commit findCommit(int importNumber, long readingsIndex) {
        Commit commit = commitsByNumber.get(importNumber);
        return commit != null && commit.logIndex() <= readingsIndex ? commit : null;
    }

    public long getLastCommitIndex(long startMillis, long endMillis) {
        return committedChanges.getLastChangeIndex(startMillis, endMillis);
    }

    /** Returns false, and changes nothing, for a batch that is repeated, follows a lost one, or follows its commit. */
    public synchronized boolean addBatch(long logIndex, PremisesBatch batch) {
        PremisesImport previous = getImport(batch.getImportId());
        if (previous.getCommitLogIndex() > 0 || batch.getBatchNumber() != previous.getBatchLogIndexesCount()) {
            return false;
        }
        if (numbersById.putIfAbsent(batch.getImportId(), imports.size()) == null) {
            imports.add(previous);
        }
        replaceImport(previous.toBuilder()
                .setImportId(batch.getImportId())
                .setIsCorrection(batch.getIsCorrection())
                .addBatchLogIndexes(logIndex));
        numbersByBatchLogIndex.put(logIndex, findNumber(batch.getImportId()));
        return true;
    }

    /** Records that the commit of an import changes the closed-open ranges of {@code intervals}. */
    public synchronized void addIntervals(String importId, RangeSet<Long> intervals) {
        RangeSet<Long> union = decodeIntervals(getImport(importId));
        union.addAll(intervals);
        PremisesImport.Builder updated = getImport(importId).toBuilder().clearIntervalBounds();
        union.asRanges()
                .forEach(range ->
                        updated.addIntervalBounds(range.lowerEndpoint()).addIntervalBounds(range.upperEndpoint()));
        replaceImport(updated);
    }

    /** Returns whether the import is committed afterwards, which needs all of its {@code batchCount} batches. */
    public synchronized boolean commitImport(long logIndex, String importId, int batchCount) {
        PremisesImport staged = getImport(importId);
        if (staged.getCommitLogIndex() == 0 && batchCount > 0 && staged.getBatchLogIndexesCount() == batchCount) {
            replaceImport(staged.toBuilder().setCommitLogIndex(logIndex));
            publishCommit(getImport(importId));
        }
        return isCommitted(importId);
    }

    public synchronized boolean isCommitted(String importId) {
        return getImport(importId).getCommitLogIndex() > 0;
    }

    private PremisesImport getImport(String importId) {
        return findNumber(importId) < 0 ? PremisesImport.getDefaultInstance() : imports.get(findNumber(importId));
    }

    private void replaceImport(PremisesImport.Builder updated) {
        imports.set(findNumber(updated.getImportId()), updated.build());
    }

    private void publishCommit(PremisesImport committed) {
        commitsByNumber.put(
                findNumber(committed.getImportId()),
                new Commit(committed.getCommitLogIndex(), committed.getIsCorrection()));
        committedChanges.recordChange(committed.getCommitLogIndex(), decodeIntervals(committed));
    }

    private static RangeSet<Long> decodeIntervals(PremisesImport stored) {
        RangeSet<Long> intervals = TreeRangeSet.create();
        for (int index = 0; index < stored.getIntervalBoundsCount(); index += 2) {
            intervals.add(Range.closedOpen(stored.getIntervalBounds(index), stored.getIntervalBounds(index + 1)));
        }
        return intervals;
    }
}
